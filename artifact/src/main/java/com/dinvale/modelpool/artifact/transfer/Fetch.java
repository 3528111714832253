package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.core.transfer.ChunkPicker;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The download of one artifact: it keeps sources, verifies what they send and replaces those that fail. Timeouts run on
 * a pause-aware clock. Confined to the transfer loop.
 */
final class Fetch implements ChunkSource.Listener {
    static final long TICK_NANOS = 100_000_000;
    private static final long PEER_TIMEOUT_NANOS = 600_000_000;
    private static final long STORE_TIMEOUT_NANOS = 10_000_000_000L;
    private static final long STORE_RETRY_NANOS = 500_000_000;
    private static final long TRACKER_TIMEOUT_NANOS = 2_000_000_000;
    /** Without progress for this long, the fetch asks for other sources although its own are alive. */
    private static final long REPLAN_NANOS = 3_000_000_000L;
    /** Without progress for this long, the fetch fails if the store does. */
    private static final long STORE_OUTAGE_NANOS = 10_000_000_000L;

    private static final long FAILURE_NANOS = 120_000_000_000L;
    /** Of a leaf or a prefetch: half of what four peers allow, which delays requests less (journal/swarm-leaves.md). */
    private static final int REDUCED_WINDOW_CHUNKS = 4;

    private static final Logger LOG = LoggerFactory.getLogger(Fetch.class);

    private final Downloader downloader;
    private final ApprovedArtifact artifact;
    private final CacheEntry entry;
    private final TransferScheme scheme;
    private final Consumer<@Nullable String> callback;
    private final List<ChunkSource> sources = new ArrayList<>();
    private final Set<String> failedPeers = new LinkedHashSet<>();
    private final Deque<String> sparePeers = new ArrayDeque<>();
    private FetchPriority priority;
    private @Nullable ChunkManifest manifest;
    private ChunkPicker picker = new ChunkPicker(0);
    private long stalledNanos;
    private int timeoutCount;
    /** The time until the fetch finds sources by itself; 0 if it does not wait for the tracker. */
    private long trackerWaitNanos;
    /** The time until the fetch asks for sources again; 0 if it need not. */
    private long retryNanos;

    private boolean leaf;
    private boolean storeFailed;
    private boolean storeProgressed;
    private boolean ended;

    /** A request that is ready to be sent once the download cap allows {@code byteCount}. */
    record ChunkRequest(long byteCount, Runnable sendTask) {}

    /** {@code callback} gets null once the entry is complete, or else why the fetch failed. */
    Fetch(
            Downloader downloader,
            ApprovedArtifact artifact,
            FetchPriority priority,
            CacheEntry entry,
            Consumer<@Nullable String> callback) {
        this.downloader = downloader;
        this.artifact = artifact;
        this.priority = priority;
        this.entry = entry;
        scheme = downloader.selectScheme(artifact.getSizeBytes());
        this.callback = callback;
    }

    String getDigest() {
        return artifact.getDigest();
    }

    FetchPriority getPriority() {
        return priority;
    }

    /** A higher priority starts again with new sources, which are told that priority and are no prefetches. */
    void raisePriority(FetchPriority other) {
        if (other.outranks(priority)) {
            priority = other;
            List.copyOf(sources).forEach(this::removeSource);
            requestSources();
        }
    }

    /** Returns whether chunks are arriving, in which case fetches of a lower priority leave the link to this one. */
    boolean isProgressing() {
        return stalledNanos < 2 * TICK_NANOS && manifest != null && !sources.isEmpty();
    }

    /** Asks the tracker for sources, or finds some without it. */
    void requestSources() {
        retryNanos = 0;
        if (scheme == TransferScheme.STORE || !downloader.sendToTracker(createSourceRequest())) {
            useFallbackSource();
        } else if (trackerWaitNanos == 0) {
            trackerWaitNanos = TRACKER_TIMEOUT_NANOS;
        }
    }

    private SourceRequest.Builder createSourceRequest() {
        SourceRequest.Builder request = SourceRequest.newBuilder()
                .setDigest(getDigest())
                .setPriority(priority.getModelPriority())
                .setPrefetch(priority == FetchPriority.PREFETCH)
                .setScheme(scheme)
                .addAllFailedPeers(failedPeers)
                .setStoreFailed(storeFailed);
        failedPeers.clear();
        storeFailed = false;
        return request;
    }

    /** Introduces the fetch to a new leader, which leaves running peer transfers as they are. */
    void onLeaderSession() {
        if (scheme != TransferScheme.STORE) {
            downloader.sendToTracker(createSourceRequest().addAllCurrentPeers(listPeers()));
        }
    }

    private List<String> listPeers() {
        return sources.stream()
                .map(ChunkSource::getPeerAddress)
                .filter(Objects::nonNull)
                .toList();
    }

    private void useFallbackSource() {
        trackerWaitNanos = 0;
        if (sources.isEmpty() || stalledNanos >= REPLAN_NANOS) {
            leaf = false;
            String spare = sparePeers.poll();
            replaceSources(spare == null ? List.of() : List.of(spare), spare == null);
        }
    }

