package com.dinvale.modelpool.core.routing.state;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.PauseAwareScheduler;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The clocks, the policy and the measurements that all models and workers of one router share. */
public final class RoutingContext {
    public final Scheduler scheduler;

    public final RandomGenerator random;
    public final String gatewayId;

    /** From a dispatch to its start notice, and the transit time of a result. */
    public final DurationEstimator roundTrip = new DurationEstimator();

    public final PoolPressure cpuPressure;

    /** For the timeouts of replies, which may be unread in a socket after this gateway has been paused. */
    public final Scheduler timeouts;

    private volatile PolicySnapshot policy = PolicySnapshot.NONE;
    private List<String> gatewayIds = List.of();
    private Map<String, String> zonesByGateway = Map.of();
    private String zone = "";

    public RoutingContext(Scheduler scheduler, RandomGenerator random, String gatewayId) {
        this.scheduler = scheduler;
        this.random = random;
        cpuPressure = new PoolPressure(scheduler.getNanos());
        this.gatewayId = gatewayId;
        timeouts = new PauseAwareScheduler(scheduler, THRESHOLDS.timerSlackNanos());
    }

    public PolicySnapshot getPolicy() {
        return policy;
    }

    /** Returns whether {@code next} has other gateways than the previous policy, or has them in other zones. */
    public boolean setPolicy(PolicySnapshot next) {
        Map<String, String> previousZones = zonesByGateway;
        policy = next;
        zonesByGateway = new TreeMap<>();
        next.getSettings().getGatewaysList().forEach(member -> zonesByGateway.put(member.getId(), member.getZone()));
        gatewayIds = List.copyOf(zonesByGateway.keySet());
        zone = zonesByGateway.getOrDefault(gatewayId, "");
        return !zonesByGateway.equals(previousZones);
    }

    /** Returns the zone under which this gateway is registered; empty for none. */
    public String getZone() {
        return zone;
    }

    /** Whether traffic to a worker in {@code workerZone} leaves this gateway's zone. Without a zone, none does. */
    public boolean isRemote(String workerZone) {
        return !zone.isEmpty() && !zone.equals(workerZone);
    }

    /** Returns the gateways that divide the workers of {@code workerZone} among them: those in it, or else all. */
    public GatewayGroup findGroup(String workerZone) {
        List<String> ids = workerZone.isEmpty()
                ? List.of()
                : gatewayIds.stream()
                        .filter(id -> workerZone.equals(zonesByGateway.get(id)))
                        .toList();
        return ids.isEmpty()
                ? new GatewayGroup(getGatewayCount(), getGatewayIndex())
                : new GatewayGroup(ids.size(), ids.indexOf(gatewayId));
    }

    /** Some gateways, with this gateway's index among them; -1 if it is not one of them. */
    public record GatewayGroup(int size, int ownIndex) {}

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
