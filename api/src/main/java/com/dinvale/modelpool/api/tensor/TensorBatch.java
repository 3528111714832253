package com.dinvale.modelpool.api.tensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The encoding of a request's inputs or outputs between gateway, worker and model process. It uses only the JDK, so
 * that a model process starts quickly.
 *
 * <p>Little-endian: a 4-byte tensor count, then for each tensor a 2-byte name length, the UTF-8 name, a 1-byte datatype,
 * a 1-byte rank, a 4-byte size per dimension, a 4-byte content length and the contents. Inputs may be
 * followed by the names of the requested outputs, each with its 2-byte length.
 */
public final class TensorBatch {
    private static final DataType[] DATA_TYPES = DataType.values();

    private TensorBatch() {}

    public static int getEncodedSize(List<Tensor> tensors) {
        int size = Integer.BYTES;
        for (Tensor tensor : tensors) {
            int headerBytes = getHeaderSize(tensor.getName().getBytes(UTF_8), tensor.getShape());
            size = Math.addExact(size, headerBytes + tensor.getByteCount());
        }
        return size;
    }

    private static int getHeaderSize(byte[] name, long[] shape) {
        return 8 + name.length + Integer.BYTES * shape.length;
    }

    /** Writes {@code tensors} at the position of {@code target}, and makes {@code target} little-endian. */
    public static void encodeTensors(List<Tensor> tensors, ByteBuffer target) {
        target.order(ByteOrder.LITTLE_ENDIAN).putInt(tensors.size());
        for (Tensor tensor : tensors) {
            target.put(encodeHeader(tensor.getName(), tensor.getDataType(), tensor.getShape(), tensor.getByteCount()))
                    .put(tensor.getData());
        }
    }

    /** Returns the bytes that precede the {@code byteCount} bytes of one tensor's contents. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented code.
    public static byte[] encodeHeader(String name, DataType dataType, long[] shape, int byteCount) {
        byte[] nameBytes = name.getBytes(UTF_8);
        ByteBuffer header = ByteBuffer.allocate(getHeaderSize(nameBytes, shape)).order(ByteOrder.LITTLE_ENDIAN);
        header.putShort((short) nameBytes.length)
                .put(nameBytes)
                .put((byte) dataType.ordinal())
                .put((byte) shape.length);
        for (long dimension : shape) {
            header.putInt((int) dimension);
        }
        return header.putInt(byteCount).array();
    }

    /** Returns what follows the inputs if a request names its outputs. */
    public static byte[] encodeOutputNames(Collection<String> names) {
        List<byte[]> encodedNames =
                names.stream().map(name -> name.getBytes(UTF_8)).toList();
        ByteBuffer target = ByteBuffer.allocate(encodedNames.stream()
                        .mapToInt(name -> Short.BYTES + name.length)
                        .sum())
                .order(ByteOrder.LITTLE_ENDIAN);
        encodedNames.forEach(name -> target.putShort((short) name.length).put(name));
        return target.array();
    }

    /** Returns tensors that share the remaining bytes of {@code encoded}. */
    public static List<Tensor> decodeTensors(ByteBuffer encoded) {
        return decodeTensors(encoded, new ArrayList<>(0));
    }

    /** Also adds the names of the requested outputs, if any, to {@code outputNames}. */
    public static List<Tensor> decodeTensors(ByteBuffer encoded, List<String> outputNames) {
        ByteBuffer source = encoded.slice().order(ByteOrder.LITTLE_ENDIAN);
        List<Tensor> tensors = new ArrayList<>(1);
        try {
            for (int remaining = source.getInt(); remaining > 0; remaining--) {
                String name = readName(source);
                DataType dataType = DATA_TYPES[source.get()];
                long[] shape = new long[Byte.toUnsignedInt(source.get())];
                for (int index = 0; index < shape.length; index++) {
                    shape[index] = source.getInt();
                }
                int byteCount = source.getInt();
                tensors.add(new Tensor(name, dataType, shape, source.slice(source.position(), byteCount)));
                source.position(source.position() + byteCount);
            }
            while (source.hasRemaining()) {
                outputNames.add(readName(source));
            }
        } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new InvalidInputException(
                    "tensor batch of " + source.limit() + " bytes is malformed at offset " + source.position(), e);
        }
        return tensors;
    }

    private static String readName(ByteBuffer source) {
        byte[] name = new byte[Short.toUnsignedInt(source.getShort())];
        source.get(name);
        return new String(name, UTF_8);
    }
}
