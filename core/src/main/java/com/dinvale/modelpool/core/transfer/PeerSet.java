package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.core.transfer.Tracker.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Peers that can serve one artifact. Finding the cheapest one takes logarithmic time, and drawing one constant time. */
final class PeerSet {
    private final String digest;
    private final List<Peer> peers = new ArrayList<>();
    /** The index in {@code peers} of each peer, in the order of their addition. */
    private final Map<Peer, Integer> positions = new LinkedHashMap<>();
    /** Each is built at its first use, because most cached artifacts are never fetched. */
    private final Map<SourceCost, CostIndex> indexes = new EnumMap<>(SourceCost.class);

    private record Entry(int cost, long sequence, Peer peer) {}

    PeerSet(String digest) {
        this.digest = digest;
    }

    int getSize() {
        return peers.size();
    }

    void addPeer(Peer peer) {
        if (positions.putIfAbsent(peer, peers.size()) == null) {
            peers.add(peer);
            indexes.values().forEach(index -> index.addPeer(peer));
        }
    }

    void removePeer(Peer peer) {
        Integer position = positions.remove(peer);
        if (position != null) {
            Peer last = peers.removeLast();
            if (position < peers.size()) {
                peers.set(position, last);
                positions.put(last, position);
            }
            indexes.values().forEach(index -> index.removePeer(peer));
        }
    }

    @Nullable
    Peer drawPeer(RandomGenerator random) {
        return peers.isEmpty() ? null : peers.get(random.nextInt(peers.size()));
    }

    /** Returns the cheapest peer, and of those the oldest, that passes {@code filter} and costs less than {@code limit}. */
    @Nullable
    Peer findCheapest(SourceCost cost, int limit, Predicate<Peer> filter) {
        return peers.isEmpty()
                ? null
                : indexes.computeIfAbsent(cost, CostIndex::new).findCheapest(limit, filter);
    }

    /**
     * The peers by a lower bound of their cost. A cost depends on a peer's transfers of all artifacts, so a rise updates no
     * index: a search corrects the entries that it meets, and a fall resets only those.
     */
    final class CostIndex {
        private final SourceCost cost;
        private final NavigableSet<Entry> entries =
                new TreeSet<>(Comparator.comparingInt(Entry::cost).thenComparingLong(Entry::sequence));
        private final Map<Peer, Entry> entriesByPeer = new HashMap<>();
        private long nextSequence;

        private CostIndex(SourceCost cost) {
            this.cost = cost;
            positions.keySet().forEach(this::addPeer);
        }

        private void addPeer(Peer peer) {
            putEntry(new Entry(0, nextSequence++, peer));
        }

        private void putEntry(Entry entry) {
            Entry previous = entriesByPeer.put(entry.peer(), entry);
            if (previous != null) {
                entries.remove(previous);
            }
            entries.add(entry);
        }

        private void removePeer(Peer peer) {
            entries.remove(entriesByPeer.remove(peer));
            peer.raisedIndexes.remove(this);
        }

        void resetCost(Peer peer) {
            Entry entry = entriesByPeer.get(peer);
            if (entry != null) {
                putEntry(new Entry(0, entry.sequence(), peer));
            }
        }

        private @Nullable Peer findCheapest(int limit, Predicate<Peer> filter) {
            for (Entry entry = entries.first(); entry != null && entry.cost() < limit; entry = entries.higher(entry)) {
                Peer peer = entry.peer();
                int currentCost = cost.computeCost(peer, digest);
                if (currentCost > entry.cost()) {
                    putEntry(new Entry(currentCost, entry.sequence(), peer));
                    peer.raisedIndexes.add(this);
                } else if (filter.test(peer)) {
                    return peer;
                }
            }
            return null;
        }
    }
}
