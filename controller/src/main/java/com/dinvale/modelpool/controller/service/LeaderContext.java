package com.dinvale.modelpool.controller.service;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.policy.Author;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/**
 * The replicated state, as the {@link LeaderService}s of one term see it. Confined to the controller's event loop, on
 * which the futures also complete. They fail if leadership is lost; the outcome of a write is then unknown.
 */
public interface LeaderContext {
    /** Returns the Raft term, prefixed by the recovery epoch. */
    long getTerm();

    /** Returns the id of this controller. */
    String getLeaderId();

    Scheduler getScheduler();

    /** Returns the event loop, for any thread. */
    Executor getLoop();

    PolicySnapshot getPolicy();

    /** Completes with the committed policy after a linearizable read that began after this call. */
    CompletableFuture<PolicySnapshot> readLinearizable();

    /**
     * Commits {@code change} of the newest policy as the next revision; changes are serialized. The future does not
     * wait for the fence. If {@code change} returns its argument, nothing is written; if it throws, the future fails.
     */
    CompletableFuture<PolicySnapshot> updatePolicy(Author author, String summary, UnaryOperator<Policy> change);

    /** Returns the newest revision that revoked a digest or a client key, or changed the set of gateways. */
    long getLastRevokingRevision();

    /** Returns the replicated revision below which no gateway can serve any more. */
    long getFencedRevision();

    /** Returns what waits for silent gateways and which command ends that, if too few are left to remove them. */
    Optional<String> findGatewayWaitCause();

    /** Raises the replicated fenced revision, without creating a policy revision. */
    CompletableFuture<Void> commitFencedRevision(long revision);
}
