package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.VerifiedImage;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Provides the image of an artifact, from which a model process loads. A large cached file is leased and verified in
 * place if possible. Otherwise the image is a sealed copy in memory, to which each chunk is written from the buffer in
 * which it was verified. Either way, a change of the cached file cannot reach a model, and a fetched chunk is not hashed again. Confined to the transfer loop.
 */
final class ImageLoad {
    /** Four threads hash about 5 GB/s, which is more than a disk delivers. */
    static final int MAX_THREAD_COUNT = 4;

    /** Less work than this is not worth the start of a thread. */
    private static final long MIN_BYTES_PER_THREAD = 32 << 20;

    /** The loop itself verifies an artifact up to this size, in less time than the start of a thread takes. */
    private static final long MAX_INLINE_BYTES = 256 << 10;

    private static final long IDLE_THREAD_MILLIS = 50;

    /** Fetched chunks beyond this backlog are read from the cache afterwards. */
    private static final int MAX_BACKLOG_CHUNKS = 16;

    private static final Logger LOG = LoggerFactory.getLogger(ImageLoad.class);

    private final Executor loop;
    private final ApprovedArtifact artifact;
    private final CompletableFuture<VerifiedImage> result;
    private final MemoryFile copy;
    private final int threadCount;
    private final Executor threads;
    private final Set<Integer> writtenChunks = ConcurrentHashMap.newKeySet();
    private final AtomicInteger backlog = new AtomicInteger();
    private final AtomicLong residentBytes = new AtomicLong();
    private CompletableFuture<?> pendingWork = CompletableFuture.completedFuture(null);
    private volatile @Nullable LeasedFile leasedFile;
    private volatile @Nullable VerifiedImage verifiedImage;

    /** The entry whose file was mapped while it was fetched, or could not be. */
    private @Nullable CacheEntry mappedEntry;

    private boolean reading;

    private interface BlockVisitor {
        void visitBlock(int firstIndex, int endIndex) throws IOException;
    }

    /** The cached file does not hold the approved bytes. */
    private static final class DamageException extends RuntimeException {
        private static final long serialVersionUID = 1;

        DamageException(String message) {
            super(message);
        }
    }

    /** {@code result} completes on the loop. */
    ImageLoad(
            Executor loop,
            Runnable threadInitializer,
            int maxThreadCount,
            ApprovedArtifact artifact,
            CompletableFuture<VerifiedImage> result)
            throws IOException {
        this.loop = loop;
        this.artifact = artifact;
        this.result = result;
        copy = new MemoryFile(artifact.getDigest());
        threadCount = Math.clamp(
                artifact.getSizeBytes() / MIN_BYTES_PER_THREAD,
                1,
                Math.min(maxThreadCount, Runtime.getRuntime().availableProcessors()));
        threads = artifact.getSizeBytes() <= MAX_INLINE_BYTES ? loop : createThreads(threadCount, threadInitializer);
    }

