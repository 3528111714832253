package com.dinvale.modelpool.core.routing.state;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.PauseAwareScheduler;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMember;
import java.util.List;
import java.util.random.RandomGenerator;

/** The clocks, the policy and the measurements that all models and workers of one router share. */
public final class RoutingContext {
    public final Scheduler scheduler;

    public final RandomGenerator random;
    public final String gatewayId;

    /** From a dispatch to its start notice, and the transit time of a result. */
    public final DurationEstimator roundTrip = new DurationEstimator();

    /** For the timeouts of replies, which may be unread in a socket after this gateway has been paused. */
    public final Scheduler timeouts;

    private volatile PolicySnapshot policy = PolicySnapshot.NONE;
    private List<String> gatewayIds = List.of();

    public RoutingContext(Scheduler scheduler, RandomGenerator random, String gatewayId) {
        this.scheduler = scheduler;
        this.random = random;
        this.gatewayId = gatewayId;
        timeouts = new PauseAwareScheduler(scheduler, THRESHOLDS.timerSlackNanos());
    }

    public PolicySnapshot getPolicy() {
        return policy;
    }

    /** Returns whether {@code next} has other gateways than the previous policy. */
    public boolean setPolicy(PolicySnapshot next) {
        List<String> previousIds = gatewayIds;
        policy = next;
        gatewayIds = next.getPolicy().getGatewaysList().stream()
                .map(GatewayMember::getId)
                .sorted()
                .toList();
        return !gatewayIds.equals(previousIds);
    }

    public int getGatewayCount() {
        return Math.max(1, gatewayIds.size());
    }

    public int getGatewayIndex() {
        return Math.max(0, gatewayIds.indexOf(gatewayId));
    }

    /** Returns the share of the gateways beyond those that should use a worker; 0 in a pool with no more. */
    public double getSurplusGatewayShare() {
        return Math.max(0, 1 - (double) THRESHOLDS.gatewaysPerWorker() / getGatewayCount());
    }

    /** Returns how long a reply that needs no computation may take before it is overdue. */
    public long getReplyTimeoutNanos() {
        return roundTrip.getUpperBoundNanos() + THRESHOLDS.timerSlackNanos();
    }
}
