package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.api.format.FileType;
import com.dinvale.modelpool.api.format.FormatDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The values of a model's {@code runtime}. */
public enum ModelRuntime {
    SYNTHETIC,
    ONNX,
    PROCESS,
    PYTHON;

    public static ModelRuntime parseName(String name) {
        try {
            return valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("runtime '" + name + "' is not one of " + Arrays.toString(values()), e);
        }
    }

    /** Returns whether other processes compute its requests. */
    public boolean hasProgram() {
        return this == PROCESS || this == PYTHON;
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
        if (this == SYNTHETIC
                || !FileType.detectType(ByteSource.ofFile(request.artifact())).isArchive()) {
            return null;
        }
        Path directory = request.directory().resolve("files");
        return new UnpackedArchive(
                request.artifact(), directory, request.memoryBytes(), request.lockableBytes(), hasProgram());
    }

    Model loadModel(LoadRequest request, @Nullable UnpackedArchive archive) throws IOException {
        try {
            return createModel(request, archive);
        } catch (InvalidInputException e) {
            throw archive == null ? explainRejection(request.artifact(), e) : e;
        }
    }

    /** What the file is says more than a parser's error. Detection comes second, because it knows only the usual forms. */
    InvalidInputException explainRejection(Path artifact, InvalidInputException rejection) throws IOException {
        String problem = FormatDetector.inspectPath(artifact).findProblem(name().toLowerCase(Locale.ROOT));
        return problem == null || (this == SYNTHETIC && problem.startsWith(FileType.JSON.getDescription()))
                ? rejection
                : new InvalidInputException("the artifact is " + problem, rejection);
    }

    private Model createModel(LoadRequest request, @Nullable UnpackedArchive archive) throws IOException {
        return switch (this) {
            case SYNTHETIC -> new SyntheticModel(request.artifact(), request.memoryBytes());
            case ONNX ->
                archive == null
                        ? OnnxModel.loadSole(request.artifact(), request)
                        : ReshapedModel.wrapModel(
                                OnnxModel.loadSole(archive.findModelFile("onnx"), request), archive.getDirectory());
            case PROCESS -> {
                if (archive == null) {
                    throw new InvalidInputException("the artifact is not an archive");
                }
                yield new ProgramModel(archive, request);
            }
            case PYTHON -> new PythonModel(archive, request);
        };
    }
}
