package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.core.policy.EnvironmentApprovals;
import com.dinvale.modelpool.core.policy.PoolChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks digests up in the store, off the event loop. A lookup restarts an artifact's idle time, which protects it from
 * {@code artifacts gc} until its approval is committed.
 */
public final class ArtifactLookup {
    /** No artifact is deleted within this time after a lookup. */
    public static final Duration MIN_IDLE_TIME = Duration.ofMinutes(10);

    private static final Duration MAX_RESULT_AGE = MIN_IDLE_TIME.dividedBy(2);

    private final Function<List<String>, Map<String, ApprovedArtifact>> finder;
    private final Function<List<String>, Map<String, Inspection>> inspector;
    private final Executor executor;

    /** The artifacts that the store had among {@code digests}, in a lookup that began at {@code startNanos}. */
    record Result(Set<String> digests, Map<String, ApprovedArtifact> found, long startNanos) {
        /** Returns the artifacts that {@code change} may approve: those that {@code current} or this lookup protects. */
        Map<String, ApprovedArtifact> collectArtifacts(PoolChange change, PolicySnapshot current, long nowNanos) {
            Map<String, ApprovedArtifact> artifacts = new HashMap<>();
            List<String> newDigests = new ArrayList<>(EnvironmentApprovals.listNewDigests(change.models(), current));
            for (String digest : change.listDigests()) {
                ApprovedArtifact approved = current.findArtifact(digest);
                if (approved == null) {
                    newDigests.add(digest);
                } else {
                    artifacts.put(digest, approved);
                }
            }
            if (!digests.containsAll(newDigests)) {
                throw new IncompleteException(
                        Stream.concat(digests.stream(), newDigests.stream()).collect(Collectors.toSet()));
            }
            if (!newDigests.isEmpty() && nowNanos - startNanos > MAX_RESULT_AGE.toNanos()) {
                throw new AdminException(
                        503,
                        "nothing has changed, because the lookup in the store is over " + MAX_RESULT_AGE.toSeconds()
                                + " s old; repeat the request");
            }
            found.forEach(artifacts::putIfAbsent);
            return artifacts;
        }
    }

    /** A digest was not looked up because it was approved, and a concurrent change has revoked it since. */
    static final class IncompleteException extends RuntimeException {
        private final Set<String> requiredDigests;

        private IncompleteException(Set<String> requiredDigests) {
            this.requiredDigests = requiredDigests;
        }

        /** Includes the digests of the earlier lookup, so that repeated lookups terminate. */
        Set<String> getRequiredDigests() {
            return requiredDigests;
        }
    }

    /** {@code inspector} finds the models in artifacts. Both functions block, and throw if the store is down. */
    public ArtifactLookup(
            Function<List<String>, Map<String, ApprovedArtifact>> finder,
            Function<List<String>, Map<String, Inspection>> inspector,
            Executor executor) {
        this.inspector = inspector;
        this.finder = finder;
        this.executor = executor;
    }

    /** Completes with the artifacts that the store has. Without {@code digests}, the store is not contacted. */
    CompletableFuture<Map<String, ApprovedArtifact>> findArtifacts(List<String> digests) {
        if (digests.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return callStore(() -> finder.apply(digests), executor);
    }

    /** Blocks, and returns the models in those of {@code digests} that the store has. */
    Map<String, Inspection> inspectArtifacts(List<String> digests) {
        return callStore(() -> inspector.apply(digests), Thread::startVirtualThread)
                .join();
    }

    private static <T> CompletableFuture<T> callStore(Supplier<T> call, Executor executor) {
        return CompletableFuture.supplyAsync(call, executor)
                .orTimeout(ADMIN.lookupTimeout().toNanos(), TimeUnit.NANOSECONDS)
                .handle((found, failure) -> {
                    if (failure != null) {
                        throw new AdminException(
                                503,
                                "nothing has changed, because new digests need the store: "
                                        + (failure instanceof TimeoutException
                                                ? "no answer within "
                                                        + ADMIN.lookupTimeout().toSeconds() + " s"
                                                : Futures.unwrapFailure(failure).getMessage()));
                    }
                    return found;
                });
    }
}
