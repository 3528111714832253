package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps the replies to changes that were committed but not confirmed in time. A caller that repeats its request, as the
 * 503 asks, gets that reply instead of a refusal for a taken name or a stale revision. Lives for one term, and is
 * confined to the event loop.
 */
final class UnconfirmedChanges {
    private static final int MAX_COUNT = 64;

    private final StateWriter writer;
    private final Function<AdminRequest, Object> bodyIdentity;
    private final SequencedMap<Key, Change> changesByRequest = new LinkedHashMap<>();

    /** A committed change. {@code inEffect} tests that no later change has replaced it. */
    record Change(long revision, Object reply, Predicate<ReplicatedState> inEffect) {}

    private record Key(Author author, Map<String, String> parameters, String ifMatch, Object body) {}

    /** {@code bodyIdentity} returns equal values for requests whose bodies count as the same. */
    UnconfirmedChanges(StateWriter writer, Function<AdminRequest, Object> bodyIdentity) {
        this.bodyIdentity = bodyIdentity;
        this.writer = writer;
    }

    /** Calls {@code committer} unless {@code request} is a repetition, and completes with the acknowledged reply. */
    CompletableFuture<?> runChange(AdminRequest request, Supplier<CompletableFuture<Change>> committer) {
        Change earlier = changesByRequest.isEmpty() ? null : changesByRequest.remove(createKey(request));
        CompletableFuture<Change> committed =
                earlier != null && earlier.inEffect().test(writer.getState())
                        ? CompletableFuture.completedFuture(earlier)
                        : committer.get();
        return committed.thenCompose(change -> writer.awaitAcknowledgement(
                        change.equals(earlier) ? writer.getState().policy().getRevision() : change.revision())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        changesByRequest.put(createKey(request), change);
                        if (changesByRequest.size() > MAX_COUNT) {
                            changesByRequest.pollFirstEntry();
                        }
                    }
                })
                .thenApply(_ -> change.reply()));
    }

    private Key createKey(AdminRequest request) {
        return new Key(request.author(), request.parameters(), request.ifMatch(), bodyIdentity.apply(request));
    }

    /** Identifies a body that is too large to keep. */
    static ByteBuffer hashBody(AdminRequest request) {
        MessageDigest hash = Digests.createSha256();
        hash.update(request.body().duplicate());
        return ByteBuffer.wrap(hash.digest());
    }
}
