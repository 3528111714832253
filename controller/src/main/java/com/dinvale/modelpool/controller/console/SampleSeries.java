package com.dinvale.modelpool.controller.console;

import java.util.Arrays;

/**
 * The rows of the last {@link Resolution#POINT_COUNT} intervals. An interval may have no row. Each row is stored as
 * varints (its interval index, its length without trailing zeros, its values) in one array, because 50,000 models have
 * two series each, and the garbage collector's pauses stop the planner too.
 */
final class SampleSeries {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes = {};
    private int byteCount;
    private int position;

    /** {@code index} must increase from call to call. */
    void addRow(long index, long[] values) {
        int valueCount = values.length;
        while (valueCount > 0 && values[valueCount - 1] == 0) {
            valueCount--;
        }
        int maxRowBytes = (valueCount + 2) * MAX_VARINT_BYTES;
        if (byteCount + maxRowBytes > bytes.length) {
            removeRowsBefore(index + 1 - Resolution.POINT_COUNT);
        }
        if (byteCount + maxRowBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, byteCount * 3 / 2 + maxRowBytes);
        }
        writeVarint(index);
        writeVarint(valueCount);
        for (int column = 0; column < valueCount; column++) {
            writeVarint(values[column]);
        }
    }

    /** Returns the rows from {@code firstIndex} to before {@code endIndex}, with zeros for an interval that has none. */
    long[][] readRows(long firstIndex, long endIndex, int columnCount) {
        long[][] rows = new long[(int) (endIndex - firstIndex)][columnCount];
        for (position = 0; position < byteCount; ) {
            long index = readVarint();
            long[] row = index >= firstIndex && index < endIndex ? rows[(int) (index - firstIndex)] : null;
            long valueCount = readVarint();
            for (int column = 0; column < valueCount; column++) {
                long value = readVarint();
                if (row != null) {
                    row[column] = value;
                }
            }
        }
        return rows;
    }

    int getCapacityBytes() {
        return bytes.length;
    }

    private void removeRowsBefore(long firstIndex) {
        int offset = 0;
        for (position = 0; position < byteCount && readVarint() < firstIndex; offset = position) {
            for (long remaining = readVarint(); remaining > 0; remaining--) {
                readVarint();
            }
        }
        byteCount -= offset;
        System.arraycopy(bytes, offset, bytes, 0, byteCount);
    }

    private void writeVarint(long value) {
        long rest = value;
        for (; (rest & ~0x7F) != 0; rest >>>= 7) {
            bytes[byteCount++] = (byte) (rest | 0x80);
        }
        bytes[byteCount++] = (byte) rest;
    }

    private long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
