package com.dinvale.modelpool.api.format;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** The next {@code remainingBytes} of another stream, which must have that many. Closing it leaves the other open. */
class EntryStream extends InputStream {
    private final InputStream input;
    private long remainingBytes;

    EntryStream(InputStream input, long sizeBytes) {
        this.input = input;
        remainingBytes = sizeBytes;
    }

    @Override
    public final int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (remainingBytes == 0) {
            return length == 0 ? 0 : -1;
        }
        int byteCount = input.read(target, offset, (int) Math.min(length, remainingBytes));
        if (byteCount < 0) {
            throw new EOFException();
        }
        remainingBytes -= byteCount;
        return byteCount;
    }

    final long getRemainingBytes() {
        return remainingBytes;
    }
}
