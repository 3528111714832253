package com.dinvale.modelpool.api.format;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.IterativeGzipStream;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;

/** Streams the entries of a ZIP, tar or tar.gz archive in constant memory. */
public final class ArchiveReader {
    private static final int BUFFER_BYTES = 64 << 10;

    private ArchiveReader() {}

    /** Throws {@link InvalidInputException} if {@code source} is not such an archive, or is damaged. */
    public static void visitEntries(ByteSource source, ArchiveEntry.Visitor visitor) throws IOException {
        FileType type = FileType.detectType(source);
        if (!type.isArchive()) {
            throw new InvalidInputException(
                    "the artifact is " + type.getDescription() + "; expected a ZIP, tar or tar.gz archive");
        }
        try {
            if (type == FileType.ZIP) {
                new ZipReader(source).visitEntries(visitor);
                return;
            }
            try (InputStream stored = source.openRange(0, source.getSize());
                    InputStream input = type == FileType.TAR ? stored : new IterativeGzipStream(stored, BUFFER_BYTES)) {
                TarReader.visitEntries(new BufferedInputStream(input, BUFFER_BYTES), visitor);
            }
        } catch (ZipException | EOFException e) {
            throw new InvalidInputException(
                    "the artifact is not a valid " + type.getDescription().substring("a ".length()) + ": "
                            + (e instanceof EOFException ? "it is truncated" : e.getMessage()),
                    e);
        }
    }
}
