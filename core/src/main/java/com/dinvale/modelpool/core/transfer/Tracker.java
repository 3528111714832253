package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import java.util.*;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of which workers have or fetch each artifact. It gives every fetch its sources: peers in its zone where
 * there are any, otherwise the store, and other zones if that fails. Its state is only advice, which a new leader learns
 * from the workers.
 */
public final class Tracker {
    static final int SWARM_DEGREE = 4;

    private static final long SUSPICION_NANOS = 2_000_000_000;
    /** For this long, new fetches avoid a seed that has lost against another source. */
    private static final long SLOW_SEED_NANOS = 30_000_000_000L;
    /** The address that stands for the store in a probe. */
    private static final String STORE = "";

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
        final String zone;
        final Map<String, TrackedFetch> fetches = new LinkedHashMap<>();
        final Set<String> cachedDigests = new LinkedHashSet<>();
        /** The indexes that rank this worker by a cost above 0. */
        final Set<PeerSet.CostIndex> raisedIndexes = new HashSet<>();

        private final BooleanSupplier responsive;
        private final Consumer<TrackerReply> sender;
        private long suspectedUntilNanos = scheduler.getNanos();
        private long slowUntilNanos = suspectedUntilNanos;
        private long probeUntilNanos = suspectedUntilNanos;
        private boolean protectedWorker;

        private Peer(
                String id, String address, String zone, BooleanSupplier responsive, Consumer<TrackerReply> sender) {
            this.id = id;
            this.address = address;
            this.zone = zone;
            this.responsive = responsive;
            this.sender = sender;
        }

        boolean isUsable(long nowNanos) {
            return nowNanos - suspectedUntilNanos >= 0 && responsive.getAsBoolean();
        }

        boolean isSlow(long nowNanos) {
            return nowNanos - slowUntilNanos < 0;
        }

        boolean isInProbe(long nowNanos) {
            return nowNanos - probeUntilNanos < 0;
        }

