package com.dinvale.modelpool.api.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipException;

/** Reads the V7, ustar, GNU and pax forms of tar. A library would add three jars to the start of every model process. */
final class TarReader {
    static final int BLOCK_BYTES = 512;

    private static final int MAX_EXTENSION_BYTES = 1 << 20;
    private static final int CHECKSUM_OFFSET = 148;
    private static final int CHECKSUM_BYTES = 8;

    private TarReader() {}

    /** Returns whether {@code block} begins with a header whose checksum is right. */
    static boolean isHeader(byte[] block) {
        if (block.length < BLOCK_BYTES) {
            return false;
        }
        long sum = 0;
        for (int index = 0; index < BLOCK_BYTES; index++) {
            boolean inChecksum = index >= CHECKSUM_OFFSET && index < CHECKSUM_OFFSET + CHECKSUM_BYTES;
            sum += inChecksum ? ' ' : Byte.toUnsignedInt(block[index]);
        }
        return sum == parseNumber(getText(block, CHECKSUM_OFFSET, CHECKSUM_BYTES), 8);
    }

    static void visitEntries(InputStream input, ArchiveEntry.Visitor visitor) throws IOException {
        Map<String, String> overrides = new HashMap<>();
        while (true) {
            // An archive that ends without its zero block may have lost entries.
            byte[] header = new EntryStream(input, BLOCK_BYTES).readNBytes(BLOCK_BYTES);
            if (Arrays.equals(header, new byte[BLOCK_BYTES])) {
                // The checksum of gzip is at the end.
                input.transferTo(OutputStream.nullOutputStream());
                return;
            }
            char flag = (char) header[156];
            boolean extension = "xXgLKV".indexOf(flag) >= 0;
            long sizeBytes = extension || !overrides.containsKey("size")
                    ? parseSize(header)
                    : parseNumber(overrides.get("size"), 10);
            if (!isHeader(header) || sizeBytes < 0 || (extension && sizeBytes > MAX_EXTENSION_BYTES)) {
                throw new ZipException("the header of an entry is damaged");
            }
            EntryStream content = new EntryStream(input, sizeBytes);
            if (extension) {
                readExtension(flag, content.readAllBytes(), overrides);
            } else {
                visitor.visitEntry(createEntry(header, flag, overrides, content));
                overrides.clear();
            }
            input.skipNBytes(content.getRemainingBytes());
            input.skipNBytes(-sizeBytes & (BLOCK_BYTES - 1));
        }
    }

    private static ArchiveEntry createEntry(
            byte[] header, char flag, Map<String, String> overrides, EntryStream content) {
        String prefix = getText(header, 257, 6).equals("ustar") ? getText(header, 345, 155) : "";
        String name = overrides.getOrDefault("path", (prefix.isEmpty() ? "" : prefix + "/") + getText(header, 0, 100));
        if (flag == 'S' || overrides.containsKey("sparse")) {
            throw new InvalidInputException("the archive's entry '" + name
                    + "' is a sparse file; create the archive without --sparse, or with bsdtar's --no-read-sparse");
        }
        ArchiveEntry.Type type = switch (flag) {
            case '1' -> ArchiveEntry.Type.HARD_LINK;
            case '2' -> ArchiveEntry.Type.SYMBOLIC_LINK;
            case '5', 'D' -> ArchiveEntry.Type.DIRECTORY;
            case '0', '7', 0 -> name.endsWith("/") ? ArchiveEntry.Type.DIRECTORY : ArchiveEntry.Type.FILE;
            default -> throw ArchiveEntry.createTypeError(name);
        };
        // Python's tarfile rounds the time in the header, and may so raise it.
        String exactTime = overrides.get("mtime");
        long modifiedSeconds = exactTime == null
                ? parseNumber(getText(header, 136, 12), 8)
                : parseNumber(exactTime.split("\\.", -1)[0], 10);
        return new ArchiveEntry(
                name,
                type,
                content.getRemainingBytes(),
                (int) Math.max(0, parseNumber(getText(header, 100, 8), 8)) & 0777,
                Math.max(0, modifiedSeconds),
                overrides.getOrDefault("linkpath", getText(header, 157, 100)),
                () -> content);
    }

    /** A pax header has records of the form {@code LENGTH KEY=VALUE\n}. */
    private static void readExtension(char flag, byte[] bytes, Map<String, String> overrides) throws ZipException {
        if (flag == 'L' || flag == 'K') {
            overrides.put(flag == 'L' ? "path" : "linkpath", getText(bytes, 0, bytes.length));
        }
        String text = flag == 'x' || flag == 'X' ? new String(bytes, ISO_8859_1) : "";
        for (int start = 0; start < text.length() && text.charAt(start) != 0; ) {
            int space = text.indexOf(' ', start);
            int equals = text.indexOf('=', start);
            long length = space < 0 ? -1 : parseNumber(text.substring(start, space), 10);
            if (equals < space || length <= equals - start + 1 || length > text.length() - start) {
                throw new ZipException("the extended header of an entry is damaged");
            }
            String key = text.substring(space + 1, equals);
            start += (int) length;
            if (key.startsWith("GNU.sparse.")) {
                overrides.put("sparse", "");
            } else if (List.of("path", "linkpath", "size", "mtime").contains(key)) {
                overrides.put(key, new String(bytes, equals + 1, start - equals - 2, UTF_8));
            }
        }
    }

    /** GNU tar writes a size of 8 GiB or more in binary. */
    private static long parseSize(byte[] header) {
        return header[124] < 0 ? ByteBuffer.wrap(header).getLong(128) : parseNumber(getText(header, 124, 12), 8);
    }

    /** Returns -1 if {@code text} is not a number. */
    private static long parseNumber(String text, int radix) {
        try {
            return text.isBlank() ? 0 : Long.parseLong(text.strip(), radix);
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    private static String getText(byte[] bytes, int offset, int maxLength) {
        int length = 0;
        while (length < maxLength && bytes[offset + length] != 0) {
            length++;
        }
        return new String(bytes, offset, length, UTF_8);
    }
}
