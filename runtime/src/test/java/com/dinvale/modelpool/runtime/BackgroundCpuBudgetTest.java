package com.dinvale.modelpool.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackgroundCpuBudgetTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void stopLastsOneSecondHoweverLargeTheExcess() {
        AtomicLong clockNanos = new AtomicLong();
        BackgroundCpuBudget budget = new BackgroundCpuBudget(clockNanos::get, 0);
        assertThat(budget.chargeCpuTime(60 * SECOND)).isTrue();

        clockNanos.set(SECOND * 9 / 10);
        assertThat(budget.chargeCpuTime(60 * SECOND)).isTrue();

        clockNanos.set(SECOND);
        assertThat(budget.chargeCpuTime(60 * SECOND)).isFalse();
    }
}
