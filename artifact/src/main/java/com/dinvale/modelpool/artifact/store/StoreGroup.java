package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.RetainedArtifacts;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client's call on all stores, this one included. Artifacts are immutable, so the stores need no consensus: a push
 * and an approval need a majority, and a deletion needs every store. Nothing but a deletion removes a copy, and each store
 * refuses one for a copy that it has seen in use recently. journal/store-replication.md has the reasons. Thread-safe.
 */
final class StoreGroup implements StoreOperations, AutoCloseable {
    /** Once enough stores have answered, the others get as long again, and at least this long. */
    private static final long MIN_GRACE_NANOS = 300_000_000;

    private final LocalStore local;
    private final Collection<StoreClient> peers;
    private final int storeCount;
    private final int majorityCount;
    /** Has platform threads, so that a disk that hangs blocks no carrier of the connections' virtual threads. */
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("store-call").daemon().factory());

    private interface Call<T> {
        T callStore(StoreOperations store) throws IOException;
    }

    StoreGroup(LocalStore local, Collection<StoreClient> peers) {
        this.local = local;
        this.peers = peers;
        storeCount = peers.size() + 1;
        majorityCount = storeCount / 2 + 1;
    }

    /** Returns once a majority has synced {@code artifact}, which this store has just committed. The others refill. */
    void replicateArtifact(ApprovedArtifact artifact) throws IOException {
        collectReplies(
                "a push",
                majorityCount,
                store -> store instanceof StoreClient peer
                        ? peer.uploadFile(local.directory().getContentFile(artifact.getDigest()), artifact, _ -> {})
                        : artifact);
    }

    @Override
    public List<StoredArtifact> listArtifacts(@Nullable String digest) throws IOException {
        return mergeListings(collectReplies(
                "a listing", 1, replies -> replies.size() >= majorityCount, store -> store.listArtifacts(digest)));
    }

    private static List<StoredArtifact> mergeListings(List<List<StoredArtifact>> listings) {
        Map<String, StoredArtifact> entries = new TreeMap<>();
        listings.stream()
                .flatMap(List::stream)
                .forEach(entry -> entries.merge(entry.digest(), entry, StoredArtifact::mergeEntry));
        return List.copyOf(entries.values());
    }

    /** One intact copy is enough: no deletion passes its idle time, and the other stores refill from it. */
    @Override
    public RetainedArtifacts retainArtifacts(List<String> digests) throws IOException {
        Map<String, ApprovedArtifact> found = new TreeMap<>();
        Map<String, String> damageByDigest = new TreeMap<>();
        // The slowest store may have the only copy, for example while it rebuilds that manifest.
        Predicate<List<RetainedArtifacts>> allFound = replies -> replies.stream()
                .flatMap(reply -> reply.getArtifactsList().stream())
                .map(ApprovedArtifact::getDigest)
                .collect(Collectors.toSet())
                .containsAll(digests);
        for (RetainedArtifacts reply :
                collectReplies("an approval", majorityCount, allFound, store -> store.retainArtifacts(digests))) {
            reply.getArtifactsList().forEach(artifact -> found.put(artifact.getDigest(), artifact));
            damageByDigest.putAll(reply.getDamageByDigestMap());
        }
        damageByDigest.forEach((digest, damage) -> {
            if (!found.containsKey(digest)) {
                throw new OperationFailedException(digest + " is damaged and must be pushed again: " + damage);
            }
        });
        return RetainedArtifacts.newBuilder().addAllArtifacts(found.values()).build();
    }

    @Override
    public Map<String, Inspection> inspectArtifacts(List<String> digests) throws IOException {
        Map<String, Inspection> inspections = new HashMap<>(local.inspectArtifacts(digests));
        List<String> absent = digests.stream()
                .filter(digest -> !inspections.containsKey(digest))
                .toList();
        if (!absent.isEmpty()) {
            // The slowest store may have the only intact copy.
            Predicate<List<Map<String, Inspection>>> allFound = replies ->
                    absent.stream().allMatch(digest -> replies.stream().anyMatch(reply -> reply.containsKey(digest)));
            collectReplies("an inspection", majorityCount, allFound, store -> store.inspectArtifacts(absent))
                    .forEach(inspections::putAll);
        }
        for (StoredArtifact copy : local.directory().listEntries(absent)) {
            if (!inspections.containsKey(copy.digest()) && copy.copyCount() == 0) {
                throw new OperationFailedException(copy.digest()
                        + " is damaged and must be pushed again: no store that answers has an intact copy");
            }
        }
        return inspections;
    }

    /** A push or an approval between the two rounds keeps its own copies, from which the other stores refill. */
    @Override
    public boolean deleteArtifact(String digest, Duration minimumIdleTime, @Nullable String grant) throws IOException {
        List<StoredArtifact> entries = listEveryCopy(digest);
        if (entries.isEmpty() || entries.getFirst().idleSeconds() < minimumIdleTime.toSeconds()) {
            return false;
        }
        collectReplies("a deletion", storeCount, store -> store.deleteArtifact(digest, minimumIdleTime, grant));
        return listEveryCopy(digest).isEmpty();
    }

    private List<StoredArtifact> listEveryCopy(String digest) throws IOException {
        return mergeListings(collectReplies("a deletion", storeCount, store -> store.listArtifacts(digest)));
    }

    @Override
    public void registerCluster(String clusterId) throws IOException {
        collectReplies("an approval", majorityCount, store -> {
            store.registerCluster(clusterId);
            return true;
        });
    }

    /** Only a deletion reads the registrations, and it must see every one. */
    @Override
    public Map<String, String> listClusters() throws IOException {
        Map<String, String> locations = new HashMap<>();
        for (Map<String, String> reply : collectReplies("a deletion", storeCount, StoreOperations::listClusters)) {
            reply.forEach((id, location) -> locations.merge(id, location, (first, next) -> first + ", " + next));
        }
        return locations;
    }

    @Override
    public Optional<String> requestGrant(String rootToken, StoreGrant.Access access) throws IOException {
        return Optional.of(StoreGrant.joinCredentials(collectReplies(
                "a grant of access " + access,
                access == StoreGrant.Access.DELETE ? storeCount : 1,
                store -> store.requestGrant(rootToken, access)
                        .orElseThrow(() -> new OperationFailedException(
                                "the stores have different tokens in --admin-token-file")))));
    }

    private <T> List<T> collectReplies(String operation, int requiredCount, Call<T> call) throws IOException {
        return collectReplies(operation, requiredCount, _ -> true, call);
    }

    /**
     * Calls every store. Once {@code requiredCount} have succeeded and their replies are {@code sufficient}, it waits only
     * briefly for the rest. Throws {@link OperationFailedException} if fewer succeed.
     */
    private <T> List<T> collectReplies(String operation, int requiredCount, Predicate<List<T>> sufficient, Call<T> call)
            throws IOException {
        if (peers.isEmpty()) {
            return List.of(call.callStore(local));
        }
        long startNanos = System.nanoTime();
        CompletionService<T> calls = new ExecutorCompletionService<>(executor);
        // The local call is never cancelled, because an interrupt would close the file that it is using.
        var _ = calls.submit(() -> call.callStore(local));
        List<Future<T>> peerCalls = peers.stream()
                .map(peer -> calls.submit(() -> call.callStore(peer)))
                .toList();
        List<T> replies = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        boolean inGrace = false;
        long deadlineNanos = 0;
        try {
            while (replies.size() + failures.size() < storeCount) {
                Future<T> done =
                        inGrace ? calls.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS) : calls.take();
                if (done == null) {
                    break;
                }
                if (done.state() == Future.State.FAILED) {
                    Throwable cause = done.exceptionNow();
                    failures.add(
                            cause instanceof OperationFailedException ? cause.getMessage() : local.id() + ": " + cause);
                } else {
                    replies.add(done.resultNow());
                }
                if (!inGrace && replies.size() >= requiredCount && sufficient.test(replies)) {
                    inGrace = true;
                    long nowNanos = System.nanoTime();
                    deadlineNanos = nowNanos + Math.max(MIN_GRACE_NANOS, nowNanos - startNanos);
                }
            }
        } catch (InterruptedException e) {
            throw (InterruptedIOException) new InterruptedIOException("interrupted during " + operation).initCause(e);
        } finally {
            peerCalls.forEach(peerCall -> peerCall.cancel(true));
        }
        if (replies.size() < requiredCount) {
            throw new OperationFailedException(operation + " needs " + requiredCount + " of the " + storeCount
                    + " stores, and " + replies.size() + " succeeded: " + String.join("; ", failures));
        }
        return replies;
    }

    @Override
    public void close() {
        executor.shutdown();
        peers.forEach(StoreClient::close);
    }
}
