package com.dinvale.modelpool.worker.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** Deletes what model processes leave behind. */
final class FileTrees {
    private FileTrees() {}

    /** Also deletes read-only directories, and follows no link. */
    static void deleteTree(Path root) throws IOException {
        if (Files.isDirectory(root, NOFOLLOW_LINKS)) {
            Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
            List<Path> children;
            try (Stream<Path> listing = Files.list(root)) {
                children = listing.toList();
            }
            for (Path child : children) {
                deleteTree(child);
            }
        }
        Files.deleteIfExists(root);
    }
}
