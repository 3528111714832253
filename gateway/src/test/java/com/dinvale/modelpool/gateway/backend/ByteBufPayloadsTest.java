package com.dinvale.modelpool.gateway.backend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ByteBufPayloadsTest {
    @Test
    void lentPayloadReturnsWithItsLastReference() {
        ByteBuf payload = Unpooled.copyInt(7);
        List<ByteBuf> retained = new ArrayList<>();
        AtomicInteger returnCount = new AtomicInteger();

        new ByteBufPayloads() {}.lendPayload(
                payload, lent -> retained.add(lent.retainedDuplicate()), returnCount::incrementAndGet);

        assertThat(returnCount).hasValue(0);
        assertThat(retained.getFirst().readInt()).isEqualTo(7);
        retained.getFirst().release();
        assertThat(returnCount).hasValue(1);
        assertThat(payload.refCnt()).isOne();
    }
}
