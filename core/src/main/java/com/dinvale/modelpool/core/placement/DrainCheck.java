package com.dinvale.modelpool.core.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the reserves on some workers would fit on the others. */
final class DrainCheck {
    private DrainCheck() {}

    /** Returns the reserve that emptying {@code workerIds} would break, or null if there is none. */
    static @Nullable String findBrokenReserve(ClusterState cluster, Set<String> workerIds) {
        List<PinnedRoom> rooms = cluster.workers.stream()
                .filter(worker -> worker.isSchedulable() && !workerIds.contains(worker.id))
                .map(PinnedRoom::new)
                .toList();
        double unreservedSlots = rooms.stream()
                .mapToDouble(room -> room.worker.getUnreservedSlots())
                .sum();
        for (ModelState model : cluster.models) {
            if (model.countReplicas(replica -> replica.isPinned() && workerIds.contains(replica.worker.id)) == 0) {
                continue;
            }
            List<Replica> staying = model.selectReplicas(replica ->
                    replica.isPinned() && !replica.worker.isLeaving() && !workerIds.contains(replica.worker.id));
            List<PinnedRoom> destinations = rooms.stream()
                    .filter(room -> room.canHold(model))
                    .sorted(Comparator.comparingLong(PinnedRoom::getFreeBytes))
                    .limit(Math.max(0, model.getReserveReplicas() - staying.size()))
                    .toList();
            destinations.forEach(room -> room.addModel(model));
            int count = staying.size() + destinations.size();
            if (count < model.getReserveReplicas()) {
                return "models[" + model.name + "].reserve.replicas is " + model.getReserveReplicas()
                        + ", but the other live workers can hold only " + count;
            }
            double missingSlots = Math.max(0, model.getReserveSlots() - ReservePlanner.sumSlots(staying));
            if (missingSlots > unreservedSlots + ReservePlanner.TOLERANCE) {
                return String.format(
                        Locale.ROOT,
                        "models[%s].reserve.slots needs %.2f more slots, but the other live workers have %.2f unreserved",
                        model.name,
                        missingSlots,
                        unreservedSlots);
            }
            unreservedSlots -= missingSlots;
        }
        return null;
    }
}
