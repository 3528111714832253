package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The few gateways of a large pool that watch all others and arbitrate elections, so that the others need no heartbeats among
 * themselves (journal/gateway-hubs.md). Hubs only save messages: no bound depends on who is one, or on gateways agreeing.
 */
final class Hubs {

    private final String gatewayId;
    private boolean hub;
    private boolean poolReachable;

    Hubs(String gatewayId) {
        this.gatewayId = gatewayId;
    }

    /** Makes this gateway a hub if it ranks among the first of those with a share, and hubs would be a minority of them. */
    void applyPolicy(Policy policy) {
        List<String> ids = policy.getGatewaysList().stream()
                .filter(member -> !member.getQuotaSuspended())
                .map(GatewayMember::getId)
                .sorted(Comparator.comparingLong(id -> PeerGroup.computeRank("", id)))
                .toList();
        hub = ids.size() > 2 * THRESHOLDS.hubCount()
                && ids.subList(0, THRESHOLDS.hubCount()).contains(gatewayId);
    }

    /** Runs on every tick. */
    void checkSessions(Collection<PeerSession> sessions, long nowNanos) {
        int reachingCount = 0;
        boolean near = false;
        for (PeerSession session : sessions) {
            if (session.hub && session.reachesAll && session.isCurrent(nowNanos)) {
                reachingCount++;
                near |= session.roundTripNanos < THRESHOLDS.electionNanos();
            }
        }
        poolReachable = !hub && near && reachingCount >= THRESHOLDS.hubCount();
    }

    boolean isHub() {
        return hub;
    }

    /**
     * Whether this gateway is no hub, hears every hub, and each of them reaches all shares. They must be near, because a
     * new aggregator needs another round trip to open its sessions.
     */
    boolean isPoolReachable() {
        return poolReachable;
    }
}
