package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.COSTS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.RESIDENCY;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.SlotEstimate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the replicas to evict for the loads of one search. It never chooses a pinned one. */
public final class VictimSelector {
    /** The replicas to evict, and the cost of losing them. */
    public record Selection(List<Replica> replicas, double cost) {}

    private record Victim(Replica replica, double cost) {}

    private final ClusterState state;
    private final ReplicaRequest request;
    private final long nowNanos;
    /** The victims of this search, which the state still has. */
    private final Map<ModelState, Integer> evictionCounts = new HashMap<>();

    private final Map<ModelState, Integer> standbyCounts = new HashMap<>();

    public VictimSelector(ClusterState state, ReplicaRequest request) {
        this.state = state;
        this.request = request;
        nowNanos = state.getNanos();
    }

    /** Returns the eviction of {@code victim} for a replica of {@code model}. */
    public static Action createEviction(Replica victim, ModelState model) {
        Eviction.Cause cause = victim.getModel() == model ? Eviction.Cause.REPLACED : Eviction.Cause.DISPLACED;
        return new Action.Evict(victim, cause, "for a replica of " + model.getName());
    }

    public void recordEviction(Replica victim) {
        evictionCounts.merge(victim.getModel(), 1, Integer::sum);
        standbyCounts.put(victim.getModel(), countStandby(victim.getModel()) - (victim.isStandby() ? 1 : 0));
    }

    private int countReplicas(ModelState model) {
        return state.getReplicas(model).size() - evictionCounts.getOrDefault(model, 0);
    }

    private int countStandby(ModelState model) {
        return standbyCounts.computeIfAbsent(model, _ -> state.countReplicas(model, Replica::isStandby));
    }

    /**
     * Returns null if the replica does not fit even after every permitted eviction. {@code suppliedSlots} is what the
     * requesting model has so far.
     */
    public @Nullable Selection selectVictims(Occupancy occupancy, double suppliedSlots) {
        return selectVictims(occupancy, suppliedSlots, List.of());
    }

    /** Also leaves capacity for {@code bookedLoads}, which the worker has yet to be assigned. */
    public @Nullable Selection selectVictims(
            Occupancy occupancy, double suppliedSlots, List<ReplicaVersion> bookedLoads) {
        WorkerSpec spec = occupancy.getWorker().getSpec();
        long missingBytes = request.version().getMemoryBytes() - spec.getMemoryBytes();
        int missingCount = 1 + bookedLoads.size() - spec.getMaxModels();
        for (ReplicaVersion booked : bookedLoads) {
            missingBytes += booked.getMemoryBytes();
        }

        Replica conflict = occupancy.findConflict(request.model().getName(), request.version());
        if (conflict != null && (conflict.getModel() != request.model() || !isEvictable(conflict))) {
            return null;
        }
        for (Replica replica : occupancy.getReplicas()) {
            missingBytes += replica == conflict ? 0 : replica.getMemoryBytes();
            missingCount += replica == conflict ? 0 : 1;
        }
        List<Victim> victims = new ArrayList<>(0);
        List<Replica> selected = new ArrayList<>(conflict == null ? List.of() : List.of(conflict));
        if (missingBytes > 0 || missingCount > 0 || !fitsCache(occupancy, selected, null)) {
            for (Replica replica : occupancy.getReplicas()) {
                if (replica != conflict && isEvictable(replica)) {
                    victims.add(new Victim(replica, computeCost(replica)));
                    missingBytes -= replica.getMemoryBytes();
                    missingCount--;
                }
            }
        }
        victims.sort(Comparator.comparingDouble(victim -> -victim.cost()));
        victims.forEach(victim -> selected.add(victim.replica()));
        if (missingBytes > 0 || missingCount > 0 || !fitsCache(occupancy, selected, null)) {
            return null;
        }
        // Keep the most valuable replicas that still fit.
        double cost = 0;
        double pressure = 0;
        for (Victim victim : victims) {
            Replica replica = victim.replica();
            if (missingCount < 0
                    && missingBytes + replica.getMemoryBytes() <= 0
                    && fitsCache(occupancy, selected, replica)) {
                selected.remove(replica);
                missingCount++;
                missingBytes += replica.getMemoryBytes();
            } else {
                cost += victim.cost();
                pressure += replica.isStandby() || hasSameName(replica) || yieldsToFirstReplica(replica)
                        ? 0
                        : computePressureAfterEviction(replica.getModel());
            }
        }
        ModelState model = request.model();
        boolean justified = request.isPinned()
                || pressure == 0
                || model.computePressure(model.getSlots().getBusySlots(), suppliedSlots)
                        > RESIDENCY.hysteresis() * pressure;
        return justified ? new Selection(selected, cost) : null;
    }

