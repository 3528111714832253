package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks that the reserves on some workers would fit on the others. */
public final class DrainCheck {
    private DrainCheck() {}

    /** Returns the reserve that emptying {@code workerIds} would break, or null if there is none. */
    public static @Nullable String findBrokenReserve(ClusterState state, Set<String> workerIds) {
        Predicate<WorkerState> drained = worker -> workerIds.contains(worker.getId());
        List<PinnedCapacity> capacities = state.getOccupancies().stream()
                .filter(occupancy -> occupancy.getWorker().isSchedulable() && !drained.test(occupancy.getWorker()))
                .map(PinnedCapacity::new)
                .toList();
        double unreservedSlots = capacities.stream()
                .mapToDouble(capacity -> capacity.getOccupancy().getUnreservedSlots())
                .sum();
        for (ModelState model : state.getModels()) {
            List<Replica> retained =
                    state.selectReplicas(model, replica -> replica.isPinned() && replica.isInService());
            if (!retained.removeIf(replica -> drained.test(replica.getWorker()))) {
                continue;
            }
            retained.removeIf(replica -> replica.getWorker().isDraining());
            Shortfall shortfall = Shortfall.computeForReserve(model, retained);
            List<PinnedCapacity> destinations = capacities.stream()
                    .filter(capacity -> capacity.canHold(model))
                    .sorted(Comparator.comparingLong(PinnedCapacity::getFreeBytes))
                    .limit(Math.max(0, shortfall.replicaCount()))
                    .toList();
            destinations.forEach(capacity -> capacity.addModel(model));
            int count = retained.size() + destinations.size();
            if (count < model.getReserveReplicas()) {
                return "models[" + model.getName() + "].reserve.replicas is " + model.getReserveReplicas()
                        + ", but the other live workers can hold only " + count;
            }
            double missingSlots = Math.max(0, shortfall.slots());
            if (missingSlots > unreservedSlots + SLOT_TOLERANCE) {
                return String.format(
                        Locale.ROOT,
                        "models[%s].reserve.slots needs %.2f more slots, but the other live workers have %.2f unreserved",
                        model.getName(),
                        missingSlots,
                        unreservedSlots);
            }
            unreservedSlots -= missingSlots;
        }
        return null;
    }
}
