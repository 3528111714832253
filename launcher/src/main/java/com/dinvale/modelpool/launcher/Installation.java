package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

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

    public Path getExecutable() {
        return home.resolve("bin/modelpool");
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
