package com.dinvale.modelpool.transport;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PollCoalescerTest {
    @AutoClose
    private final NodeLoop loop = new NodeLoop("test");

    @ParameterizedTest
    @CsvSource({
        "0.6, 5000, 100000, 2000",
        "0.4, 5000, 100000, 0",
        "0.9, 3000, 100000, 0",
        "0.9, 5000, 800, 100",
        "0.9, 80000, 100000, 200",
        "0.9, 0, 0, 0"
    })
    void intervalSettlesByUtilizationRateAndLatency(
            double utilization, double callsPerSecond, long meanLatencyMicros, long expectedMicros) {
        long intervalNanos = PollCoalescer.MAX_INTERVAL_NANOS / 2;
        for (int sampleIndex = 0; sampleIndex < 20; sampleIndex++) {
            intervalNanos = PollCoalescer.computeIntervalNanos(
                    intervalNanos, utilization, callsPerSecond, meanLatencyMicros * 1000);
        }
        assertThat(intervalNanos).isEqualTo(expectedMicros * 1000);
    }

    @Test
    void taskOfAnotherThreadDoesNotEndAPause() {
        long intervalNanos = MILLISECONDS.toNanos(20);
        loop.execute(() -> loop.setMinPollInterval(intervalNanos));
        long startNanos = loop.getNanos();
        while (loop.callAndWait(loop::getPausedNanos) < 5 * intervalNanos) {
            Thread.onSpinWait();
        }
        // Only a spurious wake-up shortens a pause.
        assertThat(loop.getNanos() - startNanos).isGreaterThan(2 * intervalNanos);
    }

    @Test
    void timersOfTheLoopAndOfNettyEndAPause() {
        CompletableFuture<Boolean> expired = new CompletableFuture<>();
        Runnable finish = () -> {
            loop.setMinPollInterval(0);
            expired.complete(true);
        };
        loop.execute(() -> {
            loop.setMinPollInterval(HOURS.toNanos(1));
            loop.schedule(MILLISECONDS.toNanos(20), () -> {
                var _ = loop.getEventLoop().schedule(finish, 20, MILLISECONDS);
            });
        });
        assertThat(expired.join()).isTrue();
    }
}
