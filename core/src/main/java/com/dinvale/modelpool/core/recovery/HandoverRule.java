package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.NodeReach;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/**
 * Decides when a leader hands over to a follower that reaches more gateways and workers (journal/leader-handover.md).
 *
 * <p>A node without a leader keeps calling every controller, so a follower knows the nodes that reach it and not the leader.
 * It cannot know which of the leader's nodes would reach it. So a follower is first assumed to reach them all, and once it
 * has led and handed over, it is judged by what it reached then. While the network stays as it is, each member is therefore
 * tried at most once, and every further handover increases the reach.
 */
public final class HandoverRule {
    /** A node counts for a controller that has heard it this recently. */
    public static final long CONTACT_NANOS = 5_000_000_000L;

    /** A follower must be better for this long, during which the leader's own reach has not grown. */
    static final long CONFIRMATION_NANOS = 2_000_000_000L;

    /** A member forgets its reach once no node has looked for a leader for this long, because the fault is then over. */
    static final long RETENTION_NANOS = 60_000_000_000L;

    /** As a share of the gateways plus a share of the workers. A handover makes every node connect again. */
    private static final double MIN_GAIN = 0.1;

    /** The gateways and the workers that a controller has heard within {@link #CONTACT_NANOS}. */
    public record Contacts(Set<String> gatewayIds, Set<String> workerIds) {
        int getCount() {
            return gatewayIds.size() + workerIds.size();
        }
    }

    private OptionalLong betterSinceNanos = OptionalLong.empty();
    private int lastContactCount;
    private Optional<NodeReach.Counts> reachAsLeader = Optional.empty();
    private long lastFaultNanos;

    /** Returns what a follower reports. {@code searching} are the nodes that have repeatedly asked it for the leader. */
    public NodeReach describeFollower(Contacts searching, long nowNanos) {
        betterSinceNanos = OptionalLong.empty();
        if (searching.getCount() > 0) {
            lastFaultNanos = nowNanos;
        } else if (nowNanos - lastFaultNanos > RETENTION_NANOS) {
            reachAsLeader = Optional.empty();
        }
        NodeReach.Builder reach = NodeReach.newBuilder()
                .addAllSearchingGatewayIds(searching.gatewayIds())
                .addAllSearchingWorkerIds(searching.workerIds());
        reachAsLeader.ifPresent(reach::setReachAsLeader);
        return reach.build();
    }

    /** Returns the one of the ready {@code followers} to which the leader, which hears {@code own}, hands over now. */
    public Optional<String> selectSuccessor(Contacts own, Collection<MemberStatus> followers, long nowNanos) {
        Function<MemberStatus, Double> gain = follower -> computeGain(
                        own.gatewayIds(),
                        follower,
                        followers,
                        NodeReach::getSearchingGatewayIdsList,
                        NodeReach.Counts::getGatewayCount)
                + computeGain(
                        own.workerIds(),
                        follower,
                        followers,
                        NodeReach::getSearchingWorkerIdsList,
                        NodeReach.Counts::getWorkerCount);
        Optional<MemberStatus> best =
                followers.stream().max(Comparator.comparing(gain)).filter(follower -> gain.apply(follower) >= MIN_GAIN);
        boolean growing = own.getCount() > lastContactCount;
        lastContactCount = own.getCount();
        if (best.isEmpty() || growing) {
            betterSinceNanos = OptionalLong.empty();
            return Optional.empty();
        }
        long startNanos = betterSinceNanos.orElse(nowNanos);
        if (nowNanos - startNanos < CONFIRMATION_NANOS) {
            betterSinceNanos = OptionalLong.of(startNanos);
            return Optional.empty();
        }
        betterSinceNanos = OptionalLong.empty();
        lastFaultNanos = nowNanos;
        reachAsLeader = Optional.of(NodeReach.Counts.newBuilder()
                .setGatewayCount(own.gatewayIds().size())
                .setWorkerCount(own.workerIds().size())
                .build());
        return best.map(MemberStatus::getId);
    }

    /** Returns the share of the nodes of one role that {@code follower} would reach, minus the leader's share. */
    private static double computeGain(
            Set<String> ownIds,
            MemberStatus follower,
            Collection<MemberStatus> followers,
            Function<NodeReach, List<String>> searchingIds,
            Function<NodeReach.Counts, Integer> count) {
        Function<Collection<MemberStatus>, Long> countUnreached = members -> members.stream()
                .flatMap(member -> searchingIds.apply(member.getReach()).stream())
                .filter(id -> !ownIds.contains(id))
                .distinct()
                .count();
        long addedCount = countUnreached.apply(List.of(follower));
        long reachedCount = ownIds.size() + addedCount;
        if (follower.getReach().hasReachAsLeader()) {
            reachedCount = Math.clamp(count.apply(follower.getReach().getReachAsLeader()), addedCount, reachedCount);
        }
        return (double) (reachedCount - ownIds.size()) / Math.max(1, ownIds.size() + countUnreached.apply(followers));
    }
}
