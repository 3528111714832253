package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;

/** Maps ONNX's types to the protocol's. */
final class OnnxTypes {
    // Values of enum ONNXType.
    static final int TENSOR = 1;
    private static final int SEQUENCE = 2;
    private static final int MAP = 3;
    private static final int OPTIONAL = 6;

    private static final DataType[] DATA_TYPES = DataType.values();

    private OnnxTypes() {}

    /** Returns the value of enum ONNXTensorElementDataType. */
    static int getElementType(DataType dataType) {
        return switch (dataType) {
            case FP32 -> 1;
            case UINT8 -> 2;
            case INT8 -> 3;
            case UINT16 -> 4;
            case INT16 -> 5;
            case INT32 -> 6;
            case INT64 -> 7;
            case BYTES -> 8;
            case BOOL -> 9;
            case FP16 -> 10;
            case FP64 -> 11;
            case UINT32 -> 12;
            case UINT64 -> 13;
            case BF16 -> 16;
        };
    }

    static DataType findDataType(String name, long elementType) {
        for (DataType dataType : DATA_TYPES) {
            if (getElementType(dataType) == elementType) {
                return dataType;
            }
        }
        throw new InvalidInputException(
                "tensor '" + name + "' has ONNX element type " + elementType + ", which the protocol cannot carry");
    }

    static long[] readShape(String name, long dimensionsAddress, long rank) {
        if (rank > Tensor.MAX_RANK) {
            throw new InvalidInputException(
                    "tensor '" + name + "' has " + rank + " dimensions; the limit is " + Tensor.MAX_RANK);
        }
        long[] shape = new long[(int) rank];
        MemorySegment dimensions = OrtLibrary.viewMemory(dimensionsAddress, rank * Long.BYTES);
        for (int index = 0; index < shape.length; index++) {
            shape[index] = dimensions.getAtIndex(JAVA_LONG, index);
        }
        return shape;
    }

    private static long[] readDeclaredShape(String name, long tensorInfo) {
        long rank = OrtFunction.GET_DIMENSIONS_COUNT.query(tensorInfo);
        try (Arena arena = Arena.ofConfined()) {
            long address = arena.allocate(JAVA_LONG, rank).address();
            OrtFunction.GET_DIMENSIONS.call(tensorInfo, address, rank);
            return readShape(name, address, rank);
        }
    }

    /** Returns the result of {@code reader}, and releases {@code typeInfo}. */
    static <T> T readTypeInfo(long typeInfo, LongFunction<T> reader) {
        try {
            return reader.apply(typeInfo);
        } finally {
            long _ = OrtFunction.RELEASE_TYPE_INFO.invoke(typeInfo);
        }
    }

    static Signature.Entry describeInput(String name, long typeInfo, boolean optional) {
        long type = OrtFunction.GET_ONNX_TYPE.query(typeInfo);
        if (type == OPTIONAL) {
            long optionalInfo = OrtFunction.CAST_TO_OPTIONAL_TYPE_INFO.query(typeInfo);
            return readTypeInfo(
                    OrtFunction.GET_OPTIONAL_CONTAINED_TYPE_INFO.query(optionalInfo),
                    contained -> describeInput(name, contained, true));
        }
        if (type != TENSOR) {
            throw new InvalidInputException("'" + name + "' is not a tensor, and the protocol carries only tensors");
        }
        long tensorInfo = OrtFunction.CAST_TO_TENSOR_INFO.query(typeInfo);
        return new Signature.Entry(
                name,
                findDataType(name, OrtFunction.GET_TENSOR_ELEMENT_TYPE.query(tensorInfo)),
                Arrays.stream(readDeclaredShape(name, tensorInfo)).boxed().toList(),
                (byte) OrtFunction.HAS_SHAPE.invoke(tensorInfo) != 0,
                optional);
    }

    /** A sequence of maps, which {@code ZipMap} makes of a classifier's scores, becomes a matrix again. */
    static Signature.Entry describeOutput(String name, long typeInfo) {
        if (OrtFunction.GET_ONNX_TYPE.query(typeInfo) == SEQUENCE) {
            long sequenceInfo = OrtFunction.CAST_TO_SEQUENCE_TYPE_INFO.query(typeInfo);
            long elementInfo = OrtFunction.GET_SEQUENCE_ELEMENT_TYPE.query(sequenceInfo);
            if (readTypeInfo(elementInfo, element -> OrtFunction.GET_ONNX_TYPE.query(element) == MAP)) {
                return new Signature.Entry(name, DataType.FP32, List.of(-1L, -1L), true, false);
            }
        }
        return describeInput(name, typeInfo, false);
    }
}
