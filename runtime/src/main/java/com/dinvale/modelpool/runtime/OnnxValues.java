package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The native values of one request, and their conversion from and to tensors. No contents are on the heap. */
final class OnnxValues implements AutoCloseable {
    private final Arena arena;
    private final long allocator;
    private final List<Long> ownedValues = new ArrayList<>();

    OnnxValues(Arena arena, long allocator) {
        this.arena = arena;
        this.allocator = allocator;
    }

    /** Returns {@code value}, which is released on closing. */
    long adoptValue(long value) {
        ownedValues.add(value);
        return value;
    }

    /** Copies the contents, because kernels need an alignment that a frame does not have. */
    long createInput(Tensor input) {
        long[] shape = input.getShape();
        long value = adoptValue(OrtFunction.CREATE_TENSOR.query(
                arena,
                allocator,
                arena.allocateFrom(JAVA_LONG, shape).address(),
                shape.length,
                OnnxTypes.getElementType(input.getDataType())));
        if (input.getDataType() == DataType.BYTES) {
            OnnxStrings.fillInput(value, input);
        } else {
            viewContents(value, input.getByteCount(), arena).put(input.getData());
        }
        return value;
    }

    /** The result is valid until this object or its arena is closed. */
    Tensor readOutput(String name, long value) {
        return OrtFunction.GET_VALUE_TYPE.query(arena, value) == OnnxTypes.TENSOR
                ? readTensor(name, value, arena)
                : readScores(name, value);
    }

    private static Tensor readTensor(String name, long value, Arena arena) {
        long info = OrtFunction.GET_TENSOR_TYPE_AND_SHAPE.query(arena, value);
        try {
            DataType dataType = OnnxTypes.readDataType(name, info, arena);
            long[] shape = OnnxTypes.readShape(name, info, arena);
            int elementCount = Tensor.countElements(name, shape);
            ByteBuffer contents = dataType == DataType.BYTES
                    ? OnnxStrings.readOutput(value, elementCount, arena)
                    : viewContents(value, (long) elementCount * dataType.getElementBytes(), arena);
            return new Tensor(name, dataType, shape, contents);
        } finally {
            OrtFunction.RELEASE_TENSOR_TYPE_AND_SHAPE.invoke(info);
        }
    }

    private static ByteBuffer viewContents(long value, long byteCount, Arena arena) {
        if (byteCount > ModelProtocol.MAX_BODY_BYTES) {
            throw new OutputsTooLargeException("an output for these inputs has " + byteCount + " bytes; the limit is "
                    + ModelProtocol.MAX_BODY_BYTES);
        }
        return OrtLibrary.viewMemory(OrtFunction.GET_TENSOR_MUTABLE_DATA.query(arena, value), byteCount)
                .asByteBuffer();
    }

    /** Returns one row for each map of {@code sequence}, with its values in the ascending order of their labels. */
    private Tensor readScores(String name, long sequence) {
        long rowCount = OrtFunction.GET_VALUE_COUNT.query(arena, sequence);
        MemorySegment scores = arena.allocate(0);
        long rowBytes = 0;
        for (long rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            try (Arena rowArena = Arena.ofConfined();
                    OnnxValues rowValues = new OnnxValues(rowArena, allocator)) {
                long map = rowValues.adoptValue(OrtFunction.GET_VALUE.query(rowArena, sequence, rowIndex, allocator));
                long values = rowValues.adoptValue(OrtFunction.GET_VALUE.query(rowArena, map, 1, allocator));
                Tensor row = readTensor(name, values, rowArena);
                if (rowIndex == 0) {
                    rowBytes = row.getByteCount();
                    scores = arena.allocate(rowCount * rowBytes);
                }
                if (row.getDataType() != DataType.FP32 || row.getByteCount() != rowBytes) {
                    throw new OperationFailedException("the maps of output '" + name + "' do not form an FP32 matrix");
                }
                scores.asSlice(rowIndex * rowBytes).copyFrom(MemorySegment.ofBuffer(row.getData()));
            }
        }
        return new Tensor(name, DataType.FP32, new long[] {rowCount, rowBytes / Float.BYTES}, scores.asByteBuffer());
    }

    @Override
    public void close() {
        ownedValues.forEach(value -> OrtFunction.RELEASE_VALUE.invoke(value));
    }
}
