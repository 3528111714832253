package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.core.routing.PayloadHost;
import com.dinvale.modelpool.transport.link.PayloadChecksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.util.function.Consumer;

/** Inputs as the front ends hold them. */
public interface ByteBufPayloads extends PayloadHost<ByteBuf> {
    @Override
    default int getPayloadBytes(ByteBuf payload) {
        return PayloadChecksums.countInputBytes(payload);
    }

    @Override
    default long computeChecksum(ByteBuf payload) {
        return PayloadChecksums.computeChecksum(payload);
    }

    @Override
    default ByteBuf retainPayload(ByteBuf payload) {
        return payload.retain();
    }

    @Override
    default void lendPayload(ByteBuf payload, Consumer<ByteBuf> borrower, Runnable onReturned) {
        CompositeByteBuf lent = new CompositeByteBuf(ByteBufAllocator.DEFAULT, payload.isDirect(), Integer.MAX_VALUE) {
            @Override
            protected void deallocate() {
                super.deallocate();
                onReturned.run();
            }
        };
        try {
            borrower.accept(lent.addComponent(true, payload.slice().retain()));
        } finally {
            lent.release();
        }
    }

    @Override
    default void releasePayload(ByteBuf payload) {
        payload.release();
    }
}
