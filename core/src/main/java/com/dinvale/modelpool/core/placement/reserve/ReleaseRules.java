package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.rules.DemandRules;
import com.dinvale.modelpool.core.placement.rules.Rule;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Releases pinned replicas and reserved slots, but only those without which the reserve is still satisfied. */
final class ReleaseRules {
    /** In the order in which they apply. */
    static final List<Rule> RULES =
            List.of(ReleaseRules::evictUnroutable, ReleaseRules::releaseConvertedSlots, ReleaseRules::transferReserves);

    /** These follow {@link #RULES}, except while the model has a pending move. */
    static final List<Rule> SURPLUS_RULES =
            List.of(ReleaseRules::releaseSurplusReplicas, ReleaseRules::cancelSurplusLoads, ReleaseRules::trimSlots);

    private ReleaseRules() {}

    private static boolean isReplaced(ClusterState state, Replica replica) {
        return state.mustMigrate(replica)
                || (replica.isOutdated() && !replica.getModel().getRollout().isInCanaryStage());
    }

    private static @Nullable Replica findSuccessor(ClusterState state, Replica replica) {
        return !replica.isOutdated()
                ? null
                : state.getOccupancy(replica.getWorker())
                        .findReplica(
                                replica.getModel().getName(),
                                other -> other.getModel() == replica.getModel()
                                        && other.isPinned()
                                        && !other.isOutdated());
    }

    /** Evicts the versions that are not in service, and canaries that must move; pinned ones only from a satisfied reserve. */
    private static List<Action> evictUnroutable(ClusterState state, ModelState model) {
        return state
                .selectReplicas(
                        model,
                        replica -> !model.isHeldCanary()
                                && !replica.isInService()
                                && (!replica.isInCanaryStage() || state.mustMigrate(replica))
                                && (!replica.isProtected()
                                        || state.isReserveSatisfied(model, ReleaseRules::isConfirmed))
                                && replica.getWorker().isAssignable())
                .stream()
                .<Action>map(
                        replica -> new Action.Evict(replica, Eviction.Cause.REPLACED, "its version is not in service"))
                .toList();
    }

    /** A worker's reports are not applied while it has an assignment to confirm, so its replica may be gone. */
    private static boolean isConfirmed(Replica replica) {
        return replica.isServing()
                && replica.getWorker().isAssignable()
                && !replica.getWorker().isAwaitingReport();
    }

    /**
     * After a change of priority, a reserve of the other kind is released and then planned again. So are, after a change of
     * threads, the exclusive slots beyond a multiple of them.
     */
    private static List<Action> releaseConvertedSlots(ClusterState state, ModelState model) {
        return state
                .selectReplicas(
                        model,
                        replica -> replica.getReservedSlots() > replica.getUsableReserve()
                                && replica.getWorker().isAssignable())
                .stream()
                .<Action>map(
                        replica -> new Action.Assign(replica, replica.getReplicaClass(), replica.getUsableReserve()))
                .toList();
    }

    /** A successor on its predecessor's worker inherits the reserve in the assignment that releases the predecessor. */
    private static List<Action> transferReserves(ClusterState state, ModelState model) {
        Map<Replica, Double> slotsBySuccessor = new LinkedHashMap<>();
        List<Action> actions = new ArrayList<>();
        for (Replica replica : state.selectReplicas(model, Replica::isPinned)) {
            Replica successor = findSuccessor(state, replica);
            if (successor != null
                    && successor.isEstablished(state.getNanos())
                    && replica.getWorker().isAssignable()) {
                actions.addAll(DemandRules.releaseReplaced(
                        state, replica, "by " + successor.getDigest() + " on the same worker"));
                slotsBySuccessor.merge(successor, replica.getReservedSlots(), Double::sum);
            }
        }
        slotsBySuccessor.forEach((successor, slots) ->
                actions.add(new Action.Assign(successor, ReplicaClass.PINNED, successor.getReservedSlots() + slots)));
        return actions;
    }

