package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.controller.raft.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Looks digests up in the store, off the event loop. */
public final class ArtifactLookup {
    private final Function<List<String>, Map<String, ApprovedArtifact>> finder;
    private final Executor executor;

    public ArtifactLookup(Function<List<String>, Map<String, ApprovedArtifact>> finder, Executor executor) {
        this.finder = finder;
        this.executor = executor;
    }

    /** Completes with the artifacts that the store has. Without {@code digests}, the store is not contacted. */
    CompletableFuture<Map<String, ApprovedArtifact>> findArtifacts(List<String> digests) {
        if (digests.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return CompletableFuture.supplyAsync(() -> finder.apply(digests), executor)
                .handle((found, failure) -> {
                    if (failure != null) {
                        throw new AdminException(
                                503,
                                "nothing has changed, because new digests need the store: "
                                        + Futures.unwrapFailure(failure).getMessage());
                    }
                    return found;
                });
    }
}
