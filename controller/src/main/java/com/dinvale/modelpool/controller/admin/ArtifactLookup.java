package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.controller.raft.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Looks digests up in the store, several at a time. */
public final class ArtifactLookup {
    private static final int CONCURRENCY = 16;

    private final Function<String, Optional<ApprovedArtifact>> finder;
    private final Executor executor;

    public ArtifactLookup(Function<String, Optional<ApprovedArtifact>> finder, Executor executor) {
        this.finder = finder;
        this.executor = executor;
    }

    /** Completes with the artifacts that the store has. Without {@code digests}, the store is not contacted. */
    CompletableFuture<Map<String, ApprovedArtifact>> findArtifacts(List<String> digests) {
        Queue<String> remaining = new ConcurrentLinkedQueue<>(digests);
        Map<String, ApprovedArtifact> found = new ConcurrentHashMap<>();
        Runnable task = () -> {
            try {
                for (String digest = remaining.poll(); digest != null; digest = remaining.poll()) {
                    finder.apply(digest).ifPresent(artifact -> found.put(artifact.getDigest(), artifact));
                }
            } finally {
                remaining.clear();
            }
        };
        CompletableFuture<?>[] lookups = IntStream.range(0, Math.min(CONCURRENCY, digests.size()))
                .mapToObj(_ -> CompletableFuture.runAsync(task, executor))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(lookups).handle((_, failure) -> {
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
