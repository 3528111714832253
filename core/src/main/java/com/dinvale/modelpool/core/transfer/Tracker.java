package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import java.util.*;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of which workers have or fetch each artifact. It gives every fetch its sources: peers where there are
 * any, and otherwise the store. Its state is only advice, which a new leader learns from the workers.
 */
public final class Tracker {
    private static final int SWARM_DEGREE = 4;
    /** Leaves at most double the uploads of a swarm's member. */
    private static final int MAX_LEAF_UPLOADS = SWARM_DEGREE;

    private static final long SUSPICION_NANOS = 2_000_000_000;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<String, Peer> peersById = new HashMap<>();
    private final Map<String, Peer> peersByAddress = new HashMap<>();
    private final Map<String, Holders> holdersByDigest = new HashMap<>();
    private final Map<String, Integer> uploadCounts = new HashMap<>();
    /** The uploads to leaves, which {@code uploadCounts} does not include. */
    private final Map<String, Integer> leafUploadCounts = new HashMap<>();

    /** A connected worker. */
    final class Peer {
        final String id;
        final String address;
        final Map<String, TrackedFetch> fetches = new LinkedHashMap<>();
        private final Set<String> cachedDigests = new LinkedHashSet<>();
        private final BooleanSupplier responsive;
        private final Consumer<TrackerReply> sender;
        private long suspectedUntilNanos = scheduler.getNanos();
        private boolean protectedWorker;

        private Peer(String id, String address, BooleanSupplier responsive, Consumer<TrackerReply> sender) {
            this.id = id;
            this.address = address;
            this.responsive = responsive;
            this.sender = sender;
        }

        boolean isUsable(long nowNanos) {
            return nowNanos - suspectedUntilNanos >= 0 && responsive.getAsBoolean();
        }

        /** Returns whether transfers on this worker take CPU time from a reserve. */
        boolean isProtected() {
            return protectedWorker;
        }

        int getLeafUploadCount() {
            return leafUploadCounts.getOrDefault(address, 0);
        }

        int getUploadCount() {
            return uploadCounts.getOrDefault(address, 0);
        }
    }

    /** The workers that have one artifact, by id, and its fetches, by their worker's address. */
    record Holders(Map<String, Peer> complete, Map<String, TrackedFetch> fetches) {}

