package com.dinvale.modelpool.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadinessMonitorTest {
    /** The test and the monitor meet here at each poll. */
    private final Phaser phaser = new Phaser(2);

    @Test
    void timeoutBeginsAfterALongRequest() {
        AtomicBoolean ended = new AtomicBoolean();
        ReadinessMonitor monitor = new ReadinessMonitor(
                () -> true,
                () -> phaser.arriveAndAwaitAdvance() < 0,
                () -> true,
                Long.MAX_VALUE,
                () -> ended.set(true));
        try {
            monitor.beginRequest();
            monitor.recordOutcome(true);
            answerPolls(32);
            monitor.endRequest();

            answerPolls(3);
            assertThat(ended).isFalse();

            answerPolls(29);
            assertThat(ended).isTrue();
        } finally {
            phaser.forceTermination();
        }
    }

    @Test
    void programThatIsNotBrokenGetsTheUnreadyTimeout() {
        AtomicBoolean ended = new AtomicBoolean();
        ReadinessMonitor monitor = new ReadinessMonitor(
                () -> true,
                () -> phaser.arriveAndAwaitAdvance() < 0,
                () -> false,
                SECONDS.toNanos(4),
                () -> ended.set(true));
        try {
            monitor.recordOutcome(true);

            answerPolls(39);
            assertThat(ended).isFalse();

            answerPolls(2);
            assertThat(ended).isTrue();
        } finally {
            phaser.forceTermination();
        }
    }

    @Test
    void unreadyTimeoutGrowsWithTheLoadTime() {
        assertThat(ReadinessMonitor.selectUnreadyTimeoutNanos(0)).isBetween(SECONDS.toNanos(60), SECONDS.toNanos(120));
        assertThat(ReadinessMonitor.selectUnreadyTimeoutNanos(SECONDS.toNanos(30)))
                .isBetween(SECONDS.toNanos(300), SECONDS.toNanos(600));
    }

    private void answerPolls(int pollCount) {
        IntStream.range(0, pollCount).forEach(_ -> phaser.arriveAndAwaitAdvance());
    }
}
