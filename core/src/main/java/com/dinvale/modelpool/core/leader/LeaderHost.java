package com.dinvale.modelpool.core.leader;

import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import java.util.List;

/** The sessions and the replicated log that a {@link LeaderCore} acts on. A node without a session gets nothing. */
public interface LeaderHost {
    void sendMessage(String nodeId, ControllerMessage message);

    /** Sends {@code assignment} to a worker, with the policy of the models that it names. */
    void sendAssignment(String workerId, Assignment assignment);

    void closeSession(String nodeId);

    /** Writes {@code changes} of the worker directory to the replicated state. */
    void commitWorkerChanges(WorkerDirectory changes);

    /** Commits a revision of the policy that changes nothing else. */
    void commitRevision();

    /** Returns whether the replicated state has records of release 0.4.0 that are not in the committed policy yet. */
    boolean hasUnmigratedRollouts();

    /**
     * Commits those records, and the {@code proposals} that are not void, as one revision. {@code onEnded} runs afterwards,
     * whatever the outcome.
     */
    void commitRollouts(List<RolloutProposal> proposals, Runnable onEnded);

    /** Returns for how long the nodes' messages have not been read. That time does not count as a worker's silence. */
    default long getReceiveLagNanos() {
        return 0;
    }

    /** Runs one planning round; a host may time it. */
    default void runRound(Runnable round) {
        round.run();
    }
}
