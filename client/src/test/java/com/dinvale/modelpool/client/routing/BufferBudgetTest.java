package com.dinvale.modelpool.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BufferBudgetTest {
    private final BufferBudget budget = new BufferBudget(256 << 20);

    private boolean tryGrant(int bodyBytes) {
        return budget.new Claim(bodyBytes, false).tryGrant(0);
    }

    @Test
    void waitingResultPrecedesOnlyOtherLargeOnes() {
        for (int count = 0; count < 4; count++) {
            assertThat(tryGrant(40 << 20)).isTrue();
        }
        assertThat(tryGrant(40 << 20)).isFalse();
        assertThat(tryGrant(20 << 20)).isFalse();
        assertThat(tryGrant(100_000)).isTrue();
    }
}
