package com.dinvale.modelpool.api.tensor;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/** Joins tensors of equal shapes along their first dimension, and splits them again. Nothing is ever padded. */
public final class TensorRows {
    private TensorRows() {}

    /** Returns the first dimension that all of {@code tensors} have, or 0 if they have none in common. */
    public static long countRows(List<Tensor> tensors) {
        long rowCount = 0;
        for (int index = 0; index < tensors.size(); index++) {
            long[] shape = tensors.get(index).getShape();
            if (shape.length == 0 || (index > 0 && shape[0] != rowCount)) {
                return 0;
            }
            rowCount = shape[0];
        }
        return rowCount;
    }

    /** Returns whether the two lists have the same names, datatypes and shapes, in the same order. */
    public static boolean haveEqualShapes(List<Tensor> first, List<Tensor> second) {
        boolean equal = first.size() == second.size();
        for (int index = 0; equal && index < first.size(); index++) {
            Tensor one = first.get(index);
            Tensor other = second.get(index);
            equal = one.getDataType() == other.getDataType()
                    && one.getName().equals(other.getName())
                    && Arrays.equals(one.getShape(), other.getShape());
        }
        return equal;
    }

    /**
     * All of {@code requests} have equal shapes, with a first dimension. It uses one at a time, so the list may decode them on
     * demand. {@code allocator} takes a size in bytes.
     */
    public static List<Tensor> joinRows(List<List<Tensor>> requests, IntFunction<ByteBuffer> allocator) {
        List<Tensor> first = requests.getFirst();
        int[] byteCounts = new int[first.size()];
        for (List<Tensor> request : requests) {
            for (int index = 0; index < byteCounts.length; index++) {
                byteCounts[index] =
                        Math.addExact(byteCounts[index], request.get(index).getByteCount());
            }
        }
        ByteBuffer[] contents = new ByteBuffer[byteCounts.length];
        for (int index = 0; index < contents.length; index++) {
            contents[index] = allocator.apply(byteCounts[index]);
        }
        for (List<Tensor> request : requests) {
            for (int index = 0; index < contents.length; index++) {
                contents[index].put(request.get(index).getData());
            }
        }
        List<Tensor> joined = new ArrayList<>(contents.length);
        for (int index = 0; index < contents.length; index++) {
            Tensor tensor = first.get(index);
            long[] shape = tensor.getShape();
            shape[0] *= requests.size();
            joined.add(new Tensor(tensor.getName(), tensor.getDataType(), shape, contents[index].flip()));
        }
        return joined;
    }

    /**
     * Returns {@code partCount} lists, each with an equal part of the rows of every tensor. They share the contents.
     *
     * @throws IllegalArgumentException unless each first dimension is a multiple of {@code partCount}
     */
    public static List<List<Tensor>> splitRows(List<Tensor> tensors, int partCount) {
        List<List<Tensor>> parts = new ArrayList<>(partCount);
        splitRows(tensors, partCount, (part, _) -> parts.add(part));
        return parts;
    }

    /** Passes each part and its index to {@code consumer}, and keeps none of them. */
    public static void splitRows(List<Tensor> tensors, int partCount, ObjIntConsumer<List<Tensor>> consumer) {
        int[] offsets = new int[tensors.size()];
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            List<Tensor> part = new ArrayList<>(offsets.length);
            for (int index = 0; index < offsets.length; index++) {
                part.add(slicePart(tensors.get(index), partCount, offsets[index]));
                offsets[index] += part.getLast().getByteCount();
            }
            consumer.accept(part, partIndex);
        }
    }

    private static Tensor slicePart(Tensor tensor, int partCount, int start) {
        long[] shape = tensor.getShape();
        if (shape.length == 0 || shape[0] % partCount != 0) {
            throw new IllegalArgumentException("tensor '" + tensor.getName() + "' of shape " + Arrays.toString(shape)
                    + " does not have " + partCount + " equal parts");
        }
        shape[0] /= partCount;
        int elementCount = Tensor.countElements(tensor.getName(), shape);
        ByteBuffer contents = tensor.getData();
        int end = start + elementCount * tensor.getDataType().getElementBytes();
        for (int index = 0; tensor.getDataType() == DataType.BYTES && index < elementCount; index++) {
            end += Integer.BYTES + contents.getInt(end);
        }
        return new Tensor(tensor.getName(), tensor.getDataType(), shape, contents.slice(start, end - start));
    }
}
