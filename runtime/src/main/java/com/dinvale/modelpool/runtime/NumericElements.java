package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.tensor.DataType;
import java.nio.ByteBuffer;

/** Reads the elements of a tensor of any datatype but {@code BYTES} from its little-endian contents, without rounding. */
final class NumericElements {
    private NumericElements() {}

    static boolean isFloatingPoint(DataType type) {
        return type == DataType.FP16 || type == DataType.BF16 || type == DataType.FP32 || type == DataType.FP64;
    }

    /** A {@code UINT64} from 2^63 is negative. */
    static long readLong(DataType type, ByteBuffer data, int index) {
        int offset = index * type.getElementBytes();
        return switch (type) {
            case BOOL, UINT8 -> Byte.toUnsignedInt(data.get(offset));
            case UINT16 -> data.getChar(offset);
            case UINT32 -> Integer.toUnsignedLong(data.getInt(offset));
            case INT8 -> data.get(offset);
            case INT16 -> data.getShort(offset);
            case INT32 -> data.getInt(offset);
            case INT64, UINT64 -> data.getLong(offset);
            default -> throw new IllegalArgumentException(type + " is not an integer datatype");
        };
    }

    static double readDouble(DataType type, ByteBuffer data, int index) {
        int offset = index * type.getElementBytes();
        return switch (type) {
            case FP16 -> Float.float16ToFloat(data.getShort(offset));
            case BF16 -> Float.intBitsToFloat(data.getChar(offset) << Short.SIZE);
            case FP32 -> data.getFloat(offset);
            case FP64 -> data.getDouble(offset);
            default -> throw new IllegalArgumentException(type + " is not a floating-point datatype");
        };
    }

    /** Returns a float that rounds to the same FP16 or BF16 as {@code value}. The nearest one may be a midpoint of those. */
    static float roundToOdd(double value) {
        float nearest = (float) value;
        boolean keepsNearest = nearest == value || !Float.isFinite(nearest) || (Float.floatToIntBits(nearest) & 1) == 1;
        return keepsNearest ? nearest : Math.nextAfter(nearest, value);
    }

    /** {@code value} is a result of {@link #readLong}. */
    static String formatInteger(DataType type, long value) {
        return type == DataType.UINT64 ? Long.toUnsignedString(value) : Long.toString(value);
    }
}
