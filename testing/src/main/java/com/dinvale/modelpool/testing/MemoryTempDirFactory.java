package com.dinvale.modelpool.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/**
 * Creates temporary directories in memory, if there is room. On a disk, the writes of other processes can delay an
 * {@code fsync} for seconds, which a controller correctly treats as a fault.
 */
public final class MemoryTempDirFactory implements TempDirFactory {
    private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");
    private static final long MIN_FREE_BYTES = 1L << 30;

    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension) throws IOException {
        return Files.isWritable(MEMORY_DIRECTORY) && MEMORY_DIRECTORY.toFile().getUsableSpace() >= MIN_FREE_BYTES
                ? Files.createTempDirectory(MEMORY_DIRECTORY, "junit-")
                : Files.createTempDirectory("junit-");
    }
}
