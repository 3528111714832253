package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.PlacementThresholds;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Rollout;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.SlotEstimate;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Matches elastic replicas to demand: out at once, in slowly. It also replaces unpinned replicas that must go. */
public final class DemandRules {
    /** The rules that precede the estimate of the supply, in order. */
    public static final List<Rule> REPLACEMENT_RULES = List.of(
            DemandRules::loadCanary,
            DemandRules::evictExcess,
            DemandRules::retireObsolete,
            DemandRules::replaceRetiring,
            DemandRules::loadForCutOffGateway);

    private DemandRules() {}

    /** Returns whether the model lacks slots, and may search for more replicas now. */
    public static boolean canGrow(ModelState model, long nowNanos) {
        return model.getSlots().isBelowTarget()
                && model.hasTarget()
                && !model.isSearchDelayed(Purpose.DEMAND, nowNanos)
                && !model.isDemandRefused(nowNanos);
    }

    /** Returns the models that can grow, by priority and then by need. {@link ColdStartRules} loads first replicas. */
    public static List<ModelState> listGrowingModels(ClusterState state) {
        long nowNanos = state.getNanos();
        // A model that lacks slots for many requests a second goes first, because each of its loads serves them all.
        ToDoubleFunction<ModelState> unservedRate = model -> {
            SlotEstimate slots = model.getSlots();
            double rate = slots.getRate() * (1 - slots.getSuppliedSlots() / slots.getRequiredSlots());
            return rate < DEMAND.urgentRate() ? 0 : rate;
        };
        ToDoubleFunction<ModelState> need = model -> model.computePressure(
                model.getSlots().getBusySlots(), model.getSlots().getSuppliedSlots());
        return state.getDirtyModels().stream()
                .filter(model -> canGrow(model, nowNanos) && !ColdStartRules.isCold(state, model))
                .sorted(Comparator.comparingInt(ModelState::getPriorityRank)
                        .thenComparingDouble(unservedRate)
                        .thenComparing(model -> state.getReplicas(model).isEmpty())
                        .thenComparingDouble(need)
                        .reversed())
                .toList();
    }

    /** Raises standby replicas to elastic ones, and then loads more. */
    public static List<Action> scaleOut(ClusterState state, ModelState model) {
        Shortfall shortfall = new Shortfall(
                0, model.getSlots().getRequiredSlots() - model.getSlots().getSuppliedSlots());
        ReplicaRequest request = new ReplicaRequest(model, ReplicaClass.ELASTIC, Purpose.DEMAND);
        int loadLimit = model.getMaxReplicas()
                - state.countReplicas(model, replica -> !replica.isRetiring() && !replica.isInCanaryStage());
        // Promotions need no scan of the workers, and most requests for an idle model need only one.
        WorkerSearch search = new WorkerSearch(state, request, 0);
        boolean covered = search.placeReplicas(shortfall, Integer.MAX_VALUE).isCovered();
        if (!covered && loadLimit > 0) {
            search = new WorkerSearch(state, request, loadLimit, createCpuFilter(state, model));
            covered = search.placeReplicas(shortfall, Integer.MAX_VALUE).isCovered();
        }
        return search.finishSearch(covered);
    }

    /** Once the demand is covered, gives each zone the slots for its own requests, from spare capacity only. */
    public static List<Action> localizeDemand(ClusterState state, ModelState model) {
        if (model.getSlots().getBusySlots() < DEMAND.minSlots()
                || model.getSlots().isBelowTarget()
                || model.isHeldCanary()
                || model.getRollout().isReplacing()
                || model.isSearchDelayed(Purpose.LOCALITY, state.getNanos())) {
            return List.of();
        }
        ZoneSupply zones = new ZoneSupply(state, model);
        ReplicaRequest request = new ReplicaRequest(model, ReplicaClass.ELASTIC, Purpose.LOCALITY);
        PendingCause cause = PendingCause.NONE;
        for (String zone : zones.getRequestingZones()) {
            Shortfall shortfall = new Shortfall(0, zones.computeMissingSlots(zone));
            if (!shortfall.isCovered()) {
                WorkerSearch search = new WorkerSearch(
                        state,
                        request,
                        Math.max(
                                0,
                                model.getMaxReplicas()
                                        - state.getReplicas(model).size()),
                        worker -> worker.getSpec().getZone().equals(zone));
                search.placeReplicas(shortfall, Integer.MAX_VALUE);
                if (!search.getActions().isEmpty()) {
                    // The next search must see these actions, and they make the model due in the next round.
                    return search.getActions();
                }
                cause = PendingCause.NO_CAPACITY;
            }
        }
        return List.of(new Action.SetPendingCause(model, Purpose.LOCALITY, cause));
    }