    void onTrackerReply(TrackerReply reply) {
        trackerWaitNanos = 0;
        leaf = reply.getLeaf();
        sparePeers.clear();
        sparePeers.addAll(reply.getSparePeersList());
        // A reply may have crossed the report of a failure.
        replaceSources(
                reply.getPeersList().stream()
                        .filter(peer -> !failedPeers.contains(peer))
                        .toList(),
                reply.getStorePermitted());
    }

    private void replaceSources(List<String> peers, boolean useStore) {
        for (ChunkSource source : List.copyOf(sources)) {
            if (source.getPeerAddress() == null ? !useStore : !peers.contains(source.getPeerAddress())) {
                removeSource(source);
            }
        }
        List<String> currentPeers = listPeers();
        for (int count = sources.size() - currentPeers.size();
                useStore && count < downloader.getStore().getConnectionCount();
                count++) {
            StoreSource source = new StoreSource(
                    this, downloader.getStore(), getDigest(), manifest == null && !isReadingStoreManifest());
            sources.add(source);
            source.connect();
        }
        for (String peer : peers) {
            if (!currentPeers.contains(peer)) {
                PeerSource source = new PeerSource(
                        this,
                        peer,
                        ChunkSubscription.newBuilder()
                                .setProtocolVersion(PeerChannel.PROTOCOL_VERSION)
                                .setDigest(getDigest())
                                .setPriority(priority.getModelPriority())
                                .setPrefetch(priority == FetchPriority.PREFETCH)
                                .setAnnounceChunks(scheme == TransferScheme.SWARM)
                                .build());
                sources.add(source);
                source.connect(downloader.getTransport());
            }
        }
        downloader.sendRequests();
    }

    private boolean isReadingStoreManifest() {
        return sources.stream().anyMatch(source -> source instanceof StoreSource store && store.isReadingManifest());
    }

    private void removeSource(ChunkSource source) {
        sources.remove(source);
        source.close();
        picker.returnChunks(source.assignedChunks);
        source.assignedChunks.clear();
    }

    /** Assigns chunks to the source with the fewest, or else in turn, so that a slow one cannot fill the window. */
    @Nullable
    ChunkRequest planRequest() {
        ChunkManifest known = manifest;
        if (known == null || countAssignedChunks() >= getWindowChunks()) {
            return null;
        }
        sources.sort(Comparator.comparingInt(source -> source.assignedChunks.cardinality()));
        for (ChunkSource source : sources) {
            int capacity = source.getRequestCapacity(known.getChunkBytes());
            ChunkPicker.Range range = capacity == 0 ? null : pickChunks(source, capacity);
            if (range != null) {
                int endIndex = range.firstIndex() + range.count();
                source.assignedChunks.set(range.firstIndex(), endIndex);
                source.reserved = true;
                sources.remove(source);
                sources.add(source);
                return new ChunkRequest(
                        known.getChunkOffset(endIndex) - known.getChunkOffset(range.firstIndex()), () -> {
                            source.reserved = false;
                            if (!source.isClosed()) {
                                source.requestChunks(known, range.firstIndex(), range.count());
                            }
                        });
            }
        }
        return null;
    }

    private int getWindowChunks() {
        return priority == FetchPriority.PREFETCH || (leaf && priority != FetchPriority.CRITICAL)
                ? REDUCED_WINDOW_CHUNKS
                : Integer.MAX_VALUE;
    }

    private int countAssignedChunks() {
        return sources.stream()
                .mapToInt(source -> source.assignedChunks.cardinality())
                .sum();
    }

    private ChunkPicker.@Nullable Range pickChunks(ChunkSource source, int maxCount) {
        if (scheme != TransferScheme.SWARM) {
            return picker.pickInOrder(maxCount);
        }
        List<BitSet> peerChunks = sources.stream()
                .map(ChunkSource::getOfferedChunks)
                .filter(Objects::nonNull)
                .toList();
        return source.getPeerAddress() == null
                ? picker.pickAbsent(peerChunks, maxCount, ThreadLocalRandom.current())
                : picker.pickRare(source.getOfferedChunks(), peerChunks, ThreadLocalRandom.current());
    }

    @Override
    public void onManifest(ChunkSource source, byte[] encoded) {
        if (manifest != null) {
            return;
        }
        try {
            manifest = ChunkManifest.decodeApproved(encoded, artifact);
            picker = new ChunkPicker(manifest.getChunkCount());
            stalledNanos = 0;
            entry.startWriting(manifest, downloader.getPrefaulter());
        } catch (OperationFailedException e) {
            onFailed(source, "its copy is corrupt: " + e.getMessage(), true);
        } catch (IOException e) {
            endFetch("cannot create " + entry.getFile() + ": " + e);
        }
    }