    /** Evicts or demotes the pinned replicas without which the established ones still satisfy the reserve. */
    private static List<Action> releaseSurplusReplicas(ClusterState state, ModelState model) {
        // A successor that waits beside its predecessor does not replace any other replica.
        List<Replica> established = state.selectReplicas(
                model,
                replica -> replica.isPinned()
                        && replica.isEstablished(state.getNanos())
                        && (replica.isOutdated() || state.findPinnedSibling(replica) == null));
        int count = established.size();
        if (count <= model.getReserveReplicas()) {
            return List.of();
        }
        double slots = Replica.sumReservedSlots(established);
        boolean replacing = established.stream().anyMatch(replica -> isReplaced(state, replica));
        // Gateways may still have ejected a worker that has just returned, so its replicas go first.
        established.sort(Comparator.comparing((Replica replica) -> !state.mustMigrate(replica))
                .thenComparing(replica -> replica.getReservedSlots() > 0)
                .thenComparingLong(replica -> -replica.getWorker().getResponsiveSinceNanos()));
        List<Action> actions = new ArrayList<>();
        for (Replica replica : established) {
            if (count > model.getReserveReplicas()
                    && slots - replica.getReservedSlots() >= Math.min(slots, model.getReserveSlots()) - SLOT_TOLERANCE
                    && replica.getWorker().isAssignable()
                    && replacing == isReplaced(state, replica)
                    && (findSuccessor(state, replica) == null || state.mustMigrate(replica))) {
                count--;
                slots -= replica.getReservedSlots();
                String message = state.mustMigrate(replica)
                        ? "by a replica on another worker"
                        : "by " + model.getRollout().getTargetVersion().getDigest();
                actions.addAll(
                        replacing
                                ? DemandRules.releaseReplaced(state, replica, message)
                                : List.of(new Action.Assign(replica, ReplicaClass.ELASTIC, 0)));
            }
        }
        return actions;
    }

    /**
     * Cancels loads that the reserve no longer needs, such as those for a worker that has since returned. Such a replica
     * may be ready already, with its report under way, so the ready ones must satisfy the reserve without it.
     */
    private static List<Action> cancelSurplusLoads(ClusterState state, ModelState model) {
        List<Replica> loading = state.selectReplicas(
                model,
                replica -> replica.isPinned()
                        && !replica.isReady()
                        && replica.getWorker().isAssignable());
        if (loading.isEmpty() || !state.isReserveSatisfied(model, Replica::isServing)) {
            return List.of();
        }
        boolean surplus = state.isReserveSatisfied(
                model, replica -> replica.isServing() && !state.mustMigrate(replica) && !replica.isOutdated());
        // While a larger version rolls out, a replica that must move is replaced by one of the outdated version.
        boolean moving =
                !state.isReserveSatisfied(model, replica -> replica.isServing() && !state.mustMigrate(replica));
        return loading.stream()
                .filter(replica -> surplus || (moving ? state.mustMigrate(replica) : isReplaced(state, replica)))
                .<Action>map(replica ->
                        new Action.Evict(replica, Eviction.Cause.SCALED_IN, "the reserve does not need this load"))
                .toList();
    }

    /** Releases the slots that the ready replicas hold beyond the reserve, taking from the largest holders. */
    private static List<Action> trimSlots(ClusterState state, ModelState model) {
        List<Replica> holders = state.selectReplicas(
                model,
                replica -> replica.getReservedSlots() > 0
                        && replica.isServing()
                        && replica.isInService()
                        && replica.getWorker().isAssignable());
        double excess = Replica.sumReservedSlots(holders) - model.getReserveSlots();
        if (excess <= SLOT_TOLERANCE || isReleasePending(state, model)) {
            return List.of();
        }
        holders.sort(Comparator.comparingDouble(replica -> -replica.getReservedSlots()));
        double evenSlots = model.getEvenReserveSlots();
        double[] floors = model.isCritical()
                ? new double[] {
                    model.getShape().roundUpSlots(evenSlots), model.getShape().roundDownSlots(evenSlots), 0
                }
                : new double[] {evenSlots, 0};
        Map<Replica, Double> slotsByReplica = new LinkedHashMap<>();
        for (double floor : floors) {
            for (Replica replica : floor == 0 ? holders.reversed() : holders) {
                double slots = slotsByReplica.getOrDefault(replica, replica.getReservedSlots());
                double removed = Math.min(excess, slots - floor);
                if (removed > SLOT_TOLERANCE) {
                    slotsByReplica.put(replica, slots - removed);
                    excess -= removed;
                }
            }
        }
        return assignSlots(slotsByReplica);
    }

    private static boolean isReleasePending(ClusterState state, ModelState model) {
        List<Replica> pinned = state.selectReplicas(model, Replica::isPinned);
        return pinned.size() > model.getReserveReplicas()
                && pinned.stream()
                        .anyMatch(replica -> state.mustMigrate(replica)
                                || replica.isOutdated()
                                || !replica.isEstablished(state.getNanos()));
    }

    private static List<Action> assignSlots(Map<Replica, Double> slotsByReplica) {
        List<Action> actions = new ArrayList<>();
        slotsByReplica.forEach(
                (replica, slots) -> actions.add(new Action.Assign(replica, replica.getReplicaClass(), slots)));
        return actions;
    }
}
