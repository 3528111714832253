package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.core.transfer.Tracker.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the peers of one fetch, from its own zone unless a method says otherwise. An origin is a seed, or an importer:
 * a worker that reads the store or another zone.
 */
final class SourceSelector {
    private static final int SPARE_PEERS = 2;
    /** A reader brings in about half of what its link carries, and may be slow: journal/swarm-throughput.md. */
    private static final int MAX_STORE_READERS = 8;
    /** With more members for each reader, a swarm gets another one. A small swarm thus reads the store only once. */
    private static final int MEMBERS_PER_READER = 5;
    /** A seed counts for less, because it usually serves the model whose demand has caused the fetches. */
    private static final int MEMBERS_PER_SEED = 2;

    private final TrackedFetch fetch;
    private final Holders holders;
    private final Holders.Zone zone;
    private final Holders.Swarm swarm;
    private final SourceCost uploadCost;
    private final long nowNanos;
    private final RandomGenerator random;

    SourceSelector(TrackedFetch fetch, Holders holders, long nowNanos, RandomGenerator random) {
        this.fetch = fetch;
        this.holders = holders;
        this.nowNanos = nowNanos;
        this.random = random;
        zone = holders.getZone(fetch.worker);
        swarm = zone.getSwarm(fetch);
        uploadCost = fetch.isCritical() ? SourceCost.UPLOADS : SourceCost.WEIGHTED_UPLOADS;
    }

    private boolean isEligible(Peer peer) {
        return !peer.equals(fetch.worker)
                && peer.isUsable(nowNanos)
                && (fetch.storeFailed || !peer.isSlow(nowNanos))
                && !fetch.excludedPeers.contains(peer.address);
    }

    private boolean isNewSource(Peer peer) {
        return isEligible(peer) && !fetch.peers.contains(peer.address);
    }

    /** Returns whether {@code peer}, which was chosen earlier for this fetch or a neighbour, may serve it now. */
    boolean isUsableSource(Peer peer) {
        TrackedFetch other = peer.fetches.get(fetch.digest);
        return isEligible(peer) && (peer.cachedDigests.contains(fetch.digest) || swarm.fetches.contains(other));
    }

    private Stream<Peer> findCheapest(Stream<PeerSet> sets, SourceCost cost, int limit, Predicate<Peer> filter) {
        return sets.flatMap(set -> Stream.ofNullable(set.findCheapest(cost, limit, filter)));
    }

    private @Nullable Peer selectCheapest(Stream<Peer> candidates, SourceCost cost) {
        return candidates
                .min(Comparator.comparingInt(peer -> cost.computeCost(peer, fetch.digest)))
                .orElse(null);
    }

    private static Stream<PeerSet> streamSeeds(Holders.Zone source) {
        return Stream.of(source.seeds, source.protectedSeeds);
    }

    /** A protected seed uploads only for a critical fetch, or if the store has failed. */
    private Stream<PeerSet> streamSpareSeeds(Holders.Zone source) {
        return fetch.isCritical() || fetch.storeFailed ? streamSeeds(source) : Stream.of(source.seeds);
    }

    private Stream<Holders.Zone> streamOtherZones() {
        return holders.listZones().stream().filter(other -> !other.equals(zone));
    }

    private List<Peer> listImporters() {
        return swarm.importers.stream().filter(this::isEligible).toList();
    }

    /** Returns the nearest peer whose upload link is free, never one that gets its chunks through this fetch. */
    @Nullable
    Peer selectChainParent() {
        Set<Peer> descendants = holders.findDescendants(fetch.worker);
        return selectCheapest(
                findCheapest(
                        Stream.concat(streamSeeds(zone), Stream.of(swarm.members)),
                        SourceCost.CHAIN,
                        SourceCost.UNAVAILABLE,
                        peer -> isEligible(peer) && !descendants.contains(peer)),
                SourceCost.CHAIN);
    }

    boolean hasOrigin() {
        return hasSpareSeed() || !listImporters().isEmpty();
    }

    private boolean hasSpareSeed() {
        return streamSpareSeeds(zone)
                .anyMatch(seeds -> seeds.findCheapest(uploadCost, SourceCost.UNAVAILABLE, this::isEligible) != null);
    }

