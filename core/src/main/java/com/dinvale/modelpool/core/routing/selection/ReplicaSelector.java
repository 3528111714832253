package com.dinvale.modelpool.core.routing.selection;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.routing.overload.CpuClaim;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import com.dinvale.modelpool.core.routing.state.VersionRoles;
import com.dinvale.modelpool.core.routing.state.VersionRoles.Role;
import com.dinvale.modelpool.core.tenant.RequestRank;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One model's ready replicas: which of them are routable, and which one gets the next attempt. */
public final class ReplicaSelector {
    /** The replicas of one version that are ready and not ejected. All serving versions have one strategy. */
    private static final class Group {
        final ReplicaVersion version;
        final Role role;
        /** Whether a rollout or a held canary is judged by the outcomes of its attempts. */
        final boolean unproven;

        final DispatchStrategy strategy;
        final IndexedSet<Replica> replicas = new IndexedSet<>();
        int slotCount;
        int inFlightCount;
        boolean offered;

        Group(ReplicaVersion version, Role role, boolean unproven, DispatchStrategy strategy) {
            this.version = version;
            this.role = role;
            this.unproven = unproven;
            this.strategy = strategy;
        }
    }

    private final ModelContext model;
    private final Map<ReplicaVersion, Group> groups = new LinkedHashMap<>();
    private final SequencedSet<Replica> ejectedReplicas = new LinkedHashSet<>();
    private DispatchStrategy strategy;
    private int servingCount;
    private final SlotForecast forecast = new SlotForecast();

    public ReplicaSelector(ModelContext model) {
        this.model = model;
        strategy = createStrategy();
    }

    /** Must follow a change of the gateways or the model's priority. */
    public void resetStrategies() {
        strategy = createStrategy();
        regroupReplicas(_ -> true);
    }

    /** Must follow a change of the model's policy or routing. */
    public void updateRoles() {
        VersionRoles roles = model.getRoles();
        regroupReplicas(group ->
                group.role != roles.getRole(group.version) || group.unproven != isUnproven(group.version, group.role));
    }

    private void regroupReplicas(Predicate<Group> changed) {
        List<Replica> moved = new ArrayList<>();
        groups.values().stream().filter(changed).forEach(group -> group.replicas.forEach(moved::add));
        moved.forEach(this::removeRoutable);
        ejectedReplicas.stream()
                .filter(replica -> model.getRoles().getRole(replica.version) != Role.SERVING)
                .forEach(moved::add);
        moved.forEach(ejectedReplicas::remove);
        moved.forEach(this::addReplica);
        limitEjections();
    }

    private boolean isUnproven(ReplicaVersion version, Role role) {
        return role != Role.SERVING || model.getRoles().isCandidate(version);
    }

    private DispatchStrategy createStrategy() {
        if (model.isCritical()) {
            return new HomeSubsetStrategy(model);
        }
        String zone = model.gateway.getZone();
        return zone.isEmpty()
                ? createSharedStrategy("")
                : new ZoneStrategy(model, createSharedStrategy(zone), createSharedStrategy(""));
    }

    /** Creates the strategy for replicas that the gateways of {@code zone} share; all gateways if it is empty. */
    private DispatchStrategy createSharedStrategy(String zone) {
        RoutingContext.GatewayGroup gateways = model.gateway.findGroup(zone);
        return gateways.size() > THRESHOLDS.gatewaysPerWorker()
                ? new SubsetStrategy(model, gateways)
                : new BacklogStrategy(model);
    }

    /** Returns the routable replicas of all versions. */
    public int getRoutableCount() {
        return groups.values().stream().mapToInt(group -> group.replicas.size()).sum();
    }

    public int getEjectedCount() {
        return ejectedReplicas.size();
    }

    /** Whether a request for {@code digest}, or without a version if it is empty, has a replica besides any canary's. */
    public boolean hasReplica(String digest) {
        return countReplicas(digest) > 0;
    }

