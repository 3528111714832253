package com.dinvale.modelpool.core.routing.selection;

import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * For models on shared slots, at a gateway that has a zone: one strategy for the replicas in that zone, and one for the
 * others, which get what would otherwise wait. journal/request-locality.md has the measurements.
 */
final class ZoneStrategy implements DispatchStrategy {
    private final ModelContext model;
    private final DispatchStrategy local;
    private final DispatchStrategy remote;

    /** The gateway's zone when the strategy was created; another zone gets a new strategy. */
    private final String zone;

    private final Set<Replica> replicas = new HashSet<>();

    ZoneStrategy(ModelContext model, DispatchStrategy local, DispatchStrategy remote) {
        this.model = model;
        this.local = local;
        this.remote = remote;
        zone = model.gateway.getZone();
    }

    private DispatchStrategy getStrategy(Replica replica) {
        return zone.equals(replica.zone) ? local : remote;
    }

    @Override
    public void addReplica(Replica replica) {
        replicas.add(replica);
        getStrategy(replica).addReplica(replica);
    }

    @Override
    public void removeReplica(Replica replica) {
        replicas.remove(replica);
        getStrategy(replica).removeReplica(replica);
    }

    @Override
    public @Nullable Target selectTarget(ReplicaCriteria criteria, long nowNanos) {
        Target near = local.selectTarget(criteria, nowNanos);
        // A starved model's idle slots tend to go to other models, unless the replica has a reserve.
        boolean needsReserve = near != null
                && model.isStarved(nowNanos)
                && !near.replica().slots.reserved();
        if (near != null && near.isIdle() && !needsReserve) {
            return near;
        }
        Target far = remote.selectTarget(criteria, nowNanos);
        if (near == null
                || far == null
                || near.replica().health.isSuspect()
                || far.replica().health.isSuspect()) {
            return Target.selectBetter(far, near);
        }
        if (needsReserve && far.replica().slots.reserved() && far.isShallow(replicas.size())) {
            return far;
        }
        // A zone's own gateways queue deeper than this, so that an overload of all zones drives each gateway back to
        // its
        // own.
        if (far.queuePosition() > 1) {
            return near;
        }
        if (!near.isShallow(replicas.size())) {
            return far;
        }
        // This gateway hears little from other zones, and so underestimates their backlogs. Only an idle slot is
        // verified,
        // by start-or-refuse; any other target must promise to save more than one execution.
        long marginNanos = far.isIdle() && far.mode() != DispatchMode.QUEUE ? 0 : model.getExecutionNanos();
        return far.waitNanos() + marginNanos < near.waitNanos() ? far : near;
    }

    @Override
    public @Nullable Target evaluateReplica(Replica replica, ReplicaCriteria criteria, long nowNanos) {
        return getStrategy(replica).evaluateReplica(replica, criteria, nowNanos);
    }

    @Override
    public void onAttemptSent(Target target, long nowNanos) {
        getStrategy(target.replica()).onAttemptSent(target, nowNanos);
    }

    @Override
    public void onAttemptEnded(Target target, SlotReport report, long nowNanos) {
        getStrategy(target.replica()).onAttemptEnded(target, report, nowNanos);
    }
}