    /** Returns whether this fetch should read the store, because the swarm has no origin or too few for its size. */
    boolean needsStoreReader() {
        if (fetch.storeFailed || fetch.worker.isProtected()) {
            return !hasOrigin();
        }
        List<Peer> readers = listImporters();
        long readerCount = readers.stream().filter(peer -> !peer.isProtected()).count();
        long seedCount = hasSpareSeed()
                ? streamSpareSeeds(zone).mapToInt(PeerSet::getSize).sum()
                : 0;
        return readers.size() < MAX_STORE_READERS
                && swarm.fetches.size() > MEMBERS_PER_READER * readerCount + MEMBERS_PER_SEED * seedCount;
    }

    /** Returns any origin with the fewest uploads, for a fetch that has stalled. */
    @Nullable
    Peer selectRescueOrigin() {
        return selectOrigin(streamSeeds(zone), SourceCost.UNAVAILABLE);
    }

    /** Returns the origin with the fewest uploads, if it has fewer than {@code uploadLimit}. */
    @Nullable
    Peer selectIdleOrigin(int uploadLimit) {
        return selectOrigin(streamSpareSeeds(zone), uploadLimit);
    }

    private @Nullable Peer selectOrigin(Stream<PeerSet> seeds, int uploadLimit) {
        return selectCheapest(
                Stream.concat(
                        findCheapest(seeds, uploadCost, uploadLimit, this::isNewSource),
                        swarm.importers.stream()
                                .filter(peer ->
                                        isNewSource(peer) && uploadCost.computeCost(peer, fetch.digest) < uploadLimit)),
                uploadCost);
    }

    /** Returns the fetching peer with the fewest uploads that is not a leaf. */
    @Nullable
    Peer selectIdleMember() {
        return swarm.members.findCheapest(uploadCost, SourceCost.UNAVAILABLE, this::isNewSource);
    }

    /** Returns the unprotected peer with the fewest uploads; if {@code limited}, only one that has capacity for a leaf. */
    @Nullable
    Peer selectLeafSource(boolean limited) {
        // A reader announces each chunk from the store to one peer only, which must forward it.
        return selectCheapest(
                findCheapest(
                        Stream.of(zone.seeds, swarm.members),
                        SourceCost.LEAF_UPLOADS,
                        limited ? SourceCost.LEAVES_FULL : SourceCost.UNAVAILABLE,
                        peer -> isNewSource(peer) && !swarm.importers.contains(peer)),
                SourceCost.LEAF_UPLOADS);
    }

    /** Returns the seed in another zone with the fewest uploads. */
    @Nullable
    Peer selectRemoteSeed() {
        return selectCheapest(
                findCheapest(
                        streamOtherZones().flatMap(SourceSelector::streamSeeds),
                        uploadCost,
                        SourceCost.UNAVAILABLE,
                        this::isNewSource),
                uploadCost);
    }

    /** Returns a random seed, of this zone or else of the others, that is in no probe and has had none with this fetch. */
    @Nullable
    Peer drawProbeSeed(boolean remote) {
        return (remote ? streamOtherZones() : Stream.of(zone))
                .flatMap(this::streamSpareSeeds)
                .flatMap(this::drawPeers)
                .filter(peer ->
                        isNewSource(peer) && !peer.isInProbe(nowNanos) && !fetch.triedSources.contains(peer.address))
                .findFirst()
                .orElse(null);
    }

    private Stream<Peer> drawPeers(PeerSet peers) {
        return Stream.generate(() -> peers.drawPeer(random))
                .limit(peers.getSize() == 0 ? 0 : 2 * SPARE_PEERS)
                .map(Objects::requireNonNull);
    }

    /** Returns a random other member of the swarm that could fetch from this one, or null if the draw was not one. */
    @Nullable
    TrackedFetch drawSwarmMember() {
        Peer peer = swarm.members.drawPeer(random);
        TrackedFetch other = peer == null || !isEligible(peer) ? null : peer.fetches.get(fetch.digest);
        return other != null
                        && other.scheme == fetch.scheme
                        && !other.peers.contains(fetch.worker.address)
                        && !other.excludedPeers.contains(fetch.worker.address)
                ? other
                : null;
    }

    /** Returns a few seeds, those of this zone first. */
    List<String> selectSpares() {
        List<PeerSet> sets = Stream.concat(Stream.of(zone), streamOtherZones())
                .flatMap(SourceSelector::streamSeeds)
                .filter(seeds -> seeds.getSize() > 0)
                .limit(SPARE_PEERS)
                .toList();
        return Stream.concat(
                        sets.stream().flatMap(this::drawPeers).filter(this::isEligible),
                        findCheapest(sets.stream(), uploadCost, SourceCost.UNAVAILABLE, this::isEligible))
                .map(peer -> peer.address)
                .distinct()
                .limit(SPARE_PEERS)
                .toList();
    }
}
