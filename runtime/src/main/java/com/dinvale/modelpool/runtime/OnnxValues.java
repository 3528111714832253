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
    private final MemorySegment scratch;
    private final List<Long> ownedValues = new ArrayList<>();

    /** {@code scratch} has space for a shape, and belongs to the calling thread. */
    OnnxValues(Arena arena, long allocator, MemorySegment scratch) {
        this.scratch = scratch;
        this.arena = arena;
        this.allocator = allocator;
    }

    /** Returns {@code value}, which is released on closing. */
    private long adoptValue(long value) {
        ownedValues.add(value);
        return value;
    }

    /** Copies the contents, because kernels need an alignment that a frame does not have. */
    long createInput(Tensor input) {
        long[] shape = input.getShape();
        for (int index = 0; index < shape.length; index++) {
            scratch.setAtIndex(JAVA_LONG, index, shape[index]);
        }
        long value = adoptValue(OrtFunction.CREATE_TENSOR.query(
                allocator, scratch.address(), shape.length, OnnxTypes.getElementType(input.getDataType())));
        if (input.getDataType() == DataType.BYTES) {
            OnnxStrings.fillInput(value, input);
        } else {
            ByteBuffer contents = viewContents(value, input.getByteCount()).put(input.getData());
            if (input.getDataType() == DataType.BOOL) {
                normalizeBooleans(contents);
            }
        }
        return value;
    }

    /** Raw contents may have any nonzero byte for true, but kernels assume 1. */
    private static void normalizeBooleans(ByteBuffer contents) {
        for (int index = 0; index < contents.limit(); index++) {
            contents.put(index, (byte) (contents.get(index) == 0 ? 0 : 1));
        }
    }

    /** Takes ownership of the values in {@code results}. */
    void adoptOutputs(MemorySegment results) {
        for (long offset = 0; offset < results.byteSize(); offset += Long.BYTES) {
            adoptValue(results.get(JAVA_LONG, offset));
        }
    }

    /** Follows {@link #adoptOutputs}. The tensors are valid until this object or its arena is closed. */
    List<Tensor> readOutputs(List<String> names, MemorySegment results) {
        List<Tensor> outputs = new ArrayList<>(names.size());
        for (int index = 0; index < names.size(); index++) {
            long value = results.getAtIndex(JAVA_LONG, index);
            // An output of an optional type may be absent.
            if (value != 0 && OrtFunction.HAS_VALUE.query(value) != 0) {
                outputs.add(readOutput(names.get(index), value));
            }
        }
        return outputs;
    }

    private Tensor readOutput(String name, long value) {
        return OrtFunction.GET_VALUE_TYPE.query(value) == OnnxTypes.TENSOR
                ? readTensor(name, value)
                : readScores(name, value);
    }

    private Tensor readTensor(String name, long value) {
        scratch.setAtIndex(JAVA_LONG, 0, 0);
        long rank = OrtFunction.GET_TENSOR_TYPE_AND_SHAPE_REFERENCE.query(
                value, scratch.address(), scratch.address() + Long.BYTES);
        DataType dataType = OnnxTypes.findDataType(name, scratch.getAtIndex(JAVA_LONG, 0));
        long[] shape = OnnxTypes.readShape(name, scratch.getAtIndex(JAVA_LONG, 1), rank);
        int elementCount = Tensor.countElements(name, shape);
        ByteBuffer contents = dataType == DataType.BYTES
                ? OnnxStrings.readOutput(value, elementCount, arena)
                : viewContents(value, (long) elementCount * dataType.getElementBytes());
        return new Tensor(name, dataType, shape, contents);
    }

    private static ByteBuffer viewContents(long value, long byteCount) {
        if (byteCount > ModelProtocol.MAX_BODY_BYTES) {
            throw new OutputsTooLargeException("an output for these inputs has " + byteCount + " bytes; the limit is "
                    + ModelProtocol.MAX_BODY_BYTES);
        }
        return OrtLibrary.viewMemory(OrtFunction.GET_TENSOR_MUTABLE_DATA.query(value), byteCount)
                .asByteBuffer();
    }

    /** Returns one row for each map of {@code sequence}, with its values in the ascending order of their labels. */
    private Tensor readScores(String name, long sequence) {
        long rowCount = OrtFunction.GET_VALUE_COUNT.query(sequence);
        MemorySegment scores = arena.allocate(0);
        long rowBytes = 0;
        for (long rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            try (OnnxValues rowValues = new OnnxValues(arena, allocator, scratch)) {
                long map = rowValues.adoptValue(OrtFunction.GET_VALUE.query(sequence, rowIndex, allocator));
                long values = rowValues.adoptValue(OrtFunction.GET_VALUE.query(map, 1, allocator));
                Tensor row = readTensor(name, values);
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
