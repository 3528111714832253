package com.dinvale.modelpool.controller.usage;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.api.proto.UsageSource;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.core.usage.UsageCheckpoints;
import com.dinvale.modelpool.core.usage.UsageLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Loads the totals at the start of a term, and stores them on a majority of the members. A checkpoint is durable only if this
 * controller still leads after those writes, because every later leader then reads one of them. Confined to the thread of the
 * {@link UsageStore}, except where a method says otherwise.
 */
final class UsageReplication {
    private final UsageStore store;
    private final String clusterId;
    private final long term;
    private final List<String> memberIds;
    private final Supplier<CompletableFuture<?>> leadershipCheck;
    private final CompletableFuture<UsageLedger> ledger = new CompletableFuture<>();

    /** The members after a change that is in progress, or else {@link #memberIds}. A checkpoint needs a majority of both. */
    private List<String> successorIds;

    private long durableReportCount = -1;
    private List<String> durableSuccessorIds = List.of();
    private Map<Long, Long> durableSequencesByIncarnation = Map.of();
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

    /** Starts after the write in progress, and serves every caller until then. */
    private @Nullable CompletableFuture<Void> queuedWrite;

    private volatile List<String> absentIds = List.of();
    private volatile boolean closed;

    /** {@code leadershipCheck} completes if this controller has led {@code term} at some time after the call. Any thread. */
    UsageReplication(
            UsageStore store,
            String clusterId,
            long term,
            List<String> memberIds,
            Supplier<CompletableFuture<?>> leadershipCheck) {
        this.store = store;
        this.clusterId = clusterId;
        this.term = term;
        this.memberIds = memberIds;
        this.leadershipCheck = leadershipCheck;
        successorIds = memberIds;
        store.getExecutor().execute(this::loadLedger);
    }

    private void loadLedger() {
        Map<String, UsageCheckpoint> checkpointsById = new ConcurrentHashMap<>();
        CompletableFuture.allOf(store.listReachableIds().stream()
                        .map(id -> store.readCheckpoint(id).thenAccept(answer -> checkpointsById.put(id, answer)))
                        .toArray(CompletableFuture[]::new))
                .handleAsync(
                        (_, _) -> {
                            absentIds = memberIds.stream()
                                    .filter(id -> !checkpointsById.containsKey(id))
                                    .toList();
                            return UsageCheckpoints.selectNewest(clusterId, memberIds, checkpointsById)
                                    .map(newest ->
                                            new UsageLedger(clusterId, term, newest, System.currentTimeMillis()));
                        },
                        store.getExecutor())
                .whenCompleteAsync(
                        (loaded, failure) -> {
                            if (failure != null) {
                                ledger.completeExceptionally(failure);
                            } else if (loaded.isPresent()) {
                                ledger.complete(loaded.get());
                                storeTotals();
                            } else if (!closed) {
                                store.createRetryExecutor().execute(this::loadLedger);
                            }
                        },
                        store.getExecutor());
    }

    /** Any thread. The ledger itself is confined to the store's. */
    CompletableFuture<UsageLedger> getLedger() {
        return ledger;
    }

    /** Returns the members that did not answer the last attempt to load the totals. Any thread. */
    List<String> getAbsentIds() {
        return absentIds;
    }

    long getDurableSequence(long incarnation) {
        return durableSequencesByIncarnation.getOrDefault(incarnation, 0L);
    }

    void setSuccessorIds(List<String> ids) {
        successorIds = ids;
    }

    /** Completes once the present totals are durable. The ledger must be loaded. */
    CompletableFuture<Void> storeTotals() {
        CompletableFuture<Void> write = queuedWrite;
        if (write == null) {
            write = lastWrite.handle((_, _) -> true).thenComposeAsync(_ -> writeCheckpoint(), store.getExecutor());
            queuedWrite = write;
            lastWrite = write;
        }
        return write;
    }

    private CompletableFuture<Void> writeCheckpoint() {
        queuedWrite = null;
        if (closed) {
            throw new OperationFailedException("the leader's term has ended");
        }
        List<String> successors = successorIds;
        if (ledger.join().getReportCount() == durableReportCount && successors.equals(durableSuccessorIds)) {
            return CompletableFuture.completedFuture(null);
        }
        UsageCheckpoint checkpoint = ledger.join().createCheckpoint();
        return writeToMajorities(checkpoint, successors)
                .thenCompose(_ -> leadershipCheck.get())
                .thenRunAsync(
                        () -> {
                            durableReportCount = checkpoint.getReportCount();
                            durableSuccessorIds = successors;
                            durableSequencesByIncarnation = checkpoint.getSourcesList().stream()
                                    .collect(Collectors.toMap(UsageSource::getIncarnation, UsageSource::getSequence));
                        },
                        store.getExecutor());
    }

    private CompletableFuture<Void> writeToMajorities(UsageCheckpoint checkpoint, List<String> successors) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        Set<String> holderIds = new ConcurrentSkipListSet<>();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (String id : store.listReachableIds()) {
            if (memberIds.contains(id) || successors.contains(id)) {
                writes.add(store.writeCheckpoint(id, checkpoint).thenRun(() -> {
                    holderIds.add(id);
                    if (UsageCheckpoints.includesMajority(holderIds, memberIds)
                            && UsageCheckpoints.includesMajority(holderIds, successors)) {
                        written.complete(null);
                    }
                }));
            }
        }
        CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new))
                .whenComplete((_, failure) -> written.completeExceptionally(new OperationFailedException(
                        "only the controllers " + holderIds + " have stored the usage totals, which is no majority"
                                + (failure == null
                                        ? ""
                                        : ": " + Futures.unwrapFailure(failure).getMessage()))));
        return written;
    }

    /** Any thread. */
    void close() {
        closed = true;
    }
}
