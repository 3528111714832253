package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;

/** The values of a model's {@code runtime}. */
public enum ModelRuntime {
    SYNTHETIC,
    ONNX;

    public static ModelRuntime parseName(String name) {
        try {
            return valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("runtime '" + name + "' is not one of " + Arrays.toString(values()), e);
        }
    }

    /** Does what needs no artifact. The memory that it takes does not count against the model's. */
    void initializeRuntime() throws IOException {
        if (this == ONNX) {
            OnnxModel.loadLibraries();
        }
    }

    Model loadModel(Path artifact, long memoryBytes) throws IOException {
        return this == ONNX ? new OnnxModel(artifact) : new SyntheticModel(artifact, memoryBytes);
    }
}
