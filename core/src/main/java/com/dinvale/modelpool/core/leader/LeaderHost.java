package com.dinvale.modelpool.core.leader;

import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.rollout.RolloutLedger;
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

    /** Returns the committed records that belong to the policy that {@link LeaderCore} has last been given. */
    RolloutLedger getRollouts();

    /** Commits the {@code proposals} that are not void. {@code onEnded} runs afterwards, whatever the outcome. */
    void commitRollouts(List<RolloutProposal> proposals, Runnable onEnded);

    /** Runs one planning round; a host may time it. */
    default void runRound(Runnable round) {
        round.run();
    }
}
