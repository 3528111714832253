package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.COSTS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.RESIDENCY;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.ReuseHistory;
import com.dinvale.modelpool.core.placement.state.SlotEstimate;
import com.dinvale.modelpool.core.policy.Footprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Chooses the replicas to evict for the loads of one search. It never chooses a pinned one. */
public final class VictimSelector {
    /** The replicas to evict, and the cost of losing them. */
    public record Selection(List<Replica> replicas, double cost) {}

    /** From the first to be evicted to the last. */
    private enum Kind {
        STANDBY,
        /** The only replica of a model whose session has ended. */
        IDLE,
        /** The only replica of a model that has few requests, or has paused for longer than it takes to load. */
        RARE,
        BUSY
    }

    /** {@code value} is the load time per second that the replica saves, or the cost of a busy one. {@code rank} orders one kind. */
    private record Victim(Replica replica, Kind kind, double value, double rank) {}

    /** Costs follow the logarithm of a value over this many doublings, up to a value of 1. */
    private static final double VALUE_DOUBLING_COUNT = 20;

    private static final Comparator<Victim> EVICTION_ORDER =
            Comparator.comparing(Victim::kind).thenComparingDouble(Victim::rank);

    private final ClusterState state;
    private final ReplicaRequest request;
    private final long nowNanos;
    /** The victims of this search, which the state still has. */
    private final Map<ModelState, Integer> evictionCounts = new HashMap<>();

    private final Map<ModelState, Integer> standbyCounts = new HashMap<>();

    /** The most recent requests of a model that counts as rare beside the requesting one. */
    private final double maxRareCount;

    private int recentlyLoadedCount;
    private boolean idleExpected;

    public VictimSelector(ClusterState state, ReplicaRequest request) {
        this.state = state;
        this.request = request;
        nowNanos = state.getNanos();
        maxRareCount =
                RESIDENCY.hysteresis() * Math.max(1, request.model().getDemand().countRecentRequests(nowNanos));
    }

    /** Returns how many of the replicas so far can be evicted once they have answered the requests that loaded them. */
    int getRecentlyLoadedCount() {
        return recentlyLoadedCount;
    }

