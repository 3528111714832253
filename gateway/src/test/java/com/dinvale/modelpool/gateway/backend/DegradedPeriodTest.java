package com.dinvale.modelpool.gateway.backend;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DegradedPeriodTest {
    private static final long PERIOD_NANOS = 250_000_000;

    private final DegradedPeriod period = new DegradedPeriod(PERIOD_NANOS, 0);
    private long nowNanos;

    private void recordSamples(int sampleCount, boolean degraded) {
        for (int index = 0; index < sampleCount; index++) {
            nowNanos += PERIOD_NANOS;
            period.recordSample(degraded, nowNanos);
        }
    }

    @Test
    void requestThatArrivedDuringTheStartCountsAfterIt() {
        recordSamples(8, true);
        long arrivalNanos = nowNanos;
        recordSamples(20, false);

        assertThat(period.wasDegradedSince(arrivalNanos, nowNanos)).isTrue();
        assertThat(period.wasDegradedSince(arrivalNanos + PERIOD_NANOS, nowNanos))
                .isFalse();
    }

    @Test
    void pauseCountsBeforeTheNextSampleAndUntilTheOneAfterIt() {
        recordSamples(4, false);
        assertThat(period.wasDegradedSince(nowNanos, nowNanos)).isFalse();

        nowNanos += 8 * PERIOD_NANOS;
        assertThat(period.wasDegradedSince(nowNanos, nowNanos)).isTrue();
        recordSamples(1, false);
        assertThat(period.wasDegradedSince(nowNanos, nowNanos)).isTrue();
        recordSamples(1, false);
        assertThat(period.wasDegradedSince(nowNanos, nowNanos)).isFalse();
    }
}
