package com.dinvale.modelpool.gateway.frontend.codec;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import java.nio.ByteBuffer;

/** Converts single tensor elements between numbers and the raw encoding. */
final class Elements {
    private Elements() {}

    /** Writes a BOOL or an integer. The bits of a UINT64 are not checked. */
    static void writeInteger(String tensorName, DataType dataType, long value, StagedWriter target) {
        boolean inRange = switch (dataType) {
            case BOOL -> value >>> 1 == 0;
            case UINT8, UINT16, UINT32 -> value >>> (8 * dataType.getElementBytes()) == 0;
            case INT8 -> value == (byte) value;
            case INT16 -> value == (short) value;
            case INT32 -> value == (int) value;
            default -> true;
        };
        if (!inRange) {
            throw createRangeError(tensorName, dataType, value);
        }
        target.writeLittleEndian(value, dataType.getElementBytes());
    }

    static InvalidInputException createRangeError(String tensorName, DataType dataType, Object value) {
        return new InvalidInputException(
                "tensor '" + tensorName + "' has the value " + value + ", which is outside the range of " + dataType);
    }

    /** Reads a BOOL or an integer. A UINT64 above {@link Long#MAX_VALUE} is returned as a negative number. */
    static long readInteger(DataType dataType, ByteBuffer source) {
        return switch (dataType) {
            case BOOL -> source.get() == 0 ? 0 : 1;
            case UINT8 -> Byte.toUnsignedLong(source.get());
            case UINT16 -> Short.toUnsignedLong(source.getShort());
            case UINT32 -> Integer.toUnsignedLong(source.getInt());
            case INT8 -> source.get();
            case INT16 -> source.getShort();
            case INT32 -> source.getInt();
            default -> source.getLong();
        };
    }

    /** Writes an FP16, BF16 or FP32, rounded to the nearest even value, and returns that value. */
    static float writeFloat(DataType dataType, float value, StagedWriter target) {
        if (dataType == DataType.FP32) {
            target.writeLittleEndian(Float.floatToIntBits(value), Float.BYTES);
            return value;
        }
        short half = roundToHalf(dataType, value);
        target.writeLittleEndian(half, Short.BYTES);
        return widenHalf(dataType, half);
    }

    private static short roundToHalf(DataType dataType, float value) {
        int bits = Float.floatToIntBits(value);
        return dataType == DataType.FP16
                ? Float.floatToFloat16(value)
                : (short) ((bits + 0x7fff + ((bits >>> 16) & 1)) >>> 16);
    }

    /** Whether {@code value} is halfway between two FP16 or BF16 values. Its last bit is then 0, unlike its neighbours'. */
    static boolean isMidpoint(DataType dataType, float value) {
        return (Float.floatToIntBits(value) & 1) == 0
                && widenHalf(dataType, roundToHalf(dataType, Math.nextDown(value)))
                        < widenHalf(dataType, roundToHalf(dataType, Math.nextUp(value)));
    }

    /** Reads an FP16, BF16 or FP32. */
    static float readFloat(DataType dataType, ByteBuffer source) {
        return dataType == DataType.FP32 ? source.getFloat() : widenHalf(dataType, source.getShort());
    }

    private static float widenHalf(DataType dataType, short half) {
        return dataType == DataType.FP16 ? Float.float16ToFloat(half) : Float.intBitsToFloat(half << 16);
    }

    /** Returns a view of the next BYTES element. */
    static ByteBuffer readBytes(ByteBuffer source) {
        int length = source.getInt();
        ByteBuffer element = source.slice(source.position(), length);
        source.position(source.position() + length);
        return element;
    }
}
