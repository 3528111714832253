package com.dinvale.modelpool.gateway.frontend.codec;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Validates input tensors and assembles their {@link TensorBatch}. Large contents are shared, not copied. */
final class InputBatch implements AutoCloseable {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Entry(byte[] header, ByteBuf source, int index, int length) {}

    /** Not a capturing lambda, which the gateway's JVM options make a call into the JVM. */
    private record IntReader(ByteBuf source, int index) implements IntUnaryOperator {
        @Override
        public int applyAsInt(int offset) {
            return source.getIntLE(index + offset);
        }
    }

    private final ByteBufAllocator allocator;
    private final int bodyBytes;
    private final Map<String, Entry> entries = new LinkedHashMap<>(2);
    private @Nullable StagedWriter converted;
    private long batchBytes = Integer.BYTES;

    InputBatch(ByteBufAllocator allocator, int bodyBytes) {
        this.allocator = allocator;
        this.bodyBytes = bodyBytes;
    }

    /** Returns the writer for contents that are converted to the raw encoding. Its user calls {@link #checkSize}. */
    StagedWriter getConversionWriter() {
        if (converted == null) {
            converted = new StagedWriter(
                    bodyBytes <= Limits.INLINE_BYTES
                            ? allocator.directBuffer(bodyBytes)
                            : allocator.compositeDirectBuffer(Integer.MAX_VALUE));
        }
        return converted;
    }

    static void checkSize(long byteCount) {
        if (byteCount > Limits.MAX_REQUEST_BYTES) {
            throw new TooLargeException(
                    "the decoded tensors exceed the limit of " + Limits.MAX_REQUEST_BYTES + " bytes");
        }
    }

    /** Adds a tensor whose contents were appended with the conversion writer from {@code startIndex} on. */
    void addConverted(String name, DataType dataType, long[] shape, int startIndex) {
        ByteBuf source = getConversionWriter().flush();
        addRaw(name, dataType, shape, source, startIndex, source.writerIndex() - startIndex);
    }

    void addRaw(String name, DataType dataType, long[] shape, ByteBuf source, int index, int length) {
        Tensor.checkContents(name, dataType, shape, length, new IntReader(source, index));
        byte[] header = TensorBatch.encodeHeader(name, dataType, shape, length);
        if (entries.put(name, new Entry(header, source, index, length)) != null) {
            throw new InvalidInputException("input '" + name + "' appears twice");
        }
        batchBytes += header.length + length;
        checkSize(batchBytes);
    }

    /** Returns the batch with the {@code trailer} of output names and records, which the caller must release. */
    ByteBuf assemble(byte[] trailer) {
        if (batchBytes > Limits.INLINE_BYTES && batchBytes > bodyBytes / 2) {
            // One heap component would make the TLS handler copy the whole batch to direct memory.
            CompositeByteBuf batch = allocator.compositeDirectBuffer(Integer.MAX_VALUE);
            batch.addComponent(true, allocator.directBuffer(Integer.BYTES).writeIntLE(entries.size()));
            for (Entry entry : entries.values()) {
                batch.addComponents(
                        true,
                        copyToDirectBuffer(entry.header()),
                        entry.source().retainedSlice(entry.index(), entry.length()));
            }
            return batch.addComponent(true, copyToDirectBuffer(trailer));
        }
        ByteBuf batch =
                allocator.directBuffer((int) batchBytes + trailer.length).writeIntLE(entries.size());
        for (Entry entry : entries.values()) {
            batch.writeBytes(entry.header()).writeBytes(entry.source(), entry.index(), entry.length());
        }
        return batch.writeBytes(trailer);
    }

    private ByteBuf copyToDirectBuffer(byte[] bytes) {
        return allocator.directBuffer(bytes.length).writeBytes(bytes);
    }

    @Override
    public void close() {
        if (converted != null) {
            converted.target.release();
        }
    }
}
