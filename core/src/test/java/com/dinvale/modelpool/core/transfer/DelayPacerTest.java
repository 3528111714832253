package com.dinvale.modelpool.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayPacerTest {
    private static final double BUFFER_SECONDS = 0.05;

    private record Result(double utilization, double meanQueueSeconds) {}

    /** Runs a fluid model of one link, whose path adds random delay and stalls that the sender does not cause. */
    private static Result simulateLink(
            double linkRate, double baseSeconds, double jitterSeconds, double stallsPerSecond) {
        Random random = new Random(1);
        DelayPacer pacer = new DelayPacer();
        pacer.recordRoundTrip((long) (baseSeconds * 1e9));
        double step = pacer.getSampleNanos() / 1e9;
        double queueSeconds = 0;
        double stallSeconds = 0;
        int stallSamples = 0;
        double smoothedSeconds = baseSeconds;
        double deliveredBytes = 0;
        double queueSum = 0;
        int sampleCount = 5000;
        for (int sample = 0; sample < sampleCount; sample++) {
            double available = pacer.getBytesPerSecond() * step + queueSeconds * linkRate;
            double delivered = Math.min(linkRate * step, available);
            double nextQueueSeconds = Math.min(BUFFER_SECONDS, (available - delivered) / linkRate);
            pacer.recordSent((long) (delivered + (nextQueueSeconds - queueSeconds) * linkRate));
            queueSeconds = nextQueueSeconds;
            stallSamples = random.nextDouble() < stallsPerSecond * step ? 15 : Math.max(0, stallSamples - 1);
            stallSeconds = stallSamples > 0 ? stallSeconds + step : 0;
            double roundTrip = baseSeconds + queueSeconds + stallSeconds + jitterSeconds * random.nextExponential();
            smoothedSeconds += (roundTrip - smoothedSeconds) / 2;
            pacer.updateRate(
                    pacer.getSampleNanos(), (long) (smoothedSeconds * 1e9), (long) (delivered / step * roundTrip));
            deliveredBytes += delivered;
            queueSum += queueSeconds;
        }
        return new Result(deliveredBytes / (sampleCount * step * linkRate), queueSum / sampleCount);
    }

    @ParameterizedTest
    @CsvSource({
        "10e6,0.0001,0.005",
        "50e6,0.0001,0.003",
        "1.25e9,0.0001,0.003",
        "50e6,0.0013,0.015",
        "200e6,0.0013,0.015"
    })
    void fillsALinkOfAnySpeedAndKeepsItsQueueShort(double linkRate, double baseSeconds, double maxQueueSeconds) {
        Result result = simulateLink(linkRate, baseSeconds, 0, 0);
        assertThat(result.utilization()).isGreaterThan(0.9);
        assertThat(result.meanQueueSeconds()).isLessThan(maxQueueSeconds);
    }

    /** The link has no limit. The receiver stops reading, and so acknowledging, while it stores each 2 MiB. */
    @ParameterizedTest
    @CsvSource({"3", "7", "15"})
    void aReceiverThatStallsIsNotSlowedFurther(int stallSampleCount) {
        DelayPacer pacer = new DelayPacer();
        pacer.recordRoundTrip(50_000);
        long stepNanos = pacer.getSampleNanos();
        long blockBytes = 2 << 20;
        long unstoredBytes = 0;
        long inFlightBytes = 0;
        long smoothedNanos = 50_000;
        int remainingStallSamples = 0;
        int stalledSampleCount = 0;
        int sampleCount = 5000;
        for (int sample = 0; sample < sampleCount; sample++) {
            long sentBytes =
                    Math.min(blockBytes - inFlightBytes, pacer.getBytesPerSecond() * stepNanos / 1_000_000_000);
            pacer.recordSent(sentBytes);
            inFlightBytes += sentBytes;
            if (remainingStallSamples > 0) {
                remainingStallSamples--;
                stalledSampleCount++;
            } else {
                long roundTripNanos = inFlightBytes > sentBytes ? stallSampleCount * stepNanos : 50_000;
                smoothedNanos += (roundTripNanos - smoothedNanos) / 2;
                unstoredBytes += inFlightBytes;
                inFlightBytes = 0;
                remainingStallSamples = (int) (unstoredBytes / blockBytes) * stallSampleCount;
                unstoredBytes %= blockBytes;
            }
            pacer.updateRate(stepNanos, smoothedNanos, inFlightBytes);
        }
        double maxStalledShare = stallSampleCount / (stallSampleCount + 1.0);
        assertThat((double) stalledSampleCount / sampleCount).isGreaterThan(0.9 * maxStalledShare);
    }

    @Test
    void endlessDelayCannotStopATransfer() {
        DelayPacer pacer = new DelayPacer();
        pacer.recordRoundTrip(100_000);
        for (int sample = 0; sample < 10_000; sample++) {
            assertThat(pacer.updateRate(2_000_000, 40_000_000, 1 << 20)).isGreaterThanOrEqualTo(4_000_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"50e6,0.002,1", "200e6,0.002,1", "90e6,0.002,5", "50e6,0.006,3", "90e6,0.006,3"})
    void delayThatItDoesNotCauseLeavesTheLinkBusy(double linkRate, double jitterSeconds, double stallsPerSecond) {
        assertThat(simulateLink(linkRate, 0.0013, jitterSeconds, stallsPerSecond)
                        .utilization())
                .isGreaterThan(0.75);
    }
}
