package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.TransferSettings;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.core.transfer.CpuBudget;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import com.dinvale.modelpool.transport.*;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns requests for artifacts into fetches and images, and serves peers. Confined to the transfer loop. */
public final class TransferEngine {
    private static final Logger LOG = LoggerFactory.getLogger(TransferEngine.class);

    private final NodeLoop loop;
    private final TransferSettings settings;
    private final Consumer<TrackerRequest> tracker;
    private final TransferMetrics metrics = new TransferMetrics();
    private final CpuBudget budget =
            new CpuBudget(() -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    private final Map<String, Demand> demands = new HashMap<>();
    /** The leases of the running prefetches, by digest. */
    private final Map<String, CompletableFuture<Path>> prefetches = new HashMap<>();

    private final Set<String> loadingDigests = new HashSet<>();
    private final ArtifactCache cache;
    private final ResidentImages residentImages;
    private final ChunkVerifier verifier;
    private final Downloader downloader;
    private final PeerServer server;
    private final Set<String> uploadingDigests = new HashSet<>();
    private final Transport.Listener listener;
    private final Address advertisedAddress;
    /** A leader has been told what the cache holds. */
    private boolean introduced;

    private boolean protectedWorker;

    /** May be called from any thread. */
    public TransferEngine(
            NodeLoop loop,
            NodeSettings node,
            TransferSettings settings,
            Consumer<TrackerRequest> tracker,
            Runnable threadInitializer) {
        this.loop = loop;
        this.settings = settings;
        this.tracker = tracker;
        residentImages = new ResidentImages(loop, threadInitializer, this::removeCorruptEntry);
        try {
            cache = new ArtifactCache(
                    node.dataDirectory(), settings.cacheBytes(), demands::containsKey, this::reportDropped);
            cache.loadEntries();
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot open the artifact cache in " + node.dataDirectory() + ": " + ErrorMessages.describeError(e),
                    e);
        }
        while (!settings.cacheEnabled() && cache.evictEntry()) {}
        cache.listUndamagedEntries().forEach(entry -> residentImages.setUnloadedEntry(entry.getDigest(), entry));
        Transport transport = new Transport(loop, node.security());
        verifier = new ChunkVerifier(loop, budget, threadInitializer);
        downloader = new Downloader(
                transport,
                settings,
                node.zone(),
                cache,
                verifier,
                new PagePrefaulter(threadInitializer, () -> !budget.isLimited()),
                metrics,
                budget,
                tracker);
        server = new PeerServer(loop, settings, cache, metrics, budget);
        listener = transport.listen(
                node.getListenAddress(settings.port()),
                TlsCredentials.Usage.NODE_SERVER,
                PeerServer.MAX_CONNECTIONS,
                server::acceptChannel);
        advertisedAddress = node.getAdvertisedAddress(listener.getPort());
    }

    public Address getAdvertisedAddress() {
        return advertisedAddress;
    }

    /** Completes {@code lease} with the cached file, which stays until the lease is released or has failed. */
    public void acquireArtifact(ApprovedArtifact artifact, Priority priority, CompletableFuture<Path> lease) {
        addLease(artifact, FetchPriority.of(priority, false), lease);
    }

    private void addLease(ApprovedArtifact artifact, FetchPriority priority, CompletableFuture<Path> lease) {
        demands.computeIfAbsent(artifact.getDigest(), digest -> new Demand(artifact))
                .addLease(lease, priority);
    }

    @SuppressWarnings("UndefinedEquals") // A lease is identified by its future.
    public void releaseArtifact(String digest, CompletableFuture<Path> lease) {
        Demand demand = demands.get(digest);
        if (demand != null && demand.leases.remove(lease) && demand.leases.isEmpty()) {
            demand.endDemand();
        }
    }

    /** Verifies the artifact, and completes {@code image}. The caller must hold a lease on {@code digest}. */
    public void loadImage(String digest, Runnable threadInitializer, CompletableFuture<VerifiedImage> image) {
        Objects.requireNonNull(demands.get(digest), digest).addImage(threadInitializer, image);
        updateResidentImages(digest);
    }

    @SuppressWarnings("UndefinedEquals") // An image is identified by its future.
    public void releaseImage(String digest, CompletableFuture<VerifiedImage> image) {
        Demand demand = demands.get(digest);
        if (demand != null && demand.images.containsKey(image)) {
            demand.images.remove(image).close();
            updateResidentImages(digest);
        }
    }

    /** A fetch has timeouts of its own, so it makes progress whenever this loop runs. */
    public long sampleProgress(String digest, CompletableFuture<VerifiedImage> image) {
        Demand demand = demands.get(digest);
        ImageLoad load = demand == null || demand.fetch != null ? null : demand.images.get(image);
        return load == null ? loop.getNanos() : load.getResidentBytes();
    }

    public void freeDiskSpace(long byteCount) {
        cache.freeDiskSpace(byteCount);
    }

    /** See {@link ResidentImages#setUnreservedBytes}. */
    public CompletableFuture<?> setUnreservedBytes(long byteCount) {
        return residentImages.setUnreservedBytes(byteCount);
    }

