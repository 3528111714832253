package com.dinvale.modelpool.http2;

import io.netty.handler.codec.http2.Http2Headers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last header block of one direction with its headers, and the last block that ended a stream. A block that leaves
 * the HPACK table unchanged keeps its meaning until another block changes the table, so a repeated one needs no codec.
 */
final class HeaderBlockCache {
    /** These two bound the heap of an idle connection. */
    private static final int MAX_BLOCK_BYTES = 256;

    private static final int MAX_FIELD_COUNT = 16;

    private final byte[] @Nullable [] blocks = new byte[2][];
    private final @Nullable Http2Headers[] headerLists = new Http2Headers[2];

    @SuppressWarnings("ReferenceEquality") // Comparing the fields would take as long as encoding them.
    byte @Nullable [] findBlock(Http2Headers headers, boolean endOfStream) {
        int slot = endOfStream ? 1 : 0;
        return headerLists[slot] == headers ? blocks[slot] : null;
    }

    @Nullable
    Http2Headers findHeaders(byte[] block, boolean endOfStream) {
        int slot = endOfStream ? 1 : 0;
        return Arrays.equals(blocks[slot], block) ? headerLists[slot] : null;
    }

    /** Must get every valid block that passes the codec, unless {@link #clear} is called instead. */
    void recordBlock(byte[] block, Http2Headers headers, boolean endOfStream) {
        if (block.length > MAX_BLOCK_BYTES || changesTable(block)) {
            clear();
        } else if (headers.size() <= MAX_FIELD_COUNT) {
            blocks[endOfStream ? 1 : 0] = block;
            headerLists[endOfStream ? 1 : 0] = headers;
        }
    }

    void clear() {
        Arrays.fill(blocks, null);
        Arrays.fill(headerLists, null);
    }

    /** Whether {@code block} may add an entry or resize the table (RFC 7541, section 6). */
    private static boolean changesTable(byte[] block) {
        int index = 0;
        while (index < block.length) {
            int firstByte = block[index] & 0xff;
            if (firstByte >= 0x80) {
                index = skipInteger(block, index, 0x7f);
            } else if (firstByte >= 0x20) {
                return true;
            } else {
                index = skipInteger(block, index, 0x0f);
                int stringCount = (firstByte & 0x0f) == 0 ? 2 : 1;
                for (; stringCount > 0; stringCount--) {
                    // A longer string has a length of several bytes.
                    if (index >= block.length || (block[index] & 0x7f) == 0x7f) {
                        return true;
                    }
                    index += 1 + (block[index] & 0x7f);
                }
            }
        }
        return index != block.length;
    }

    private static int skipInteger(byte[] block, int startIndex, int prefixMask) {
        int index = startIndex + 1;
        if ((block[startIndex] & prefixMask) == prefixMask) {
            while (index < block.length && block[index] < 0) {
                index++;
            }
            index++;
        }
        return index;
    }
}
