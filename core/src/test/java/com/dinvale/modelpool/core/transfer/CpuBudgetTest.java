package com.dinvale.modelpool.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuBudgetTest {
    private static final long CHUNK_CPU_NANOS = 3_000_000;

    private long cpuNanos;

    @ParameterizedTest
    @CsvSource({
        "BULK, 0.25, 0, 0.25",
        "PREFETCH, -0.5, 1, 0.02",
        "PREFETCH, 2, 0, 0.02",
        "PREFETCH, 2, 1, 1",
        "STANDARD, 1.5, 0, 1",
        "CRITICAL, 0, 0, 1"
    })
    void busyTransferThreadGetsItsShare(
            FetchPriority priority, double spareCpus, double idleCpus, double expectedShare) {
        CpuBudget budget = new CpuBudget(() -> cpuNanos);
        budget.setShares(spareCpus, idleCpus);
        long nowNanos = 0;
        while (nowNanos < 60_000_000_000L) {
            long waitNanos = budget.getWaitNanos(priority, nowNanos);
            cpuNanos += waitNanos == 0 ? CHUNK_CPU_NANOS : 0;
            nowNanos += waitNanos == 0 ? CHUNK_CPU_NANOS : waitNanos;
        }
        assertThat((double) cpuNanos / nowNanos).isCloseTo(expectedShare, withinPercentage(2));
    }

    @Test
    void transfersProgressAlthoughOverheadExceedsTheShare() {
        CpuBudget budget = new CpuBudget(() -> cpuNanos);
        budget.setShares(0, 0);
        long nowNanos = 0;
        long transferNanos = 0;
        while (nowNanos < 60_000_000_000L) {
            long waitNanos = budget.getWaitNanos(FetchPriority.BULK, nowNanos);
            transferNanos += waitNanos == 0 ? CHUNK_CPU_NANOS : 0;
            cpuNanos += waitNanos == 0 ? CHUNK_CPU_NANOS : waitNanos / 20;
            nowNanos += waitNanos == 0 ? CHUNK_CPU_NANOS : waitNanos;
        }
        assertThat((double) transferNanos / nowNanos).isBetween(CpuBudget.MIN_SHARE / 3, 1.1 * CpuBudget.MIN_SHARE);
    }
}
