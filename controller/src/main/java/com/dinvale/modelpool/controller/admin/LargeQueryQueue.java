package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs the queries whose cost grows with the cluster, so that no number of callers starves the leader. It runs one at a
 * time, in a bounded share of the time, and callers that wait for the same query share its reply. A query starts only
 * after all of its callers have arrived, so the reply is never stale. Confined to the event loop.
 */
final class LargeQueryQueue {

    private record Query(
            Supplier<CompletableFuture<ForwardedReply>> task, List<CompletableFuture<ForwardedReply>> callers) {}

    private final Scheduler scheduler;
    private final Executor loop;
    private final LinkedHashMap<Object, Query> queries = new LinkedHashMap<>();
    private long chargedUntilNanos;
    private boolean running;

    LargeQueryQueue(Scheduler scheduler, Executor loop) {
        this.scheduler = scheduler;
        this.loop = loop;
        chargedUntilNanos = scheduler.getNanos();
    }

    /** Queries with equal {@code key}s must be interchangeable. */
    CompletableFuture<ForwardedReply> submitQuery(Object key, Supplier<CompletableFuture<ForwardedReply>> task) {
        CompletableFuture<ForwardedReply> reply = new CompletableFuture<>();
        queries.computeIfAbsent(key, _ -> new Query(task, new ArrayList<>()))
                .callers()
                .add(reply);
        if (!running) {
            runNextQuery();
        }
        return reply;
    }

    private void runNextQuery() {
        running = !queries.isEmpty();
        if (!running) {
            return;
        }
        Query query = queries.pollFirstEntry().getValue();
        long startNanos = scheduler.getNanos();
        CompletableFuture.completedFuture(query)
                .thenCompose(_ -> query.task().get())
                .exceptionally(Replies::convertFailure)
                .thenAcceptAsync(
                        reply -> {
                            long durationNanos = Math.min(
                                    scheduler.getNanos() - startNanos,
                                    ADMIN.maxQueryDuration().toNanos());
                            for (CompletableFuture<ForwardedReply> caller : query.callers()) {
                                scheduler.schedule(
                                        chargeTime(ADMIN.queryNanosPerByte()
                                                * (long) reply.getBody().size()),
                                        () -> caller.complete(reply));
                            }
                            scheduler.schedule(
                                    chargeTime((ADMIN.queryTimeFactor() - 1) * durationNanos), this::runNextQuery);
                        },
                        loop);
    }

    /** Returns the delay after which the charges are within {@code ADMIN.queryBurst()} again. */
    private long chargeTime(long nanos) {
        long nowNanos = scheduler.getNanos();
        chargedUntilNanos = Math.max(chargedUntilNanos, nowNanos) + nanos;
        return Math.max(0, chargedUntilNanos - ADMIN.queryBurst().toNanos() - nowNanos);
    }
}
