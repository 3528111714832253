package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ChunkManifest;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the image of an artifact: the sealed copy in memory from which a model process loads. Each chunk is written
 * from the buffer in which it was verified, so a change of the cached file cannot reach a model. A fetch supplies its
 * chunks as they arrive, and the others are read from the cache. Confined to the transfer loop.
 */
final class ImageLoad {
    /** Four threads hash about 5 GB/s, which is more than a disk delivers. */
    private static final int MAX_THREAD_COUNT = 4;

    /** Less work than this is not worth the start of a thread. */
    private static final long MIN_BYTES_PER_THREAD = 32 << 20;

    /** Fetched chunks beyond this backlog are read from the cache afterwards. */
    private static final int MAX_BACKLOG_CHUNKS = 16;

    private static final Logger LOG = LoggerFactory.getLogger(ImageLoad.class);

    private final Executor loop;
    private final ApprovedArtifact artifact;
    private final CompletableFuture<Path> result;
    private final MemoryFile image;
    private final ThreadPoolExecutor threads;
    private final Set<Integer> writtenChunks = ConcurrentHashMap.newKeySet();
    private final AtomicInteger backlog = new AtomicInteger();
    private CompletableFuture<?> pendingWrites = CompletableFuture.completedFuture(null);

    /** The cached file does not hold the approved bytes. */
    private static final class DamageException extends RuntimeException {
        private static final long serialVersionUID = 1;

        DamageException(String message) {
            super(message);
        }
    }

    /** {@code result} completes on the loop with the path of the sealed image. */
    ImageLoad(Executor loop, Runnable threadInitializer, ApprovedArtifact artifact, CompletableFuture<Path> result)
            throws IOException {
        this.loop = loop;
        this.artifact = artifact;
        this.result = result;
        image = new MemoryFile(artifact.getDigest());
        int threadCount = Math.clamp(
                artifact.getSizeBytes() / MIN_BYTES_PER_THREAD,
                1,
                Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        ThreadFactory factory =
                Thread.ofPlatform().name("artifact-load").daemon().factory();
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                task -> factory.newThread(() -> {
                    threadInitializer.run();
                    task.run();
                }));
        threads.allowCoreThreadTimeOut(true);
    }

    /** Takes a chunk that a fetch has verified. */
    void offerChunk(ChunkManifest manifest, int index, ByteBuf data) {
        if (backlog.get() >= MAX_BACKLOG_CHUNKS || result.isDone()) {
            return;
        }
        backlog.incrementAndGet();
        ByteBuf retained = data.retainedDuplicate();
        CompletableFuture<?> write = CompletableFuture.runAsync(() -> writeChunk(manifest, index, retained), threads)
                // A chunk whose write has failed is written again by readChunks, which reports the cause.
                .handle((unused, cause) -> {
                    retained.release();
                    return backlog.decrementAndGet();
                });
        pendingWrites = CompletableFuture.allOf(pendingWrites, write);
    }

    /**
     * Completes the image from {@code entry}. If its file is damaged, passes the cause to {@code damageListener} instead,
     * and may be called again with another entry.
     */
    void readRemainingChunks(CacheEntry entry, Consumer<String> damageListener) {
        Path file = entry.getFile();
        CompletableFuture<Path> sealed = findApprovedManifest(entry)
                .thenCombine(pendingWrites, (manifest, unused) -> manifest)
                .thenCompose(manifest -> startReaders(file, manifest))
                .thenApplyAsync(unused -> sealImage(), threads);
        pendingWrites = sealed.handle((path, cause) -> path);
        sealed.whenCompleteAsync(
                (path, failure) -> {
                    if (failure == null) {
                        result.complete(path);
                    } else if (failure.getCause() instanceof DamageException damage) {
                        damageListener.accept(String.valueOf(damage.getMessage()));
                    } else {
                        failLoad(new OperationFailedException(
                                "cannot copy " + artifact.getDigest() + " to memory: " + failure.getCause(), failure));
                    }
                },
                loop);
    }

    private CompletableFuture<ChunkManifest> findApprovedManifest(CacheEntry entry) {
        try {
            ChunkManifest manifest = entry.findManifest();
            if (manifest == null || !manifest.getArtifact().equals(artifact)) {
                throw new IOException("its chunk manifest is not the approved one");
            }
            if (Files.size(entry.getFile()) != artifact.getSizeBytes()) {
                throw new IOException("its size is not " + artifact.getSizeBytes() + " bytes");
            }
            return CompletableFuture.completedFuture(manifest);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(new DamageException(e.toString()));
        }
    }

    private CompletableFuture<Void> startReaders(Path file, ChunkManifest manifest) {
        AtomicInteger nextIndex = new AtomicInteger();
        return CompletableFuture.allOf(Stream.generate(
                        () -> CompletableFuture.runAsync(() -> readChunks(file, manifest, nextIndex), threads))
                .limit(threads.getCorePoolSize())
                .toArray(CompletableFuture<?>[]::new));
    }

    /** A block stays in the CPU's cache from its read through its hashes to its write. */
    private void readChunks(Path file, ChunkManifest manifest, AtomicInteger nextIndex) {
        int chunksPerBlock = PagePrefaulter.HUGE_PAGE_BYTES / manifest.getChunkBytes();
        try (BlockReader source = new BlockReader(file, artifact.getSizeBytes())) {
            for (int index = nextIndex.getAndAdd(chunksPerBlock);
                    index < manifest.getChunkCount() && !result.isDone();
                    index = nextIndex.getAndAdd(chunksPerBlock)) {
                int endIndex = Math.min(index + chunksPerBlock, manifest.getChunkCount());
                if (!IntStream.range(index, endIndex).allMatch(writtenChunks::contains)) {
                    copyBlock(source, manifest, index, endIndex);
                }
            }
        } catch (IOException e) {
            throw new DamageException(e.toString());
        }
    }

    private void copyBlock(BlockReader source, ChunkManifest manifest, int firstIndex, int endIndex)
            throws IOException {
        ByteBuf block = source.readBlock(manifest.getChunkOffset(firstIndex));
        try {
            for (int index = firstIndex; index < endIndex; index++) {
                ByteBuf data = block.readSlice(manifest.getChunkLength(index));
                if (!manifest.verifyChunk(index, data.nioBuffer())) {
                    throw new IOException("chunk " + index + " does not match its approved hash");
                }
                writeChunk(manifest, index, data);
            }
        } finally {
            block.release();
        }
    }

    private void writeChunk(ChunkManifest manifest, int index, ByteBuf data) {
        try {
            image.writeBytes(data.nioBuffer(), manifest.getChunkOffset(index));
            writtenChunks.add(index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path sealImage() {
        try {
            return image.seal();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isDone() {
        return result.isDone();
    }

    void failLoad(OperationFailedException failure) {
        result.completeExceptionally(failure);
    }

    /** Cancels the load, or gives up the image. */
    void close() {
        result.cancel(false);
        threads.execute(() -> {
            try {
                image.close();
            } catch (IOException e) {
                LOG.warn("cannot close the image of {}: {}", artifact.getDigest(), e.toString());
            }
        });
    }
}
