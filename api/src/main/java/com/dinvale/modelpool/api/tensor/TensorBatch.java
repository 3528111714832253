package com.dinvale.modelpool.api.tensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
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
 * <p>A model process runs this code on cold caches, where each distinct method of {@link ByteBuffer} costs more than all
 * of its calls. So it keeps to the few absolute ones (journal/request-cost.md).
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

    /** Tells which names a batch is likely to have. */
    public interface ExpectedNames {
        ExpectedNames NONE = _ -> "";

        /** Returns the likely name of tensor {@code index}, or an empty one. */
        String getExpectedName(int index);
    }

    public static int getEncodedSize(List<Tensor> tensors) {
        int size = Integer.BYTES;
        for (int index = 0; index < tensors.size(); index++) {
            Tensor tensor = tensors.get(index);
            int headerBytes = getHeaderSize(encodeName(tensor.getName()), tensor.getShape().length);
            size = Math.addExact(size, headerBytes + tensor.getByteCount());
        }
        return size;
    }

    private static int getHeaderSize(byte[] name, int rank) {
        return 8 + name.length + Integer.BYTES * rank;
    }

    private static byte[] encodeName(String name) {
        byte[] encoded = new byte[name.length()];
        for (int index = 0; index < encoded.length; index++) {
            char character = name.charAt(index);
            if (character > Byte.MAX_VALUE) {
                return name.getBytes(UTF_8);
            }
            encoded[index] = (byte) character;
        }
        return encoded;
    }

    /** Writes {@code tensors} at the position of {@code target}, and makes {@code target} little-endian. */
    public static void encodeTensors(List<Tensor> tensors, ByteBuffer target) {
        target.position(encodeTensors(tensors, target, target.position()));
    }

    /** The same at {@code startOffset}, without a change of the position. Returns the offset of the end. */
    public static int encodeTensors(List<Tensor> tensors, ByteBuffer target, int startOffset) {
        target.order(ByteOrder.LITTLE_ENDIAN).putInt(startOffset, tensors.size());
        int offset = startOffset + Integer.BYTES;
        for (int index = 0; index < tensors.size(); index++) {
            Tensor tensor = tensors.get(index);
            offset = writeHeader(
                    target,
                    offset,
                    encodeName(tensor.getName()),
                    tensor.getDataType(),
                    tensor.getShape(),
                    tensor.getByteCount());
            tensor.copyData(target, offset);
            offset += tensor.getByteCount();
        }
        return offset;
    }

    /** Returns the bytes that precede the {@code byteCount} bytes of one tensor's contents. */
    public static byte[] encodeHeader(String name, DataType dataType, long[] shape, int byteCount) {
        byte[] nameBytes = encodeName(name);
        ByteBuffer header =
                ByteBuffer.allocate(getHeaderSize(nameBytes, shape.length)).order(ByteOrder.LITTLE_ENDIAN);
        writeHeader(header, 0, nameBytes, dataType, shape, byteCount);
        return header.array();
    }

    /** Returns the offset of the contents. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented code.
    private static int writeHeader(
            ByteBuffer target, int startOffset, byte[] name, DataType dataType, long[] shape, int byteCount) {
        int offset = startOffset;
        target.put(offset++, (byte) name.length).put(offset++, (byte) (name.length >> Byte.SIZE));
        for (byte nameByte : name) {
            target.put(offset++, nameByte);
        }
        target.put(offset++, (byte) dataType.ordinal()).put(offset++, (byte) shape.length);
        for (long dimension : shape) {
            target.putInt(offset, (int) dimension);
            offset += Integer.BYTES;
        }
        target.putInt(offset, byteCount);
        return offset + Integer.BYTES;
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
        return decodeBatch(encoded, ExpectedNames.NONE);
    }

    /** The same, without decoding the names that are as expected. */
    public static TensorBatch decodeBatch(ByteBuffer encoded, ExpectedNames expectedNames) {
        List<String> outputNames = new ArrayList<>(0);
        int endOffset = encoded.remaining();
        ByteBuffer source = encoded.slice(encoded.position(), endOffset).order(ByteOrder.LITTLE_ENDIAN);
        List<Tensor> tensors = new ArrayList<>(1);
        int offset = 0;
        try {
            int tensorCount = source.getInt(0);
            offset = Integer.BYTES;
            for (int tensorIndex = 0; tensorIndex < tensorCount; tensorIndex++) {
                int nameBytes = readNameLength(source, offset);
                String name =
                        readName(source, offset + Short.BYTES, nameBytes, expectedNames.getExpectedName(tensorIndex));
                offset += Short.BYTES + nameBytes;
                DataType dataType = DATA_TYPES[source.get(offset++)];
                long[] shape = new long[source.get(offset++) & 0xff];
                for (int index = 0; index < shape.length; index++) {
                    shape[index] = source.getInt(offset);
                    offset += Integer.BYTES;
                }
                int byteCount = source.getInt(offset);
                offset += Integer.BYTES;
                tensors.add(new Tensor(name, dataType, shape, source, offset, byteCount));
                offset += byteCount;
            }
            while (offset < endOffset) {
                int nameBytes = readNameLength(source, offset);
                if (nameBytes != 0 && source.get(offset + Short.BYTES) == ParameterRecords.MARKER) {
                    break;
                }
                outputNames.add(readName(source, offset + Short.BYTES, nameBytes, ""));
                offset += Short.BYTES + nameBytes;
            }
        } catch (IndexOutOfBoundsException e) {
            throw new InvalidInputException(
                    "tensor batch of " + endOffset + " bytes is malformed at offset " + offset, e);
        }
        return new TensorBatch(tensors, outputNames, source.slice(offset, endOffset - offset));
    }

    private static int readNameLength(ByteBuffer source, int offset) {
        return (source.get(offset) & 0xff) | ((source.get(offset + 1) & 0xff) << Byte.SIZE);
    }

    private static String readName(ByteBuffer source, int offset, int byteCount, String expected) {
        boolean matches = byteCount == expected.length();
        for (int index = 0; matches && index < byteCount; index++) {
            // A byte beyond ASCII is negative, and so equals no character.
            matches = source.get(offset + index) == expected.charAt(index);
        }
        if (matches) {
            return expected;
        }
        byte[] name = new byte[byteCount];
        source.get(offset, name);
        return new String(name, UTF_8);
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
