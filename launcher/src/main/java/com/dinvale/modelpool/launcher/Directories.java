package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.ErrorMessages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Directory operations with unchecked exceptions. */
public final class Directories {
    private Directories() {}

    public static Path createDirectory(Path directory) {
        try {
            return Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot create directory " + directory + ": " + ErrorMessages.describeError(e), e);
        }
    }

    /** Deletes {@code directory} and its contents, if it exists. Does not follow symbolic links. */
    public static void deleteDirectory(Path directory) {
        if (!Files.exists(directory)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot delete directory " + directory + ": " + ErrorMessages.describeError(e), e);
        }
    }
}
