package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.TemporaryFiles;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves replies that wait for an earlier one of their stream into temporary files. They could otherwise hold the buffers for
 * which that earlier one waits. Thread-safe.
 */
final class ReplySpool {
    private static final Logger LOG = LoggerFactory.getLogger(ReplySpool.class);

    /** The files may have this multiple of {@code --buffer-limit}. */
    private static final int LIMIT_FACTOR = 8;

    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("proxy-spool").daemon().factory());
    private final AtomicLong freeBytes;

    ReplySpool(long bufferLimitBytes) {
        freeBytes = new AtomicLong(LIMIT_FACTOR * bufferLimitBytes);
    }

    /** {@code receiver} gets a copy of {@code reply} on another thread, unless the write fails. Returns false if the files are full. */
    boolean tryCopyReply(ByteBuf reply, Consumer<ByteBuf> receiver) {
        int replyBytes = reply.readableBytes();
        Runnable releaseSpace = () -> freeBytes.addAndGet(replyBytes);
        if (freeBytes.addAndGet(-replyBytes) < 0) {
            releaseSpace.run();
            return false;
        }
        ByteBuffer[] parts = reply.retain().nioBuffers();
        writer.execute(() -> {
            ByteBuf copy = null;
            try (FileChannel file = TemporaryFiles.openFile()) {
                for (long writtenBytes = 0; writtenBytes < replyBytes; ) {
                    writtenBytes += file.write(parts);
                }
                copy = TemporaryFiles.mapFile(file, releaseSpace);
            } catch (IOException e) {
                LOG.warn("cannot move a waiting reply of {} bytes to a temporary file: {}", replyBytes, e.toString());
            } finally {
                reply.release();
                if (copy == null) {
                    releaseSpace.run();
                }
            }
            if (copy != null) {
                receiver.accept(copy);
            }
        });
        return true;
    }
}
