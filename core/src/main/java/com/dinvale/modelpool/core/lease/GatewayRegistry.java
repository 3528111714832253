package com.dinvale.modelpool.core.lease;

import static com.dinvale.modelpool.core.lease.LeaseThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the policy's set of gateways in line with those that run. One change may add and remove many gateways, and the
 * next one starts only when it is fenced.
 *
 * <p>A new gateway first becomes a member without a vote or a quota share, which lets it serve at once. The fence of that
 * change ends only when every other member has answered or has lost its lease. The next change therefore knows the silent
 * members, and passes the vote and the share of one of them to the new gateway.
 */
final class GatewayRegistry {

    private final PolicyLog log;
    private final Scheduler clock;
    private final Map<String, GatewayRecord> records;
    private final Map<GatewayMembers.Key, Long> lastSeenNanos = new HashMap<>();
    private boolean updating;

    GatewayRegistry(PolicyLog log, Scheduler clock, Map<String, GatewayRecord> records) {
        this.log = log;
        this.clock = clock;
        this.records = records;
    }

    /** Returns for how long neither the leader nor a gateway that reports to it has heard from {@code member}. */
    long getSilenceNanos(GatewayMember member) {
        long nowNanos = clock.getNanos();
        return nowNanos - lastSeenNanos.getOrDefault(GatewayMembers.getKey(member), nowNanos);
    }

    /** Ends the silence of the members that the sender stands for. Another process with their id does not. */
    void recordHello(NodeHello hello) {
        LeaseRequestMessage sender = LeaseRequestMessage.newBuilder()
                .setLinkAddress(hello.getGateway().getLinkAddress())
                .setStorageId(hello.getGateway().getStorageId())
                .setSocketId(hello.getGateway().getSocketId())
                .build();
        GatewayMembers.listCurrentAndPrevious(log.getPolicy()).stream()
                .filter(member ->
                        member.getId().equals(hello.getNodeId()) && GatewayMembers.matchesSender(member, sender))
                .forEach(member -> lastSeenNanos.put(GatewayMembers.getKey(member), clock.getNanos()));
    }

    /** Returns whether a live gateway may have heard {@code member} after it was declared stopped. */
    boolean isDisputed(GatewayMember member) {
        return records.values().stream()
                .anyMatch(record -> isLive(record)
                        && record.latest.getDisputedGatewayIdsList().contains(member.getId()));
    }

    void updateGateways() {
        Policy policy = log.getPolicy();
        updateLiveness(policy);
        if (updating || policy.getRevision() == 0) {
            return;
        }
        boolean pending = RevocationFence.isGatewayChangePending(policy, log.getFencedRevision());
        List<GatewayMember> members = pending ? planNonvotingGateways(policy) : planGateways(policy);
        if (!members.equals(policy.getGatewaysList())) {
            updating = true;
            log.updatePolicy(
                    describeChange(policy.getGatewaysList(), members),
                    newest -> newest.getGatewaysList().equals(policy.getGatewaysList())
                                    && newest.getPreviousGatewaysRevision() == policy.getPreviousGatewaysRevision()
                            ? replaceGateways(newest, members, pending)
                            : newest,
                    committed -> updating = false);
        }
    }

    private static Policy replaceGateways(Policy policy, List<GatewayMember> members, boolean extendsPendingChange) {
        Policy.Builder next = policy.toBuilder().clearGateways().addAllGateways(members);
        if (!extendsPendingChange) {
            next.clearPreviousGateways()
                    .addAllPreviousGateways(policy.getGatewaysList())
                    .setPreviousGatewaysRevision(policy.getRevision());
        }
        return next.build();
    }

    static Policy declareStopped(Policy policy, long fencedRevision, List<GatewayMember> stopped) {
        // A gateway whose removal is not fenced can help the stopped ones to catch up, and will not be there to report
        // it.
        boolean allCanConfirm = RevocationFence.listUnfencedMembers(policy, fencedRevision).stream()
                .allMatch(member -> GatewayMembers.containsGateway(policy.getGatewaysList(), member)
                        || GatewayMembers.containsGateway(stopped, member));
        Policy.Builder next = policy.toBuilder();
        markStopped(next.getGatewaysBuilderList(), stopped, allCanConfirm ? policy.getRevision() + 1 : 0);
        markStopped(next.getPreviousGatewaysBuilderList(), stopped, policy.getRevision() + 1);
        return next.build();
    }

    private static void markStopped(List<GatewayMember.Builder> members, List<GatewayMember> stopped, long revision) {
        members.stream()
                .filter(member -> GatewayMembers.containsGateway(stopped, member.build()))
                .forEach(member -> member.setDeclaredStopped(true).setDeclaredRevision(revision));
    }

