package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import com.dinvale.modelpool.core.transfer.RateMonitor;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.*;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The download of one artifact: it keeps sources, verifies what they send and replaces those that fail or are slow. Timeouts run on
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

    /** Without progress for this long, a reader of the store no longer leaves any chunk to the other readers. */
    private static final long STRIPE_TIMEOUT_NANOS = 500_000_000;

    private static final long FAILURE_NANOS = 120_000_000_000L;
    /** Of a leaf or a prefetch: half of what four peers allow, which delays requests less (journal/swarm-leaves.md). */
    private static final int REDUCED_WINDOW_CHUNKS = 4;

    private static final Logger LOG = LoggerFactory.getLogger(Fetch.class);

    private final Downloader downloader;
    private final ApprovedArtifact artifact;
    private final CacheEntry entry;
    private final TransferScheme scheme;
    private final Consumer<@Nullable String> callback;
    private final FetchSources sources;
    private final Set<String> failedPeers = new LinkedHashSet<>();
    private final Deque<String> sparePeers = new ArrayDeque<>();
    /** The stores that have failed since the last request for sources, and whether permanently. */
    private final Map<StoreSelector.Store, Boolean> failedStores = new HashMap<>();
    /** The stores that have had a probe since the list was last exhausted. */
    private final Set<StoreSelector.Store> triedStores = new HashSet<>();

    private FetchPriority priority;
    private RateMonitor monitor;
    private @Nullable Probe probe;
    private int probeCount;
    private @Nullable ChunkManifest manifest;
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

    /**
     * A source that is read beside the others until {@link RateMonitor} has judged it.
     *
     * @param peer empty for a store
     * @param tracked false if one store competes with another, which does not concern the tracker
     */
    private record Probe(int generation, String peer, boolean tracked) {}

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
        sources = new FetchSources(this, downloader, entry, artifact.getSizeBytes(), scheme);
        monitor = downloader.createRateMonitor(priority);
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
            monitor = downloader.createRateMonitor(priority);
            probe = null;
            sources.removeSources(_ -> true);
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
        failedStores.clear();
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
        return sources.listSources(source -> !isProbedSource(source)).stream()
                .map(ChunkSource::getPeerAddress)
                .filter(Objects::nonNull)
                .toList();
    }

    private void useFallbackSource() {
        trackerWaitNanos = 0;
        if (sources.isEmpty() || stalledNanos >= REPLAN_NANOS) {
            leaf = false;
            sources.setStripe(0, 0);
            String spare = sparePeers.poll();
            replaceSources(spare == null ? List.of() : List.of(spare), spare == null);
        }
    }

    void onTrackerReply(TrackerReply reply) {
        if (reply.hasProbe()) {
            if (!startProbe(reply.getProbe().getPeer(), true)) {
                reportProbe(SourceProbe.newBuilder().setStage(SourceProbe.Stage.FAILED));
            }
            return;
        }
        trackerWaitNanos = 0;
        leaf = reply.getLeaf();
        sources.setStripe(reply.getStripeIndex(), reply.getStripeCount());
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
        sources.removeSources(source -> !isProbedSource(source)
                && (source.getPeerAddress() == null ? !useStore : !peers.contains(source.getPeerAddress())));
        List<String> currentPeers = listPeers();
        if (useStore) {
            connectStore();
        }
        for (String peer : peers) {
            if (!currentPeers.contains(peer) && !ended) {
                sources.connectPeer(peer, priority, 0);
            }
        }
        downloader.sendRequests();
    }

    /** Completes the connections to the store that the fetch reads, or else to the best one. */
    private void connectStore() {
        StoreSource open = findStoreSource();
        StoreSelector.Store store =
                open != null ? open.store : downloader.getStores().selectStore(failedStores.keySet());
        int generation = open != null ? open.generation : 0;
        sources.connectStore(store, generation, generation == 0 && store.needsZone());
    }

    private @Nullable StoreSource findStoreSource() {
        List<ChunkSource> open = sources.listSources(this::isLastingStoreSource);
        return open.isEmpty() ? null : (StoreSource) open.getFirst();
    }

    private boolean isLastingStoreSource(ChunkSource source) {
        return source instanceof StoreSource && !isProbedSource(source);
    }

    private boolean isProbedSource(ChunkSource source) {
        return probe != null && source.generation == probe.generation();
    }

    /** Tries each of the other stores without the tracker, and then asks that for a source. */
    private void requestProbe() {
        StoreSource reader = findStoreSource();
        if (reader != null) {
            triedStores.add(reader.store);
        }
        boolean untracked = scheme == TransferScheme.STORE || !downloader.hasLeader();
        if ((reader != null || untracked) && downloader.getStores().findStore(triedStores) != null) {
            startProbe("", reader == null);
            return;
        }
        if (reader != null || untracked) {
            triedStores.clear();
        }
        if (!untracked) {
            reportProbe(SourceProbe.newBuilder().setEstimatedNanos(monitor.estimateNanos(artifact.getSizeBytes())));
        } else if (!sparePeers.isEmpty() && !listPeers().contains(sparePeers.peek())) {
            startProbe(sparePeers.remove(), true);
        }
    }

    private boolean startProbe(String peer, boolean tracked) {
        if (!monitor.startProbe()) {
            return false;
        }
        probe = new Probe(++probeCount, peer, tracked);
        if (peer.isEmpty()) {
            StoreSelector.Store store = downloader.getStores().selectStore(triedStores);
            triedStores.add(store);
            sources.connectStore(store, probeCount, false);
        } else {
            sources.connectPeer(peer, priority, probeCount);
        }
        return true;
    }

    private void endProbe(boolean succeeded) {
        Probe ending = Objects.requireNonNull(probe);
        if (succeeded) {
            LOG.info(
                    "fetch of {}: {} is much faster than the earlier sources",
                    getDigest(),
                    ending.peer().isEmpty() ? "a store" : "peer " + ending.peer());
            downloader.getMetrics().rerouteCount++;
            StoreSource reader = findStoreSource();
            if (reader != null && ending.peer().isEmpty()) {
                reader.store.avoidStore();
                sources.removeSources(this::isLastingStoreSource);
            }
            // A swarm's peers stay, because they may get faster sources too. A chain's parent would delay its
            // successors.
            sources.removeSources(source -> scheme != TransferScheme.SWARM && !isProbedSource(source));
            triedStores.clear();
        } else {
            sources.removeSources(this::isProbedSource);
        }
        probe = null;
        if (ending.tracked()) {
            reportProbe(SourceProbe.newBuilder()
                    .setPeer(ending.peer())
                    .setStage(succeeded ? SourceProbe.Stage.SUCCEEDED : SourceProbe.Stage.FAILED));
        }
    }

    private void reportProbe(SourceProbe.Builder message) {
        if (scheme != TransferScheme.STORE) {
            downloader.sendToTracker(
                    SourceRequest.newBuilder().setDigest(getDigest()).setProbe(message));
        }
    }

    @Nullable
    ChunkRequest planRequest() {
        return sources.planRequest(
                priority == FetchPriority.PREFETCH || (leaf && priority != FetchPriority.CRITICAL)
                        ? REDUCED_WINDOW_CHUNKS
                        : Integer.MAX_VALUE);
    }

    @Override
    public void onManifest(ChunkSource source, byte[] encoded) {
        try {
            if (manifest == null) {
                manifest = ChunkManifest.decodeApproved(encoded, artifact);
                sources.setManifest(manifest);
                stalledNanos = 0;
                entry.startWriting(manifest, downloader.getPrefaulter());
            }
        } catch (OperationFailedException e) {
            onFailed(source, "its copy is corrupt: " + e.getMessage(), true);
        } catch (IOException e) {
            endFetch("cannot create " + entry.getFile() + ": " + ErrorMessages.describeError(e));
        }
        // The reply has named the store's zone, so another store may now rank higher.
        if (source instanceof StoreSource reader && reader.generation == 0 && !reader.isClosed()) {
            if (!reader.store.equals(downloader.getStores().selectStore(failedStores.keySet()))) {
                sources.removeSources(this::isLastingStoreSource);
            }
            connectStore();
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
        // After a probe has begun, two sources may deliver one chunk.
        while (!entry.hasChunk(index)) {
            try {
                entry.writeChunk(index, data, fromStore);
            } catch (IOException e) {
                // Something else may have filled the disk since the space was reserved.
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
        boolean probed = isProbedSource(source);
        sources.removeSource(source);
        if (probed) {
            monitor.abortProbe();
            endProbe(false);
        } else if (source instanceof StoreSource reader) {
            onStoreFailed(reader.store, cause, permanent);
        } else if (peer != null) {
            failedPeers.add(peer);
            sparePeers.remove(peer);
            requestSources();
        }
        downloader.sendRequests();
    }

    private void onStoreFailed(StoreSelector.Store store, String cause, boolean permanent) {
        // A server may close a connection after some requests; only one that fails without progress is an outage.
        boolean progressed = storeProgressed;
        storeProgressed = false;
        if (permanent || !progressed) {
            failedStores.put(store, permanent);
            if (!permanent) {
                store.avoidStore();
            }
            if (downloader.getStores().findStore(failedStores.keySet()) != null) {
                sources.removeSources(this::isLastingStoreSource);
                connectStore();
                return;
            }
            storeFailed = true;
        }
        boolean hopeless = permanent && !failedStores.containsValue(false);
        if ((hopeless || stalledNanos >= STORE_OUTAGE_NANOS) && sparePeers.isEmpty()) {
            endFetch("the store failed: " + cause);
        } else {
            retryNanos = progressed ? TICK_NANOS : STORE_RETRY_NANOS;
        }
    }

    /** {@code deferred} means that this worker holds back the requests of this fetch. */
    void onTick(long elapsedNanos, boolean deferred) {
        boolean awaitingReply = false;
        long receivedBytes = 0;
        for (ChunkSource source : sources.listSources(_ -> true)) {
            awaitingReply |= source.isAwaitingReply();
            long sourceBytes = source.sampleBytes();
            receivedBytes += probe == null || isProbedSource(source) ? sourceBytes : 0;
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
        if (stalled && stalledNanos >= STRIPE_TIMEOUT_NANOS) {
            sources.abandonStripe();
        }
        switch (monitor.onTick(elapsedNanos, receivedBytes, stalled, countRemainingBytes())) {
            case REQUEST_PROBE -> requestProbe();
            case KEEP_PROBE_SOURCE -> endProbe(true);
            case CLOSE_PROBE_SOURCE -> endProbe(false);
            case NONE -> {}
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

    private long countRemainingBytes() {
        return artifact.getSizeBytes()
                - (manifest == null
                        ? 0
                        : manifest.getChunkOffset(entry.getWrittenChunks().cardinality()));
    }

    private void endFetch(@Nullable String failure) {
        if (!ended) {
            cancel();
            callback.accept(failure);
        }
    }

    void cancel() {
        ended = true;
        sources.removeSources(_ -> true);
        downloader.removeFetch(this);
    }
}