    /** Where the model's requests already wait for a CPU, a further replica adds no capacity, and its load takes some. */
    private static Predicate<WorkerState> createCpuFilter(ClusterState state, ModelState model) {
        if (!model.getSlots().isCpuLimited(state.getNanos())) {
            return _ -> true;
        }
        // A worker without requests reports no shortage, so the model's other workers on its machine decide too.
        Map<String, Integer> majorities = new HashMap<>();
        for (Replica replica : state.selectReplicas(model, Replica::isReady)) {
            majorities.merge(
                    replica.getWorker().getMachineId(), replica.getWorker().isShortOfCpu() ? 1 : -1, Integer::sum);
        }
        return worker -> majorities.isEmpty()
                || (!worker.isShortOfCpu() && majorities.getOrDefault(worker.getMachineId(), 0) <= 0);
    }

    /** Demotes the replicas that the recent peak did not need. They stay loaded until they are displaced. */
    public static List<Action> scaleIn(ClusterState state, ModelState model) {
        SlotEstimate estimate = model.getSlots();
        if (estimate.isBelowTarget()) {
            return List.of();
        }
        List<Action> actions = new ArrayList<>(WorkerSearch.clearPendingCause(model, Purpose.DEMAND));
        if (state.isDemandUnknown() || state.getLateWorkers().getTotals(model).slotCount() > 0) {
            return actions;
        }
        double retainedSlots = DEMAND.scaleMargin() * estimate.getPeakRequiredSlots();
        double slots = estimate.getSuppliedSlots();
        // A new leader has no peak yet, and a load that requests wait for must not be displaced by the next one.
        List<Replica> elastic = state.selectReplicas(
                model,
                replica -> replica.getReplicaClass() == ReplicaClass.ELASTIC
                        && !replica.isRetiring()
                        && !state.getStartingReplicas().contains(replica)
                        && replica.getWorker().isAssignable()
                        && (model.isHeldCanary() || !replica.isCanary())
                        && (retainedSlots == 0
                                || (replica.isReady()
                                        && state.getNanos() - replica.getReadyNanos() >= DEMAND.idleNanos())));
        if (elastic.isEmpty()) {
            return actions;
        }
        elastic.sort(Comparator.comparingDouble(state::estimateSlots));
        ZoneSupply zones = new ZoneSupply(state, model);
        for (Replica replica : elastic) {
            double replicaSlots = state.estimateSlots(replica);
            if ((retainedSlots == 0 || slots - replicaSlots >= retainedSlots)
                    && zones.canSpare(replica.getWorker(), replicaSlots)) {
                slots -= replicaSlots;
                zones.addSlots(replica.getWorker(), -replicaSlots);
                actions.add(new Action.Assign(replica, ReplicaClass.STANDBY, 0));
            }
        }
        return actions;
    }

    /** A model without a reserve proves a new version, or returns to an earlier one, on one elastic replica. */
    private static List<Action> loadCanary(ClusterState state, ModelState model) {
        if (model.getReserveReplicas() > 0 || model.isSearchDelayed(Purpose.ROLLOUT, state.getNanos())) {
            return List.of();
        }
        Rollout rollout = model.getRollout();
        if (!rollout.isReplacing() || state.countReplicas(model, replica -> !replica.isOutdated()) > 0) {
            return WorkerSearch.clearPendingCause(model, Purpose.ROLLOUT);
        }
        WorkerSearch search = new WorkerSearch(
                state, new ReplicaRequest(model, rollout.getTargetVersion(), ReplicaClass.ELASTIC, Purpose.ROLLOUT), 1);
        return search.finishSearch(search.placeReplicas(new Shortfall(1, 0), 1).isCovered());
    }