    @Override
    public void onChunk(ChunkSource source, int index, ByteBuf data) {
        if (manifest == null || index < 0 || !source.assignedChunks.get(index)) {
            onFailed(source, "it sent chunk " + index + ", which was not requested", true);
            return;
        }
        if (source.getPeerAddress() == null) {
            downloader.getMetrics().storeBytes += data.readableBytes();
        } else {
            downloader.getMetrics().peerBytes += data.readableBytes();
        }
        downloader.getVerifier().verifyChunk(manifest, index, data, valid -> {
            // The chunks of a source that has been removed meanwhile are requested again.
            if (!source.assignedChunks.get(index)) {
                return;
            }
            if (valid) {
                source.assignedChunks.clear(index);
                storeProgressed |= source.getPeerAddress() == null;
                storeChunk(index, data, source.getPeerAddress() == null);
            } else {
                downloader.getMetrics().corruptChunkCount++;
                source.reportCorruptChunk(index);
                onFailed(source, "its copy is corrupt: chunk " + index + " does not match its approved hash", true);
            }
        });
    }

    private void storeChunk(int index, ByteBuf data, boolean fromStore) {
        stalledNanos = 0;
        while (true) {
            try {
                entry.writeChunk(index, data, fromStore);
                break;
            } catch (IOException e) {
                // Something else may have filled the disk since the room was reserved.
                if (entry.getFile().toFile().getUsableSpace() >= entry.getUnwrittenBytes()
                        || !downloader.evictEntry()) {
                    endFetch("cannot write " + entry.getFile() + ": " + e.getMessage());
                    return;
                }
            }
        }
        if (entry.isDamaged()) {
            endFetch("the partial file " + entry.getFile() + " was damaged on disk");
        } else if (entry.isComplete()) {
            endFetch(null);
        } else {
            downloader.sendRequests();
        }
    }

    @Override
    public void onReady() {
        downloader.sendRequests();
    }

    @Override
    public void onFailed(ChunkSource source, String cause, boolean permanent) {
        String peer = source.getPeerAddress();
        LOG.info("fetch of {}: {} failed: {}", getDigest(), peer == null ? "the store" : "peer " + peer, cause);
        downloader.getMetrics().sourceFailureCount++;
        removeSource(source);
        if (peer != null) {
            failedPeers.add(peer);
            sparePeers.remove(peer);
            requestSources();
        } else if ((permanent || stalledNanos >= STORE_OUTAGE_NANOS) && sparePeers.isEmpty()) {
            endFetch("the store failed: " + cause);
        } else {
            // A server may close a connection after some requests; only one that fails without progress is an outage.
            storeFailed = true;
            retryNanos = storeProgressed ? TICK_NANOS : STORE_RETRY_NANOS;
            storeProgressed = false;
        }
        downloader.sendRequests();
    }

    /** {@code deferred} means that this worker holds back the requests of this fetch. */
    void onTick(long elapsedNanos, boolean deferred) {
        boolean awaitingReply = false;
        for (ChunkSource source : List.copyOf(sources)) {
            awaitingReply |= source.isAwaitingReply();
            source.silentNanos = source.isAwaitingReply() ? source.silentNanos + elapsedNanos : 0;
            // The timeout grows, so that peers on a saturated machine or network are not all given up in turn.
            long timeoutNanos = source.getPeerAddress() == null
                    ? STORE_TIMEOUT_NANOS
                    : PEER_TIMEOUT_NANOS << Math.min(timeoutCount / 2, 4);
            if (source.silentNanos > timeoutNanos) {
                timeoutCount++;
                source.reportFailure("no reply for " + timeoutNanos / 1_000_000 + " ms", false);
            }
        }
        boolean stalled = awaitingReply || !deferred;
        boolean replanDue = stalled && stalledNanos % REPLAN_NANOS + elapsedNanos >= REPLAN_NANOS;
        stalledNanos = Math.min(stalledNanos + elapsedNanos, stalled ? Long.MAX_VALUE : 2 * TICK_NANOS);
        boolean awaitingTracker = trackerWaitNanos > 0;
        boolean retryDue = retryNanos > 0 && retryNanos <= elapsedNanos;
        trackerWaitNanos = Math.max(0, trackerWaitNanos - elapsedNanos);
        if (ended) {
            return;
        }
        if (stalledNanos >= FAILURE_NANOS) {
            endFetch("no chunk arrived for " + FAILURE_NANOS / 1_000_000_000 + " s");
        } else if (awaitingTracker && (trackerWaitNanos == 0 || !downloader.hasLeader())) {
            useFallbackSource();
        } else if (retryDue || replanDue || (sources.isEmpty() && retryNanos == 0 && !downloader.hasLeader())) {
            requestSources();
        } else {
            retryNanos = Math.max(0, retryNanos - elapsedNanos);
        }
    }

    private void endFetch(@Nullable String failure) {
        if (!ended) {
            cancel();
            callback.accept(failure);
        }
    }

    void cancel() {
        ended = true;
        List.copyOf(sources).forEach(this::removeSource);
        downloader.removeFetch(this);
    }
}