    private void updateLiveness(Policy policy) {
        long nowNanos = clock.getNanos();
        List<GatewayMember> members = GatewayMembers.listCurrentAndPrevious(policy);
        Set<String> ids = members.stream().map(GatewayMember::getId).collect(Collectors.toSet());
        lastSeenNanos
                .keySet()
                .retainAll(members.stream().map(GatewayMembers::getKey).collect(Collectors.toSet()));
        records.entrySet()
                .removeIf(entry -> !ids.contains(entry.getKey())
                        && nowNanos - entry.getValue().lastHeardNanos > THRESHOLDS.removalNanos());
        for (GatewayMember member : members) {
            GatewayMembers.Key key = GatewayMembers.getKey(member);
            GatewayRecord record = GatewayRecord.findRecord(records, member);
            lastSeenNanos.putIfAbsent(key, nowNanos);
            if (record != null) {
                lastSeenNanos.merge(key, record.lastHeardNanos, Math::max);
            }
            if (!isLive(record) && isHeardByPeer(member, policy)) {
                lastSeenNanos.merge(key, nowNanos - THRESHOLDS.silenceNanos(), Math::max);
            }
        }
    }

    private boolean isHeardByPeer(GatewayMember member, Policy policy) {
        return policy.getGatewaysList().contains(member)
                && records.entrySet().stream()
                        .filter(entry -> !entry.getKey().equals(member.getId()))
                        .map(Map.Entry::getValue)
                        .anyMatch(record -> isLive(record)
                                && record.latest.getAppliedRevision() > policy.getPreviousGatewaysRevision()
                                && !record.latest.getSilentGatewayIdsList().contains(member.getId()));
    }

    private boolean isLive(@Nullable GatewayRecord record) {
        return record != null && clock.getNanos() - record.lastHeardNanos < THRESHOLDS.silenceNanos();
    }

    boolean hasLiveBlockingSet(List<GatewayMember> members) {
        return Quorums.hasBlockingSet(members, records, this::isLive);
    }

    private List<GatewayMember> listSilentMembers(List<GatewayMember> members) {
        return members.stream()
                .filter(member -> !isLive(GatewayRecord.findRecord(records, member)))
                .toList();
    }

    boolean canFence(List<GatewayMember> members) {
        List<GatewayMember> silent = listSilentMembers(members);
        return hasLiveBlockingSet(members)
                || silent.stream()
                        .allMatch(member ->
                                GatewayMembers.areDeclaredTogether(member, silent.getFirst()) && !isDisputed(member));
    }

    private List<GatewayMember> planGateways(Policy policy) {
        // Without a live blocking set, a suspension or removal could not be fenced, and would hold up registrations.
        boolean canFence = canFence(policy.getGatewaysList());
        Map<String, GatewayMember> members = new TreeMap<>();
        for (GatewayMember member : policy.getGatewaysList()) {
            GatewayRecord record = GatewayRecord.findRecord(records, member);
            long silenceNanos = canFence ? getSilenceNanos(member) : 0;
            long removalNanos = member.getDeclaredStopped()
                    ? THRESHOLDS.silenceNanos()
                    : record != null && record.latest.getDraining()
                            ? THRESHOLDS.retentionNanos()
                            : THRESHOLDS.removalNanos();
            if (silenceNanos < removalNanos) {
                members.put(
                        member.getId(),
                        member.toBuilder()
                                .setQuotaSuspended(
                                        member.getQuotaSuspended() || silenceNanos >= THRESHOLDS.suspensionNanos())
                                .build());
            }
        }
        boolean hasVoter = members.values().stream().anyMatch(member -> !member.getNonvoting());
        int promotionCount = 0;
        for (Map.Entry<String, GatewayRecord> entry : records.entrySet()) {
            GatewayMember known = members.get(entry.getKey());
            GatewayRecord record = entry.getValue();
            GatewayMember former = members.get(record.latest.getFormerId());
            if (former != null && isLive(record) && record.equals(GatewayRecord.findRecord(records, former))) {
                // One change replaces the entry, so that the process never has two votes.
                known = members.remove(former.getId());
            }
            if (known == null ? canRegister(record, members.size()) : isLive(record)) {
                // A share that is granted while no change can be fenced only lowers those of the others.
                boolean promoted = !hasVoter || (known != null && canFence);
                boolean nonvoting = !promoted && (known == null || known.getNonvoting());
                boolean suspended = !promoted && (known == null || known.getQuotaSuspended());
                promotionCount += known != null && known.getNonvoting() && !nonvoting ? 1 : 0;
                members.put(
                        entry.getKey(),
                        createMember(entry.getKey(), record)
                                .setNonvoting(nonvoting)
                                .setQuotaSuspended(suspended || record.latest.getDraining())
                                .build());
            }
        }
        if (!canFence) {
            return List.copyOf(members.values());
        }
        retireSilentVoters(members, promotionCount);
        return removeLeavingGateways(List.copyOf(members.values()));
    }

