package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntUnaryOperator;

/** A tensor of a result, whose contents stay in the buffers that they arrived in. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record OutputTensor(String name, DataType dataType, long[] shape, ByteBuf source, int index, int byteCount)
        implements IntUnaryOperator {
    private static final DataType[] DATA_TYPES = DataType.values();

    static OutputTensor wrapTensor(Tensor tensor) {
        ByteBuf contents = Unpooled.wrappedBuffer(tensor.getData().order(ByteOrder.BIG_ENDIAN));
        return new OutputTensor(
                tensor.getName(), tensor.getDataType(), tensor.getShape(), contents, 0, tensor.getByteCount());
    }

    /** Consumes and checks the next tensor of a {@link TensorBatch}. */
    static OutputTensor readTensor(ByteBuf batch) {
        byte[] name = new byte[batch.readUnsignedShortLE()];
        DataType dataType = DATA_TYPES[batch.readBytes(name).readByte()];
        long[] shape = new long[batch.readUnsignedByte()];
        for (int dimension = 0; dimension < shape.length; dimension++) {
            shape[dimension] = batch.readIntLE();
        }
        int byteCount = batch.readIntLE();
        var tensor = new OutputTensor(new String(name, UTF_8), dataType, shape, batch, batch.readerIndex(), byteCount);
        batch.skipBytes(byteCount);
        Tensor.checkContents(tensor.name, dataType, shape, byteCount, tensor);
        return tensor;
    }

    /** Returns the little-endian integer at {@code offset} of the contents. */
    @Override
    public int applyAsInt(int offset) {
        return source.getIntLE(index + offset);
    }

    void writeContents(StagedWriter writer) {
        writer.writeBytes(source, index, byteCount);
    }

    /** Returns a little-endian view of the contents, which must be contiguous. */
    ByteBuffer getData() {
        return source.nioBuffer(index, byteCount).slice().order(ByteOrder.LITTLE_ENDIAN);
    }
}