        /** Must follow every change that may lower a {@link SourceCost} of this worker. */
        void resetCosts() {
            raisedIndexes.forEach(index -> index.resetCost(this));
            raisedIndexes.clear();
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

    public Tracker(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    /** {@code responsive} tells whether the worker has been heard from recently. */
    public void addWorker(
            String id, String artifactAddress, String zone, BooleanSupplier responsive, Consumer<TrackerReply> sender) {
        removeWorker(id);
        Peer previous = peersByAddress.get(artifactAddress);
        if (previous != null) {
            removeWorker(previous.id);
        }
        Peer peer = new Peer(id, artifactAddress, zone, responsive, sender);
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
        request.getCachedDigestsList().forEach(digest -> addSeed(peer, digest));
        if (request.hasProtectedWorker() && request.getProtectedWorker() != peer.protectedWorker) {
            peer.protectedWorker = request.getProtectedWorker();
            peer.resetCosts();
            peer.cachedDigests.forEach(digest -> getHolders(digest).putSeed(peer));
            peer.fetches.values().stream()
                    .filter(fetch -> fetch.prefersLeaf() && !fetch.leaf && !isImporting(fetch))
                    .forEach(this::convertToLeaf);
        }
        for (SourceRequest fetch : request.getFetchesList()) {
            if (fetch.hasProbe()) {
                onProbeMessage(peer.fetches.get(fetch.getDigest()), fetch.getProbe());
            } else {
                onSourceRequest(peer, fetch);
            }
        }
    }

    private Holders getHolders(String digest) {
        return holdersByDigest.computeIfAbsent(digest, Holders::new);
    }

    private void addSeed(Peer peer, String digest) {
        TrackedFetch fetch = peer.fetches.get(digest);
        Holders holders = getHolders(digest);
        if (fetch != null) {
            long elapsedNanos = Math.max(1, scheduler.getNanos() - fetch.startNanos);
            holders.fastestFetchNanos =
                    holders.fastestFetchNanos == 0 ? elapsedNanos : Math.min(holders.fastestFetchNanos, elapsedNanos);
            // A fetch that ends during a probe does so through the new source.
            getSwarm(fetch).probes.endProbe(fetch, true, scheduler.getNanos());
        }
        removeHolder(peer, digest);
        peer.cachedDigests.add(digest);
        holders.putSeed(peer);
    }

    private void dropDigest(Peer peer, String digest) {
        removeHolder(peer, digest);
        if (getHolders(digest).isEmpty()) {
            holdersByDigest.remove(digest);
        }
    }

    private void removeHolder(Peer peer, String digest) {
        getHolders(digest).removePeer(peer);
        peer.cachedDigests.remove(digest);
        TrackedFetch fetch = peer.fetches.remove(digest);
        if (fetch != null) {
            clearSources(fetch);
            peer.resetCosts();
        }
    }

    private void onSourceRequest(Peer peer, SourceRequest request) {
        TrackedFetch fetch = peer.fetches.get(request.getDigest());
        boolean repeated =
                fetch != null && fetch.priority == FetchPriority.of(request.getPriority(), request.getPrefetch());
        if (fetch == null || !repeated) {
            removeHolder(peer, request.getDigest());
            fetch = new TrackedFetch(peer, request, scheduler.getNanos());
            peer.fetches.put(request.getDigest(), fetch);
            recordRole(fetch);
        }
        if (request.getStoreFailed()) {
            fetch.storeFailed = true;
            fetch.prefersStore = false;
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
            recordRole(fetch);
        } else {
            // A leaf that asks again although no peer failed has stalled, and becomes a member to reach an origin.
            planSources(fetch, repeated, !repeated || (fetch.leaf && request.getFailedPeersCount() > 0));
        }
    }

    /** Keeps new fetches away from a peer for a while, and frees the link of the source from which it fetched. */
    private void suspectPeer(String address) {
        Peer peer = peersByAddress.get(address);
        if (peer == null) {
            return;
        }
        peer.suspectedUntilNanos = scheduler.getNanos() + SUSPICION_NANOS;
        Deque<Peer> stoppedPeers = new ArrayDeque<>(List.of(peer));
        while (!stoppedPeers.isEmpty()) {
            for (TrackedFetch fetch : stoppedPeers.remove().fetches.values()) {
                // Nobody reports a stopped worker whose only receiver has stopped too.
                findPeers(fetch.countedPeers)
                        .filter(source -> !source.isUsable(scheduler.getNanos()))
                        .forEach(stoppedPeers::add);
                List.copyOf(fetch.countedPeers).forEach(source -> releaseUpload(fetch, source));
            }
        }
    }

    private Stream<Peer> findPeers(List<String> addresses) {
        return addresses.stream().flatMap(address -> Stream.ofNullable(peersByAddress.get(address)));
    }

    private List<String> filterUsable(SourceSelector selector, List<String> addresses) {
        return findPeers(addresses)
                .filter(selector::isUsableSource)
                .map(peer -> peer.address)
                .toList();
    }

    private boolean isImporting(TrackedFetch fetch) {
        return fetch.readsStore || hasRemoteSource(fetch);
    }

    private boolean hasRemoteSource(TrackedFetch fetch) {
        return findPeers(fetch.peers)
                .anyMatch(peer -> !peer.zone.equals(fetch.worker.zone) && peer.cachedDigests.contains(fetch.digest));
    }

    private void recordRole(TrackedFetch fetch) {
        getHolders(fetch.digest).putFetch(fetch, !fetch.leaf && isImporting(fetch));
        fetch.worker.resetCosts();
    }

    private void clearSources(TrackedFetch fetch) {
        List.copyOf(fetch.peers).forEach(address -> removeSource(fetch, address));
        fetch.readsStore = false;
        fetch.leaf = false;
    }

    private void addSource(TrackedFetch fetch, String address) {
        fetch.peers.add(address);
        fetch.countedPeers.add(address);
        getUploadCounts(fetch).merge(address, 1, Integer::sum);
        getHolders(fetch.digest).addConnection(address, fetch);
    }

    private void planSources(TrackedFetch fetch, boolean repeated, boolean mayBeLeaf) {
        List<String> previousPeers = List.copyOf(fetch.peers);
        clearSources(fetch);
        SourceSelector selector = createSelector(fetch);
        if (fetch.scheme == TransferScheme.SWARM) {
            if (!mayBeLeaf
                    || !fetch.prefersLeaf()
                    || fetch.prefersStore
                    || !planLeafSources(fetch, selector, previousPeers)) {
                planSwarmSources(fetch, selector, previousPeers, repeated);
            }
        } else {
            Peer parent = selector.selectChainParent();
            TrackedFetch upstream = parent == null ? null : parent.fetches.get(fetch.digest);
            fetch.readsStore = parent == null;
            if (parent != null) {
                addSource(fetch, parent.address);
            }
            fetch.depth = parent == null ? 0 : upstream == null ? 1 : upstream.depth + 1;
        }
        if (fetch.readsStore && fetch.storeFailed) {
            Peer seed = hasRemoteSource(fetch) ? null : selector.selectRemoteSeed();
            if (seed != null) {
                addSource(fetch, seed.address);
            }
            fetch.readsStore = !hasRemoteSource(fetch);
        }
        fetch.sparePeers = selector.selectSpares();
        sendSources(fetch);
    }

    /** {@code fetch} is null if this leader does not know it. */
    private void onProbeMessage(@Nullable TrackedFetch fetch, SourceProbe probe) {
        if (fetch == null) {
            return;
        }
        if (probe.getStage() == SourceProbe.Stage.REQUESTED) {
            String address = selectProbeSource(fetch, probe.getEstimatedNanos());
            if (address != null) {
                fetch.triedSources.add(address);
                fetch.worker.sender.accept(TrackerReply.newBuilder()
                        .setDigest(fetch.digest)
                        .setProbe(SourceProbe.newBuilder().setPeer(address))
                        .build());
            }
            return;
        }
        boolean succeeded = probe.getStage() == SourceProbe.Stage.SUCCEEDED;
        getSwarm(fetch).probes.endProbe(fetch, succeeded, scheduler.getNanos());
        if (succeeded) {
            rerouteFetch(fetch, probe.getPeer());
        }
    }

    private Holders.Swarm getSwarm(TrackedFetch fetch) {
        return getHolders(fetch.digest).getZone(fetch.worker).getSwarm(fetch);
    }

    /** Returns a seed of the fetch's zone, else the store, else a seed of another zone; null if the fetch must wait. */
    private @Nullable String selectProbeSource(TrackedFetch fetch, long estimatedNanos) {
        long nowNanos = scheduler.getNanos();
        SourceSelector selector = createSelector(fetch);
        // One seed says little about another, but a slow network among the workers would fail them all.
        boolean seedTried = fetch.triedSources.stream().anyMatch(address -> !address.equals(STORE));
        Peer seed = seedTried ? null : selector.drawProbeSeed(false);
        if (seed == null) {
            if (!getSwarm(fetch).probes.allowsProbe(nowNanos)) {
                return null;
            }
            if (!fetch.readsStore && !fetch.triedSources.contains(STORE)) {
                getSwarm(fetch).probes.startProbe(fetch, nowNanos);
                return STORE;
            }
            // Bytes between zones cost money, so a fetch that is about as fast as the others stays in its zone.
            boolean lagging = estimatedNanos / RateMonitor.REQUIRED_GAIN > getHolders(fetch.digest).fastestFetchNanos;
            seed = lagging ? selector.drawProbeSeed(true) : null;
            fetch.triedSources.clear();
            if (seed == null) {
                return null;
            }
            getSwarm(fetch).probes.startProbe(fetch, nowNanos);
        }
        seed.probeUntilNanos = nowNanos + RateMonitor.PROBE_NANOS;
        return seed.address;
    }

    /** Makes a source that has won its probe a lasting one. In a chain it replaces the parent. */
    private void rerouteFetch(TrackedFetch fetch, String address) {
        if (fetch.scheme != TransferScheme.SWARM) {
            // A parent that is still fetching may only pass on the slowness of its own source.
            findPeers(fetch.peers)
                    .filter(parent -> parent.cachedDigests.contains(fetch.digest) && !parent.address.equals(address))
                    .forEach(parent -> parent.slowUntilNanos = scheduler.getNanos() + SLOW_SEED_NANOS);
            fetch.excludedPeers.addAll(fetch.peers);
            fetch.excludedPeers.remove(address);
            clearSources(fetch);
            fetch.depth = address.equals(STORE) ? 0 : 1;
        }
        if (address.equals(STORE)) {
            fetch.readsStore = true;
            fetch.prefersStore = true;
        } else if (!fetch.peers.contains(address)) {
            addSource(fetch, address);
        }
        fetch.triedSources.clear();
        sendSources(fetch);
    }

    /**
     * Keeps the swarm a random graph in which every member has equally many sources and uploads: a newcomer takes an
     * origin's spare upload, or is inserted into a random connection.
     */
    private void planSwarmSources(
            TrackedFetch fetch, SourceSelector selector, List<String> previousPeers, boolean repeated) {
        filterUsable(selector, previousPeers).stream()
                .limit(2 * SWARM_DEGREE)
                .forEach(address -> addSource(fetch, address));
        fetch.readsStore = fetch.prefersStore || selector.needsStoreReader();
        // A fetch that stalls although none of its peers failed may be cut off from every origin.
        boolean stalled = repeated && fetch.peers.size() == previousPeers.size();
        Peer origin = stalled ? selector.selectRescueOrigin() : selector.selectIdleOrigin(SWARM_DEGREE);
        while (origin != null) {
            addSource(fetch, origin.address);
            origin = fetch.peers.size() < SWARM_DEGREE ? selector.selectIdleOrigin(1) : null;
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
            Peer peer = selector.selectIdleMember();
            peer = peer != null ? peer : selector.selectIdleOrigin(SourceCost.UNAVAILABLE);
            if (peer == null) {
                return;
            }
            addSource(fetch, peer.address);
        }
    }

    /**
     * Gives a fetch without sources the usable {@code previousPeers} and enough unprotected peers, as a leaf. Returns false, and leaves
     * it without sources, if too few peers have capacity.
     */
    private boolean planLeafSources(TrackedFetch fetch, SourceSelector selector, List<String> previousPeers) {
        if (!selector.hasOrigin()) {
            return false;
        }
        fetch.leaf = true;
        filterUsable(selector, previousPeers).forEach(address -> addSource(fetch, address));
        while (fetch.peers.size() < SWARM_DEGREE) {
            Peer peer = selector.selectLeafSource(true);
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
        List<String> upstreamPeers = new ArrayList<>(fetch.peers);
        clearSources(fetch);
        if (!planLeafSources(fetch, createSelector(fetch), List.of())) {
            upstreamPeers.forEach(address -> addSource(fetch, address));
            return;
        }
        sendSources(fetch);
        for (TrackedFetch other : getHolders(fetch.digest).listDownstream(fetch.worker)) {
            if (other.scheme == TransferScheme.SWARM) {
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
        for (String address : fetch.leaf ? List.<String>of() : filterUsable(selector, upstreamPeers)) {
            if (!fetch.peers.contains(address)) {
                return address;
            }
        }
        Peer peer = selector.selectLeafSource(fetch.leaf);
        return peer == null ? null : peer.address;
    }

    private SourceSelector createSelector(TrackedFetch fetch) {
        return new SourceSelector(fetch, getHolders(fetch.digest), scheduler.getNanos(), random);
    }

    private void removeSource(TrackedFetch fetch, String address) {
        fetch.peers.remove(address);
        getHolders(fetch.digest).removeConnection(address, fetch);
        releaseUpload(fetch, address);
    }

    private Map<String, Integer> getUploadCounts(TrackedFetch fetch) {
        return fetch.leaf ? leafUploadCounts : uploadCounts;
    }

    private void releaseUpload(TrackedFetch fetch, String address) {
        if (fetch.countedPeers.remove(address)) {
            getUploadCounts(fetch).computeIfPresent(address, (unused, count) -> count > 1 ? count - 1 : null);
            findPeers(List.of(address)).forEach(Peer::resetCosts);
        }
    }

    private void sendSources(TrackedFetch fetch) {
        boolean wasReader = listStoreReaders(fetch).contains(fetch);
        recordRole(fetch);
        List<TrackedFetch> readers = listStoreReaders(fetch);
        // A new reader changes every stripe. The stripe of one that has left is read once the swarm stalls.
        (readers.contains(fetch) && !wasReader ? readers : List.of(fetch)).forEach(each -> sendReply(each, readers));
    }

    /** Returns the usable readers of the store in the swarm of {@code fetch}, as last recorded. */
    private List<TrackedFetch> listStoreReaders(TrackedFetch fetch) {
        return getSwarm(fetch).importers.stream()
                .filter(peer -> peer.isUsable(scheduler.getNanos()))
                .map(peer -> Objects.requireNonNull(peer.fetches.get(fetch.digest)))
                .filter(reader -> reader.readsStore && reader.scheme == TransferScheme.SWARM)
                .toList();
    }

    private void sendReply(TrackedFetch fetch, List<TrackedFetch> readers) {
        int stripeIndex = readers.indexOf(fetch);
        fetch.worker.sender.accept(TrackerReply.newBuilder()
                .setStripeCount(stripeIndex < 0 ? 0 : readers.size())
                .setStripeIndex(Math.max(0, stripeIndex))
                .setDigest(fetch.digest)
                .addAllPeers(fetch.peers)
                .setStorePermitted(fetch.readsStore)
                .addAllSparePeers(fetch.sparePeers)
                .setLeaf(fetch.leaf)
                .build());
    }
}