    /**
     * Removes up to {@code promotionCount} silent voters, whose places others have taken, and takes the votes of those beyond
     * {@code demotionNanos}. Until then a voter may be restarting, and is needed for a majority if the controllers and another
     * gateway fail. Two voters remain, because each of two can fence the other.
     */
    private void retireSilentVoters(Map<String, GatewayMember> members, int promotionCount) {
        List<GatewayMember> voters = GatewayMembers.listVoters(List.copyOf(members.values()));
        List<GatewayMember> silent = listSilentMembers(voters).stream()
                .sorted(Comparator.comparingLong(this::getSilenceNanos).reversed())
                .limit(Math.max(0, voters.size() - 2))
                .toList();
        for (int index = 0; index < silent.size(); index++) {
            GatewayMember voter = silent.get(index);
            if (index < promotionCount && getSilenceNanos(voter) >= THRESHOLDS.suspensionNanos()) {
                members.remove(voter.getId());
            } else if (getSilenceNanos(voter) >= THRESHOLDS.demotionNanos()) {
                members.put(voter.getId(), voter.toBuilder().setNonvoting(true).build());
            }
        }
    }

    /**
     * A leaving gateway may only be restarting, and its return needs a fence by those that remain. So it stays a member if
     * they could not fence, or are a single one, which may crash meanwhile.
     */
    private List<GatewayMember> removeLeavingGateways(List<GatewayMember> members) {
        List<GatewayMember> leaving = members.stream()
                .filter(member -> {
                    GatewayRecord record = GatewayRecord.findRecord(records, member);
                    return record != null && record.latest.getLeaving();
                })
                .toList();
        if (leaving.containsAll(GatewayMembers.listVoters(members))) {
            return List.of();
        }
        List<GatewayMember> remaining = members;
        for (GatewayMember member : leaving) {
            List<GatewayMember> others =
                    remaining.stream().filter(other -> !other.equals(member)).toList();
            if (GatewayMembers.listVoters(others).size() > 1 && canFence(others)) {
                remaining = others;
            }
        }
        return remaining;
    }

    /** A gateway without a vote or a share changes no quorum, so it need not wait for the pending change. It borrows quota. */
    private List<GatewayMember> planNonvotingGateways(Policy policy) {
        // An entry with the same id stays, because its process may still serve. The next change replaces it, if one can
        // follow.
        boolean canFence = canFence(policy.getPreviousGatewaysList());
        List<GatewayMember> members = new ArrayList<>(policy.getGatewaysList());
        records.forEach((id, record) -> {
            GatewayMember added = createMember(id, record)
                    .setQuotaSuspended(true)
                    .setNonvoting(true)
                    .build();
            if (canRegister(record, members.size())
                    && members.stream()
                            .noneMatch(member -> canFence
                                    ? member.getId().equals(id)
                                    : GatewayMembers.isRegistrationOf(member, added))) {
                members.add(added);
            }
        });
        return members.stream()
                .sorted(Comparator.comparing(GatewayMember::getId))
                .toList();
    }

    private boolean canRegister(GatewayRecord record, int memberCount) {
        return isLive(record) && !record.latest.getDraining() && memberCount < THRESHOLDS.maxGatewayCount();
    }

    private static GatewayMember.Builder createMember(String id, GatewayRecord record) {
        return GatewayMember.newBuilder()
                .setId(id)
                .setZone(record.latest.getZone())
                .setLinkAddress(record.latest.getLinkAddress())
                .setStorageId(record.latest.getStorageId())
                .setSocketId(record.latest.getSocketId());
    }

    private static String describeChange(List<GatewayMember> before, List<GatewayMember> after) {
        Map<String, GatewayMember> remaining = new TreeMap<>();
        before.stream()
                .filter(member -> !after.contains(member))
                .forEach(member -> remaining.put(member.getId(), member));
        List<String> parts = new ArrayList<>();
        for (GatewayMember member :
                after.stream().filter(other -> !before.contains(other)).toList()) {
            GatewayMember previous = remaining.remove(member.getId());
            if (previous == null
                    || previous.getDeclaredStopped() != member.getDeclaredStopped()
                    || !previous.getZone().equals(member.getZone())
                    || previous.getStorageId() != member.getStorageId()
                    || previous.getSocketId() != member.getSocketId()
                    || !previous.getLinkAddress().equals(member.getLinkAddress())) {
                parts.add("registered " + member.getId() + (member.getNonvoting() ? " without a vote" : ""));
            } else if (previous.getNonvoting() != member.getNonvoting()) {
                parts.add((member.getNonvoting() ? "suspended" : "granted") + " the vote of " + member.getId());
            } else {
                parts.add((member.getQuotaSuspended() ? "suspended" : "restored") + " the quota share of "
                        + member.getId());
            }
        }
        remaining.keySet().forEach(id -> parts.add("removed " + id));
        return "gateways: " + String.join(", ", parts);
    }
}
