package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/** The checksum by which gateways and workers recognize an input. It leaves out the caller's id. */
public final class PayloadChecksums {
    private PayloadChecksums() {}

    public static TensorBatch.Layout findLayout(ByteBuf payload) {
        return TensorBatch.findLayout(payload.readableBytes(), new ByteReader(payload));
    }

    /** Not a capturing lambda, which the nodes' JVM options make a call into the JVM. */
    private record ByteReader(ByteBuf payload) implements IntUnaryOperator {
        @Override
        public int applyAsInt(int offset) {
            return payload.getByte(payload.readerIndex() + offset);
        }
    }

    /** Returns how many bytes {@link #computeChecksum} covers. */
    public static int countInputBytes(ByteBuf payload) {
        return findLayout(payload).requestIdIndex();
    }

    public static long computeChecksum(ByteBuf payload) {
        CRC32C checksum = new CRC32C();
        for (ByteBuffer buffer : payload.nioBuffers(payload.readerIndex(), countInputBytes(payload))) {
            checksum.update(buffer);
        }
        return checksum.getValue();
    }
}
