package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps verified images of cached artifacts that no replica uses, so that their loads neither read nor hash. An image is
 * sealed, or locked under a lease, so the kernel cannot reclaim it: the images take only a share of the memory that no
 * replica may need, and give that up for a load (journal/artifact-image.md). Confined to the transfer loop.
 */
final class ResidentImages {
    /** Bounds the descriptors, and the hashing that the evictions of a worker with many models cause. */
    private static final int MAX_IMAGE_COUNT = 8;

    /** The images may grow to the first share of the unreserved memory. They stay up to the second, so none flaps. */
    private static final double ADMITTED_SHARE = 0.67;

    private static final double RETAINED_SHARE = 0.8;

    /** A writer of a leased file waits for the next check. */
    private static final long LEASE_CHECK_NANOS = 250_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(ResidentImages.class);

    private final NodeLoop loop;
    private final Runnable threadInitializer;
    private final BiConsumer<CacheEntry, String> damageListener;
    private final Map<CacheEntry, ImageLoad> imagesByEntry = new HashMap<>();

    /** Also has those that are being closed. Read on any thread. */
    private final Set<ImageLoad> openImages = ConcurrentHashMap.newKeySet();

    /** The candidates whose image has failed. They get no other. */
    private final Set<CacheEntry> failedEntries = new HashSet<>();

    private final Map<String, CacheEntry> candidatesByDigest = new HashMap<>();
    private final Set<CacheEntry> candidates =
            new TreeSet<>(Comparator.comparingLong((CacheEntry entry) -> -entry.getSizeBytes())
                    .thenComparing(CacheEntry::getDigest));
    private boolean loading;
    private long unreservedBytes;
    private Scheduler.@Nullable Timer leaseCheck;

    ResidentImages(NodeLoop loop, Runnable threadInitializer, BiConsumer<CacheEntry, String> damageListener) {
        this.loop = loop;
        this.threadInitializer = threadInitializer;
        this.damageListener = damageListener;
    }

    /** May be called from any thread. */
    long getResidentBytes() {
        return openImages.stream().mapToLong(ImageLoad::getResidentBytes).sum();
    }

    /** {@code byteCount} includes {@link #getResidentBytes}. The future completes when the excess has been freed. */
    CompletableFuture<?> setUnreservedBytes(long byteCount) {
        unreservedBytes = byteCount;
        return updateImages();
    }

    /**
     * {@code entry} is that of {@code digest} if no replica has loaded it, and may be a running prefetch; otherwise it is
     * null. Takes effect with the next {@link #setLoading}.
     */
    void setUnloadedEntry(String digest, @Nullable CacheEntry entry) {
        CacheEntry previous = candidatesByDigest.remove(digest);
        if (previous != null) {
            candidates.remove(previous);
        }
        if (entry != null && (entry.isPrefetched() || entry.getSizeBytes() >= MappedFile.MIN_BYTES)) {
            candidatesByDigest.put(digest, entry);
            candidates.add(entry);
        }
        if (previous != null && !previous.equals(candidatesByDigest.get(digest))) {
            failedEntries.remove(previous);
        }
    }

    /** While {@code nextLoading}, no file is read. */
    void setLoading(boolean nextLoading) {
        loading = nextLoading;
        updateImages();
    }

    /** Takes a verified chunk of a fetch, if there is space for the image of {@code entry}. */
    void offerChunk(CacheEntry entry, ChunkManifest manifest, int index, ByteBuf data) {
        if (!imagesByEntry.containsKey(entry) && selectEntries().contains(entry)) {
            createImage(entry);
        }
        ImageLoad image = imagesByEntry.get(entry);
        if (image != null) {
            image.offerChunk(entry, manifest, index, data);
        }
    }

    void onFileWritten(CacheEntry entry) {
        ImageLoad image = imagesByEntry.get(entry);
        if (image != null) {
            image.onFileWritten(entry);
        }
    }

    /** Passes the image of {@code entry} to the caller, if that is complete and still holds {@code artifact}. */
    @Nullable
    ImageLoad takeImage(CacheEntry entry, ApprovedArtifact artifact) {
        ImageLoad image = imagesByEntry.get(entry);
        if (image == null || !image.getArtifact().equals(artifact) || !image.isVerified()) {
            return null;
        }
        openImages.remove(image);
        return imagesByEntry.remove(entry);
    }

    private CompletableFuture<?> updateImages() {
        List<CacheEntry> selected = selectEntries();
        List<CompletableFuture<?>> releases = new ArrayList<>();
        Map.copyOf(imagesByEntry).forEach((entry, image) -> {
            if (!selected.contains(entry) || (image.isDone() ? !image.isVerified() : loading && image.isReading())) {
                imagesByEntry.remove(entry);
                releases.add(image.close().thenRun(() -> openImages.remove(image)));
            }
        });
        for (CacheEntry entry : selected) {
            // One file is read at a time, by one thread.
            if (entry.isComplete()
                    && !loading
                    && imagesByEntry.values().stream().noneMatch(ImageLoad::isReading)) {
                readImage(entry);
            }
        }
        boolean leased = imagesByEntry.values().stream().anyMatch(image -> image.isLeased() && image.isDone());
        if (leased && leaseCheck == null) {
            leaseCheck = loop.schedule(LEASE_CHECK_NANOS, () -> {
                leaseCheck = null;
                updateImages();
            });
        }
        return CompletableFuture.allOf(releases.toArray(CompletableFuture<?>[]::new));
    }

    /** The largest files come first, because their loads take longest. */
    private List<CacheEntry> selectEntries() {
        List<CacheEntry> selected = new ArrayList<>();
        long totalBytes = 0;
        for (CacheEntry entry : candidates) {
            double share = imagesByEntry.containsKey(entry) ? RETAINED_SHARE : ADMITTED_SHARE;
            if (selected.size() == MAX_IMAGE_COUNT) {
                break;
            }
            if (totalBytes + entry.getSizeBytes() < share * unreservedBytes && !failedEntries.contains(entry)) {
                totalBytes += entry.getSizeBytes();
                selected.add(entry);
            }
        }
        return selected;
    }

    private void readImage(CacheEntry entry) {
        if (!imagesByEntry.containsKey(entry)) {
            createImage(entry);
        }
        ImageLoad image = imagesByEntry.get(entry);
        if (image != null && !image.isDone()) {
            image.readRemainingChunks(entry, damage -> {
                if (image.equals(imagesByEntry.get(entry))) {
                    failedEntries.add(entry);
                    damageListener.accept(entry, damage);
                    updateImages();
                }
            });
        }
    }

    /** The entry's manifest need not be an approved one, because {@link #takeImage} compares it. */
    private void createImage(CacheEntry entry) {
        ImageLoad image;
        try {
            image = new ImageLoad(
                    loop,
                    threadInitializer,
                    1,
                    Objects.requireNonNull(entry.findManifest()).getArtifact(),
                    new CompletableFuture<>());
        } catch (IOException e) {
            LOG.debug("cannot create the image of {}", entry.getDigest(), e);
            failedEntries.add(entry);
            return;
        }
        imagesByEntry.put(entry, image);
        openImages.add(image);
        image.getResult()
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null && image.equals(imagesByEntry.get(entry))) {
                                failedEntries.add(entry);
                            }
                            updateImages();
                        },
                        loop);
    }

    void close() {
        candidates.clear();
        setLoading(true);
    }
}
