package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The directory with {@code bin}, {@code conf} and {@code lib} from which nodes are started. */
public record Installation(Path home) {
    /** Returns the installation that this process runs from. */
    public static Installation getCurrent() {
        String home = System.getProperty("modelpool.home");
        if (home == null) {
            throw new OperationFailedException("system property modelpool.home is not set; run through bin/modelpool");
        }
        return new Installation(Path.of(home));
    }

    public static Installation openDirectory(Path home) {
        Installation installation = new Installation(home.toAbsolutePath().normalize());
        if (!Files.isExecutable(installation.getExecutable()) || !Files.isDirectory(home.resolve("lib"))) {
            throw new InvalidInputException(home
                    + " is not an installation: it needs bin/modelpool and lib; in a checkout, bin/build prints one");
        }
        return installation;
    }

    public Path getExecutable() {
        return home.resolve("bin/modelpool");
    }

    /** Starts {@code modelpool} with {@code arguments}, writing its output to {@code logFile}. */
    public Process startCommand(Path logFile, String... arguments) {
        List<String> command = Stream.concat(Stream.of(getExecutable().toString()), Stream.of(arguments))
                .toList();
        try {
            return new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run " + getExecutable() + ": " + e.getMessage(), e);
        }
    }

    /** Creates the ahead-of-time caches if there are none, without which many workers do not fit one machine. */
    public void ensureTrained(Path logFile) {
        if (startCommand(logFile, "train").onExit().join().exitValue() != 0) {
            throw new OperationFailedException("'modelpool train' failed; see " + logFile);
        }
    }

    /** Returns the commit that was built, with the suffix {@code -dirty} if files differed from it. */
    public String readCommit() {
        try {
            return Files.readString(home.resolve("COMMIT")).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