    /** Loads a replica for a gateway that has requests for the model, but no link to a worker with one. */
    private static List<Action> loadForCutOffGateway(ClusterState state, ModelState model) {
        List<Replica> replicas = state.selectReplicas(model, replica -> replica.isInService() && !replica.isRetiring());
        if (replicas.isEmpty() || replicas.size() >= model.getMaxReplicas()) {
            return List.of();
        }
        for (String gatewayId : replicas.getFirst().getWorker().getCutOffGateways()) {
            Predicate<WorkerState> reachable = worker -> worker.isReachableFrom(gatewayId);
            if (model.getDemand().isRequestedAt(gatewayId, state.getNanos())
                    && !state.isGatewayIsolated(gatewayId)
                    && replicas.stream()
                            .allMatch(replica ->
                                    replica.getWorker().getCutOffGateways().contains(gatewayId))) {
                WorkerSearch search = new WorkerSearch(
                        state, new ReplicaRequest(model, ReplicaClass.ELASTIC, Purpose.DEMAND), 1, reachable);
                search.placeReplicas(new Shortfall(1, 0), 1);
                if (!search.getActions().isEmpty()) {
                    return search.getActions();
                }
            }
        }
        return List.of();
    }

    /** While the reported demand may ask for fewer replicas than are in use, loads one successor for each retiring one. */
    private static List<Action> replaceRetiring(ClusterState state, ModelState model) {
        if (!state.isDemandUnknown()) {
            return List.of();
        }
        long nowNanos = state.getNanos();
        LongSummaryStatistics retiring =
                state.selectReplicas(model, replica -> replica.isRetiring() && !replica.isPinned()).stream()
                        .mapToLong(replica -> nowNanos - replica.getRetiringSinceNanos())
                        .summaryStatistics();
        if (retiring.getCount() == 0 || !model.hasTarget()) {
            return List.of();
        }
        List<Replica> retained =
                state.selectReplicas(model, replica -> !replica.isRetiring() && !replica.isInCanaryStage());
        long successorCount = retained.stream()
                .filter(replica -> nowNanos - replica.getCreatedNanos() <= retiring.getMax())
                .count();
        int count = (int) Math.min(retiring.getCount() - successorCount, model.getMaxReplicas() - retained.size());
        if (count <= 0) {
            return List.of();
        }
        WorkerSearch search =
                new WorkerSearch(state, new ReplicaRequest(model, ReplicaClass.ELASTIC, Purpose.DEMAND), count);
        search.placeReplicas(new Shortfall(count, 0), count);
        return search.getActions();
    }

    private static List<Action> evictExcess(ClusterState state, ModelState model) {
        if (state.getReplicas(model).size() <= model.getMaxReplicas()
                || model.getRollout().isInCanaryStage()) {
            return List.of();
        }
        int count = state.countReplicas(
                model, replica -> replica.isServing() && !state.mustMigrate(replica) && !replica.isOutdated());
        return state
                .selectReplicas(
                        model,
                        replica -> !replica.isPinned() && replica.getWorker().isAssignable())
                .stream()
                .sorted(Comparator.comparing(replica -> !replica.isStandby()))
                .limit(Math.max(0, count - model.getMaxReplicas()))
                .<Action>map(replica -> new Action.Evict(
                        replica, Eviction.Cause.SCALED_IN, "max_replicas is " + model.getMaxReplicas()))
                .toList();
    }

    /** Evicts a replica that has a successor, or keeps it in free memory while its rollout may halt. */
    public static List<Action> releaseReplaced(ClusterState state, Replica replica, String message) {
        if (!replica.isRetainedForHalt()
                || state.isMisplaced(replica)
                || replica.getWorker().isImpaired()
                || state.isDemandUnknown()) {
            return List.of(new Action.Evict(replica, Eviction.Cause.REPLACED, message));
        }
        return replica.isHaltStandby()
                ? List.of()
                : List.of(new Action.Assign(replica, ReplicaClass.STANDBY, 0), new Action.Retire(replica, true));
    }