    /** Whether a replica of a serving version is not suspect. */
    public boolean hasAnsweringReplica() {
        for (Group group : groups.values()) {
            for (int index = 0; group.role == Role.SERVING && index < group.replicas.size(); index++) {
                if (!group.replicas.get(index).health.isSuspect()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Counts the replicas that {@link #hasReplica} looks for. */
    public int countReplicas(String digest) {
        return digest.isEmpty() ? servingCount : sumGroups(digest, group -> group.replicas.size());
    }

    /** Counts the slots of those replicas, each as the attempts of a mean batch. */
    public int countSlots(String digest) {
        return (int) (sumGroups(digest, group -> group.slotCount) * model.getMeanBatchSize());
    }

    /** Counts the attempts that those replicas have not answered. */
    public int countInFlight(String digest) {
        return sumGroups(digest, group -> group.inFlightCount);
    }

    private int sumGroups(String digest, ToIntFunction<Group> value) {
        int sum = 0;
        for (Group group : groups.values()) {
            sum += isEligible(group, digest) ? value.applyAsInt(group) : 0;
        }
        return sum;
    }

    /** A digest that serves stands for its serving versions, and not for one with another runtime or memory. */
    private boolean isEligible(Group group, String digest) {
        return matchesDigest(group, digest) && (group.role == Role.SERVING || !isServingDigest(digest));
    }

    private static boolean matchesDigest(Group group, String digest) {
        return digest.isEmpty() || digest.equals(group.version.getDigest());
    }

    private boolean isServingDigest(String digest) {
        return digest.isEmpty()
                || model.getRoles().listServing().stream()
                        .anyMatch(version -> version.getDigest().equals(digest));
    }

    /** Returns the digest that describes the requests without a version: preferably a proven one, and one with a replica. */
    public String selectDescribedDigest() {
        List<String> digests = model.getRoles().listServing().stream()
                .map(ReplicaVersion::getDigest)
                .toList();
        return groups.values().stream()
                .filter(group -> group.role == Role.SERVING)
                .map(group -> group.version.getDigest())
                .min(Comparator.comparing(digest -> !digest.equals(digests.getFirst())))
                .orElse(digests.getFirst());
    }

    public boolean isServing(Replica replica) {
        Group group = groups.get(replica.version);
        return (group != null ? group.role : model.getRoles().getRole(replica.version)) == Role.SERVING;
    }

    /** Whether a rollout or a held canary may be judged by an attempt on the routable {@code replica}. */
    public boolean isUnproven(Replica replica) {
        Group group = groups.get(replica.version);
        return group != null && group.unproven;
    }

    /** Whether a request that has gone to the unproven version of {@code replica} can be repeated on a proven one. */
    public boolean hasAlternative(Replica replica, ReplicaCriteria criteria) {
        return isServing(replica)
                ? groups.values().stream().anyMatch(group -> !group.unproven && matchesDigest(group, criteria.digest))
                : isServingDigest(criteria.digest);
    }

    public void addReplica(Replica replica) {
        Group group = groups.computeIfAbsent(replica.version, version -> {
            Role role = model.getRoles().getRole(version);
            return new Group(
                    version, role, isUnproven(version, role), role == Role.SERVING ? strategy : createStrategy());
        });
        group.replicas.add(replica);
        updateCounts(group, replica, 1);
        group.strategy.addReplica(replica);
    }

    public void removeReplica(Replica replica) {
        if (!ejectedReplicas.remove(replica)) {
            removeRoutable(replica);
        }
        limitEjections();
    }

    private void limitEjections() {
        while (ejectedReplicas.size() > servingCount) {
            addReplica(ejectedReplicas.removeFirst());
        }
    }

    /** Reinserts {@code replica} at its new rank. Returns whether it is ejected: it is suspect, and half of the serving replicas remain. */
    public boolean onHealthChanged(Replica replica) {
        boolean wasEjected = ejectedReplicas.remove(replica);
        if (!wasEjected) {
            removeRoutable(replica);
        }
        if (replica.health.isSuspect() && ejectedReplicas.size() < servingCount && isServing(replica)) {
            return ejectedReplicas.add(replica) && !wasEjected;
        }
        addReplica(replica);
        return false;
    }

    private void removeRoutable(Replica replica) {
        Group group = Objects.requireNonNull(groups.get(replica.version));
        group.replicas.remove(replica);
        updateCounts(group, replica, -1);
        group.strategy.removeReplica(replica);
        if (group.replicas.size() == 0) {
            groups.remove(replica.version);
        }
    }

    private void updateCounts(Group group, Replica replica, int sign) {
        servingCount += group.role == Role.SERVING ? sign : 0;
        group.slotCount += sign * replica.getSlotCount();
        group.inFlightCount += sign * replica.getInFlightCount();
    }

    /**
     * Creates the criteria of a request for {@code digest}, or for the serving versions if it is empty. Unless it {@code
     * namesVersion}, it may be part of the held canary's share.
     */
    public ReplicaCriteria createCriteria(String digest, boolean namesVersion, CpuClaim claim, RequestRank rank) {
        double heldShare =
                namesVersion && digest.isEmpty() ? 0 : model.getPolicy().getCanaryPercent() / 100;
        double canaryShare = 0;
        for (Group group : groups.values()) {
            if (group.role == Role.CANARY && matchesDigest(group, digest)) {
                // A model with few requests may have no second one during the canary stage.
                canaryShare = !group.offered
                        ? 1
                        : Math.clamp(
                                (double) group.replicas.size() / (group.replicas.size() + servingCount),
                                1.0 / THRESHOLDS.activeDigestInterval(),
                                THRESHOLDS.maxCanaryShare());
                group.offered = true;
            }
        }
        return new ReplicaCriteria(
                digest,
                drawShare(heldShare) ? Role.HELD : drawShare(canaryShare) ? Role.CANARY : Role.SERVING,
                claim,
                rank);
    }

    private boolean drawShare(double share) {
        return share > 0 && model.gateway.random.nextDouble() < share;
    }

    /** Returns the best target that {@code criteria} accepts, or null if there is none now. Reserves nothing. */
    public @Nullable Target selectTarget(ReplicaCriteria criteria, long nowNanos) {
        Target target = selectReplica(criteria, nowNanos);
        RequestRank rank = criteria.rank;
        if (target == null
                || target.queuePosition() == 0
                || !rank.isWithinShare()
                || !rank.overtakes
                || groups.size() > 1) {
            return target;
        }
        // The attempt must reach the worker before the slot is free.
        Replica soonest = forecast.findReplica(
                nowNanos + model.gateway.roundTrip.getMeanNanos() + model.getExecutionNanos() / 16);
        if (soonest == null) {
            return target;
        }
        Group group = groups.get(soonest.version);
        boolean usable = group != null
                && group.replicas.contains(soonest)
                && !soonest.health.isSuspect()
                && !soonest.health.isSlow()
                && criteria.acceptsReplica(soonest, nowNanos);
        Target predicted = group != null && usable ? group.strategy.evaluateReplica(soonest, criteria, nowNanos) : null;
        if (acceptsDispatch(predicted, rank)) {
            return predicted;
        }
        forecast.claimSlot(soonest);
        return target;
    }

    private @Nullable Target selectReplica(ReplicaCriteria criteria, long nowNanos) {
        int eligibleCount = countReplicas(criteria.digest);
        if (eligibleCount == 1) {
            criteria.clearFailure();
        }
        if (groups.size() > 1 || criteria.share != Role.SERVING) {
            Target preferred = selectPreferred(criteria, nowNanos);
            if (preferred != null && !preferred.replica().health.isSuspect()) {
                return preferred;
            }
        }
        if (criteria.digest.isEmpty()
                || (eligibleCount == servingCount
                        && sumGroups(criteria.digest, group -> group.role == Role.SERVING ? 0 : 1) == 0)) {
            return strategy.selectTarget(criteria, nowNanos);
        }
        return sampleGroups(group -> isEligible(group, criteria.digest), criteria, nowNanos);
    }

    /** A first execution may belong to a new version's share, and its repetition belongs on a proven version. */
    private @Nullable Target selectPreferred(ReplicaCriteria criteria, long nowNanos) {
        if (criteria.getExecutionCount() > 1) {
            return criteria.hasTriedUnproven()
                            && groups.values().stream().anyMatch(group -> group.unproven && group.role == Role.SERVING)
                    ? sampleGroups(group -> !group.unproven, criteria, nowNanos)
                    : null;
        }
        if (criteria.share == Role.SERVING) {
            return limitQueuePosition(offerToActiveDigest(criteria, nowNanos), 0);
        }
        for (Group group : groups.values()) {
            if (group.role == criteria.share && matchesDigest(group, criteria.digest)) {
                return selectForShare(group, criteria, nowNanos);
            }
        }
        return null;
    }

    /** A canary may have no reserved slot, so it gets a request only while that could still be repeated on one. */
    private @Nullable Target selectForShare(Group group, ReplicaCriteria criteria, long nowNanos) {
        // A request that would wait for longer than one other goes to the serving versions instead.
        Target target = limitQueuePosition(group.strategy.selectTarget(criteria, nowNanos), 1);
        if (target == null || criteria.getRefusalCount() > THRESHOLDS.maxStandardRefusals()) {
            return null;
        }
        long slackNanos = model.getPolicy().getDeadlineNanos() / 2 - model.serviceTime.getMeanNanos();
        long maxWaitNanos =
                target.mode() == DispatchMode.QUEUE ? slackNanos : Math.min(slackNanos, target.maxWaitNanos());
        return new Target(
                target.replica(),
                DispatchMode.START_ANY,
                target.queuePosition(),
                target.waitNanos(),
                maxWaitNanos,
                target.slotIndex());
    }

    private static @Nullable Target limitQueuePosition(@Nullable Target target, int maxPosition) {
        return target != null && target.queuePosition() <= maxPosition ? target : null;
    }

    private @Nullable Target offerToActiveDigest(ReplicaCriteria criteria, long nowNanos) {
        String digest = model.getPolicy().getActiveDigest();
        return criteria.getRefusalCount() == 0
                        && model.gateway.random.nextInt(THRESHOLDS.activeDigestInterval()) == 0
                        && model.getRoles().findLoadRefusalReason(digest) == null
                ? sampleGroups(group -> group.role == Role.SERVING && matchesDigest(group, digest), criteria, nowNanos)
                : null;
    }

    private @Nullable Target sampleGroups(Predicate<Group> filter, ReplicaCriteria criteria, long nowNanos) {
        Target best = null;
        for (Group group : groups.values()) {
            if (filter.test(group)) {
                best = Target.selectBetter(
                        best, group.strategy.sampleReplicas(group.replicas, criteria, nowNanos, model.gateway.random));
            }
        }
        return best;
    }

    /** Whether {@code target} queues no more than keeps the replica's slots busy between dispatches. */
    public boolean isShallow(@Nullable Target target) {
        return target != null && target.isShallow(servingCount);
    }

    /** As {@link #isShallow}. Requests that {@code rank} overtakes fill a shallow queue, so it may have as much again. */
    public boolean acceptsDispatch(@Nullable Target target, RequestRank rank) {
        return target != null
                && target.queuePosition() <= (rank.overtakes ? 2 : 1) * target.getShallowLimit(servingCount);
    }

    public void onAttemptSent(Target target, ReplicaCriteria criteria, long nowNanos) {
        criteria.getUsedWorkerIds().add(target.replica().workerId);
        criteria.recordAttempt(isUnproven(target.replica()));
        if (criteria.rank.isWithinShare()) {
            forecast.claimSlot(target.replica());
        }
        updateAttemptCount(target, 1).onAttemptSent(target, nowNanos);
    }

    public void onAttemptEnded(Target target, ReplicaCriteria criteria, SlotReport report, long nowNanos) {
        criteria.getUsedWorkerIds().remove(target.replica().workerId);
        if (criteria.rank.hasCompetitors()
                && !report.refusedBusy()
                && report.backlog() >= target.replica().getSlotCount()) {
            forecast.recordBusySlot(target.replica(), nowNanos, model.getExecutionNanos());
        }
        updateAttemptCount(target, -1).onAttemptEnded(target, report, nowNanos);
    }

    /** An attempt that waits for other models holds no slot. It must be resumed before it ends. */
    public void setAttemptWaiting(Target target, boolean waiting, long nowNanos) {
        DispatchStrategy current = updateAttemptCount(target, waiting ? -1 : 1);
        if (waiting) {
            current.onAttemptEnded(target, SlotReport.NONE, nowNanos);
        } else if (isRoutable(target.replica())) {
            current.onAttemptSent(target, nowNanos);
        }
    }

    private boolean isRoutable(Replica replica) {
        Group group = groups.get(replica.version);
        return group != null && group.replicas.contains(replica);
    }

    /** Returns the strategy of the target's replica, which may have been removed. */
    private DispatchStrategy updateAttemptCount(Target target, int change) {
        Replica replica = target.replica();
        replica.addAttemptCount(target.slotIndex(), change);
        Group group = groups.get(replica.version);
        if (group != null && group.replicas.contains(replica)) {
            group.inFlightCount += change;
        }
        return group == null ? strategy : group.strategy;
    }
}
