package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The whole replicated state, as the admin routes of one term see it. Any thread may call it. */
public interface StateWriter {
    ReplicatedState getState();

    /** Completes with the state after a linearizable read that began after this call; fails if the log has lost changes. */
    CompletableFuture<ReplicatedState> readState();

    /** As {@link #readState}, but also fails while it is unknown whether the log has lost changes. */
    default CompletableFuture<ReplicatedState> readVerifiedState() {
        return readState();
    }

    /**
     * Commits the command that {@code decision} derives from the newest state; null commits nothing. Serialized. Fails if
     * that state no longer has the token of {@code author}.
     */
    CompletableFuture<ReplicatedState> commitChange(
            Author author, WriteMode mode, Function<ReplicatedState, StateCommand.@Nullable Builder> decision);

    /** As the other overload, in the mode that is safe for any decision. */
    default CompletableFuture<ReplicatedState> commitChange(
            Author author, Function<ReplicatedState, StateCommand.@Nullable Builder> decision) {
        return commitChange(author, WriteMode.EXCLUSIVE, decision);
    }

    /** Completes when {@code revision} may be acknowledged; fails if the gateways do not allow that in time. */
    CompletableFuture<Void> awaitAcknowledgement(long revision);

    /** Commits as {@link #commitChange} does, and completes when the result may be acknowledged. */
    default CompletableFuture<ReplicatedState> commitAndAcknowledge(
            Author author, WriteMode mode, Function<ReplicatedState, StateCommand.@Nullable Builder> decision) {
        return commitChange(author, mode, decision)
                .thenCompose(state ->
                        awaitAcknowledgement(state.policy().getRevision()).thenApply(_ -> state));
    }

    /** Commits {@code change} of the newest settings, and completes with its revision when that may be acknowledged. */
    default CompletableFuture<Long> changePolicy(Author author, String summary, UnaryOperator<Policy> change) {
        return commitAndAcknowledge(
                        author,
                        WriteMode.EXCLUSIVE,
                        state -> Commands.createSettingsChange(
                                state.policy(), change.apply(state.policy().getSettings()), author, summary))
                .thenApply(state -> state.policy().getRevision());
    }
}