    /** Replaces unpinned replicas that are outdated or on a worker that they must leave. */
    private static List<Action> retireObsolete(ClusterState state, ModelState model) {
        boolean demandUnknown = state.isDemandUnknown();
        Rollout.Phase phase = model.getRollout().getPhase();
        List<Replica> obsolete = state.selectReplicas(
                model,
                replica -> !replica.isPinned()
                        && (state.mustMigrate(replica)
                                || (!model.getRollout().isInCanaryStage() && replica.isOutdated())));
        if (obsolete.isEmpty()) {
            return List.of();
        }
        long nowNanos = state.getNanos();
        boolean halted = phase == Rollout.Phase.HALTED;
        List<Replica> replicas = state.getReplicas(model);
        // In a full pool a successor evicts its predecessor, so the loading ones count toward the batch too.
        double batchSize = Math.ceil(ROLLOUT.unpinnedBatchShare() * replicas.size() - SLOT_TOLERANCE)
                - state.countReplicas(
                        model,
                        replica -> (replica.isRetiring() && !replica.isHaltStandby())
                                || !(replica.isReady() || replica.isStandby()));
        boolean successorsPending = model.isFailingToLoad(nowNanos)
                || model.getPendingCause(Purpose.DEMAND) == PendingCause.DEFERRED
                || replicas.stream()
                        .anyMatch(replica -> !replica.isRetiring()
                                && !replica.isStandby()
                                && !replica.isCanary()
                                && replica.getWorker().isResponsive()
                                && !replica.isEstablished(nowNanos));
        boolean otherServes = replicas.stream()
                .anyMatch(replica -> replica.isServing()
                        && !replica.isInCanaryStage()
                        && !state.mustMigrate(replica)
                        && !(halted && replica.isOutdated()));
        boolean currentServes = demandUnknown
                && replicas.stream()
                        .anyMatch(replica -> replica.isServing()
                                && replica.isInService()
                                && !state.mustMigrate(replica)
                                && !obsolete.contains(replica));
        // By then, every replica that a successor could displace has had its minimum residency.
        boolean lacksCapacity = model.getPendingCause(Purpose.DEMAND) == PendingCause.NO_CAPACITY
                && model.getPendingNanos(Purpose.DEMAND, nowNanos) > PlacementThresholds.RESIDENCY.minResidencyNanos();
        List<Action> actions = new ArrayList<>();
        for (Replica replica : obsolete) {
            boolean unneeded = !replica.isReady()
                    || (model.getSlots().getBusySlots() == 0
                            && (!demandUnknown || (replica.isStandby() && currentServes)))
                    || (halted && otherServes && replica.isOutdated());
            // Without a successor, the last replica of a busy model stays, unless it holds the memory that its
            // successor needs, or a drain would never end.
            boolean replaced = replica.isRetiring()
                    && !successorsPending
                    && nowNanos - replica.getRetiringSinceNanos() > WORK.retryNanos() + 2 * WORK.roundNanos()
                    && (otherServes
                            || replica.isOutdated()
                            || (replica.getWorker().isCordoned() && lacksCapacity)
                            || state.getOccupancy(replica.getWorker()).getSharedSlots() <= 0);
            // An impaired worker's replica still adds capacity, so it stays while no other worker has capacity.
            if (replica.isRetiring()
                    && replica.isReady()
                    && !replica.isOutdated()
                    && !state.isMisplaced(replica)
                    && model.getSlots().isBelowTarget()) {
                if (!replica.getWorker().isImpaired()) {
                    actions.add(new Action.Retire(replica, false));
                }
            } else if ((unneeded || replaced) && replica.getWorker().isAssignable()) {
                String message = replica.isOutdated()
                        ? "its version is outdated or has failed"
                        : "its worker has no slot for it or is being emptied";
                actions.addAll(
                        unneeded
                                ? List.of(new Action.Evict(replica, Eviction.Cause.REPLACED, message))
                                : releaseReplaced(state, replica, message));
            } else if (!replica.isRetiring() && (state.mustMigrate(replica) || halted || batchSize-- > 0)) {
                actions.add(new Action.Retire(replica, true));
            }
        }
        return actions;
    }
}
