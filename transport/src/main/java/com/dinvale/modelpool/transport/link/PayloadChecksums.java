package com.dinvale.modelpool.transport.link;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum by which gateways and workers recognize an input. */
public final class PayloadChecksums {
    private PayloadChecksums() {}

    public static long computeChecksum(ByteBuf payload) {
        CRC32C checksum = new CRC32C();
        for (ByteBuffer buffer : payload.nioBuffers()) {
            checksum.update(buffer);
        }
        return checksum.getValue();
    }
}
