package com.dinvale.modelpool.gateway.frontend.codec;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.util.Arrays;

/**
 * Checks the nesting of one {@code data} array against its tensor's shape. The arrays of one level have the same length,
 * which is one dimension or the product of several consecutive ones.
 */
final class ArrayNesting {
    private final String name;
    private final long[] shape;
    /** By level: the entries of the open array so far, and the length of the closed ones or -1. */
    private final int[] entryCounts;

    private final int[] lengths;
    private int level;
    private int deepestLevel;
    private boolean hasElements;

    /** Starts inside the outermost array. */
    ArrayNesting(String name, long[] shape) {
        Tensor.countElements(name, shape);
        this.name = name;
        this.shape = shape;
        entryCounts = new int[Math.max(1, shape.length)];
        lengths = new int[entryCounts.length];
        Arrays.fill(lengths, -1);
    }

    boolean isOpen() {
        return level >= 0;
    }

    void startArray() {
        entryCounts[level++]++;
        checkNesting(level < lengths.length && (level <= deepestLevel || !hasElements));
        deepestLevel = Math.max(deepestLevel, level);
        entryCounts[level] = 0;
    }

    void addElement() {
        checkNesting(level == deepestLevel);
        hasElements = true;
        entryCounts[level]++;
    }

    void endArray() {
        checkNesting(lengths[level] < 0 || lengths[level] == entryCounts[level]);
        lengths[level] = entryCounts[level];
        if (--level < 0) {
            checkOuterLengths();
        }
    }

    /** The innermost length is checked with the size of the tensor's contents. */
    private void checkOuterLengths() {
        int dimensionIndex = 0;
        for (int outerLevel = 0; outerLevel < deepestLevel; outerLevel++) {
            long product = 1;
            do {
                checkNesting(dimensionIndex < shape.length - 1);
                product *= shape[dimensionIndex++];
            } while (product != lengths[outerLevel]);
        }
    }

    private void checkNesting(boolean valid) {
        if (!valid) {
            throw new InvalidInputException(
                    "the nesting of 'data' of input '" + name + "' contradicts its shape " + Arrays.toString(shape));
        }
    }
}
