package com.dinvale.modelpool.artifact;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;

/** Reads and sends parts of a file that the caller keeps open. */
public final class FileSlices {
    /** By default, each TLS record of 16 KiB gets a buffer and a write of its own, which cost more than its encryption. */
    private static final int TLS_BATCH_BYTES = 128 << 10;

    private FileSlices() {}

    /** Returns a message that {@code channel} sends with sendfile, or under TLS a copy of the bytes. */
    public static Object createMessage(Channel channel, FileChannel file, long offset, int length) throws IOException {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            tls.setWrapDataSize(TLS_BATCH_BYTES);
            return readSlice(channel.alloc(), file, offset, length);
        }
        return new DefaultFileRegion(file, offset, length) {
            @Override
            protected void deallocate() {
                // The file outlives this region.
            }
        };
    }

    public static ByteBuf readSlice(ByteBufAllocator allocator, FileChannel file, long offset, int length)
            throws IOException {
        ByteBuf slice = allocator.directBuffer(length, length);
        try {
            while (slice.isWritable()) {
                if (slice.writeBytes(file, offset + slice.writerIndex(), slice.writableBytes()) < 0) {
                    throw new EOFException("the file ends before offset " + (offset + length));
                }
            }
            return slice;
        } catch (IOException e) {
            slice.release();
            throw e;
        }
    }
}
