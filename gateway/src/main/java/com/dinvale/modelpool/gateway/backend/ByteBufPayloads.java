package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.core.routing.PayloadHost;
import com.dinvale.modelpool.transport.link.PayloadChecksums;
import io.netty.buffer.ByteBuf;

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
    default void releasePayload(ByteBuf payload) {
        payload.release();
    }
}