    /** The threads end soon, because there may be hundreds of loads in a second. */
    private static Executor createThreads(int threadCount, Runnable threadInitializer) {
        ThreadFactory factory =
                Thread.ofPlatform().name("artifact-load").daemon().factory();
        ThreadPoolExecutor threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_MILLIS,
                TimeUnit.MILLISECONDS,
                new LinkedBlockingQueue<>(),
                task -> factory.newThread(() -> {
                    threadInitializer.run();
                    task.run();
                }));
        threads.allowCoreThreadTimeOut(true);
        return threads;
    }

    /** Takes a chunk that a fetch has verified and written to {@code entry}, so that it need not be hashed again. */
    void offerChunk(CacheEntry entry, ChunkManifest manifest, int index, ByteBuf data) {
        if (backlog.get() >= MAX_BACKLOG_CHUNKS || result.isDone()) {
            return;
        }
        if (entry.isUnnamed() && !entry.equals(mappedEntry) && leasedFile == null && !reading) {
            mappedEntry = entry;
            leasedFile = LeasedFile.tryMap(entry.getFile(), entry.getDirectory());
        }
        LeasedFile mapped = entry.equals(mappedEntry) ? leasedFile : null;
        if (isMappable() && mapped == null) {
            // Hashing a large file again costs less than a copy in new memory.
            return;
        }
        backlog.incrementAndGet();
        ByteBuf retained = data.retainedDuplicate();
        Runnable work = mapped == null
                ? () -> writeChunk(manifest, index, retained)
                : () -> compareChunk(mapped, manifest, index, retained);
        CompletableFuture<?> write = CompletableFuture.runAsync(work, threads)
                // A chunk that has failed here is read from the file, which reports the cause.
                .handle((unused, cause) -> {
                    retained.release();
                    return backlog.decrementAndGet();
                });
        pendingWork = CompletableFuture.allOf(pendingWork, write);
    }

    /** Locks the chunk's pages. They may have come from the disk since their write, so they are compared once. */
    private void compareChunk(LeasedFile mapped, ChunkManifest manifest, int index, ByteBuf data) {
        MemorySegment pages = mapped.getMapping().mapBytes(manifest.getChunkOffset(index), data.readableBytes());
        if (pages.mismatch(MemorySegment.ofBuffer(data.nioBuffer())) < 0) {
            recordChunk(mapped.getVerifiedChunks(), manifest, index);
        }
    }

    private void recordChunk(Set<Integer> chunks, ChunkManifest manifest, int index) {
        residentBytes.addAndGet(chunks.add(index) ? manifest.getChunkLength(index) : 0);
    }

    /** The fetch has closed the file of {@code entry}, which has no name yet. From here on, the lease reveals any writer. */
    void onFileWritten(CacheEntry entry) {
        LeasedFile mapped = leasedFile;
        if (mapped != null && entry.equals(mappedEntry)) {
            mapped.acquireLease();
        }
    }

    /**
     * Completes the image from {@code entry}. If its file is damaged, passes the cause to {@code damageListener} instead,
     * and may be called again with another entry.
     */
    void readRemainingChunks(CacheEntry entry, Consumer<String> damageListener) {
        reading = true;
        Path file = entry.getFile();
        CompletableFuture<VerifiedImage> verified = findApprovedManifest(entry)
                .thenCombine(pendingWork, (manifest, unused) -> manifest)
                .thenComposeAsync(manifest -> verifyFile(file, manifest), threads)
                .whenComplete((image, failure) -> {
                    if (failure != null) {
                        releaseLeasedFile();
                    }
                });
        pendingWork = verified.handle((image, cause) -> image);
        verified.whenCompleteAsync(
                (image, failure) -> {
                    reading = false;
                    if (failure == null) {
                        result.complete(image);
                    } else if (failure.getCause() instanceof DamageException damage) {
                        damageListener.accept(String.valueOf(damage.getMessage()));
                    } else {
                        failLoad(new OperationFailedException(
                                "cannot load " + artifact.getDigest() + " into memory: " + failure.getCause(),
                                failure));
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
            return CompletableFuture.completedFuture(manifest);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(new DamageException(e.toString()));
        }
    }

    private CompletableFuture<VerifiedImage> verifyFile(Path file, ChunkManifest manifest) {
        VerifiedImage earlier = verifiedImage;
        if (earlier != null) {
            // An earlier read has succeeded since this one was queued.
            return CompletableFuture.completedFuture(earlier);
        }
        LeasedFile leased = isMappable() ? leaseFile(file) : null;
        AtomicInteger nextIndex = new AtomicInteger();
        return runReaders(
                        leased == null
                                ? () -> copyBlocks(file, manifest, nextIndex)
                                : () -> verifyMapping(leased, manifest, nextIndex))
                .thenApply(unused -> verifiedImage = leased == null ? sealCopy() : leased.toImage());
    }

    /** Keeps the fetched file with its verified chunks, if its lease is unbroken. */
    private @Nullable LeasedFile leaseFile(Path file) {
        LeasedFile leased = leasedFile;
        if (leased != null && leased.holdsLease()) {
            return leased;
        }
        releaseLeasedFile();
        leased = LeasedFile.tryMap(file, file);
        leasedFile = leased;
        if (leased != null) {
            leased.acquireLease();
            if (!leased.holdsLease()) {
                releaseLeasedFile();
            }
        }
        return leasedFile;
    }

    private boolean isMappable() {
        return artifact.getSizeBytes() >= MappedFile.MIN_BYTES;
    }

    private CompletableFuture<Void> runReaders(Runnable reader) {
        return CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(reader, threads))
                .limit(threadCount)
                .toArray(CompletableFuture<?>[]::new));
    }

    private void verifyMapping(LeasedFile leased, ChunkManifest manifest, AtomicInteger nextIndex) {
        try {
            requireApprovedSize(leased.getMapping().getSizeBytes());
            visitBlocks(manifest, nextIndex, leased.getVerifiedChunks(), (firstIndex, endIndex) -> {
                long offset = manifest.getChunkOffset(firstIndex);
                MemorySegment block = leased.getMapping().mapBytes(offset, manifest.getChunkOffset(endIndex) - offset);
                verifyBlock(manifest, firstIndex, endIndex, block.asByteBuffer());
                IntStream.range(firstIndex, endIndex)
                        .forEach(index -> recordChunk(leased.getVerifiedChunks(), manifest, index));
            });
        } catch (IOException | InternalError e) {
            throw new DamageException(e.toString());
        }
    }

    /** A block stays in the CPU's cache from its read through its hashes to its write. */
    private void copyBlocks(Path file, ChunkManifest manifest, AtomicInteger nextIndex) {
        try (BlockReader source = new BlockReader(file, artifact.getSizeBytes())) {
            requireApprovedSize(Files.size(file));
            visitBlocks(
                    manifest,
                    nextIndex,
                    writtenChunks,
                    (firstIndex, endIndex) -> copyBlock(source, manifest, firstIndex, endIndex));
        } catch (IOException e) {
            throw new DamageException(e.toString());
        }
    }

    private void requireApprovedSize(long sizeBytes) throws IOException {
        if (sizeBytes != artifact.getSizeBytes()) {
            throw new IOException("its size is not " + artifact.getSizeBytes() + " bytes");
        }
    }

    /** Takes blocks from the readers' shared {@code nextIndex} until none is left, or the load has ended. */
    private void visitBlocks(
            ChunkManifest manifest, AtomicInteger nextIndex, Set<Integer> verifiedChunks, BlockVisitor visitor)
            throws IOException {
        int chunksPerBlock = BlockReader.BLOCK_BYTES / manifest.getChunkBytes();
        for (int index = nextIndex.getAndAdd(chunksPerBlock);
                index < manifest.getChunkCount() && !result.isDone();
                index = nextIndex.getAndAdd(chunksPerBlock)) {
            int endIndex = Math.min(index + chunksPerBlock, manifest.getChunkCount());
            if (!IntStream.range(index, endIndex).allMatch(verifiedChunks::contains)) {
                visitor.visitBlock(index, endIndex);
            }
        }
    }

    private static void verifyBlock(ChunkManifest manifest, int firstIndex, int endIndex, ByteBuffer block)
            throws IOException {
        for (int index = firstIndex; index < endIndex; index++) {
            int offset = (index - firstIndex) * manifest.getChunkBytes();
            if (!manifest.verifyChunk(index, block.slice(offset, manifest.getChunkLength(index)))) {
                throw new IOException("chunk " + index + " does not match its approved hash");
            }
        }
    }

    private void copyBlock(BlockReader source, ChunkManifest manifest, int firstIndex, int endIndex)
            throws IOException {
        ByteBuf block = source.readBlock(manifest.getChunkOffset(firstIndex));
        try {
            verifyBlock(manifest, firstIndex, endIndex, block.nioBuffer().slice());
            for (int index = firstIndex; index < endIndex; index++) {
                writeChunk(manifest, index, block.readSlice(manifest.getChunkLength(index)));
            }
        } finally {
            block.release();
        }
    }

    private void writeChunk(ChunkManifest manifest, int index, ByteBuf data) {
        try {
            copy.writeBytes(data.nioBuffer(), manifest.getChunkOffset(index));
            recordChunk(writtenChunks, manifest, index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private VerifiedImage sealCopy() {
        try {
            return VerifiedImage.ofImmutableFile(copy.seal());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ApprovedArtifact getArtifact() {
        return artifact;
    }

    CompletableFuture<VerifiedImage> getResult() {
        return result;
    }

    /** Returns the bytes that have been verified so far. May be called from any thread. */
    long getResidentBytes() {
        return residentBytes.get();
    }

    boolean isReading() {
        return reading;
    }

    boolean isLeased() {
        return leasedFile != null;
    }

    /** Returns whether the image is complete, and has held only the approved bytes since. */
    boolean isVerified() {
        return result.state() == Future.State.SUCCESS
                && result.resultNow().unchanged().getAsBoolean();
    }

    boolean isDone() {
        return result.isDone();
    }

    void failLoad(OperationFailedException failure) {
        result.completeExceptionally(failure);
    }

    /** Cancels the load, or gives up the image. The future completes when its memory is free. */
    CompletableFuture<?> close() {
        result.cancel(false);
        return pendingWork.thenRunAsync(this::closeFiles, threads);
    }

    private void closeFiles() {
        releaseLeasedFile();
        try {
            copy.close();
        } catch (IOException e) {
            LOG.warn("cannot close the image of {}: {}", artifact.getDigest(), e.toString());
        }
    }

    private void releaseLeasedFile() {
        LeasedFile leased = leasedFile;
        leasedFile = null;
        if (leased != null) {
            leased.close();
            residentBytes.set(0);
        }
    }
}
