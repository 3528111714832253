package com.dinvale.modelpool.api.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a ZIP archive by its central directory. {@code java.util.zip.ZipFile} needs a local file and the whole directory on
 * the heap, hides the Unix modes, and refuses an archive with one name in a legacy encoding.
 */
final class ZipReader {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int MAX_COMMENT_BYTES = 0xffff;
    private static final int ZIP64_LOCATOR_SIGNATURE = 0x07064b50;
    private static final int ZIP64_LOCATOR_BYTES = 20;
    private static final int ZIP64_END_BYTES = 56;
    private static final int ZIP64_EXTRA_ID = 1;
    private static final int TIMESTAMP_EXTRA_ID = 0x5455;
    private static final long ZIP64_MARKER = 0xffffffffL;
    private static final int UNIX_HOST = 3;
    private static final int MACOS_HOST = 19;

    /** The bit by which Windows tools show that the attributes also hold a Unix mode. */
    private static final int UNIX_EXTENSION = 0x8000;

    private static final int TYPE_MASK = 0xf000;
    private static final int DIRECTORY = 0x4000;
    private static final int REGULAR_FILE = 0x8000;
    private static final int LINK = 0xa000;
    private static final Map<Integer, String> OTHER_METHODS =
            Map.of(9, "Deflate64", 12, "bzip2", 14, "LZMA", 93, "Zstandard", 95, "xz", 98, "PPMd");

    private final ByteSource source;
    private final long directoryOffset;
    private final long directoryBytes;

    /** What the central directory says of one entry. {@code mode} is 0 if it has none. */
    private record Header(
            String name,
            int mode,
            long modifiedSeconds,
            int flags,
            int method,
            long crc,
            long sizeBytes,
            long storedBytes,
            long offset) {}

    private interface HeaderVisitor {
        void visitHeader(Header header) throws IOException;
    }

    /** The directory ends where the end record, or its ZIP64 form, begins. A comment may follow that record. */
    ZipReader(ByteSource source) throws IOException {
        this.source = source;
        int tailBytes = (int) Math.min(source.getSize(), ZIP64_LOCATOR_BYTES + ZipEntry.ENDHDR + MAX_COMMENT_BYTES);
        long tailOffset = source.getSize() - tailBytes;
        ByteBuffer tail = wrapBytes(source.readRange(tailOffset, tailBytes));
        for (int index = tailBytes - ZipEntry.ENDHDR; index >= ZIP64_LOCATOR_BYTES; index--) {
            if (tail.getInt(index) != ZipEntry.ENDSIG) {
                continue;
            }
            long end = tailOffset + index;
            long length = getUnsignedInt(tail, index + ZipEntry.ENDSIZ);
            if (tail.getInt(index - ZIP64_LOCATOR_BYTES) == ZIP64_LOCATOR_SIGNATURE) {
                end = tail.getLong(index - ZIP64_LOCATOR_BYTES + 8);
                length = wrapBytes(source.readRange(end, ZIP64_END_BYTES)).getLong(40);
            }
            if (length > 0
                    && length <= end
                    && wrapBytes(source.readRange(end - length, Integer.BYTES)).getInt() == ZipEntry.CENSIG) {
                directoryOffset = end - length;
                directoryBytes = length;
                return;
            }
        }
        throw new ZipException("it has no central directory, so it may be truncated");
    }

    void visitEntries(ArchiveEntry.Visitor visitor) throws IOException {
        boolean[] hasSlashes = {false};
        visitHeaders(header -> hasSlashes[0] |= header.name().contains("/"));
        visitHeaders(header -> {
            // Some Windows tools separate names with backslashes, which on Unix are part of a name.
            String name = header.mode() != 0 && hasSlashes[0]
                    ? header.name()
                    : header.name().replace('\\', '/');
            ArchiveEntry.Type type = name.endsWith("/") ? ArchiveEntry.Type.DIRECTORY : selectType(header);
            String target = type == ArchiveEntry.Type.SYMBOLIC_LINK ? readTarget(header) : "";
            visitor.visitEntry(new ArchiveEntry(
                    name,
                    type,
                    header.sizeBytes(),
                    header.mode() & 0777,
                    header.modifiedSeconds(),
                    target,
                    () -> openContent(header)));
        });
    }

    private void visitHeaders(HeaderVisitor visitor) throws IOException {
        try (InputStream input =
                new BufferedInputStream(source.openRange(directoryOffset, directoryBytes), BUFFER_BYTES)) {
            EntryStream directory = new EntryStream(input, directoryBytes);
            while (directory.getRemainingBytes() > 0) {
                visitor.visitHeader(readHeader(directory));
            }
        }
    }

