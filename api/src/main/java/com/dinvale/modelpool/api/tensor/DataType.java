package com.dinvale.modelpool.api.tensor;

import com.dinvale.modelpool.api.InvalidInputException;

/** The tensor datatypes of the Open Inference Protocol. The ordinal is the code in a {@link TensorBatch}. */
public enum DataType {
    BOOL(1),
    UINT8(1),
    UINT16(2),
    UINT32(4),
    UINT64(8),
    INT8(1),
    INT16(2),
    INT32(4),
    INT64(8),
    FP16(2),
    BF16(2),
    FP32(4),
    FP64(8),
    /** Each element is a 4-byte little-endian length and that many bytes. */
    BYTES(0);

    private final int elementBytes;

    DataType(int elementBytes) {
        this.elementBytes = elementBytes;
    }

    /** Returns the size of one element, or 0 if it varies. */
    public int getElementBytes() {
        return elementBytes;
    }

    public static DataType parseName(String name) {
        try {
            return valueOf(name);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("datatype '" + name + "' is not a datatype of the protocol", e);
        }
    }
}
