package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class BatchRuleTest {
    private final BatchRule rule = new BatchRule();

    private void recordBatches(long costNanos, int batchSize) {
        for (int count = 0; count < 100; count++) {
            rule.recordBatch(costNanos, batchSize);
        }
    }

    @Test
    void sequenceTakesAtMostTwoMillisecondsAndOneSlowBatchEndsIt() {
        assertThat(rule.getMaxBatchSize()).isOne();
        recordBatches(400_000, 2);
        assertThat(rule.getMaxBatchSize()).isEqualTo(10);
        recordBatches(0, 1);
        assertThat(rule.getMaxBatchSize()).isEqualTo(16);

        rule.recordBatch(50_000_000, 16);
        rule.recordBatch(1_000, 1);

        assertThat(rule.getMaxBatchSize()).isOne();
    }

    @Test
    void largeRequestIsInNoSequence() {
        ByteBuf small = Unpooled.wrappedBuffer(new byte[100]);
        ByteBuf large = Unpooled.wrappedBuffer(new byte[100_000]);

        assertThat(rule.canJoin(small, small, 16)).isTrue();
        assertThat(rule.canJoin(small, large, 2)).isFalse();
        assertThat(rule.canJoin(large, small, 2)).isFalse();
    }
}
