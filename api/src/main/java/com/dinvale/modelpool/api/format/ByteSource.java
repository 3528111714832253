package com.dinvale.modelpool.api.format;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The bytes of an artifact, on a disk or in a store. */
public interface ByteSource {
    long getSize() throws IOException;

    /** The stream may continue beyond {@code length} bytes. */
    InputStream openRange(long offset, long length) throws IOException;

    default byte[] readRange(long offset, int length) throws IOException {
        if (offset < 0 || offset + length > getSize()) {
            throw new EOFException();
        }
        try (InputStream input = openRange(offset, length)) {
            return input.readNBytes(length);
        }
    }

    static ByteSource ofFile(Path file) {
        return new ByteSource() {
            @Override
            public long getSize() throws IOException {
                return Files.size(file);
            }

            @Override
            public InputStream openRange(long offset, long length) throws IOException {
                return Channels.newInputStream(FileChannel.open(file).position(offset));
            }
        };
    }
}