    public Tracker(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    /** {@code responsive} tells whether the worker has been heard from recently. */
    public void addWorker(
            String id, String artifactAddress, BooleanSupplier responsive, Consumer<TrackerReply> sender) {
        removeWorker(id);
        Peer previous = peersByAddress.get(artifactAddress);
        if (previous != null) {
            removeWorker(previous.id);
        }
        Peer peer = new Peer(id, artifactAddress, responsive, sender);
        peersById.put(id, peer);
        peersByAddress.put(artifactAddress, peer);
    }

    public void removeWorker(String id) {
        Peer peer = peersById.remove(id);
        if (peer != null) {
            peersByAddress.remove(peer.address);
            List.copyOf(peer.fetches.keySet()).forEach(digest -> dropDigest(peer, digest));
            List.copyOf(peer.cachedDigests).forEach(digest -> dropDigest(peer, digest));
        }
    }

    public void onRequest(String workerId, TrackerRequest request) {
        Peer peer = peersById.get(workerId);
        if (peer == null) {
            return;
        }
        request.getDroppedDigestsList().forEach(digest -> dropDigest(peer, digest));
        for (String digest : request.getCachedDigestsList()) {
            dropDigest(peer, digest);
            peer.cachedDigests.add(digest);
            getHolders(digest).complete.put(peer.id, peer);
        }
        if (request.hasProtectedWorker()) {
            peer.protectedWorker = request.getProtectedWorker();
            peer.fetches.values().stream()
                    .filter(fetch -> fetch.prefersLeaf() && !fetch.leaf && !fetch.readsStore)
                    .forEach(this::convertToLeaf);
        }
        request.getFetchesList().forEach(fetch -> onSourceRequest(peer, fetch));
    }

    private Holders getHolders(String digest) {
        return holdersByDigest.computeIfAbsent(
                digest, unused -> new Holders(new LinkedHashMap<>(), new LinkedHashMap<>()));
    }

    private void dropDigest(Peer peer, String digest) {
        Holders holders = getHolders(digest);
        TrackedFetch fetch = peer.fetches.remove(digest);
        if (fetch != null) {
            clearSources(fetch);
            holders.fetches.remove(peer.address);
        }
        peer.cachedDigests.remove(digest);
        holders.complete.remove(peer.id);
        if (holders.complete.isEmpty() && holders.fetches.isEmpty()) {
            holdersByDigest.remove(digest);
        }
    }

    private void onSourceRequest(Peer peer, SourceRequest request) {
        TrackedFetch fetch = peer.fetches.get(request.getDigest());
        boolean repeated =
                fetch != null && fetch.priority == FetchPriority.of(request.getPriority(), request.getPrefetch());
        if (fetch == null || !repeated) {
            dropDigest(peer, request.getDigest());
            fetch = new TrackedFetch(peer, request);
            peer.fetches.put(request.getDigest(), fetch);
            getHolders(request.getDigest()).fetches.put(peer.address, fetch);
        }
        if (request.getStoreFailed()) {
            fetch.storeFailed = true;
            fetch.excludedPeers.clear();
        }
        for (String address : request.getFailedPeersList()) {
            fetch.excludedPeers.add(address);
            suspectPeer(address);
        }
        if (request.getCurrentPeersCount() > 0) {
            boolean leaf = repeated ? fetch.leaf : fetch.prefersLeaf();
            clearSources(fetch);
            fetch.leaf = leaf;
            for (String address : request.getCurrentPeersList()) {
                addSource(fetch, address);
            }
        } else {
            // A leaf that asks again although no peer failed has stalled, and becomes a member to reach an origin.
            planSources(fetch, repeated, !repeated || (fetch.leaf && request.getFailedPeersCount() > 0));
        }
    }

    /** Keeps new fetches away from a peer for a while, and frees the link of the source from which it fetched. */
    private void suspectPeer(String address) {
        Peer peer = peersByAddress.get(address);
        if (peer != null) {
            peer.suspectedUntilNanos = scheduler.getNanos() + SUSPICION_NANOS;
            peer.fetches.values().forEach(this::releaseUploads);
        }
    }

    private void releaseUploads(TrackedFetch fetch) {
        fetch.countedPeers.forEach(address -> releaseUpload(fetch, address));
        fetch.countedPeers.clear();
    }

    private void clearSources(TrackedFetch fetch) {
        releaseUploads(fetch);
        fetch.peers.clear();
        fetch.readsStore = false;
        fetch.leaf = false;
    }

    private void addSource(TrackedFetch fetch, String address) {
        fetch.peers.add(address);
        fetch.countedPeers.add(address);
        getUploadCounts(fetch).merge(address, 1, Integer::sum);
    }

    private void planSources(TrackedFetch fetch, boolean repeated, boolean mayBeLeaf) {
        List<String> previousPeers = List.copyOf(fetch.peers);
        clearSources(fetch);
        Holders holders = getHolders(fetch.digest);
        if (repeated) {
            // A stopped worker no longer uses its source's link, even if nobody has reported it.
            holders.fetches.values().stream()
                    .filter(other -> !other.worker.isUsable(scheduler.getNanos()))
                    .forEach(this::releaseUploads);
        }
        SourceSelector selector = createSelector(fetch);
        if (fetch.scheme == TransferScheme.SWARM) {
            if (!mayBeLeaf || !fetch.prefersLeaf() || !planLeafSources(fetch, selector, previousPeers)) {
                planSwarmSources(fetch, selector, previousPeers, repeated);
            }
        } else {
            Peer parent = selector.selectChainParent(repeated);
            fetch.readsStore = parent == null;
            if (parent != null) {
                addSource(fetch, parent.address);
            }
            fetch.depth = parent == null ? 0 : selector.getDepth(parent) + 1;
        }
        fetch.sparePeers = selector.selectSpares();
        sendSources(fetch);
    }

    /**
     * Keeps the swarm a random graph in which every member has equally many sources and uploads: a newcomer takes an
     * origin's spare upload, or is inserted into a random connection.
     */
    private void planSwarmSources(
            TrackedFetch fetch, SourceSelector selector, List<String> previousPeers, boolean repeated) {
        selector.filterEligible(previousPeers).stream()
                .limit(2 * SWARM_DEGREE)
                .forEach(address -> addSource(fetch, address));
        fetch.readsStore = selector.needsStoreReader();
        // A fetch that stalls although none of its peers failed may be cut off from every origin.
        boolean stalled = repeated && fetch.peers.size() == previousPeers.size();
        Peer origin = stalled ? selector.selectRescueOrigin() : selector.selectIdlePeer(true, SWARM_DEGREE);
        while (origin != null) {
            addSource(fetch, origin.address);
            origin = fetch.peers.size() < SWARM_DEGREE ? selector.selectIdlePeer(true, 1) : null;
        }
        for (int attempt = 0; !repeated && attempt < 4 * SWARM_DEGREE && fetch.peers.size() < SWARM_DEGREE; attempt++) {
            TrackedFetch other = selector.drawSwarmMember();
            if (other == null || fetch.worker.getUploadCount() >= SWARM_DEGREE) {
                continue;
            }
            if (other.peers.size() >= SWARM_DEGREE) {
                String upstream = other.peers.get(random.nextInt(other.peers.size()));
                if (fetch.peers.contains(upstream)) {
                    continue;
                }
                removeSource(other, upstream);
                addSource(fetch, upstream);
            }
            addSource(other, fetch.worker.address);
            sendSources(other);
        }
        while (fetch.peers.size() < SWARM_DEGREE) {
            Peer peer = selector.selectIdlePeer(false, Integer.MAX_VALUE);
            peer = peer != null ? peer : selector.selectIdlePeer(true, Integer.MAX_VALUE);
            if (peer == null) {
                return;
            }
            addSource(fetch, peer.address);
        }
    }

    /**
     * Gives a fetch without sources the usable {@code previousPeers} and enough unprotected peers, as a leaf. Returns false, and leaves
     * it without sources, if too few peers have room.
     */
    private boolean planLeafSources(TrackedFetch fetch, SourceSelector selector, List<String> previousPeers) {
        if (!selector.hasOrigin()) {
            return false;
        }
        fetch.leaf = true;
        selector.filterEligible(previousPeers).forEach(address -> addSource(fetch, address));
        while (fetch.peers.size() < SWARM_DEGREE) {
            Peer peer = selector.selectLeafSource(MAX_LEAF_UPLOADS);
            if (peer == null) {
                clearSources(fetch);
                return false;
            }
            addSource(fetch, peer.address);
        }
        return true;
    }

    /** Takes a running fetch out of its swarm. The members that it served inherit its sources. */
    private void convertToLeaf(TrackedFetch fetch) {
        Holders holders = getHolders(fetch.digest);
        List<String> upstreamPeers = new ArrayList<>(fetch.peers);
        clearSources(fetch);
        if (!planLeafSources(fetch, createSelector(fetch), List.of())) {
            upstreamPeers.forEach(address -> addSource(fetch, address));
            return;
        }
        sendSources(fetch);
        for (TrackedFetch other : holders.fetches.values()) {
            if (other.scheme == TransferScheme.SWARM && other.peers.contains(fetch.worker.address)) {
                String replacement = selectReplacement(other, upstreamPeers);
                if (replacement != null) {
                    upstreamPeers.remove(replacement);
                    removeSource(other, fetch.worker.address);
                    addSource(other, replacement);
                    sendSources(other);
                }
            }
        }
    }

    private @Nullable String selectReplacement(TrackedFetch fetch, List<String> upstreamPeers) {
        SourceSelector selector = createSelector(fetch);
        for (String address : fetch.leaf ? List.<String>of() : selector.filterEligible(upstreamPeers)) {
            if (!fetch.peers.contains(address)) {
                return address;
            }
        }
        Peer peer = selector.selectLeafSource(fetch.leaf ? MAX_LEAF_UPLOADS : Integer.MAX_VALUE);
        return peer == null ? null : peer.address;
    }

    private SourceSelector createSelector(TrackedFetch fetch) {
        return new SourceSelector(fetch, getHolders(fetch.digest), scheduler.getNanos(), random);
    }

    private void removeSource(TrackedFetch fetch, String address) {
        fetch.peers.remove(address);
        if (fetch.countedPeers.remove(address)) {
            releaseUpload(fetch, address);
        }
    }

    private Map<String, Integer> getUploadCounts(TrackedFetch fetch) {
        return fetch.leaf ? leafUploadCounts : uploadCounts;
    }

    private void releaseUpload(TrackedFetch fetch, String address) {
        getUploadCounts(fetch).computeIfPresent(address, (unused, count) -> count > 1 ? count - 1 : null);
    }

    private void sendSources(TrackedFetch fetch) {
        fetch.worker.sender.accept(TrackerReply.newBuilder()
                .setDigest(fetch.digest)
                .addAllPeers(fetch.peers)
                .setStorePermitted(fetch.readsStore)
                .addAllSparePeers(fetch.sparePeers)
                .setLeaf(fetch.leaf)
                .build());
    }
}
