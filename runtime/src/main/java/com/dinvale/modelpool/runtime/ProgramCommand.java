package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The command line and the environment of a model's program. */
final class ProgramCommand {
    /** The kernel reads no more of a script's first line. */
    private static final int MAX_INTERPRETER_LINE_BYTES = 256;

    /** It fits the runtime's headroom. */
    private static final long MIN_JAVA_HEAP_BYTES = 16 << 20;

    /** Leaves 47 of the 107 bytes of a socket's path to the program. Python's multiprocessing needs 32. */
    private static final int MAX_TMPDIR_BYTES = 60;

    private ProgramCommand() {}

    /**
     * Must be called on the thread that starts the program, because Landlock lets it follow the links of that thread only.
     * A socket's path is limited to 107 bytes, which a data directory may exceed.
     */
    static Path getSocket(LoadRequest request) throws IOException {
        return getShortPath(request.directory()).resolve("model.sock");
    }

    private static Path getShortPath(Path relativePath) throws IOException {
        return Path.of("/proc/" + ThreadIds.getCurrent() + "/cwd").resolve(relativePath);
    }

    static ProcessBuilder createBuilder(
            ProgramManifest manifest, Path workingDirectory, Path homeDirectory, LoadRequest request)
            throws IOException {
        checkLineEnding(workingDirectory, manifest.command().getFirst());
        // env comes first, because it would take a program whose path contains "=" for a variable.
        List<String> command = new ArrayList<>(
                List.of("/usr/bin/env", "--default-signal", findSetpriv(), "--pdeathsig", "KILL", "--"));
        command.addAll(manifest.command());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectInput(new File("/dev/null"));
        Map<String, String> environment = builder.environment();
        String home = homeDirectory.toAbsolutePath().toString();
        String temporaryDirectory = home.getBytes(UTF_8).length <= MAX_TMPDIR_BYTES
                ? home
                : getShortPath(homeDirectory).toString();
        environment.putAll(Map.of(
                "HOME", home, "TMPDIR", temporaryDirectory, "PYTHONDONTWRITEBYTECODE", "1", "PYTHONUNBUFFERED", "1"));
        // More threads than a request has slots would only take turns.
        String threads = Integer.toString(Math.min(request.threadCount(), request.slotCount()));
        environment.putAll(Map.of("OMP_NUM_THREADS", threads, "OPENBLAS_NUM_THREADS", threads));
        environment.putAll(manifest.environment());
        // A JVM would fill a heap of a quarter of the machine with garbage. A later option, or -Xmx, takes precedence.
        environment.merge(
                "JAVA_TOOL_OPTIONS",
                "-XX:ErgoHeapSizeLimit=" + Math.max(MIN_JAVA_HEAP_BYTES, request.memoryBytes() / 4 * 3),
                (own, added) -> added + " " + own);
        environment.put("MODELPOOL_MEMORY_BYTES", Long.toString(request.memoryBytes()));
        environment.put("MODELPOOL_SOCKET", getSocket(request).toString());
        environment.put("MODELPOOL_THREADS", threads);
        environment.put("MODELPOOL_SLOTS", Integer.toString(request.slotCount()));
        return builder;
    }

    /** The kernel would look for an interpreter whose name ends with a carriage return, and report a missing file. */
    private static void checkLineEnding(Path workingDirectory, String executable) throws IOException {
        Path file = workingDirectory.resolve(executable);
        if (!executable.contains("/") || !Files.isRegularFile(file) || !Files.isReadable(file)) {
            return;
        }
        try (InputStream input = Files.newInputStream(file)) {
            String firstLine = new String(input.readNBytes(MAX_INTERPRETER_LINE_BYTES), ISO_8859_1).split("\n", -1)[0];
            if (firstLine.startsWith("#!") && firstLine.endsWith("\r")) {
                throw new InvalidInputException(
                        "the script " + executable + " has CRLF line endings; Linux runs a script only with LF");
            }
        }
    }

    /** Searches the worker's {@code PATH}, because the manifest may replace the one that {@code env} searches. */
    private static String findSetpriv() throws IOException {
        for (String directory :
                System.getenv().getOrDefault("PATH", "/usr/bin:/bin").split(":", -1)) {
            Path file = Path.of(directory, "setpriv");
            if (Files.isExecutable(file)) {
                return file.toAbsolutePath().toString();
            }
        }
        throw new IOException("setpriv is not in the worker's PATH");
    }
}
