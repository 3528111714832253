package com.dinvale.modelpool.gateway.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.VirtualScheduler;
import org.junit.jupiter.api.Test;

class BootTimeSchedulerTest {
    private final VirtualScheduler monotonic = new VirtualScheduler();
    private long suspendedNanos;

    private long getBootNanos() {
        return monotonic.getNanos() + suspendedNanos;
    }

    @Test
    void clockIncludesASuspension() {
        BootTimeScheduler clock =
                new BootTimeScheduler(monotonic, () -> getBootNanos() / 1_000_000, this::getBootNanos);
        long startNanos = clock.getNanos();

        monotonic.advanceBy(5);
        suspendedNanos = 60_000_000_000L;

        assertThat(clock.getNanos() - startNanos).isEqualTo(suspendedNanos + 5);
    }

    @Test
    void systemBootClockIsNotBehindTheMonotonicOne() {
        long monotonicNanos = System.nanoTime();

        assertThat(BootTimeScheduler.wrapScheduler(monotonic).getNanos()).isGreaterThanOrEqualTo(monotonicNanos);
    }
}
