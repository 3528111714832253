package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import com.dinvale.modelpool.core.placement.state.ZoneDemand;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** The slots that one model's pinned and elastic replicas can get in each zone, beside that zone's demand. */
final class ZoneSupply {
    private final ModelState model;
    private final Map<String, ZoneDemand.Part> demandByZone;
    private final Map<String, Double> slotsByZone = new HashMap<>();

    ZoneSupply(ClusterState state, ModelState model) {
        this.model = model;
        demandByZone = model.getZoneDemand().computeParts(state.getNanos());
        if (!demandByZone.isEmpty()) {
            for (Replica replica : state.getReplicas(model)) {
                if (!replica.isStandby() && !replica.isRetiring() && !replica.isInCanaryStage()) {
                    addSlots(replica.getWorker(), state.estimateSlots(replica));
                }
            }
        }
    }

    Set<String> getRequestingZones() {
        return demandByZone.keySet();
    }

    /** {@code slots} is negative for a replica that is demoted. */
    void addSlots(WorkerState worker, double slots) {
        slotsByZone.merge(worker.getSpec().getZone(), slots, Double::sum);
    }

    private double getSlots(String zone) {
        return slotsByZone.getOrDefault(zone, 0.0);
    }

    /** Returns whether the zone of {@code worker} has its share of the slots that the whole demand requires. */
    boolean hasShare(WorkerState worker) {
        String zone = worker.getSpec().getZone();
        ZoneDemand.Part demand = demandByZone.get(zone);
        return demand == null
                ? !demandByZone.isEmpty()
                : getSlots(zone) >= demand.share() * model.getSlots().getRequiredSlots();
    }

    /** Returns the slots that {@code zone} lacks to serve its own requests; at most 0 if it lacks none. */
    double computeMissingSlots(String zone) {
        return computeRequiredSlots(
                        zone, demand -> demand.share() * model.getSlots().getBusySlots(), 1)
                - getSlots(zone);
    }

    /** Returns whether the zone of {@code worker} would still cover its recent peak, with a margin, without {@code slots}. */
    boolean canSpare(WorkerState worker, double slots) {
        String zone = worker.getSpec().getZone();
        // The share of the last seconds is noisy where requests are few.
        double retainedSlots = computeRequiredSlots(
                zone,
                demand -> Math.max(demand.share(), demand.lastingShare())
                        * model.getSlots().getPeakBusySlots(),
                DEMAND.scaleMargin());
        return retainedSlots == 0 || getSlots(zone) - slots >= retainedSlots;
    }

    /**
     * A zone requires nothing until its requests of the last minute are worth a load, so a short session loads a model once.
     * Nor does it for a model with exclusive slots, whose requests prefer those of any zone to a shared one.
     */
    private double computeRequiredSlots(String zone, ToDoubleFunction<ZoneDemand.Part> busySlots, double margin) {
        ZoneDemand.Part demand = demandByZone.get(zone);
        if (demand == null || (model.isCritical() && model.getReserveSlots() > 0)) {
            return 0;
        }
        double currentSlots = busySlots.applyAsDouble(demand);
        double lastingSlots = demand.lastingRate() * model.getSlots().getServiceNanos() / SECOND;
        return margin * Math.min(currentSlots, lastingSlots) < DEMAND.minSlots()
                ? 0
                : margin * model.getSlots().addHeadroom(currentSlots);
    }
}
