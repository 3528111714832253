package com.dinvale.modelpool.core.routing.selection;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.core.routing.state.ModelContext;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** One model's ready replicas: which of them are routable, and which one gets the next attempt. */
public final class ReplicaSelector {
    private final ModelContext model;

    /** Replicas that are ready and not ejected. */
    private final Map<String, IndexedSet<Replica>> routableByDigest = new LinkedHashMap<>();

    private final SequencedSet<Replica> ejectedReplicas = new LinkedHashSet<>();
    private DispatchStrategy strategy;
    private DispatchStrategy canaryStrategy;
    private int routableCount;
    private int routableSlotCount;

    public ReplicaSelector(ModelContext model) {
        this.model = model;
        strategy = createStrategy();
        canaryStrategy = createStrategy();
    }

    /** Must follow a change of the gateways, the model's priority or its canary. */
    public void resetStrategies() {
        strategy = createStrategy();
        canaryStrategy = createStrategy();
        routableByDigest.forEach((digest, replicas) -> replicas.forEach(getStrategy(digest)::addReplica));
    }

    private DispatchStrategy createStrategy() {
        if (model.isCritical()) {
            return new HomeSubsetStrategy(model);
        }
        return model.gateway.getSurplusGatewayShare() > 0 ? new SubsetStrategy(model) : new BacklogStrategy(model);
    }

    private DispatchStrategy getStrategy(String digest) {
        return digest.equals(model.getPolicy().getCanaryDigest()) ? canaryStrategy : strategy;
    }

    public int getRoutableCount() {
        return routableCount;
    }

    public int getRoutableSlotCount() {
        return routableSlotCount;
    }

    public int getEjectedCount() {
        return ejectedReplicas.size();
    }

    /** Whether a replica of {@code digest} is routable; an empty {@code digest} stands for any. */
    public boolean hasReplica(String digest) {
        return digest.isEmpty() ? routableCount > 0 : routableByDigest.containsKey(digest);
    }

    public void addReplica(Replica replica) {
        routableByDigest
                .computeIfAbsent(replica.digest, _ -> new IndexedSet<>())
                .add(replica);
        routableCount++;
        routableSlotCount += replica.getSlotCount();
        getStrategy(replica.digest).addReplica(replica);
    }

    public void removeReplica(Replica replica) {
        if (!ejectedReplicas.remove(replica)) {
            removeRoutable(replica);
        }
        while (ejectedReplicas.size() > routableCount) {
            addReplica(ejectedReplicas.removeFirst());
        }
    }

    /** Reinserts {@code replica} at its new rank. Returns whether it is ejected: it is suspect, and half of the replicas remain. */
    public boolean onHealthChanged(Replica replica) {
        boolean wasEjected = ejectedReplicas.remove(replica);
        if (!wasEjected) {
            removeRoutable(replica);
        }
        if (replica.health.isSuspect() && ejectedReplicas.size() < routableCount) {
            return ejectedReplicas.add(replica) && !wasEjected;
        }
        addReplica(replica);
        return false;
    }

    private void removeRoutable(Replica replica) {
        routableByDigest.computeIfPresent(replica.digest, (_, replicas) -> {
            replicas.remove(replica);
            return replicas.size() == 0 ? null : replicas;
        });
        routableCount--;
        routableSlotCount -= replica.getSlotCount();
        getStrategy(replica.digest).removeReplica(replica);
    }

    /** Creates the criteria of a request for {@code digest}, or for any if it is empty. */
    public ReplicaCriteria createCriteria(String digest) {
        double percent = model.getPolicy().getCanaryPercent();
        return new ReplicaCriteria(digest, percent > 0 && model.gateway.random.nextDouble(100) < percent);
    }

    /** Returns the best target that {@code criteria} accepts, or null if there is none now. Reserves nothing. */
    public @Nullable Target selectTarget(ReplicaCriteria criteria, long nowNanos) {
        if (routableCount == 1) {
            criteria.clearFailure();
        }
        if (!criteria.digest.isEmpty()) {
            return routableByDigest.size() == 1
                    ? getStrategy(criteria.digest).selectTarget(criteria, nowNanos)
                    : sampleDigest(criteria.digest, criteria, nowNanos);
        }
        boolean onlyCanary = routableByDigest.size() == 1
                && routableByDigest.containsKey(model.getPolicy().getCanaryDigest());
        if (routableByDigest.size() > 1 && criteria.getExecutionCount() == 1) {
            // A request that would wait for longer than one other goes to the other digests instead.
            Target target = criteria.canary
                    ? canaryStrategy.selectTarget(criteria, nowNanos)
                    : offerToActiveDigest(criteria, nowNanos);
            if (target != null
                    && target.queuePosition() <= (criteria.canary ? 1 : 0)
                    && !target.replica().health.isSuspect()) {
                return target;
            }
        }
        return (onlyCanary ? canaryStrategy : strategy).selectTarget(criteria, nowNanos);
    }

    private @Nullable Target offerToActiveDigest(ReplicaCriteria criteria, long nowNanos) {
        return criteria.getRefusalCount() == 0 && model.gateway.random.nextInt(THRESHOLDS.activeDigestInterval()) == 0
                ? sampleDigest(model.getPolicy().getActiveDigest(), criteria, nowNanos)
                : null;
    }

    private @Nullable Target sampleDigest(String digest, ReplicaCriteria criteria, long nowNanos) {
        IndexedSet<Replica> replicas = routableByDigest.get(digest);
        return replicas == null
                ? null
                : getStrategy(digest).sampleReplicas(replicas, criteria, nowNanos, model.gateway.random);
    }

    /** Whether {@code target} queues no more than keeps the replica's slots busy between dispatches. */
    public boolean isShallow(@Nullable Target target) {
        return target != null && target.isShallow(routableCount);
    }

    public void onAttemptSent(Target target, ReplicaCriteria criteria, long nowNanos) {
        criteria.getUsedWorkerIds().add(target.replica().workerId);
        target.replica().addAttemptCount(target.slotIndex(), 1);
        getStrategy(target.replica().digest).onAttemptSent(target, nowNanos);
    }

    public void onAttemptEnded(Target target, ReplicaCriteria criteria, SlotReport report, long nowNanos) {
        criteria.getUsedWorkerIds().remove(target.replica().workerId);
        target.replica().addAttemptCount(target.slotIndex(), -1);
        getStrategy(target.replica().digest).onAttemptEnded(target, report, nowNanos);
    }
}
