package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.core.transfer.Tracker.Peer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The workers that have or fetch one artifact, by zone. */
final class Holders {
    private final String digest;
    private final Map<String, Zone> zones = new LinkedHashMap<>();
    private final Map<String, Set<TrackedFetch>> downstreamByAddress = new HashMap<>();

    /** The duration of the fastest fetch that this leader has seen complete; 0 if there was none. */
    long fastestFetchNanos;

    /** The holders in one zone. A seed has the whole artifact. */
    final class Zone {
        final PeerSet seeds = new PeerSet(digest);
        final PeerSet protectedSeeds = new PeerSet(digest);
        private final Swarm loads = new Swarm();
        private final Swarm prefetches = new Swarm();

        /** Prefetches yield to all other work, so they form chains and swarms of their own. */
        Swarm getSwarm(TrackedFetch fetch) {
            return fetch.isPrefetch() ? prefetches : loads;
        }

        private boolean isEmpty() {
            return seeds.getSize() + protectedSeeds.getSize() == 0
                    && loads.fetches.isEmpty()
                    && prefetches.fetches.isEmpty();
        }
    }

    /** The fetches in one zone that may serve one another, as chains or as a swarm. */
    final class Swarm {
        final Set<TrackedFetch> fetches = new HashSet<>();
        /** The workers whose fetch is not a leaf. */
        final PeerSet members = new PeerSet(digest);
        /** The workers that bring the artifact into the zone. */
        final Set<Peer> importers = new LinkedHashSet<>();

        final ProbeSchedule probes = new ProbeSchedule();
    }

    Holders(String digest) {
        this.digest = digest;
    }

    Zone getZone(Peer peer) {
        return zones.computeIfAbsent(peer.zone, _ -> new Zone());
    }

    Collection<Zone> listZones() {
        return zones.values();
    }

    boolean isEmpty() {
        return zones.isEmpty();
    }

    /** Adds a seed, or moves it after a change of {@link Peer#isProtected}. */
    void putSeed(Peer peer) {
        Zone zone = getZone(peer);
        (peer.isProtected() ? zone.seeds : zone.protectedSeeds).removePeer(peer);
        (peer.isProtected() ? zone.protectedSeeds : zone.seeds).addPeer(peer);
    }

    /** Adds a fetch, or records its new role. */
    void putFetch(TrackedFetch fetch, boolean importing) {
        Swarm swarm = getZone(fetch.worker).getSwarm(fetch);
        swarm.fetches.add(fetch);
        if (fetch.leaf) {
            swarm.members.removePeer(fetch.worker);
        } else {
            swarm.members.addPeer(fetch.worker);
        }
        if (importing) {
            swarm.importers.add(fetch.worker);
        } else {
            swarm.importers.remove(fetch.worker);
        }
    }

    /** Removes the peer's copy or its fetch. */
    void removePeer(Peer peer) {
        Zone zone = getZone(peer);
        zone.seeds.removePeer(peer);
        zone.protectedSeeds.removePeer(peer);
        TrackedFetch fetch = peer.fetches.get(digest);
        if (fetch != null) {
            Swarm swarm = zone.getSwarm(fetch);
            swarm.fetches.remove(fetch);
            swarm.members.removePeer(peer);
            swarm.importers.remove(peer);
        }
        if (zone.isEmpty()) {
            zones.remove(peer.zone);
        }
    }

    void addConnection(String sourceAddress, TrackedFetch fetch) {
        downstreamByAddress
                .computeIfAbsent(sourceAddress, _ -> new LinkedHashSet<>())
                .add(fetch);
    }

    void removeConnection(String sourceAddress, TrackedFetch fetch) {
        downstreamByAddress.computeIfPresent(
                sourceAddress, (_, fetches) -> fetches.remove(fetch) && fetches.isEmpty() ? null : fetches);
    }

    /** Returns the fetches that have {@code peer} as a source. */
    List<TrackedFetch> listDownstream(Peer peer) {
        return List.copyOf(downstreamByAddress.getOrDefault(peer.address, Set.of()));
    }

    /** Returns the workers that get chunks through {@code peer}. */
    Set<Peer> findDescendants(Peer peer) {
        Set<Peer> descendants = new HashSet<>();
        Deque<Peer> pending = new ArrayDeque<>(List.of(peer));
        while (!pending.isEmpty()) {
            for (TrackedFetch fetch : downstreamByAddress.getOrDefault(pending.remove().address, Set.of())) {
                if (descendants.add(fetch.worker)) {
                    pending.add(fetch.worker);
                }
            }
        }
        return descendants;
    }
}
