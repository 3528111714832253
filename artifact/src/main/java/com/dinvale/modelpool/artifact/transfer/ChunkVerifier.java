package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.core.transfer.CpuBudget;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.concurrent.*;
import java.util.function.Consumer;

/** Hashes large chunks on a second thread, which exists only while there are any and a whole CPU is spare. Confined to the transfer loop. */
final class ChunkVerifier implements AutoCloseable {
    /** Up to this size, waking another thread costs more than it saves. */
    private static final int MAX_INLINE_BYTES = 256 << 10;
    /** Beyond this backlog the loop hashes too, which also keeps it from reading more. */
    private static final int MAX_BACKLOG = 3;

    private final Executor loop;
    private final CpuBudget budget;
    private final ExecutorService hashThread;
    private int backlog;

    ChunkVerifier(Executor loop, CpuBudget budget, Runnable threadInitializer) {
        this.budget = budget;
        this.loop = loop;
        ThreadFactory threads =
                Thread.ofPlatform().name("artifact-hash").daemon().factory();
        hashThread = new ThreadPoolExecutor(
                0,
                1,
                5,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                task -> threads.newThread(() -> {
                    threadInitializer.run();
                    task.run();
                }));
    }

    /** Passes the verdict to {@code callback} on the loop, possibly during this call. {@code data} stays valid until then. */
    void verifyChunk(ChunkManifest manifest, int index, ByteBuf data, Consumer<Boolean> callback) {
        ByteBuffer bytes = data.nioBuffer();
        if (bytes.remaining() <= MAX_INLINE_BYTES || backlog >= MAX_BACKLOG || budget.isLimited()) {
            callback.accept(manifest.verifyChunk(index, bytes));
            return;
        }
        backlog++;
        data.retain();
        hashThread.execute(() -> {
            boolean valid = manifest.verifyChunk(index, bytes);
            loop.execute(() -> {
                backlog--;
                try {
                    callback.accept(valid);
                } finally {
                    data.release();
                }
            });
        });
    }

    @Override
    public void close() {
        hashThread.shutdownNow();
    }
}
