package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The whole replicated state, as the admin routes of one term see it. Confined to the controller's event loop. */
public interface StateWriter {
    ReplicatedState getState();

    /** Completes with the state after a linearizable read that began after this call. */
    CompletableFuture<ReplicatedState> readState();

    /**
     * Commits the command that {@code decision} derives from the newest state; null commits nothing. Serialized. Fails if
     * that state no longer has the token of {@code author}.
     */
    CompletableFuture<ReplicatedState> commitChange(
            Author author, Function<ReplicatedState, StateCommand.@Nullable Builder> decision);

    /** Completes when {@code revision} may be acknowledged; fails if the gateways do not allow that in time. */
    CompletableFuture<Void> awaitAcknowledgement(long revision);
}
