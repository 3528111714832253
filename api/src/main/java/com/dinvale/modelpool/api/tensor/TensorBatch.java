package com.dinvale.modelpool.api.tensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of a request's inputs or outputs between gateway, worker and model process. It uses only the JDK, so
 * that a model process starts quickly.
 *
 * <p>Little-endian: a 4-byte tensor count, then for each tensor a 2-byte name length, the UTF-8 name, a 1-byte datatype,
 * a 1-byte rank, a 4-byte size per dimension, a 4-byte content length and the contents.
 */
public final class TensorBatch {
    private static final DataType[] DATA_TYPES = DataType.values();

    private TensorBatch() {}

    public static int getEncodedSize(List<Tensor> tensors) {
        int size = Integer.BYTES;
        for (Tensor tensor : tensors) {
            int headerBytes = 8 + tensor.getName().getBytes(UTF_8).length + Integer.BYTES * tensor.getShape().length;
            size = Math.addExact(size, headerBytes + tensor.getByteCount());
        }
        return size;
    }

    /** Writes {@code tensors} at the position of {@code target}, and makes {@code target} little-endian. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented code.
    public static void encodeTensors(List<Tensor> tensors, ByteBuffer target) {
        target.order(ByteOrder.LITTLE_ENDIAN).putInt(tensors.size());
        for (Tensor tensor : tensors) {
            byte[] name = tensor.getName().getBytes(UTF_8);
            long[] shape = tensor.getShape();
            target.putShort((short) name.length).put(name);
            target.put((byte) tensor.getDataType().ordinal()).put((byte) shape.length);
            for (long dimension : shape) {
                target.putInt((int) dimension);
            }
            target.putInt(tensor.getByteCount()).put(tensor.getData());
        }
    }

    /** Returns tensors that share the remaining bytes of {@code encoded}. */
    public static List<Tensor> decodeTensors(ByteBuffer encoded) {
        ByteBuffer source = encoded.slice().order(ByteOrder.LITTLE_ENDIAN);
        List<Tensor> tensors = new ArrayList<>(1);
        try {
            for (int remaining = source.getInt(); remaining > 0; remaining--) {
                byte[] name = new byte[Short.toUnsignedInt(source.getShort())];
                source.get(name);
                DataType dataType = DATA_TYPES[source.get()];
                long[] shape = new long[Byte.toUnsignedInt(source.get())];
                for (int index = 0; index < shape.length; index++) {
                    shape[index] = source.getInt();
                }
                int byteCount = source.getInt();
                tensors.add(new Tensor(
                        new String(name, UTF_8), dataType, shape, source.slice(source.position(), byteCount)));
                source.position(source.position() + byteCount);
            }
        } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new InvalidInputException(
                    "tensor batch of " + source.limit() + " bytes is malformed at offset " + source.position(), e);
        }
        return tensors;
    }
}
