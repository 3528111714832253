package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.TrackerRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the workers have on disk or are fetching, from their messages to the tracker, and whether the store works. */
public final class ArtifactState {
    private static final class Disk {
        /** The size of each artifact on disk; 0 if it was not approved when it was reported. */
        private final Map<String, Long> bytesByDigest = new LinkedHashMap<>();

        private long cachedBytes;

        /** The fetches that the worker has announced and not ended. */
        private final Set<String> fetchingDigests = new HashSet<>();
        /** When each recent prefetch was assigned. */
        private final SequencedMap<String, Long> prefetchNanosByDigest = new LinkedHashMap<>();
        /** The last prefetch, until it has ended. */
        private @Nullable ApprovedArtifact prefetch;

        private long prefetchNanos;
    }

    private final Map<WorkerState, Disk> disks = new HashMap<>();
    private final Map<String, Set<WorkerState>> holdersByDigest = new HashMap<>();
    /** The digests that no worker had and whose fetch failed, since the last such fetch succeeded. */
    private final Set<String> failedStoreDigests = new HashSet<>();

    private long storeFailureNanos;
    private long prefetchedBytes;
    private long prefetchDurationNanos;

    /** Returns the workers that have the whole artifact on disk. */
    public Set<WorkerState> getHolders(String digest) {
        return Collections.unmodifiableSet(holdersByDigest.getOrDefault(digest, Set.of()));
    }

    /** Returns the bytes of the worker's cache that no approved artifact uses. */
    public long getFreeBytes(WorkerState worker) {
        Disk disk = disks.get(worker);
        return worker.getSpec().getCacheBytes() - (disk == null ? 0 : disk.cachedBytes);
    }

    /** Returns the running prefetch of {@code worker}. One that it never announces has failed to start. */
    public @Nullable ApprovedArtifact findPrefetch(WorkerState worker, long nowNanos) {
        Disk disk = disks.get(worker);
        return disk != null
                        && disk.prefetch != null
                        && (disk.fetchingDigests.contains(disk.prefetch.getDigest())
                                || nowNanos - disk.prefetchNanos < LOADS.startTimeoutNanos())
                ? disk.prefetch
                : null;
    }

    public boolean wasPrefetchedRecently(WorkerState worker, String digest, long nowNanos) {
        Disk disk = disks.get(worker);
        Long nanos = disk == null ? null : disk.prefetchNanosByDigest.get(digest);
        return nanos != null && nowNanos - nanos < LOADS.prefetchRetryNanos();
    }

    /** Returns the bytes of the prefetches that have finished in this term. */
    public long getPrefetchedBytes() {
        return prefetchedBytes;
    }

    /** Returns the mean rate of one prefetch; 0 until one has finished. */
    public double getPrefetchBytesPerSecond() {
        return (double) prefetchedBytes * SECOND / Math.max(1, prefetchDurationNanos);
    }

    /** One digest that cannot be fetched may only be missing from the store, so it takes two. */
    public boolean isStoreDown(long nowNanos) {
        return failedStoreDigests.size() > 1 && nowNanos - storeFailureNanos < LOADS.storeOutageNanos();
    }

    void recordFailedFetch(String digest, long nowNanos) {
        if (!holdersByDigest.containsKey(digest)) {
            if (nowNanos - storeFailureNanos >= LOADS.storeOutageNanos()) {
                failedStoreDigests.clear();
            }
            failedStoreDigests.add(digest);
            storeFailureNanos = nowNanos;
        }
    }

    void recordPrefetch(WorkerState worker, ApprovedArtifact artifact, long nowNanos) {
        Disk disk = disks.computeIfAbsent(worker, _ -> new Disk());
        disk.prefetchNanosByDigest.putLast(artifact.getDigest(), nowNanos);
        while (nowNanos - disk.prefetchNanosByDigest.firstEntry().getValue() >= LOADS.prefetchRetryNanos()) {
            disk.prefetchNanosByDigest.pollFirstEntry();
        }
        disk.prefetch = artifact;
        disk.prefetchNanos = nowNanos;
    }

    void applyRequest(WorkerState worker, TrackerRequest request, PolicySnapshot policy, long nowNanos) {
        Disk disk = disks.computeIfAbsent(worker, _ -> new Disk());
        request.getDroppedDigestsList().forEach(digest -> dropDigest(worker, disk, digest));
        for (String digest : request.getCachedDigestsList()) {
            if (disk.fetchingDigests.contains(digest) && !holdersByDigest.containsKey(digest)) {
                failedStoreDigests.clear();
            }
            if (disk.prefetch != null && disk.prefetch.getDigest().equals(digest)) {
                prefetchedBytes += disk.prefetch.getSizeBytes();
                prefetchDurationNanos += nowNanos - disk.prefetchNanos;
            }
            dropDigest(worker, disk, digest);
            ApprovedArtifact artifact = policy.findArtifact(digest);
            long sizeBytes = artifact == null ? 0 : artifact.getSizeBytes();
            disk.bytesByDigest.put(digest, sizeBytes);
            disk.cachedBytes += sizeBytes;
            holdersByDigest.computeIfAbsent(digest, _ -> new LinkedHashSet<>()).add(worker);
        }
        request.getFetchesList().forEach(fetch -> disk.fetchingDigests.add(fetch.getDigest()));
    }

    void removeWorker(WorkerState worker) {
        Disk disk = disks.remove(worker);
        if (disk != null) {
            List.copyOf(disk.bytesByDigest.keySet()).forEach(digest -> dropDigest(worker, disk, digest));
        }
    }

    private void dropDigest(WorkerState worker, Disk disk, String digest) {
        disk.fetchingDigests.remove(digest);
        disk.cachedBytes -= Objects.requireNonNullElse(disk.bytesByDigest.remove(digest), 0L);
        if (disk.prefetch != null && disk.prefetch.getDigest().equals(digest)) {
            disk.prefetch = null;
        }
        holdersByDigest.computeIfPresent(
                digest, (_, holders) -> holders.remove(worker) && holders.isEmpty() ? null : holders);
    }
}
