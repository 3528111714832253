package com.dinvale.modelpool.runtime;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Keeps a model's program from changing the files of the worker and of other models, and from signalling them. */
public final class ProtectedFiles {
    private static final PathsProperty PROPERTY = new PathsProperty("modelpool.protectedFiles");

    private ProtectedFiles() {}

    /** Returns the JVM option that tells a model process about {@code paths}, each a file or a whole tree. */
    public static String formatJavaOption(List<Path> paths) {
        return PROPERTY.formatJavaOption(paths);
    }

    /** Restricts the calling thread and what it starts from now on, except within {@code replicaDirectory}. */
    static void denyChanges(Path replicaDirectory) throws IOException {
        // Programs write new entries of /tmp, /dev/shm and /proc, which a protected path below them would prevent.
        Path temporaryDirectory = new File(System.getProperty("java.io.tmpdir"))
                .getCanonicalFile()
                .toPath();
        Landlock.denyChanges(
                PROPERTY.listCanonicalPaths(),
                List.of(replicaDirectory.toRealPath(), temporaryDirectory, Path.of("/dev"), Path.of("/proc")));
    }
}
