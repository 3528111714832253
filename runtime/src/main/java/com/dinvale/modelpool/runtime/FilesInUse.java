package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** Lists the regular files below a directory that processes have open or mapped. */
final class FilesInUse {
    private final Path directory;
    private final long[] ignoredAddresses;
    private final Set<Path> files = new HashSet<>();

    private FilesInUse(Path directory, long[] ignoredAddresses) {
        this.directory = directory;
        this.ignoredAddresses = ignoredAddresses;
    }

    /** Omits the mappings that start at the sorted {@code ignoredAddresses}. */
    static Set<Path> listForCurrentProcess(Path directory, long[] ignoredAddresses) {
        FilesInUse listing = new FilesInUse(directory, ignoredAddresses);
        listing.addProcess(ProcessHandle.current().pid());
        return listing.files;
    }

    static Set<Path> listForDescendants(Path directory) {
        FilesInUse listing = new FilesInUse(directory, new long[0]);
        ProcessTree.visitAll(
                () -> ProcessTree.listDescendants(ProcessHandle.current().pid()), listing::addProcess);
        return listing.files;
    }

    /** Descriptors come first, because a file may be mapped and closed meanwhile. */
    private void addProcess(long pid) {
        for (Path link : ProcessTree.listDescriptors(pid)) {
            try {
                addFile(Files.readSymbolicLink(link));
            } catch (IOException expected) {
                // The descriptor has been closed.
            }
        }
        try (BufferedReader maps = new BufferedReader(new FileReader("/proc/" + pid + "/maps", UTF_8))) {
            for (String line = maps.readLine(); line != null; line = maps.readLine()) {
                if (line.contains(directory.toString()) && !isIgnored(line)) {
                    addFile(Path.of(line.substring(line.indexOf('/'))));
                }
            }
        } catch (IOException expected) {
            // The process has exited.
        }
    }

    private boolean isIgnored(String mapsLine) {
        return Arrays.binarySearch(ignoredAddresses, Long.parseUnsignedLong(mapsLine, 0, mapsLine.indexOf('-'), 16))
                >= 0;
    }

    private void addFile(Path file) {
        if (!files.contains(file) && file.startsWith(directory) && Files.isRegularFile(file)) {
            files.add(file);
        }
    }
}
