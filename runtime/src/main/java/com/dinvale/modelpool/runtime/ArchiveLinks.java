package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** The symbolic links of an archive. */
final class ArchiveLinks {
    /** Linux's {@code PATH_MAX}. */
    private static final int MAX_TARGET_BYTES = 4096;

    /** Linux follows no more links in one path. */
    private static final int MAX_CHAIN_LENGTH = 40;

    private ArchiveLinks() {}

    static Path readTarget(ZipFile zip, ZipEntry entry) throws IOException {
        byte[] target;
        try (InputStream input = zip.getInputStream(entry)) {
            target = input.readNBytes(MAX_TARGET_BYTES);
        }
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(target)).toString();
            if (target.length == 0 || target.length == MAX_TARGET_BYTES || text.indexOf(0) >= 0) {
                throw new CharacterCodingException();
            }
            CRC32 checksum = new CRC32();
            checksum.update(target);
            if (checksum.getValue() != entry.getCrc()) {
                throw new ZipException("entry '" + entry.getName() + "' does not match its checksum");
            }
            return Path.of(text);
        } catch (CharacterCodingException e) {
            throw new InvalidInputException(
                    "the target of the archive's link '" + entry.getName() + "' is not a UTF-8 path of 1 to "
                            + (MAX_TARGET_BYTES - 1) + " bytes",
                    e);
        }
    }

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
