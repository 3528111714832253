package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.UnacknowledgedChange;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/**
 * Lets a caller repeat a request, as a 503 asks, that would otherwise be refused for a taken name or a stale revision. The
 * replicated state has the request from its commit until just before its success reply, so every leader knows whether
 * anybody can have got that reply. Lives for one term, and is confined to the event loop.
 */
final class UnconfirmedChanges {
    private final StateWriter writer;

    /** A call can fail on another thread. */
    private final Queue<ByteString> runningHashes = new ConcurrentLinkedQueue<>();

    /** A committed change. */
    record Change(long revision, Object reply) {}

    /** One call of a request. {@code earlier} is present if an identical call was committed and has failed. */
    record Attempt(ByteString requestSha256, Optional<UnacknowledgedChange> earlier) {
        /** Returns the entry for the command of this attempt. */
        UnacknowledgedChange.Builder createEntry() {
            return UnacknowledgedChange.newBuilder().setRequestSha256(requestSha256);
        }

        /** Returns whether the earlier call created the secret, which nobody knows then. */
        boolean isUnshownSecret(ByteString secretSha256) {
            return earlier.isPresent() && earlier.get().getSecretSha256().equals(secretSha256);
        }
    }

    UnconfirmedChanges(StateWriter writer) {
        this.writer = writer;
    }

    int countRunning() {
        return runningHashes.size();
    }

    /** Calls {@code committer}, and completes with the acknowledged reply. {@code body} is equal in identical requests. */
    CompletableFuture<?> runChange(
            AdminRequest request, ByteBuffer body, Function<Attempt, CompletableFuture<Change>> committer) {
        return runChange(hashRequest(request, request.ifMatch(), body), committer);
    }

    /** As the other overloads, for a request whose repetition has the same query, but is derived from a newer revision. */
    CompletableFuture<?> runChange(AdminRequest request, Function<Attempt, CompletableFuture<Change>> committer) {
        return runChange(hashRequest(request, "", ByteBuffer.allocate(0)), committer);
    }

    private CompletableFuture<?> runChange(ByteString hash, Function<Attempt, CompletableFuture<Change>> committer) {
        Attempt attempt =
                new Attempt(hash, runningHashes.contains(hash) ? Optional.empty() : findEntry(writer.getState(), hash));
        runningHashes.add(hash);
        return CompletableFuture.completedFuture(attempt)
                .thenCompose(committer)
                .thenCompose(change -> writer.awaitAcknowledgement(change.revision())
                        .thenCompose(_ -> removeEntry(hash))
                        .thenApply(_ -> change.reply()))
                .whenComplete((_, _) -> runningHashes.remove(hash));
    }

    private CompletableFuture<ReplicatedState> removeEntry(ByteString hash) {
        return findEntry(writer.getState(), hash).isEmpty()
                ? CompletableFuture.completedFuture(writer.getState())
                : writer.commitChange(
                        Author.SYSTEM,
                        WriteMode.PIPELINED,
                        _ -> StateCommand.newBuilder().setAcknowledgedRequestSha256(hash));
    }

    static Optional<UnacknowledgedChange> findEntry(ReplicatedState state, ByteString hash) {
        return state.message().getUnacknowledgedChangesList().stream()
                .filter(entry -> entry.getRequestSha256().equals(hash))
                .findAny();
    }

    private static ByteString hashRequest(AdminRequest request, String ifMatch, ByteBuffer body) {
        MessageDigest hash = Digests.createSha256();
        hash.update(JsonMapper.shared()
                .writeValueAsBytes(List.of(
                        request.author().name(),
                        request.author().tokenSha256().toByteArray(),
                        new TreeMap<>(request.parameters()),
                        ifMatch)));
        hash.update(body.duplicate());
        return ByteString.copyFrom(hash.digest());
    }
}
