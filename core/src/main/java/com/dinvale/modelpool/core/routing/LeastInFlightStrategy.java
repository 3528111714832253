package com.dinvale.modelpool.core.routing;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Queues each attempt at the replica that has the fewest attempts of this gateway per slot; ties rotate. */
final class LeastInFlightStrategy<P> implements DispatchStrategy<P> {
    private static final int LEVELS_PER_ATTEMPT = 8;

    private final ModelRoute<P> route;
    private final TreeMap<Integer, Set<Replica<P>>> replicasByLevel = new TreeMap<>();
    private final Map<Replica<P>, Integer> levels = new HashMap<>();

    LeastInFlightStrategy(ModelRoute<P> route) {
        this.route = route;
    }

    @Override
    public void addReplica(Replica<P> replica) {
        int slotCount = replica.exclusiveSlots > 0 ? replica.exclusiveSlots : replica.getSlotCount();
        int level = replica.getInFlightCount() * LEVELS_PER_ATTEMPT / slotCount;
        levels.put(replica, level);
        replicasByLevel.computeIfAbsent(level, unused -> new LinkedHashSet<>()).add(replica);
    }

    @Override
    public void removeReplica(Replica<P> replica) {
        replicasByLevel.computeIfPresent(levels.remove(replica), (level, replicas) -> {
            replicas.remove(replica);
            return replicas.isEmpty() ? null : replicas;
        });
    }

    @Override
    public @Nullable Target<P> selectTarget(Call<P> call, long nowNanos) {
        for (Set<Replica<P>> replicas : replicasByLevel.values()) {
            for (Replica<P> replica : replicas) {
                if (call.acceptsReplica(replica, nowNanos)) {
                    return evaluateReplica(replica, nowNanos);
                }
            }
        }
        return null;
    }

    @Override
    public Target<P> evaluateReplica(Replica<P> replica, long nowNanos) {
        // The other gateways are assumed to have as many attempts there.
        return Target.createQueued(replica, replica.getInFlightCount() * route.context.gatewayCount);
    }

    @Override
    public void onAttemptSent(Attempt<P> attempt) {
        updateLevel(attempt.replica);
    }

    @Override
    public void onAttemptEnded(Attempt<P> attempt) {
        updateLevel(attempt.replica);
    }

    private void updateLevel(Replica<P> replica) {
        if (levels.containsKey(replica)) {
            removeReplica(replica);
            addReplica(replica);
        }
    }
}
