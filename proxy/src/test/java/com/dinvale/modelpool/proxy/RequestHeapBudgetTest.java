package com.dinvale.modelpool.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestHeapBudgetTest {
    private final RequestHeapBudget budget = new RequestHeapBudget(1200);

    private int reserveAll(String modelName, boolean critical) {
        int byteCount = 0;
        while (budget.tryReserve(modelName, critical, 1)) {
            byteCount++;
        }
        return byteCount;
    }

    @Test
    void floodedModelsLeaveCapacityForOthers() {
        assertThat(reserveAll("flooded", false)).isEqualTo(800);
        assertThat(IntStream.range(0, 20)
                        .map(index -> reserveAll("other-" + index, false))
                        .sum())
                .isBetween(390, 400);
        assertThat(reserveAll("critical", true)).isGreaterThanOrEqualTo(200);
        budget.release("flooded", 800);
        assertThat(reserveAll("flooded", false)).isPositive();
    }
}
