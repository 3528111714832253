package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.*;
import java.util.*;
import java.util.Set;

/**
 * The fraction of every quota that belongs to each gateway: equal parts for those that are not suspended. The fractions
 * that any serving gateways assume at one time add up to at most 1, because a fraction is lowered at once, and raised
 * only after the change of gateways is fenced and the tokens granted under the old fractions have expired.
 */
final class ShareTable {
    private Map<String, Double> shares = Map.of();
    private Map<String, Double> targetShares = Map.of();
    private long raiseNanos = Long.MAX_VALUE;

    double getShare(String gatewayId) {
        return shares.getOrDefault(gatewayId, 0.0);
    }

    Set<String> getHolderIds() {
        return shares.keySet();
    }

    /** Returns whether the shares may have changed. */
    boolean updateTargets(Policy policy, long fencedRevision, long nowNanos) {
        Map<String, Double> targets = divideEqually(policy.getGatewaysList());
        if (policy.getPreviousGatewaysRevision() != 0 && fencedRevision <= policy.getPreviousGatewaysRevision()) {
            targets = takeMinimum(targets, divideEqually(policy.getPreviousGatewaysList()));
        }
        if (targets.equals(targetShares)) {
            return false;
        }
        targetShares = targets;
        shares = takeMinimum(shares, targets);
        raiseNanos = nowNanos + THRESHOLDS.getEscrowNanos();
        return true;
    }

    /** Returns whether the shares may have changed. */
    boolean raiseShares(long nowNanos) {
        if (nowNanos < raiseNanos) {
            return false;
        }
        shares = targetShares;
        raiseNanos = Long.MAX_VALUE;
        return true;
    }

    private static Map<String, Double> divideEqually(List<GatewayMember> members) {
        List<GatewayMember> holders =
                members.stream().filter(member -> !member.getQuotaSuspended()).toList();
        Map<String, Double> result = new HashMap<>();
        holders.forEach(member -> result.put(member.getId(), 1.0 / holders.size()));
        return result;
    }

    private static Map<String, Double> takeMinimum(Map<String, Double> first, Map<String, Double> second) {
        Map<String, Double> result = new HashMap<>();
        first.forEach((id, share) -> result.put(id, Math.min(share, second.getOrDefault(id, 0.0))));
        return result;
    }
}