    /** Returns whether the requested artifact fits once all of {@code victims} but {@code retained} are evicted. */
    private boolean fitsCache(Occupancy occupancy, List<Replica> victims, @Nullable Replica retained) {
        return occupancy.fitsCache(
                request.model(), request.version(), replica -> replica == retained || !victims.contains(replica));
    }

    /** However few slots a model needs, its first replica comes before a further one of a lower priority. */
    private boolean yieldsToFirstReplica(Replica victim) {
        return !request.isCanary()
                && countReplicas(request.model()) == 0
                && evictionCounts.isEmpty()
                && countReplicas(victim.getModel()) > 1
                && victim.getModel().getPriorityRank() < request.model().getPriorityRank();
    }

    private double computePressureAfterEviction(ModelState model) {
        SlotEstimate slots = model.getSlots();
        return model.computePressure(slots.getBusySlots(), slots.getMeanReplicaSlots() * (countReplicas(model) - 1));
    }

    /** A held canary has the name of its model. */
    private boolean hasSameName(Replica replica) {
        return replica.getModel().getName().equals(request.model().getName());
    }

    private boolean isEvictable(Replica replica) {
        ModelState model = replica.getModel();
        if (replica.isProtected()) {
            return false;
        }
        if (hasSameName(replica) && request.isCanary() && replica.isInService() && !model.isHeldCanary()) {
            // A held canary is extra, so it takes only spare replicas. No canary takes the last one.
            return (replica.isStandby() || !request.model().isHeldCanary())
                    && state.countReplicas(model, other -> other.isInService() && other.isServing())
                                    - evictionCounts.getOrDefault(model, 0)
                            > 1;
        }
        if (hasSameName(replica) && !request.isCanary() && replica.isCanary()) {
            return request.isPinned()
                    || (!request.isStandby() && replica.isStandby() && model.isHeldCanary())
                    || (!request.isStandby()
                            && state.countReplicas(
                                            request.model(),
                                            other -> other.getVersion().equals(request.version())
                                                    && !state.mustMigrate(other))
                                    == 0);
        }
        if (model == request.model()) {
            // An unpinned replica gives way to a successor, unless a busy model would be left without any.
            return !request.isStandby()
                    && replica.isOutdated()
                    && !replica.getVersion().equals(request.version())
                    && (model.getSlots().getBusySlots() == 0 || countReplicas(model) > 1);
        }
        if (request.isOptional()) {
            return replica.isStandby()
                    && (countReplicas(model) > 1
                            || !model.getDemand().wasRequestedWithin(RESIDENCY.recentUseNanos(), nowNanos))
                    && ReplicaTargets.getStandbyRank(model, countStandby(model))
                            < (request.isStandby()
                                    ? ReplicaTargets.getStandbyRank(request.model(), countStandby(request.model()) + 1)
                                    : ReplicaTargets.FAILOVER_RANK);
        }
        return replica.isStandby()
                || request.isPinned()
                || (replica.isReady()
                        && !replica.isOnTrial()
                        && (model.getPriorityRank() <= request.model().getPriorityRank()
                                || model.isHeldCanary()
                                || countReplicas(model) > 1)
                        && nowNanos - replica.getReadyNanos()
                                >= Math.max(
                                        RESIDENCY.minResidencyNanos(),
                                        RESIDENCY.minResidencyLoadCount() * model.getLoadNanos()));
    }

    /** The cost rises with the requests that would miss the replica. */
    private double computeCost(Replica replica) {
        ModelState model = replica.getModel();
        int count = countReplicas(model);
        if (!replica.isStandby()) {
            double slots = model.getSlots().getMeanReplicaSlots();
            double missedSlots = Math.clamp(model.getSlots().getRequiredSlots() - slots * (count - 1), 0, slots);
            return COSTS.elasticVictim() + COSTS.missedSlot() * (1 + model.getPriorityRank()) * missedSlots;
        }
        double requestCount = model.getDemand().countRecentRequests(nowNanos);
        return count > 1 ? 0 : COSTS.popularVictim() * requestCount / (DEMAND.popularRequestCount() + requestCount);
    }
}
