package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.core.transfer.Tracker.Holders;
import com.dinvale.modelpool.core.transfer.Tracker.Peer;
import java.util.*;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the peers of one fetch from the workers that have or fetch its artifact. */
final class SourceSelector {
    private static final int SPARE_PEERS = 2;
    /** A reader brings in about half of what its link carries, and may be slow: journal/swarm-throughput.md. */
    private static final int MAX_STORE_READERS = 8;
    /** With more members for each reader, a swarm gets another one. A small swarm thus reads the store only once. */
    private static final int MEMBERS_PER_READER = 5;
    /** A seed counts for less, because it usually serves the model whose demand has caused the fetches. */
    private static final int MEMBERS_PER_SEED = 2;

    // Costs in forwarding hops. A second upload halves the rate of two whole chains, so only a very long chain
    // branches.
    private static final int UPLOAD_COST = 512;
    private static final int OTHER_FETCH_COST = 32;
    private static final int PROTECTED_COST = 64;
    /** In a swarm, a protected worker counts as having this many more uploads. */
    private static final int PROTECTED_UPLOADS = 3;

    private final TrackedFetch fetch;
    private final Holders holders;
    private final RandomGenerator random;
    private final List<Peer> seeds = new ArrayList<>();
    private final List<Peer> fetchers = new ArrayList<>();

    SourceSelector(TrackedFetch fetch, Holders holders, long nowNanos, RandomGenerator random) {
        this.fetch = fetch;
        this.holders = holders;
        this.random = random;
        for (Peer peer : holders.complete().values()) {
            if (isEligible(peer, nowNanos)) {
                seeds.add(peer);
            }
        }
        for (TrackedFetch other : holders.fetches().values()) {
            // Prefetches yield to all other work, so they form chains and swarms of their own.
            if (!other.equals(fetch)
                    && other.isPrefetch() == fetch.isPrefetch()
                    && isEligible(other.worker, nowNanos)) {
                fetchers.add(other.worker);
            }
        }
    }

    private boolean isEligible(Peer peer, long nowNanos) {
        return peer.isUsable(nowNanos) && !fetch.excludedPeers.contains(peer.address);
    }

    int getDepth(Peer peer) {
        TrackedFetch other = holders.fetches().get(peer.address);
        return other == null ? 0 : other.depth;
    }

