package com.dinvale.modelpool.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;

/** Reads the Unix modes of a ZIP archive's entries, which {@code java.util.zip} does not expose. */
final class ZipModes {
    static final int TYPE_MASK = 0xf000;
    static final int DIRECTORY = 0x4000;
    static final int REGULAR_FILE = 0x8000;
    static final int LINK = 0xa000;

    private static final ValueLayout.OfChar UINT16 = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT32 = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfLong INT64 = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_COMMENT_BYTES = 0xffff;
    private static final int ZIP64_LOCATOR_SIGNATURE = 0x07064b50;
    private static final int ZIP64_LOCATOR_BYTES = 20;
    private static final int ZIP64_LOCATOR_END_OFFSET = 8;
    private static final int ZIP64_END_SIZE_OFFSET = 40;
    private static final int UNIX_HOST = 3;
    private static final int MACOS_HOST = 19;

    /** The bit by which Windows tools show that the attributes also hold a Unix mode. */
    private static final int UNIX_EXTENSION = 0x8000;

    private ZipModes() {}

    /** Returns the mode of each entry in the order of the central directory, and 0 for an entry without one. */
    static int[] readModes(Path archive, int entryCount) throws IOException {
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(archive)) {
            MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            int[] modes = new int[entryCount];
            long offset = findCentralDirectory(file);
            for (int index = 0; index < entryCount; index++) {
                if (file.get(INT32, offset) != ZipEntry.CENSIG) {
                    throw new ZipException("entry " + index + " of the central directory has no signature");
                }
                int host = file.get(UINT16, offset + ZipEntry.CENVEM) >>> Byte.SIZE;
                int attributes = file.get(INT32, offset + ZipEntry.CENATX);
                boolean hasMode = host == UNIX_HOST || host == MACOS_HOST || (attributes & UNIX_EXTENSION) != 0;
                modes[index] = hasMode ? attributes >>> Short.SIZE : 0;
                offset += ZipEntry.CENHDR
                        + file.get(UINT16, offset + ZipEntry.CENNAM)
                        + file.get(UINT16, offset + ZipEntry.CENEXT)
                        + file.get(UINT16, offset + ZipEntry.CENCOM);
            }
            return modes;
        } catch (IndexOutOfBoundsException e) {
            throw (ZipException) new ZipException("the central directory exceeds the file").initCause(e);
        }
    }

    /** The directory ends where the end record, or its ZIP64 form, begins. A comment may follow that record. */
    private static long findCentralDirectory(MemorySegment file) throws ZipException {
        long lastOffset = file.byteSize() - ZipEntry.ENDHDR;
        for (long end = lastOffset; end >= Math.max(ZIP64_LOCATOR_BYTES, lastOffset - MAX_COMMENT_BYTES); end--) {
            if (file.get(INT32, end) != ZipEntry.ENDSIG) {
                continue;
            }
            long start = end - Integer.toUnsignedLong(file.get(INT32, end + ZipEntry.ENDSIZ));
            if (file.get(INT32, end - ZIP64_LOCATOR_BYTES) == ZIP64_LOCATOR_SIGNATURE) {
                long zip64End = file.get(INT64, end - ZIP64_LOCATOR_BYTES + ZIP64_LOCATOR_END_OFFSET);
                start = zip64End - file.get(INT64, zip64End + ZIP64_END_SIZE_OFFSET);
            }
            if (start >= 0 && start < end && file.get(INT32, start) == ZipEntry.CENSIG) {
                return start;
            }
        }
        throw new ZipException("it has no central directory");
    }
}
