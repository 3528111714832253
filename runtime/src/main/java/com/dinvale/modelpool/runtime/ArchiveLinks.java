package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** The symbolic links of an archive. */
final class ArchiveLinks {
    /** Linux follows no more links in one path. */
    private static final int MAX_CHAIN_LENGTH = 40;

    private ArchiveLinks() {}

    /**
     * Throws unless every step of the kernel's resolution of {@code link} stays in {@code root}. All links must exist,
     * because {@code ..} after a link to a directory leads to the parent of its target. The last target may be absent.
     */
    static void checkLink(Path root, Path link) throws IOException {
        Deque<Path> names = new ArrayDeque<>();
        root.relativize(link).forEach(names::add);
        Path current = root;
        int chainLength = 0;
        while (!names.isEmpty()) {
            current = current.resolve(names.remove()).normalize();
            if (current.startsWith(root) && Files.isSymbolicLink(current)) {
                if (++chainLength > MAX_CHAIN_LENGTH) {
                    throw createError(root, link, "is a loop, or a chain of over " + MAX_CHAIN_LENGTH + " links");
                }
                Path target = Files.readSymbolicLink(current);
                for (int index = target.getNameCount() - 1; index >= 0; index--) {
                    names.addFirst(target.getName(index));
                }
                current = target.isAbsolute()
                        ? Path.of("/")
                        : current.resolve("..").normalize();
            }
            if (!current.startsWith(root)) {
                throw createError(root, link, "leads outside the archive; store a copy of its target instead");
            }
        }
    }

    private static InvalidInputException createError(Path root, Path link, String cause) throws IOException {
        return new InvalidInputException("the archive's link '" + root.relativize(link) + "' to '"
                + Files.readSymbolicLink(link) + "' " + cause);
    }
}
