package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.runtime.Linux;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Implements {@code --process-group}. */
final class ProcessGroup {
    private ProcessGroup() {}

    /** Makes this process the leader of its own process group. If it already is, its start links no native function. */
    static void leadProcessGroup() {
        if (readProcessGroupId() != ProcessHandle.current().pid()) {
            Linux.createProcessGroup();
        }
    }

    private static long readProcessGroupId() {
        try {
            String line = Files.readString(Path.of("/proc/self/stat"), StandardCharsets.ISO_8859_1);
            return Long.parseLong(line.substring(line.lastIndexOf(')') + 2).split(" ", -1)[2]);
        } catch (IOException e) {
            throw new UncheckedIOException("--process-group cannot read /proc/self/stat", e);
        }
    }
}
