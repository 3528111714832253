package com.dinvale.modelpool.api.tensor;

import com.dinvale.modelpool.api.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** A tensor whose raw, little-endian, row-major contents match its shape. It does not copy them. */
public final class Tensor {
    public static final int MAX_RANK = 32;
    public static final int MAX_NAME_LENGTH = 1024;

    private final String name;
    private final DataType dataType;
    private final long[] shape;
    private final ByteBuffer data;

    /** Wraps the remaining bytes of {@code data}; throws {@link InvalidInputException} if they do not match. */
    public Tensor(String name, DataType dataType, long[] shape, ByteBuffer data) {
        this(name, dataType, shape, data, data.position(), data.remaining());
    }

    Tensor(String name, DataType dataType, long[] shape, ByteBuffer source, int offset, int byteCount) {
        this.name = name;
        this.dataType = dataType;
        this.shape = shape;
        data = source.slice(offset, byteCount).order(ByteOrder.LITTLE_ENDIAN);
        checkContents(name, dataType, shape, byteCount, new IntReader(data));
    }

    /** Creates a {@code BYTES} tensor of shape [1]. */
    public static Tensor createBytes(String name, byte[] element) {
        byte[] contents = new byte[Integer.BYTES + element.length];
        for (int index = 0; index < Integer.BYTES; index++) {
            contents[index] = (byte) (element.length >>> (Byte.SIZE * index));
        }
        System.arraycopy(element, 0, contents, Integer.BYTES, element.length);
        return new Tensor(name, DataType.BYTES, new long[] {1}, ByteBuffer.wrap(contents), 0, contents.length);
    }

    /** Returns the product of {@code shape}, after checking its rank, signs and magnitude. */
    public static int countElements(String name, long[] shape) {
        if (shape.length > MAX_RANK) {
            throw new InvalidInputException(
                    "tensor '" + name + "' has " + shape.length + " dimensions; the limit is " + MAX_RANK);
        }
        long elementCount = 1;
        for (long dimension : shape) {
            if (dimension < 0 || dimension > Integer.MAX_VALUE || elementCount * dimension > Integer.MAX_VALUE) {
                throw new InvalidInputException("tensor '" + name + "' has shape " + Arrays.toString(shape)
                        + "; each dimension and their product must be from 0 to " + Integer.MAX_VALUE);
            }
            elementCount *= dimension;
        }
        return (int) elementCount;
    }

    /**
     * Throws {@link InvalidInputException} unless {@code byteCount} bytes of contents match the datatype and shape.
     *
     * @param lengthReader returns the little-endian integer at an offset of the contents
     */
    public static void checkContents(
            String name, DataType dataType, long[] shape, int byteCount, IntUnaryOperator lengthReader) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw new InvalidInputException(
                    "a tensor name has " + name.length() + " characters; the limit is " + MAX_NAME_LENGTH);
        }
        int elementCount = countElements(name, shape);
        long expectedBytes = (long) elementCount * dataType.getElementBytes();
        for (int index = 0; dataType == DataType.BYTES && index < elementCount; index++) {
            if (expectedBytes + Integer.BYTES > byteCount) {
                throw new InvalidInputException("tensor '" + name + "' of shape " + Arrays.toString(shape)
                        + " ends before BYTES element " + index);
            }
            expectedBytes += Integer.BYTES + Integer.toUnsignedLong(lengthReader.applyAsInt((int) expectedBytes));
        }
        if (expectedBytes != byteCount) {
            throw new InvalidInputException("tensor '" + name + "' of datatype " + dataType + " and shape "
                    + Arrays.toString(shape) + " needs " + expectedBytes + " bytes, but has " + byteCount);
        }
    }

    public String getName() {
        return name;
    }

    public DataType getDataType() {
        return dataType;
    }

    public long[] getShape() {
        // Until C2 has run, clone is a call into the JVM.
        long[] copy = new long[shape.length];
        for (int index = 0; index < copy.length; index++) {
            copy[index] = shape[index];
        }
        return copy;
    }

    public int getByteCount() {
        return data.limit();
    }

    /** Returns a new little-endian view of the contents. */
    public ByteBuffer getData() {
        return data.slice(0, data.limit()).order(ByteOrder.LITTLE_ENDIAN);
    }

    void copyData(ByteBuffer target, int offset) {
        target.put(offset, data, 0, data.limit());
    }

    /** Not a capturing lambda, which the nodes' JVM options make a call into the JVM. */
    private record IntReader(ByteBuffer data) implements IntUnaryOperator {
        @Override
        public int applyAsInt(int offset) {
            return data.getInt(offset);
        }
    }
}
