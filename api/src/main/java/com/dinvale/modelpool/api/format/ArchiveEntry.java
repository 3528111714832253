package com.dinvale.modelpool.api.format;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;

/**
 * One entry of a ZIP or tar archive.
 *
 * @param name as the archive has it, with slashes as separators; it may lead outside the archive
 * @param permissions the Unix permission bits, or 0 if the archive has none
 * @param modifiedSeconds since the epoch, or 0 if the archive has no Unix time
 * @param linkTarget of a symbolic link, relative to its directory; of a hard link, the name of an earlier entry
 * @param content of a file; valid only during the visit of this entry
 */
public record ArchiveEntry(
        String name,
        Type type,
        long sizeBytes,
        int permissions,
        long modifiedSeconds,
        String linkTarget,
        Content content) {
    /** Linux's {@code PATH_MAX}. */
    static final int MAX_PATH_BYTES = 4096;

    /** The kinds of entries that can be unpacked. */
    public enum Type {
        FILE,
        DIRECTORY,
        SYMBOLIC_LINK,
        HARD_LINK
    }

    /** Opens the bytes of an entry. The stream fails unless it has the entry's size and checksum. */
    public interface Content {
        InputStream openStream() throws IOException;
    }

    /** Receives the entries in the order of the archive. */
    public interface Visitor {
        void visitEntry(ArchiveEntry entry) throws IOException;
    }

    public ArchiveEntry {
        if (name.indexOf(0) >= 0 || name.length() >= MAX_PATH_BYTES) {
            throw new InvalidInputException("the name of an entry of the archive has a NUL character, or more than "
                    + (MAX_PATH_BYTES - 1) + " characters");
        }
        boolean link = type == Type.SYMBOLIC_LINK || type == Type.HARD_LINK;
        if (link && (linkTarget.isEmpty() || linkTarget.length() >= MAX_PATH_BYTES || linkTarget.indexOf(0) >= 0)) {
            throw createTargetError(name);
        }
    }

    static InvalidInputException createTargetError(String name) {
        return new InvalidInputException("the target of the archive's link '" + name + "' is not a UTF-8 path of 1 to "
                + (MAX_PATH_BYTES - 1) + " bytes");
    }

    static InvalidInputException createTypeError(String name) {
        return new InvalidInputException("the archive's entry '" + name
                + "' is a device, a pipe or a socket; expected a regular file, a directory or a symbolic link");
    }
}
