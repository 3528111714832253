package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.core.routing.PayloadHost;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Inputs as the front ends hold them. */
public interface ByteBufPayloads extends PayloadHost<ByteBuf> {
    @Override
    default int getPayloadBytes(ByteBuf payload) {
        return payload.readableBytes();
    }

    @Override
    default long computeChecksum(ByteBuf payload) {
        CRC32C checksum = new CRC32C();
        for (ByteBuffer buffer : payload.nioBuffers()) {
            checksum.update(buffer);
        }
        return checksum.getValue();
    }

    @Override
    default void releasePayload(ByteBuf payload) {
        payload.release();
    }
}
