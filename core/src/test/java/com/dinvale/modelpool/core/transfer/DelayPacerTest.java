package com.dinvale.modelpool.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayPacerTest {
    private static final double MAX_QUEUE_SECONDS = 0.05;

    /** A fluid model of one link with a 50 ms buffer. */
    @ParameterizedTest
    @CsvSource({"10e6,0.0003", "50e6,0.003", "200e6,0.003", "1.25e9,0.0003"})
    void fillsALinkOfAnySpeedAndKeepsItsQueueShort(double linkRate, double baseSeconds) {
        DelayPacer pacer = new DelayPacer();
        pacer.recordRoundTrip((long) (baseSeconds * 1e9));
        double rate = (double) pacer.getBytesPerSecond();
        double queueSeconds = 0;
        double totalSeconds = 0;
        double deliveredBytes = 0;
        for (int sample = 0; sample < 2000; sample++) {
            double step = pacer.getSampleNanos() / 1e9;
            double delivered = Math.min(linkRate * step, rate * step + queueSeconds * linkRate);
            queueSeconds = Math.clamp(queueSeconds + step * (rate / linkRate - 1), 0, MAX_QUEUE_SECONDS);
            double roundTrip = baseSeconds + queueSeconds;
            rate = (double) pacer.updateRate(
                    pacer.getSampleNanos(), (long) (roundTrip * 1e9), (long) (delivered / step * roundTrip));
            if (sample >= 100) {
                totalSeconds += step;
                deliveredBytes += delivered;
                assertThat(queueSeconds).isLessThan(0.006);
            }
        }
        assertThat(deliveredBytes / totalSeconds).isGreaterThan(0.85 * linkRate);
    }
}
