package com.dinvale.modelpool.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The files in memory that exist only because processes have them open. No resident size has their unmapped pages. */
final class MemoryFiles {
    private static final Pattern LINK_TARGET = Pattern.compile("(/memfd:|/dev/shm/).* \\(deleted\\)");

    private MemoryFiles() {}

    static long sumAllocatedBytes(List<Integer> pids) {
        Map<Object, Long> bytesByFileKey = new HashMap<>();
        for (int pid : pids) {
            for (Path link : ProcessTree.listDescriptors(pid)) {
                try {
                    if (LINK_TARGET
                            .matcher(Files.readSymbolicLink(link).toString())
                            .matches()) {
                        bytesByFileKey.put(
                                Files.readAttributes(link, BasicFileAttributes.class)
                                        .fileKey(),
                                Linux.getAllocatedBytes(link));
                    }
                } catch (IOException expected) {
                    // The descriptor has been closed.
                }
            }
        }
        return bytesByFileKey.values().stream().mapToLong(Long::longValue).sum();
    }
}
