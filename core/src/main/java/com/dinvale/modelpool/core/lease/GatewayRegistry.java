package com.dinvale.modelpool.core.lease;

import static com.dinvale.modelpool.core.lease.LeaseThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the policy's set of gateways in line with those that run. One change may add and remove many gateways, and the
 * next one starts only when it is fenced.
 */
final class GatewayRegistry {

    private final PolicyLog log;
    private final Scheduler clock;
    private final Map<String, GatewayRecord> records;
    private final Map<String, Long> lastSeenNanos = new HashMap<>();
    private boolean updating;

    GatewayRegistry(PolicyLog log, Scheduler clock, Map<String, GatewayRecord> records) {
        this.log = log;
        this.clock = clock;
        this.records = records;
    }

    /** Returns for how long neither the leader nor a gateway that reports to it has heard from {@code gatewayId}. */
    long getSilenceNanos(String gatewayId) {
        long nowNanos = clock.getNanos();
        return nowNanos - lastSeenNanos.getOrDefault(gatewayId, nowNanos);
    }

    void updateGateways() {
        Policy policy = log.getPolicy();
        updateLiveness(policy);
        if (updating
                || policy.getRevision() == 0
                || RevocationFence.isGatewayChangePending(policy, log.getFencedRevision())) {
            return;
        }
        List<GatewayMember> members = planGateways(policy);
        if (!members.equals(policy.getGatewaysList())) {
            updating = true;
            log.updatePolicy(
                    describeChange(policy.getGatewaysList(), members),
                    newest -> newest.getGatewaysList().equals(policy.getGatewaysList())
                                    && newest.getPreviousGatewaysRevision() == policy.getPreviousGatewaysRevision()
                            ? newest.toBuilder()
                                    .clearGateways()
                                    .addAllGateways(members)
                                    .clearPreviousGateways()
                                    .addAllPreviousGateways(newest.getGatewaysList())
                                    .setPreviousGatewaysRevision(newest.getRevision())
                                    .build()
                            : newest,
                    committed -> updating = false);
        }
    }

    static Policy declareStopped(Policy policy, String gatewayId) {
        return policy.toBuilder()
                .clearGateways()
                .addAllGateways(markStopped(policy.getGatewaysList(), gatewayId))
                .clearPreviousGateways()
                .addAllPreviousGateways(markStopped(policy.getPreviousGatewaysList(), gatewayId))
                .build();
    }

    private static List<GatewayMember> markStopped(List<GatewayMember> members, String gatewayId) {
        return members.stream()
                .map(member -> member.getId().equals(gatewayId)
                        ? member.toBuilder().setDeclaredStopped(true).build()
                        : member)
                .toList();
    }

    private void updateLiveness(Policy policy) {
        long nowNanos = clock.getNanos();
        Set<String> ids = new HashSet<>();
        policy.getGatewaysList().forEach(member -> ids.add(member.getId()));
        policy.getPreviousGatewaysList().forEach(member -> ids.add(member.getId()));
        lastSeenNanos.keySet().retainAll(ids);
        records.entrySet()
                .removeIf(entry -> !ids.contains(entry.getKey())
                        && nowNanos - entry.getValue().lastHeardNanos > THRESHOLDS.removalNanos());
        for (String id : ids) {
            GatewayRecord record = records.get(id);
            lastSeenNanos.putIfAbsent(id, nowNanos);
            if (record != null) {
                lastSeenNanos.merge(id, record.lastHeardNanos, Math::max);
            }
            if (!isLive(id) && isHeardByPeer(id, policy)) {
                lastSeenNanos.merge(id, nowNanos - THRESHOLDS.silenceNanos(), Math::max);
            }
        }
    }

    private boolean isHeardByPeer(String gatewayId, Policy policy) {
        return policy.getGatewaysList().stream()
                        .anyMatch(member -> member.getId().equals(gatewayId))
                && records.entrySet().stream()
                        .anyMatch(entry -> isLive(entry.getKey())
                                && entry.getValue().latest.getAppliedRevision() > policy.getPreviousGatewaysRevision()
                                && !entry.getValue()
                                        .latest
                                        .getSilentGatewayIdsList()
                                        .contains(gatewayId));
    }

    private boolean isLive(String gatewayId) {
        GatewayRecord record = records.get(gatewayId);
        return record != null && clock.getNanos() - record.lastHeardNanos < THRESHOLDS.silenceNanos();
    }

    private List<GatewayMember> planGateways(Policy policy) {
        // Without a live blocking set, a suspension or removal could not be fenced, and would hold up registrations.
        long liveCount = policy.getGatewaysList().stream()
                .filter(member -> isLive(member.getId()))
                .count();
        boolean canFence = liveCount >= Quorums.getBlockingSize(policy.getGatewaysCount())
                || policy.getGatewaysList().stream()
                        .allMatch(member -> member.getDeclaredStopped() || isLive(member.getId()));
        Map<String, GatewayMember> members = new TreeMap<>();
        for (GatewayMember member : policy.getGatewaysList()) {
            GatewayRecord record = records.get(member.getId());
            long silenceNanos = canFence ? getSilenceNanos(member.getId()) : 0;
            long removalNanos = member.getDeclaredStopped()
                    ? THRESHOLDS.silenceNanos()
                    : record != null && record.latest.getDraining()
                            ? THRESHOLDS.retentionNanos()
                            : THRESHOLDS.removalNanos();
            if (silenceNanos < removalNanos) {
                members.put(
                        member.getId(),
                        silenceNanos < THRESHOLDS.suspensionNanos()
                                ? member
                                : member.toBuilder().setQuotaSuspended(true).build());
            }
        }
        records.forEach((id, record) -> {
            boolean draining = record.latest.getDraining();
            if (isLive(id)
                    && (members.containsKey(id) || (!draining && members.size() < THRESHOLDS.maxGatewayCount()))) {
                members.put(
                        id,
                        GatewayMember.newBuilder()
                                .setId(id)
                                .setLinkAddress(record.latest.getLinkAddress())
                                .setQuotaSuspended(draining)
                                .build());
            }
        });
        return List.copyOf(members.values());
    }

    private static String describeChange(List<GatewayMember> before, List<GatewayMember> after) {
        Map<String, GatewayMember> remaining = new TreeMap<>();
        before.forEach(member -> remaining.put(member.getId(), member));
        List<String> parts = new ArrayList<>();
        for (GatewayMember member : after) {
            GatewayMember previous = remaining.remove(member.getId());
            if (previous == null
                    || previous.getDeclaredStopped() != member.getDeclaredStopped()
                    || !previous.getLinkAddress().equals(member.getLinkAddress())) {
                parts.add("registered " + member.getId());
            } else if (!previous.equals(member)) {
                parts.add((member.getQuotaSuspended() ? "suspended" : "restored") + " the quota share of "
                        + member.getId());
            }
        }
        remaining.keySet().forEach(id -> parts.add("removed " + id));
        return "gateways: " + String.join(", ", parts);
    }
}
