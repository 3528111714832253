package com.dinvale.modelpool.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps a model's program from reading the worker's secrets, with Landlock: its key files, and its process
 * in {@code /proc}.
 */
public final class SecretFiles {
    private static final PathsProperty PROPERTY = new PathsProperty("modelpool.secretFiles");

    private SecretFiles() {}

    /** Returns the JVM option that tells a model process about {@code files}. */
    public static String formatJavaOption(List<Path> files) {
        return PROPERTY.formatJavaOption(files);
    }

    /** Restricts the calling thread, which has dropped its {@link Capabilities}. Throws if a secret is still readable. */
    static void denyAccess() throws IOException {
        List<Path> secrets = PROPERTY.listCanonicalPaths();
        // Landlock hides other processes without a rule, and rules in /proc would hide the program's own.
        boolean hasLandlock = Landlock.denyReads(
                secrets.stream().filter(file -> !file.startsWith("/proc")).toList(),
                List.of(Path.of("").toRealPath()));
        for (Path secret : secrets) {
            if (isReadable(secret)) {
                throw new IOException(
                        "the program is not started, because it could read the worker's secret in " + secret
                                + (hasLandlock
                                        ? "; remove the other hard links to that file"
                                        : "; the kernel needs Landlock (Linux 5.19)"));
            }
        }
    }

    private static boolean isReadable(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return input.read() >= 0;
        } catch (IOException e) {
            return false;
        }
    }
}