    /** May be called from any thread. */
    public long getResidentImageBytes() {
        return residentImages.getResidentBytes();
    }

    /** Must follow each change of the entry or of the demand for {@code digest}. */
    private void updateResidentImages(String digest) {
        CacheEntry entry = cache.findEntry(digest);
        Demand demand = demands.get(digest);
        boolean unloaded = entry != null && !entry.isDamaged() && (demand == null || !demand.loaded);
        residentImages.setUnloadedEntry(digest, unloaded ? entry : null);
        if (demand == null || demand.images.isEmpty()) {
            loadingDigests.remove(digest);
        } else {
            loadingDigests.add(digest);
        }
        residentImages.setLoading(!loadingDigests.isEmpty());
    }

    private void removeCorruptEntry(CacheEntry entry, String damage) {
        if (entry.equals(cache.findEntry(entry.getDigest()))) {
            LOG.warn("the cached copy of {} is corrupt: {}", entry.getDigest(), damage);
            metrics.corruptFileCount++;
            cache.removeEntry(entry);
        }
    }

    /** Fetches {@code artifact} without keeping a lease. A load that lacks cache space cancels the fetch. */
    public void prefetchArtifact(ApprovedArtifact artifact) {
        String digest = artifact.getDigest();
        if (settings.cacheEnabled() && !demands.containsKey(digest)) {
            CompletableFuture<Path> lease = new CompletableFuture<>();
            prefetches.put(digest, lease);
            lease.whenCompleteAsync((file, cause) -> endPrefetch(digest, lease), loop);
            addLease(artifact, FetchPriority.PREFETCH, lease);
        }
    }

    public void cancelPrefetch(String digest) {
        CompletableFuture<Path> lease = prefetches.get(digest);
        if (lease != null) {
            endPrefetch(digest, lease);
        }
    }

    private void endPrefetch(String digest, CompletableFuture<Path> lease) {
        prefetches.remove(digest, lease);
        releaseArtifact(digest, lease);
    }

    /** May be called from any thread. */
    public void setSpareCpus(double spareCpus, double idleCpus) {
        budget.setShares(spareCpus, idleCpus);
    }

    public void setProtected(boolean next) {
        if (settings.leavesEnabled() && next != protectedWorker) {
            protectedWorker = next;
            if (introduced) {
                tracker.accept(
                        TrackerRequest.newBuilder().setProtectedWorker(next).build());
            }
        }
    }

    public void onLeaderSession() {
        introduced = true;
        tracker.accept(TrackerRequest.newBuilder()
                .addAllCachedDigests(cache.listServableDigests())
                .setProtectedWorker(protectedWorker)
                .build());
        downloader.onLeaderSession();
    }

    public void onLeaderLost() {
        downloader.onLeaderLost();
    }

    public void onTrackerReply(TrackerReply reply) {
        downloader.onTrackerReply(reply);
    }

    /** Uploads a cached artifact to a bundled store, unless that is under way. The leader asks again after a failure. */
    public void repairStore(StoreUpload upload) {
        String digest = upload.getArtifact().getDigest();
        CacheEntry entry = cache.findEntry(digest);
        if (entry == null || !entry.isComplete() || entry.isDamaged() || uploadingDigests.contains(digest)) {
            return;
        }
        try {
            // The open file outlasts an eviction.
            FileChannel file = FileChannel.open(entry.getFile());
            uploadingDigests.add(digest);
            new StoreRepair(
                            server,
                            downloader.getStores().selectStore(List.of()),
                            upload,
                            file,
                            () -> uploadingDigests.remove(digest))
                    .connect();
        } catch (IOException e) {
            server.reportDamage(entry, e.toString());
        }
    }

    private void reportDropped(String digest) {
        updateResidentImages(digest);
        if (introduced) {
            tracker.accept(TrackerRequest.newBuilder().addDroppedDigests(digest).build());
        }
    }

    /** May be called from any thread. */
    public void bindMeters(MeterRegistry registry) {
        metrics.bindTo(registry);
        Gauge.builder("modelpool.worker.artifact.image.bytes", residentImages, ResidentImages::getResidentBytes)
                .description("Memory of the verified images that are kept for later loads")
                .register(registry);
        Gauge.builder("modelpool.worker.artifact.cache.bytes", cache, value -> (double) value.getUsedBytes())
                .description("Bytes in the disk cache")
                .register(registry);
    }

    public void close() {
        List.copyOf(demands.values()).forEach(Demand::cancelWork);
        listener.close();
        residentImages.close();
        verifier.close();
        try {
            cache.close();
        } catch (IOException e) {
            LOG.warn("cannot close the artifact cache: {}", e.toString());
        }
    }

    /** The leases on one digest, and their images. */
    private final class Demand {
        private final ApprovedArtifact artifact;
        private final List<CompletableFuture<Path>> leases = new ArrayList<>(1);
        private final IdentityHashMap<CompletableFuture<VerifiedImage>, ImageLoad> images = new IdentityHashMap<>(1);
        private FetchPriority priority = FetchPriority.STANDARD;
        private @Nullable Fetch fetch;

