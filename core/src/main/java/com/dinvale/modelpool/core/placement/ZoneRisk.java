package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.DemandEstimator;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A reserve that the loss of {@code zone} would leave without a ready pinned replica, or with fewer slots than the model
 * keeps busy now, until replacements have loaded.
 *
 * @param remainingSlots the reserved and shared slots that the pinned replicas in the other zones can get
 */
public record ZoneRisk(String model, String zone, int remainingReplicas, double remainingSlots, double busySlots) {
    /** Returns the worst zone of each such reserve. It returns none if all live workers are in one zone. */
    static List<ZoneRisk> listRisks(ClusterState state) {
        long zoneCount = state.getOccupancies().stream()
                .map(Occupancy::getWorker)
                .filter(WorkerState::isResponsive)
                .map(worker -> worker.getSpec().getZone())
                .distinct()
                .count();
        return zoneCount < 2
                ? List.of()
                : state.getReservedModels().stream()
                        .flatMap(model -> findWorstRisk(state, model))
                        .toList();
    }

    private static Stream<ZoneRisk> findWorstRisk(ClusterState state, ModelState model) {
        List<Replica> pinned = state.selectReplicas(
                model, replica -> replica.isPinned() && replica.isServing() && replica.isInService());
        double rate = Math.min(
                model.getDemand().getRate(DemandEstimator.Rate.OFFERED, state.getNanos()),
                model.getPolicy().getQuotaRate());
        double busySlots = roundSlots(model.computeBusySlots(rate));
        return pinned.stream()
                .map(ZoneRisk::getZone)
                .distinct()
                .map(zone -> {
                    List<Replica> remaining = pinned.stream()
                            .filter(replica -> !getZone(replica).equals(zone))
                            .toList();
                    double slots =
                            remaining.stream().mapToDouble(state::estimateSlots).sum();
                    return new ZoneRisk(model.getName(), zone, remaining.size(), roundSlots(slots), busySlots);
                })
                .filter(risk -> risk.remainingReplicas() == 0 || risk.remainingSlots() < busySlots)
                .min(Comparator.comparingDouble(ZoneRisk::remainingSlots))
                .stream();
    }

    private static String getZone(Replica replica) {
        return replica.getWorker().getSpec().getZone();
    }

    private static double roundSlots(double slots) {
        return Math.rint(slots * 1000) / 1000;
    }
}