    private static Header readHeader(InputStream directory) throws IOException {
        ByteBuffer fixed = wrapBytes(new EntryStream(directory, ZipEntry.CENHDR).readNBytes(ZipEntry.CENHDR));
        if (fixed.getInt(0) != ZipEntry.CENSIG) {
            throw new ZipException("an entry of the central directory has no signature");
        }
        byte[] nameBytes = directory.readNBytes(fixed.getChar(ZipEntry.CENNAM));
        String name = decodeUtf8(nameBytes);
        ByteBuffer extra = wrapBytes(directory.readNBytes(fixed.getChar(ZipEntry.CENEXT)));
        directory.skipNBytes(fixed.getChar(ZipEntry.CENCOM));
        long[] values = {
            getUnsignedInt(fixed, ZipEntry.CENLEN),
            getUnsignedInt(fixed, ZipEntry.CENSIZ),
            getUnsignedInt(fixed, ZipEntry.CENOFF)
        };
        long modifiedSeconds = 0;
        while (extra.remaining() >= 2 * Character.BYTES) {
            int id = extra.getChar();
            int length = extra.getChar();
            int end = Math.min(extra.limit(), extra.position() + length);
            for (int index = 0; id == ZIP64_EXTRA_ID && index < values.length; index++) {
                if (values[index] == ZIP64_MARKER && extra.position() + Long.BYTES <= end) {
                    values[index] = extra.getLong() & Long.MAX_VALUE;
                }
            }
            if (id == TIMESTAMP_EXTRA_ID && extra.position() + 1 + Integer.BYTES <= end && (extra.get() & 1) != 0) {
                modifiedSeconds = getUnsignedInt(extra, extra.position());
            }
            extra.position(end);
        }
        int host = fixed.getChar(ZipEntry.CENVEM) >>> Byte.SIZE;
        int attributes = fixed.getInt(ZipEntry.CENATX);
        boolean hasMode = host == UNIX_HOST || host == MACOS_HOST || (attributes & UNIX_EXTENSION) != 0;
        return new Header(
                name != null ? name : new String(nameBytes, Charset.forName("IBM437")),
                hasMode ? attributes >>> Short.SIZE : 0,
                modifiedSeconds,
                fixed.getChar(ZipEntry.CENFLG),
                fixed.getChar(ZipEntry.CENHOW),
                getUnsignedInt(fixed, ZipEntry.CENCRC),
                values[0],
                values[1],
                values[2]);
    }

    /** Info-ZIP stores what it has read from a pipe with the pipe's mode, so contents make a regular file of any type. */
    private static ArchiveEntry.Type selectType(Header header) {
        int type = header.mode() & TYPE_MASK;
        if (type == LINK) {
            return ArchiveEntry.Type.SYMBOLIC_LINK;
        }
        if (type == 0 || type == REGULAR_FILE || header.sizeBytes() > 0) {
            return ArchiveEntry.Type.FILE;
        }
        if (type != DIRECTORY) {
            throw ArchiveEntry.createTypeError(header.name());
        }
        return ArchiveEntry.Type.DIRECTORY;
    }

    private String readTarget(Header header) throws IOException {
        try (InputStream input = openContent(header)) {
            String target = header.sizeBytes() < ArchiveEntry.MAX_PATH_BYTES ? decodeUtf8(input.readAllBytes()) : null;
            if (target == null) {
                throw ArchiveEntry.createTargetError(header.name());
            }
            return target;
        }
    }

    private InputStream openContent(Header header) throws IOException {
        String subject = "the archive's entry '" + header.name() + "' is ";
        if ((header.flags() & 1) != 0) {
            throw new InvalidInputException(subject + "encrypted; create the archive without a password");
        }
        if (header.method() != ZipEntry.STORED && header.method() != ZipEntry.DEFLATED) {
            throw new InvalidInputException(subject + "compressed with "
                    + OTHER_METHODS.getOrDefault(header.method(), "method " + header.method())
                    + "; expected Deflate or no compression");
        }
        ByteBuffer local = wrapBytes(source.readRange(header.offset(), ZipEntry.LOCHDR));
        if (local.getInt(0) != ZipEntry.LOCSIG) {
            throw new ZipException("entry '" + header.name() + "' has no local header");
        }
        long offset =
                header.offset() + ZipEntry.LOCHDR + local.getChar(ZipEntry.LOCNAM) + local.getChar(ZipEntry.LOCEXT);
        InputStream stored = source.openRange(offset, header.storedBytes());
        if (header.method() == ZipEntry.STORED) {
            return new CheckedStream(header, new EntryStream(stored, header.storedBytes()), stored, null);
        }
        Inflater inflater = new Inflater(true);
        int bufferBytes = Math.clamp(header.storedBytes(), 1, BUFFER_BYTES);
        return new CheckedStream(header, new InflaterInputStream(stored, inflater, bufferBytes), stored, inflater);
    }

    /** Limits are checked against the declared sizes, so no entry may exceed its own. */
    private static final class CheckedStream extends EntryStream {
        private final Header header;
        private final InputStream content;
        private final InputStream stored;
        private final @Nullable Inflater inflater;
        private final CRC32 checksum = new CRC32();

        CheckedStream(Header header, InputStream content, InputStream stored, @Nullable Inflater inflater) {
            super(content, header.sizeBytes());
            this.header = header;
            this.content = content;
            this.stored = stored;
            this.inflater = inflater;
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int byteCount = super.read(target, offset, length);
            if (byteCount >= 0) {
                checksum.update(target, offset, byteCount);
            } else if (content.read() >= 0) {
                throw new ZipException(
                        "entry '" + header.name() + "' exceeds its size of " + header.sizeBytes() + " bytes");
            } else if (checksum.getValue() != header.crc()) {
                throw new ZipException("entry '" + header.name() + "' does not match its checksum");
            }
            return byteCount;
        }

        @Override
        public void close() throws IOException {
            if (inflater != null) {
                inflater.end();
            }
            stored.close();
        }
    }

    private static @Nullable String decodeUtf8(byte[] bytes) {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException e) {
            return null;
        }
    }

    private static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static long getUnsignedInt(ByteBuffer buffer, int index) {
        return Integer.toUnsignedLong(buffer.getInt(index));
    }
}
