package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.format.DetectedModel;
import com.dinvale.modelpool.api.format.FormatDetector;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts the Python adapter, whose sources are in {@code src/main/python}. */
final class PythonCommand {
    private static final List<String> ADAPTER_FILES = List.of(
            "main.py",
            "triton_python_backend_utils.py",
            "modelpool/__init__.py",
            "modelpool/categories.py",
            "modelpool/context.py",
            "modelpool/estimators.py",
            "modelpool/formats.py",
            "modelpool/lightgbm_categories.py",
            "modelpool/mlflow_models.py",
            "modelpool/old_imports.py",
            "modelpool/server.py",
            "modelpool/tables.py",
            "modelpool/tensors.py",
            "modelpool/torchscript.py",
            "modelpool/triton.py",
            "modelpool/triton_config.py",
            "modelpool/triton_ensemble.py",
            "modelpool/triton_libraries.py",
            "modelpool/triton_python.py");

    private PythonCommand() {}

    /** Without {@code archive}, the artifact is the model's one file, and becomes the adapter's standard input. */
    static Program startProgram(@Nullable UnpackedArchive archive, LoadRequest request) throws IOException {
        DetectedModel model = archive == null
                ? FormatDetector.inspectPath(request.artifact()).selectModel("python")
                : archive.findModel("python");
        Path homeDirectory = Files.createDirectories(request.directory().resolve("home"));
        Path entryFile = archive == null ? null : archive.getDirectory().resolve(model.name());
        Path environment = request.environment();
        List<String> command = List.of(
                environment == null
                        ? "python3"
                        : environment.resolve("bin/python").toString(),
                writeAdapter(request.directory().resolve("adapter")).toString(),
                model.format().name().toLowerCase(Locale.ROOT),
                entryFile == null ? "-" : entryFile.toString());
        ProcessBuilder builder = ProgramCommand.createBuilder(
                new ProgramManifest(command, "", createVariables(request)),
                entryFile == null ? homeDirectory : Objects.requireNonNull(entryFile.getParent()),
                homeDirectory,
                request);
        if (archive != null) {
            return new Program(builder, homeDirectory, archive.allowsOpenForWriting());
        }
        // Its path is in the worker's part of /proc, which this thread may no longer use when it starts the program.
        int descriptor = Linux.openReadOnly(request.artifact());
        try {
            return new Program(builder.redirectInput(new File("/proc/self/fd/" + descriptor)), homeDirectory, false);
        } finally {
            Linux.closeDescriptor(descriptor);
        }
    }

    private static Map<String, String> createVariables(LoadRequest request) {
        String threads = Integer.toString(Math.min(request.threadCount(), request.slotCount()));
        Map<String, String> variables =
                new HashMap<>(Map.of("MKL_NUM_THREADS", threads, "LOKY_MAX_CPU_COUNT", threads, "PYTHONUTF8", "1"));
        Path environment = request.environment();
        if (environment != null) {
            variables.put("PATH", environment.resolve("bin") + ":" + System.getenv("PATH"));
        }
        return variables;
    }

    /** Returns the path of the main script. */
    private static Path writeAdapter(Path directory) throws IOException {
        Files.createDirectories(directory.resolve("modelpool"));
        for (String name : ADAPTER_FILES) {
            try (InputStream source = PythonCommand.class.getResourceAsStream("python/" + name)) {
                Files.copy(Objects.requireNonNull(source, name), directory.resolve(name));
            }
        }
        return directory.resolve(ADAPTER_FILES.getFirst()).toAbsolutePath();
    }
}
