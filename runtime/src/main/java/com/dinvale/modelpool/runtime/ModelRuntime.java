package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The values of a model's {@code runtime}. */
public enum ModelRuntime {
    SYNTHETIC,
    ONNX,
    PROCESS;

    public static ModelRuntime parseName(String name) {
        try {
            return valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("runtime '" + name + "' is not one of " + Arrays.toString(values()), e);
        }
    }

    /** Does what needs no artifact. The memory that it takes does not count against the model's. */
    void initializeRuntime() {
        if (this == ONNX) {
            OnnxModel.initializeRuntime();
        }
    }

    /** Returns the files of an artifact that is an archive, or null if the runtime loads the artifact itself. */
    @Nullable
    UnpackedArchive unpackArchive(LoadRequest request) throws IOException {
        if (this == SYNTHETIC || !UnpackedArchive.isArchive(request.artifact())) {
            return null;
        }
        Path directory = request.directory().resolve("files");
        return new UnpackedArchive(
                request.artifact(), directory, request.memoryBytes(), request.lockableBytes(), this == PROCESS);
    }

    Model loadModel(LoadRequest request, @Nullable UnpackedArchive archive) throws IOException {
        return switch (this) {
            case SYNTHETIC -> new SyntheticModel(request.artifact(), request.memoryBytes());
            case ONNX ->
                new OnnxModel(archive == null ? request.artifact() : archive.findFile("model.onnx", "*.onnx"), request);
            case PROCESS -> {
                if (archive == null) {
                    throw new InvalidInputException("an artifact of the runtime process must be a ZIP archive with a "
                            + ProgramManifest.FILE_NAME);
                }
                yield new ProgramModel(archive, request);
            }
        };
    }
}
