package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files in memory that exist only because of a program. No resident size has their unmapped pages. */
final class MemoryFiles {
    private static final String DELETED_SUFFIX = " (deleted)";
    private static final Pattern DELETED_FILE = Pattern.compile("(/memfd:|/dev/shm/).* \\(deleted\\)");

    private final Map<Object, Long> bytesByFileKey = new HashMap<>();

    private MemoryFiles() {}

    /** {@code homeDirectory} is null unless it is in memory. */
    static long sumAllocatedBytes(List<Integer> pids, @Nullable Path homeDirectory) {
        MemoryFiles files = new MemoryFiles();
        for (int pid : pids) {
            ProcessTree.listDescriptors(pid).forEach(files::addIfDeleted);
            files.addMappedFiles(pid);
        }
        if (homeDirectory != null) {
            try (Stream<Path> paths =
                    Files.find(homeDirectory, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile())) {
                paths.forEach(files::addFile);
            } catch (IOException | UncheckedIOException expected) {
                // A directory has been deleted meanwhile.
            }
        }
        return files.bytesByFileKey.values().stream().mapToLong(Long::longValue).sum();
    }

    private void addMappedFiles(int pid) {
        try (BufferedReader maps = new BufferedReader(new FileReader("/proc/" + pid + "/maps", UTF_8))) {
            for (String line = maps.readLine(); line != null; line = maps.readLine()) {
                if (line.endsWith(DELETED_SUFFIX)) {
                    addIfDeleted(Path.of("/proc/" + pid + "/map_files", line.substring(0, line.indexOf(' '))));
                }
            }
        } catch (IOException expected) {
            // The process has exited.
        }
    }

    private void addIfDeleted(Path link) {
        try {
            if (DELETED_FILE.matcher(Files.readSymbolicLink(link).toString()).matches()) {
                addFile(link);
            }
        } catch (IOException expected) {
            // The file has been closed.
        }
    }

    private void addFile(Path file) {
        try {
            bytesByFileKey.put(
                    Files.readAttributes(file, BasicFileAttributes.class).fileKey(), Linux.getAllocatedBytes(file));
        } catch (IOException expected) {
            // The file is gone, or it is in map_files and this thread lacks CAP_CHECKPOINT_RESTORE.
        }
    }
}
