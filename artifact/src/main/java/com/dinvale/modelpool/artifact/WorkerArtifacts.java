package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.*;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.core.transfer.BandwidthCap;
import com.dinvale.modelpool.transport.NodeSettings;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.concurrent.*;
import java.util.function.Consumer;

/** A worker's artifacts. Methods are called on the worker's loop and never block. */
public final class WorkerArtifacts implements MeterBinder, AutoCloseable {
    private final NodeSettings node;
    private final TransferSettings settings;
    private final Executor workerLoop;
    private final ExecutorService loader = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("artifact").daemon().factory());
    private final ArtifactStore store;
    private final BandwidthCap cap;

    /**
     * @param tracker called on the worker's loop with each message for the leader; it may drop them while there is none
     * @param threadInitializer runs first on each thread that hashes or transfers, to lower its priority
     */
    public WorkerArtifacts(
            NodeSettings node,
            TransferSettings settings,
            Executor workerLoop,
            Consumer<TrackerRequest> tracker,
            Runnable threadInitializer) {
        this.node = node;
        this.settings = settings;
        this.workerLoop = workerLoop;
        store = ArtifactStore.open(settings.store(), node.security(), null);
        cap = new BandwidthCap(settings.bytesPerSecond(), System.nanoTime());
        loader.execute(threadInitializer);
    }

    public Address getAdvertisedAddress() {
        return node.getAdvertisedAddress(settings.port());
    }

    public ArtifactLease acquire(ApprovedArtifact artifact, Priority priority) {
        CompletableFuture<Path> fetched = CompletableFuture.supplyAsync(() -> fetchFile(artifact), loader);
        return new ArtifactLease() {
            private final CompletableFuture<Path> file = new CompletableFuture<>();
            private boolean released;

            {
                fetched.whenCompleteAsync(
                        (path, cause) -> {
                            if (released) {
                                return;
                            }
                            if (cause == null) {
                                file.complete(path);
                            } else {
                                file.completeExceptionally(cause.getCause());
                            }
                        },
                        workerLoop);
            }

            @Override
            public CompletableFuture<Path> getFile() {
                return file;
            }

            @Override
            public void release() {
                released = true;
                fetched.thenAcceptAsync(path -> path.toFile().delete(), loader);
            }
        };
    }

    private Path fetchFile(ApprovedArtifact artifact) {
        ChunkManifest manifest = ChunkManifest.decodeApproved(
                store.readManifest(artifact.getDigest()).copyEncoded(), artifact);
        try (InputStream input = store.openContent(artifact.getDigest())) {
            Path file = Files.createTempFile(
                    Files.createDirectories(node.dataDirectory().resolve("artifacts")), "", "");
            try (OutputStream output = Files.newOutputStream(file)) {
                for (int index = 0; index < manifest.getChunkCount(); index++) {
                    TimeUnit.NANOSECONDS.sleep(cap.reserveBytes(manifest.getChunkLength(index), System.nanoTime()));
                    byte[] chunk = input.readNBytes(manifest.getChunkLength(index));
                    if (!manifest.verifyChunk(index, ByteBuffer.wrap(chunk))) {
                        Files.delete(file);
                        throw new IOException("chunk " + index + " from the store does not match its approved hash");
                    }
                    output.write(chunk);
                }
            }
            return file;
        } catch (IOException | InterruptedException e) {
            throw new OperationFailedException("cannot fetch " + artifact.getDigest() + ": " + e.getMessage(), e);
        }
    }

    /** A leader has welcomed the worker. */
    public void onLeaderSession() {}

    public void onLeaderLost() {}

    public void onTrackerReply(TrackerReply reply) {}

    @Override
    public void bindTo(MeterRegistry registry) {}

    @Override
    public void close() {
        loader.shutdownNow();
        store.close();
    }
}
