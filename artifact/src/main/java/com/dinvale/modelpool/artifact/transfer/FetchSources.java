package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.proto.ChunkSubscription;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.core.transfer.ChunkPicker;
import com.dinvale.modelpool.core.transfer.FetchPriority;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The open connections of one fetch, and the chunks that each of them is to deliver. Confined to the transfer loop. */
final class FetchSources {
    private final ChunkSource.Listener listener;
    private final Downloader downloader;
    private final CacheEntry entry;
    private final long sizeBytes;
    private final TransferScheme scheme;
    private final List<ChunkSource> sources = new ArrayList<>();
    private @Nullable ChunkManifest manifest;
    private ChunkPicker picker = new ChunkPicker(0);
    private int stripeIndex;
    private int stripeCount = 1;
    private boolean stripeAbandoned;

    FetchSources(
            ChunkSource.Listener listener,
            Downloader downloader,
            CacheEntry entry,
            long sizeBytes,
            TransferScheme scheme) {
        this.listener = listener;
        this.downloader = downloader;
        this.entry = entry;
        this.sizeBytes = sizeBytes;
        this.scheme = scheme;
    }

    void setManifest(ChunkManifest known) {
        manifest = known;
        picker = new ChunkPicker(known.getChunkCount());
    }

    /** Limits what a swarm's member reads from the store to one of {@code count} parts; 0 means no limit. */
    void setStripe(int index, int count) {
        boolean limited = count > 0 && !stripeAbandoned;
        stripeIndex = limited ? index : 0;
        stripeCount = limited ? count : 1;
    }

    /**
     * Called while no chunk arrives. If the fetch has read its stripe, then another reader is slow or gone, so from now on it
     * reads whatever its peers lack.
     */
    void abandonStripe() {
        List<ChunkSource> readers = listSources(source -> source instanceof StoreSource);
        if (manifest != null && !readers.isEmpty() && readers.stream().noneMatch(ChunkSource::isAwaitingReply)) {
            stripeAbandoned = true;
            setStripe(0, 0);
        }
    }

    boolean isEmpty() {
        return sources.isEmpty();
    }

    List<ChunkSource> listSources(Predicate<ChunkSource> filter) {
        return sources.stream().filter(filter).toList();
    }

    /** Opens the connections to {@code store} that {@code generation} lacks: only one if {@code manifestOnly}. */
    void connectStore(StoreSelector.Store store, int generation, boolean manifestOnly) {
        List<StoreSource> open = sources.stream()
                .filter(source -> source instanceof StoreSource && source.generation == generation)
                .map(StoreSource.class::cast)
                .toList();
        boolean readsManifest =
                manifestOnly || (manifest == null && open.stream().noneMatch(StoreSource::isReadingManifest));
        List<StoreSource> added = new ArrayList<>();
        while (open.size() + added.size()
                < (manifestOnly
                        ? 1
                        : Math.clamp(sizeBytes / PeerChannel.BATCH_BYTES, 1, store.endpoint.getConnectionCount()))) {
            added.add(
                    new StoreSource(listener, store, entry.getDigest(), readsManifest && added.isEmpty(), generation));
        }
        sources.addAll(added);
        // A connection may fail during the call, and that may close the others.
        added.stream().filter(source -> !source.isClosed()).forEach(StoreSource::connect);
    }

    void connectPeer(String address, FetchPriority priority, int generation) {
        PeerSource source = new PeerSource(
                listener,
                address,
                ChunkSubscription.newBuilder()
                        .setProtocolVersion(PeerChannel.PROTOCOL_VERSION)
                        .setDigest(entry.getDigest())
                        .setPriority(priority.getModelPriority())
                        .setPrefetch(priority == FetchPriority.PREFETCH)
                        .setAnnounceChunks(scheme == TransferScheme.SWARM)
                        .build(),
                generation);
        sources.add(source);
        source.connect(downloader.getTransport());
    }

    void removeSources(Predicate<ChunkSource> filter) {
        listSources(filter).forEach(this::removeSource);
    }

    void removeSource(ChunkSource source) {
        sources.remove(source);
        source.close();
        source.assignedChunks.andNot(entry.getWrittenChunks());
        sources.forEach(other -> source.assignedChunks.andNot(other.assignedChunks));
        picker.returnChunks(source.assignedChunks);
        source.assignedChunks.clear();
    }

    /**
     * Assigns chunks to the source with the fewest, or else in turn, so that a slow one cannot fill the window. The sources of
     * each generation have {@code windowChunks} in flight at most.
     */
    Fetch.@Nullable ChunkRequest planRequest(int windowChunks) {
        ChunkManifest known = manifest;
        if (known == null) {
            return null;
        }
        sources.sort(Comparator.comparingInt(source -> source.assignedChunks.cardinality()));
        for (ChunkSource source : sources) {
            int capacity = source.getRequestCapacity(known);
            ChunkPicker.Range range = capacity == 0 || sumWindowUse(source.generation) >= windowChunks
                    ? null
                    : pickChunks(source, capacity);
            if (range != null) {
                int endIndex = range.firstIndex() + range.count();
                source.assignedChunks.set(range.firstIndex(), endIndex);
                source.reserved = true;
                sources.remove(source);
                sources.add(source);
                return new Fetch.ChunkRequest(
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

    private int sumWindowUse(int generation) {
        int count = 0;
        for (ChunkSource source : sources) {
            count += source.generation == generation ? source.getWindowUse() : 0;
        }
        return count;
    }

    private ChunkPicker.@Nullable Range pickChunks(ChunkSource source, int maxCount) {
        ChunkPicker.Range range = scheme == TransferScheme.SWARM ? pickSwarmChunks(source, maxCount) : null;
        // The source of a probe has the whole artifact, and must not wait for what slower ones have or were asked for.
        if (range == null && (scheme != TransferScheme.SWARM || source.generation > 0)) {
            range = picker.pickInOrder(maxCount);
        }
        return range == null && source.generation > 0 ? pickOverdueChunks(source.generation, maxCount) : range;
    }

    private ChunkPicker.@Nullable Range pickSwarmChunks(ChunkSource source, int maxCount) {
        List<BitSet> peerChunks = sources.stream()
                .map(ChunkSource::getOfferedChunks)
                .filter(Objects::nonNull)
                .toList();
        return source.getPeerAddress() == null
                ? picker.pickAbsent(peerChunks, stripeIndex, stripeCount, maxCount, ThreadLocalRandom.current())
                : picker.pickRare(source.getOfferedChunks(), peerChunks, ThreadLocalRandom.current());
    }

    /** Picks missing chunks that only sources of an earlier generation have been asked for. */
    private ChunkPicker.@Nullable Range pickOverdueChunks(int generation, int maxCount) {
        BitSet chunks = new BitSet();
        listSources(source -> source.generation < generation).forEach(source -> chunks.or(source.assignedChunks));
        listSources(source -> source.generation >= generation).forEach(source -> chunks.andNot(source.assignedChunks));
        chunks.andNot(entry.getWrittenChunks());
        int first = chunks.nextSetBit(0);
        return first < 0 ? null : new ChunkPicker.Range(first, Math.min(maxCount, chunks.nextClearBit(first) - first));
    }
}