        /** A replica has taken an image, so no resident one is needed. */
        private boolean loaded;

        Demand(ApprovedArtifact artifact) {
            this.artifact = artifact;
        }

        void addLease(CompletableFuture<Path> lease, FetchPriority leasePriority) {
            leases.add(lease);
            priority = leasePriority;
            CacheEntry entry = cache.findEntry(artifact.getDigest());
            if (fetch != null) {
                fetch.raisePriority(leasePriority);
            } else if (entry == null) {
                startFetch();
            } else {
                metrics.cacheHitCount++;
                lease.complete(entry.getFile());
                cache.markUsed(entry);
            }
        }

        void addImage(Runnable threadInitializer, CompletableFuture<VerifiedImage> image) {
            loaded = true;
            CacheEntry entry = cache.findEntry(artifact.getDigest());
            if (entry != null) {
                entry.setPrefetched(false);
                ImageLoad resident = residentImages.takeImage(entry, artifact);
                if (resident != null) {
                    images.put(image, resident);
                    image.complete(resident.getResult().resultNow());
                    return;
                }
            }
            try {
                ImageLoad load = new ImageLoad(loop, threadInitializer, ImageLoad.MAX_THREAD_COUNT, artifact, image);
                images.put(image, load);
                continueLoad(load);
            } catch (IOException e) {
                image.completeExceptionally(new OperationFailedException(
                        "cannot copy " + artifact.getDigest() + " to memory: " + e.getMessage(), e));
            }
        }

        /** Reads the cached file. A fetch calls this again when it ends. */
        private void continueLoad(ImageLoad load) {
            CacheEntry entry = cache.findEntry(artifact.getDigest());
            if (fetch != null || load.isDone()) {
                return;
            }
            if (entry == null) {
                startFetch();
                return;
            }
            load.readRemainingChunks(entry, damage -> {
                if (!load.isDone()) {
                    removeCorruptEntry(entry, damage);
                }
                continueLoad(load);
            });
        }

        private void startFetch() {
            long startNanos = loop.getNanos();
            CacheEntry entry;
            try {
                entry = cache.createEntry(artifact.getDigest(), artifact.getSizeBytes());
            } catch (IOException e) {
                if (prefetches.isEmpty() || prefetches.containsKey(artifact.getDigest())) {
                    failLeases(String.valueOf(e.getMessage()));
                } else {
                    Map.copyOf(prefetches).forEach(TransferEngine.this::endPrefetch);
                    startFetch();
                }
                return;
            }
            entry.setPrefetched(priority == FetchPriority.PREFETCH);
            updateResidentImages(artifact.getDigest());
            entry.setChunkListener(new CacheEntry.ChunkListener() {
                @Override
                public void onChunk(ChunkManifest manifest, int index, ByteBuf data) {
                    images.values().forEach(load -> load.offerChunk(entry, manifest, index, data));
                    residentImages.offerChunk(entry, manifest, index, data);
                }

                @Override
                public void onFileWritten() {
                    images.values().forEach(load -> load.onFileWritten(entry));
                    residentImages.onFileWritten(entry);
                }
            });
            fetch = new Fetch(downloader, artifact, priority, entry, failure -> {
                fetch = null;
                if (failure != null) {
                    cache.removeEntry(entry);
                    failLeases(failure);
                    return;
                }
                long elapsedNanos = loop.getNanos() - startNanos;
                metrics.fetchCount++;
                metrics.fetchNanos += elapsedNanos;
                completeLeases(entry);
                tracker.accept(TrackerRequest.newBuilder()
                        .addCachedDigests(artifact.getDigest())
                        .build());
                LOG.info(
                        "fetched {} ({} bytes) in {} ms",
                        artifact.getDigest(),
                        artifact.getSizeBytes(),
                        elapsedNanos / 1_000_000);
            });
            downloader.startFetch(fetch);
        }

        private void completeLeases(CacheEntry entry) {
            List.copyOf(leases).forEach(lease -> lease.complete(entry.getFile()));
            cache.markUsed(entry);
            images.values().forEach(this::continueLoad);
            updateResidentImages(artifact.getDigest());
        }

        private void failLeases(String cause) {
            metrics.failedFetchCount++;
            OperationFailedException failure =
                    new OperationFailedException("cannot fetch " + artifact.getDigest() + ": " + cause);
            images.values().forEach(load -> load.failLoad(failure));
            leases.removeIf(lease -> lease.completeExceptionally(failure));
            if (leases.isEmpty()) {
                endDemand();
            }
        }

        void cancelWork() {
            images.values().forEach(ImageLoad::close);
            if (fetch != null) {
                fetch.cancel();
            }
        }

        void endDemand() {
            cancelWork();
            demands.remove(artifact.getDigest());
            CacheEntry entry = cache.findEntry(artifact.getDigest());
            if (entry != null && entry.isComplete() && !entry.isDamaged() && settings.cacheEnabled()) {
                cache.markUsed(entry);
            } else if (entry != null) {
                cache.removeEntry(entry);
            }
            updateResidentImages(artifact.getDigest());
        }
    }
}
