package com.dinvale.modelpool.api.tensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The encoding of a request's inputs or outputs between gateway, worker and model process. It uses only the JDK, so
 * that a model process starts quickly.
 *
 * <p>Little-endian: a 4-byte tensor count, then for each tensor a 2-byte name length, the UTF-8 name, a 1-byte datatype,
 * a 1-byte rank, a 4-byte size per dimension, a 4-byte content length and the contents. Inputs may be
 * followed by the names of the requested outputs, each with its 2-byte length. {@link ParameterRecords} end the batch.
 *
 * @param outputNames empty for all outputs, and in a result
 * @param parameterRecords still encoded, because only programs read them
 */
public record TensorBatch(List<Tensor> tensors, List<String> outputNames, ByteBuffer parameterRecords) {
    private static final DataType[] DATA_TYPES = DataType.values();

    /**
     * Where the records of an encoded batch start. An absent part starts where the next one does, or at the end.
     *
     * @param requestIdIndex also the size of what identifies an input: the same input with another id crashes a model too
     */
    public record Layout(int parametersIndex, int requestIdIndex) {}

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
        return decodeBatch(encoded).tensors;
    }

    /** The result shares the remaining bytes of {@code encoded}. */
    public static TensorBatch decodeBatch(ByteBuffer encoded) {
        List<String> outputNames = new ArrayList<>(0);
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
            while (source.hasRemaining() && !isAtRecord(source)) {
                outputNames.add(readName(source));
            }
        } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new InvalidInputException(
                    "tensor batch of " + source.limit() + " bytes is malformed at offset " + source.position(), e);
        }
        return new TensorBatch(tensors, outputNames, source.slice());
    }

    private static boolean isAtRecord(ByteBuffer source) {
        return source.getShort(source.position()) != 0
                && source.get(source.position() + Short.BYTES) == ParameterRecords.MARKER;
    }

    /**
     * Reads only the headers of a batch of {@code byteCount} bytes. One that is malformed has no records.
     *
     * @param byteReader returns the byte at an offset
     */
    public static Layout findLayout(int byteCount, IntUnaryOperator byteReader) {
        long index = Integer.BYTES;
        for (long count = readUnsigned(byteReader, byteCount, 0, Integer.BYTES);
                count > 0 && index < byteCount;
                count--) {
            index += Short.BYTES + readUnsigned(byteReader, byteCount, index, Short.BYTES) + 1;
            index += 1 + Integer.BYTES * readUnsigned(byteReader, byteCount, index, 1);
            index += Integer.BYTES + readUnsigned(byteReader, byteCount, index, Integer.BYTES);
        }
        int parametersIndex = byteCount;
        while (index < byteCount) {
            long length = readUnsigned(byteReader, byteCount, index, Short.BYTES);
            long markerIndex = index + Short.BYTES;
            if (length > 0 && (byte) readUnsigned(byteReader, byteCount, markerIndex, 1) == ParameterRecords.MARKER) {
                parametersIndex = Math.min(parametersIndex, (int) index);
                if (readUnsigned(byteReader, byteCount, markerIndex + 1, 1) == ParameterRecords.REQUEST_ID) {
                    return new Layout(parametersIndex, (int) index);
                }
            }
            index = markerIndex + length;
        }
        return new Layout(parametersIndex, byteCount);
    }

    /**
     * Returns the first dimension of every tensor, if two encoded requests differ only in the contents of their tensors
     * and in their ids. Otherwise, or if the tensors have no common first dimension, it returns 0.
     */
    public static long countJoinableRows(
            int firstBytes, IntUnaryOperator firstReader, int secondBytes, IntUnaryOperator secondReader) {
        int firstEnd = findLayout(firstBytes, firstReader).requestIdIndex();
        int secondEnd = findLayout(secondBytes, secondReader).requestIdIndex();
        long tensorCount = readUnsigned(firstReader, firstEnd, 0, Integer.BYTES);
        if (tensorCount != readUnsigned(secondReader, secondEnd, 0, Integer.BYTES)) {
            return 0;
        }
        long rowCount = 0;
        long firstIndex = Integer.BYTES;
        long secondIndex = Integer.BYTES;
        for (long tensorIndex = 0; tensorIndex < tensorCount; tensorIndex++) {
            long rankOffset = Short.BYTES + readUnsigned(firstReader, firstEnd, firstIndex, Short.BYTES) + 1;
            long rank = readUnsigned(firstReader, firstEnd, firstIndex + rankOffset, 1);
            long headerBytes = rankOffset + 1 + Integer.BYTES * rank;
            long dimension = readUnsigned(firstReader, firstEnd, firstIndex + rankOffset + 1, Integer.BYTES);
            if (rank == 0
                    || (tensorIndex > 0 && dimension != rowCount)
                    || headerBytes > Math.min(firstEnd - firstIndex, secondEnd - secondIndex)
                    || !haveEqualBytes(firstReader, firstIndex, secondReader, secondIndex, headerBytes)) {
                return 0;
            }
            rowCount = dimension;
            firstIndex += headerBytes;
            firstIndex += Integer.BYTES + readUnsigned(firstReader, firstEnd, firstIndex, Integer.BYTES);
            secondIndex += headerBytes;
            secondIndex += Integer.BYTES + readUnsigned(secondReader, secondEnd, secondIndex, Integer.BYTES);
        }
        long trailerBytes = firstEnd - firstIndex;
        return trailerBytes >= 0
                        && trailerBytes == secondEnd - secondIndex
                        && haveEqualBytes(firstReader, firstIndex, secondReader, secondIndex, trailerBytes)
                ? rowCount
                : 0;
    }

    private static boolean haveEqualBytes(
            IntUnaryOperator firstReader,
            long firstIndex,
            IntUnaryOperator secondReader,
            long secondIndex,
            long length) {
        for (int offset = 0; offset < length; offset++) {
            if (firstReader.applyAsInt((int) firstIndex + offset)
                    != secondReader.applyAsInt((int) secondIndex + offset)) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@code byteCount} for a number that ends beyond the batch, which moves an index past its end. */
    private static long readUnsigned(IntUnaryOperator byteReader, int byteCount, long index, int width) {
        if (index + width > byteCount) {
            return byteCount;
        }
        long value = 0;
        for (int offset = width - 1; offset >= 0; offset--) {
            value = value << Byte.SIZE | (byteReader.applyAsInt((int) index + offset) & 0xff);
        }
        return value;
    }

    static String readName(ByteBuffer source) {
        byte[] name = new byte[Short.toUnsignedInt(source.getShort())];
        source.get(name);
        return new String(name, UTF_8);
    }
}