    /** Returns whether a replica so far may become evictable while the requests of a cold start can wait. */
    boolean isVictimExpected() {
        return recentlyLoadedCount > 0 || idleExpected;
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
        Footprint excess =
                occupancy.computeExcess().plus(request.model().getFootprint(request.version(), occupancy.getWorker()));
        for (ReplicaVersion booked : bookedLoads) {
            excess = excess.plus(Footprint.ofReplica(booked.getMemoryBytes(), false));
        }
        Replica conflict = occupancy.findConflict(request.model().getName(), request.version());
        // A held canary may have the stable version, and must not keep the reserve off its worker.
        if (conflict != null
                && ((conflict.getModel() != request.model() && !request.isPinned())
                        || classifyVictim(conflict) == null)) {
            return null;
        }
        List<Replica> selected = new ArrayList<>(conflict == null ? List.of() : List.of(conflict));
        excess = conflict == null ? excess : excess.minus(conflict.getFootprint());
        if (!excess.isPositive() && fitsCache(occupancy, selected, null)) {
            return new Selection(selected, 0);
        }
        PriorityQueue<Victim> candidates = listCandidates(occupancy, conflict, excess);
        List<Victim> victims = new ArrayList<>();
        while (excess.isPositive() || !fitsCache(occupancy, selected, null)) {
            Victim victim = candidates.poll();
            if (victim == null) {
                return null;
            }
            victims.add(victim);
            selected.add(victim.replica());
            excess = excess.minus(victim.replica().getFootprint());
        }
        // Keep the most valuable replicas that still fit.
        double cost = 0;
        double pressure = 0;
        for (Victim victim : victims.reversed()) {
            Replica replica = victim.replica();
            Footprint withReplica = excess.plus(replica.getFootprint());
            if (!withReplica.isPositive() && fitsCache(occupancy, selected, replica)) {
                selected.remove(replica);
                excess = withReplica;
            } else {
                cost += computeCost(victim);
                pressure += victim.kind() != Kind.BUSY || hasSameName(replica) || yieldsToFirstReplica(replica)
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

    /** Returns the evictable replicas that reduce {@code excess}, or a sample of the standby and idle ones among them that covers it. */
    private PriorityQueue<Victim> listCandidates(Occupancy occupancy, @Nullable Replica conflict, Footprint excess) {
        PriorityQueue<Victim> candidates = new PriorityQueue<>(EVICTION_ORDER);
        List<Replica> replicas = occupancy.getReplicas();
        boolean cacheLimited = occupancy.getWorker().getSpec().getMaxArtifactBytes() > 0;
        Footprint uncovered = excess;
        int unusedCount = 0;
        int offset = request.model().getName().hashCode();
        for (int index = 0; index < replicas.size(); index++) {
            Replica replica = WorkerSampler.selectScattered(replicas, offset, index);
            boolean useful = cacheLimited
                    || excess.memoryBytes() > 0
                    || (replica.isShared() ? excess.sharedCount() : excess.processCount()) > 0;
            Kind kind = replica == conflict || !useful ? null : classifyVictim(replica);
            if (kind == null) {
                continue;
            }
            double value = kind == Kind.BUSY ? computeBusyCost(replica) : estimateValue(replica.getModel());
            boolean bySize = kind != Kind.BUSY && excess.memoryBytes() > 0;
            candidates.add(new Victim(replica, kind, value, bySize ? value / replica.getMemoryBytes() : value));
            if (kind.compareTo(Kind.IDLE) <= 0 && !cacheLimited) {
                uncovered = uncovered.minus(replica.getFootprint());
                if (++unusedCount >= WORK.victimSampleSize() && !uncovered.isPositive()) {
                    break;
                }
            }
        }
        return candidates;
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

    /** Returns null if the replica must stay. */
    private @Nullable Kind classifyVictim(Replica replica) {
        if (replica.isProtected()) {
            return null;
        }
        if (replica.isStandby()) {
            return isEvictable(replica) ? Kind.STANDBY : null;
        }
        Kind kind = request.isOptional() || hasSameName(replica) ? null : classifyElastic(replica);
        boolean evictsBusy = request.coldStart() == null || request.coldStart().evictsBusyReplicas();
        return kind == null && (evictsBusy || hasSameName(replica)) && isEvictable(replica) ? Kind.BUSY : kind;
    }

    /** Returns null unless the replica is idle or rare. It notes one that will be so in time for a cold start. */
    private @Nullable Kind classifyElastic(Replica replica) {
        ModelState model = replica.getModel();
        if (model.isCritical()
                || model.isHeldCanary()
                || state.isDemandUnknown()
                || model.getRollout().isReplacing()
                || model.getRollout().needsStableReplica()
                || state.getReplicas(model).size() > 1) {
            return null;
        }
        ReuseHistory reuse = model.getDemand().getReuse();
        long readyAgeNanos = replica.isReady() ? nowNanos - replica.getReadyNanos() : 0;
        long silentNanos = Math.min(readyAgeNanos, nowNanos - reuse.getLastRequestNanos());
        // By then the gateways have sent the requests that waited for the load, and would have reported further ones.
        long quietNanos = LIVENESS.propagationNanos() + model.getSlots().getServiceNanos();
        long idleNanos = Math.max(quietNanos, reuse.getSessionTimeoutNanos());
        // The next request of a model that loads for longer than its deadline would fail, so its replica stays.
        boolean reloadable = state.estimateLoadNanos(model) < model.getPolicy().getDeadlineNanos();
        if (reloadable && silentNanos >= idleNanos) {
            return Kind.IDLE;
        }
        double requestCount = model.getDemand().countRecentRequests(nowNanos);
        if (requestCount <= RESIDENCY.hysteresis() && !request.model().hasLightDemand()) {
            return Kind.RARE;
        }
        ReplicaRequest.ColdStart coldStart = request.coldStart();
        if (coldStart == null || !reloadable) {
            return null;
        }
        boolean yields = (requestCount <= maxRareCount || coldStart.evictsBusyReplicas())
                && model.getPriorityRank() <= request.model().getPriorityRank();
        // Models that would each miss a request during their own reload gain nothing by taking turns.
        long pauseNanos = Math.max(quietNanos, state.estimateLoadNanos(model));
        if (yields && silentNanos >= pauseNanos) {
            return Kind.RARE;
        }
        recentlyLoadedCount += requestCount <= RESIDENCY.hysteresis() && readyAgeNanos < 2 * quietNanos ? 1 : 0;
        idleExpected |= replica.isReady()
                && reuse.getLastRequestNanos() - coldStart.sinceNanos() < DEMAND.windowNanos()
                && (yields ? Math.min(pauseNanos, idleNanos) : idleNanos) - silentNanos
                        <= coldStart.limitNanos() - nowNanos;
        return null;
    }

    private boolean isEvictable(Replica replica) {
        ModelState model = replica.getModel();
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
            // An unpinned replica is preempted by a successor, unless a busy model would be left without any.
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
                        && !replica.isInCanaryStage()
                        && (model.getPriorityRank() <= request.model().getPriorityRank()
                                || model.isHeldCanary()
                                || countReplicas(model) > 1)
                        && nowNanos - replica.getReadyNanos()
                                >= Math.max(
                                        RESIDENCY.minResidencyNanos(),
                                        RESIDENCY.minResidencyLoadCount() * model.getLoadNanos()));
    }

    /** The cost rises with the requests that would miss the replica. */
    private double computeBusyCost(Replica replica) {
        ModelState model = replica.getModel();
        double slots = model.getSlots().getMeanReplicaSlots();
        double missedSlots =
                Math.clamp(model.getSlots().getRequiredSlots() - slots * (countReplicas(model) - 1), 0, slots);
        return COSTS.elasticVictim() + COSTS.missedSlot() * (1 + model.getPriorityRank()) * missedSlots;
    }

    private double estimateValue(ModelState model) {
        return countReplicas(model) > 1
                ? 0
                : model.getDemand().getReuse().estimateReuseRate(nowNanos)
                        * (state.estimateLoadNanos(model) + RESIDENCY.missNanos())
                        / SECOND;
    }

    private static double computeCost(Victim victim) {
        double share = Math.clamp(1 + StrictMath.log(victim.value()) / StrictMath.log(2) / VALUE_DOUBLING_COUNT, 0, 1);
        return switch (victim.kind()) {
            case STANDBY -> COSTS.popularVictim() * share;
            case IDLE -> COSTS.popularVictim() + (COSTS.elasticVictim() - COSTS.popularVictim()) * share;
            case RARE -> COSTS.elasticVictim();
            case BUSY -> victim.value();
        };
    }
}
