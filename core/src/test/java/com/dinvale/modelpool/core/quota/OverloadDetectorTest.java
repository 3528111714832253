package com.dinvale.modelpool.core.quota;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
    private static final long WINDOW_NANOS = 100_000_000;

    private final OverloadDetector detector = new OverloadDetector(new TokenBucket());
    private long nowNanos = 100 * WINDOW_NANOS;

    @ParameterizedTest
    @CsvSource({"500, 10", "1999, 10", "2000, 3"})
    void detectsFloodSoonerThanModerateOverload(int refusedCount, int expectedWindowCount) {
        for (int index = 0; index < expectedWindowCount; index++) {
            recordWindow(refusedCount);
            assertThat(detector.isOverloaded()).isFalse();
        }
        recordWindow(refusedCount);
        assertThat(detector.isOverloaded()).isTrue();
    }

    @Test
    void ignoresBurstsThatSpanTwoWindows() {
        for (int index = 0; index < 30; index++) {
            recordWindow(index % 3 == 2 ? 0 : 100_000);
            assertThat(detector.isOverloaded()).isFalse();
        }
    }

    private void recordWindow(int refusedCount) {
        detector.recordDecisions("gateway", 500, refusedCount, nowNanos);
        nowNanos += WINDOW_NANOS;
    }
}
