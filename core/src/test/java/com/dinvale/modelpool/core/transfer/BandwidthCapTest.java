package com.dinvale.modelpool.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class BandwidthCapTest {
    private static final int CHUNK_BYTES = 64 << 10;

    @Test
    void lateCallerCatchesUpButAnIdleOneDoesNot() {
        long nowNanos = 100_000_000;
        assertThat(new BandwidthCap(1_000_000, 0).reserveBytes(100_000, nowNanos))
                .isEqualTo(80_000_000);
        BandwidthCap late = new BandwidthCap(1_000_000, 0);
        assertThat(late.reserveBytes(100_000, nowNanos, nowNanos)).isZero();
        assertThat(late.reserveBytes(1000, nowNanos, nowNanos)).isEqualTo(1_000_000);
    }

    @Property(tries = 100, seed = "1")
    void noIntervalExceedsTheRatePlusTheBurst(
            @ForAll @LongRange(min = 100_000, max = 10_000_000_000L) long rate, @ForAll long seed) {
        Random random = new Random(seed);
        BandwidthCap cap = new BandwidthCap(rate, 0);
        long[] startNanos = new long[200];
        long nowNanos = 0;
        for (int last = 0; last < startNanos.length; last++) {
            nowNanos += random.nextInt(20) == 0 ? random.nextInt(1_000_000_000) : 0;
            nowNanos += cap.reserveBytes(CHUNK_BYTES, nowNanos);
            startNanos[last] = nowNanos;
            for (int first = 0; first < last; first++) {
                double allowedBytes = rate * ((nowNanos - startNanos[first] + BandwidthCap.BURST_NANOS) / 1e9);
                assertThat((double) (last - first) * CHUNK_BYTES).isLessThanOrEqualTo(allowedBytes);
            }
        }
    }

    @Test
    void givesEachOfAThousandTransfersATurnWithinFiveSeconds() {
        BandwidthCap cap = new BandwidthCap(4_000_000, 0);
        long lastWaitNanos = 0;
        for (int index = 0; index < 1000; index++) {
            lastWaitNanos = cap.reserveBytes(cap.getTurnBytes(1 << 20), 0);
        }

        assertThat(lastWaitNanos).isBetween(1L, 5_000_000_000L);
        assertThat(new BandwidthCap(0, 0).getTurnBytes(1 << 20)).isEqualTo(1 << 20);
    }
}
