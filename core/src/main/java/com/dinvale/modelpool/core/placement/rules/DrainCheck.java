package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks that the reserves on some workers would fit on the others, with the search that the planner uses to move them. */
public final class DrainCheck {
    private DrainCheck() {}

    /** Returns the reserve that emptying {@code workerIds} would break, or null if there is none. */
    public static @Nullable String findBrokenReserve(ClusterState state, Set<String> workerIds) {
        Predicate<WorkerState> drained = worker -> workerIds.contains(worker.getId());
        TrialLayout layout = new TrialLayout(state, worker -> worker.isSchedulable() && !drained.test(worker));
        List<Reserve> reserves = state.getModels().stream()
                .filter(model -> model.getPendingCause(Purpose.RESERVE) == PendingCause.DEFERRED
                        || state.countReplicas(
                                        model,
                                        replica -> replica.isPinned()
                                                && replica.isInService()
                                                && drained.test(replica.getWorker()))
                                > 0)
                .map(Reserve::of)
                .toList();
        LayoutSearch.Failure failure = LayoutSearch.completeReserves(state, layout, reserves);
        return failure == null ? null : failure.formatMessage("the other live workers");
    }
}