    /** Returns the nearest peer whose upload link is free, never one that gets its chunks through this fetch. */
    @Nullable
    Peer selectChainParent(boolean repeated) {
        Set<String> descendants = repeated || fetch.worker.getUploadCount() > 0 ? findDescendants() : Set.of();
        Peer best = null;
        int bestCost = Integer.MAX_VALUE;
        for (List<Peer> candidates : List.of(seeds, fetchers)) {
            for (Peer peer : candidates) {
                int otherFetchCount = peer.fetches.containsKey(fetch.digest) ? peer.fetches.size() - 1 : 0;
                int cost = UPLOAD_COST * peer.getUploadCount()
                        + OTHER_FETCH_COST * otherFetchCount
                        + (peer.isProtected() ? PROTECTED_COST : 0)
                        + getDepth(peer);
                if (cost < bestCost && !descendants.contains(peer.address)) {
                    best = peer;
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    private Set<String> findDescendants() {
        Map<String, List<String>> children = new HashMap<>();
        holders.fetches()
                .forEach((address, other) ->
                        other.peers.forEach(parent -> children.computeIfAbsent(parent, unused -> new ArrayList<>())
                                .add(address)));
        Set<String> descendants = new HashSet<>();
        Deque<String> pending = new ArrayDeque<>(List.of(fetch.worker.address));
        while (!pending.isEmpty()) {
            children.getOrDefault(pending.remove(), List.of()).stream()
                    .filter(descendants::add)
                    .forEach(pending::add);
        }
        return descendants;
    }

    /** Returns whether some usable worker has the whole artifact or reads it from the store. */
    boolean hasOrigin() {
        return !listOrigins().isEmpty();
    }

    /** Returns whether this fetch should read the store, because the swarm has no origin or too few for its size. */
    boolean needsStoreReader() {
        List<Peer> readers = listStoreReaders();
        if (fetch.storeFailed || fetch.worker.isProtected()) {
            return listSpareSeeds().isEmpty() && readers.isEmpty();
        }
        int readerCount =
                (int) readers.stream().filter(peer -> !peer.isProtected()).count();
        return readers.size() < MAX_STORE_READERS
                && fetchers.size()
                        >= MEMBERS_PER_READER * readerCount
                                + MEMBERS_PER_SEED * listSpareSeeds().size();
    }

    /** Returns the seeds that may upload. A protected one does only for a critical fetch, or if the store has failed. */
    private List<Peer> listSpareSeeds() {
        return seeds.stream()
                .filter(seed -> !seed.isProtected() || fetch.isCritical() || fetch.storeFailed)
                .toList();
    }

    private List<Peer> listOrigins() {
        return Stream.concat(listSpareSeeds().stream(), listStoreReaders().stream())
                .toList();
    }

    /** Returns any origin with the fewest uploads, for a fetch that has stalled. */
    @Nullable
    Peer selectRescueOrigin() {
        return selectIdlePeer(Stream.concat(seeds.stream(), listStoreReaders().stream()), Integer.MAX_VALUE);
    }

    private List<Peer> listStoreReaders() {
        return fetchers.stream()
                .filter(peer -> Objects.requireNonNull(peer.fetches.get(fetch.digest)).readsStore)
                .toList();
    }

    /** Returns those of {@code addresses} that may still serve this fetch. */
    List<String> filterEligible(List<String> addresses) {
        return Stream.concat(seeds.stream(), fetchers.stream())
                .map(peer -> peer.address)
                .filter(addresses::contains)
                .toList();
    }

    /** Returns the origin, or else any peer, with the fewest uploads, if it has fewer than {@code uploadLimit}. */
    @Nullable
    Peer selectIdlePeer(boolean originOnly, int uploadLimit) {
        return selectIdlePeer(originOnly ? listOrigins().stream() : streamMembers(), uploadLimit);
    }

    private @Nullable Peer selectIdlePeer(Stream<Peer> candidates, int uploadLimit) {
        return candidates
                .filter(peer -> computeUploadLoad(peer) < uploadLimit && !fetch.peers.contains(peer.address))
                .min(Comparator.comparingInt(this::computeUploadLoad))
                .orElse(null);
    }

    private int computeUploadLoad(Peer peer) {
        return peer.getUploadCount() + (peer.isProtected() && !fetch.isCritical() ? PROTECTED_UPLOADS : 0);
    }

    /** Returns the fetching peers that are not leaves. */
    private Stream<Peer> streamMembers() {
        return fetchers.stream().filter(peer -> !Objects.requireNonNull(peer.fetches.get(fetch.digest)).leaf);
    }

    /** Returns the unprotected peer with the fewest uploads among those that serve fewer than {@code leafLimit} leaves. */
    @Nullable
    Peer selectLeafSource(int leafLimit) {
        // A reader announces each chunk from the store to one peer only, which must forward it.
        List<Peer> readers = listStoreReaders();
        return Stream.concat(seeds.stream(), streamMembers())
                .filter(peer -> !peer.isProtected()
                        && !readers.contains(peer)
                        && peer.getLeafUploadCount() < leafLimit
                        && !fetch.peers.contains(peer.address))
                .min(Comparator.comparingInt(peer -> peer.getLeafUploadCount() + peer.getUploadCount()))
                .orElse(null);
    }

    /** Returns a random other member of the swarm that could fetch from this one, or null if the draw was not one. */
    @Nullable
    TrackedFetch drawSwarmMember() {
        TrackedFetch other = fetchers.isEmpty()
                ? null
                : holders.fetches().get(fetchers.get(random.nextInt(fetchers.size())).address);
        return other != null
                        && other.scheme == fetch.scheme
                        && !other.leaf
                        && !other.peers.contains(fetch.worker.address)
                        && !other.excludedPeers.contains(fetch.worker.address)
                ? other
                : null;
    }

    List<String> selectSpares() {
        return seeds.isEmpty()
                ? List.of()
                : random.ints(SPARE_PEERS, 0, seeds.size())
                        .distinct()
                        .mapToObj(index -> seeds.get(index).address)
                        .toList();
    }
}
