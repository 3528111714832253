package com.dinvale.modelpool.api;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/**
 * Decompresses gzip data with any number of members. The JDK's {@link #read(byte[], int, int)} calls itself for each empty
 * member, and so overflows the stack; this class turns that recursion into a loop.
 */
public final class IterativeGzipStream extends GZIPInputStream {
    private boolean reading;

    public IterativeGzipStream(InputStream compressed, int bufferBytes) throws IOException {
        super(compressed, bufferBytes);
    }

    @Override
    public int read(byte[] target, int offset, int maxBytes) throws IOException {
        if (reading) {
            return 0;
        }
        reading = true;
        try {
            int byteCount;
            do {
                byteCount = super.read(target, offset, maxBytes);
            } while (byteCount == 0 && maxBytes > 0);
            return byteCount;
        } finally {
            reading = false;
        }
    }
}
