package com.dinvale.modelpool.controller.raft;

import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.NodeReach;
import com.dinvale.modelpool.core.recovery.HandoverRule;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the leadership to a follower: before a shutdown, and when {@link HandoverRule} finds a better one. */
final class LeaderHandover {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);

    private final Nodes nodes;
    private final HandoverRule rule = new HandoverRule();
    private volatile NodeReach reach = NodeReach.getDefaultInstance();

    LeaderHandover(Nodes nodes) {
        this.nodes = nodes;
    }

    /** Returns what this member last reported as a follower. Thread-safe. */
    NodeReach getReach() {
        return reach;
    }

    /** Needs the supervisor's lock. */
    void compareReach(RaftMember member, Map<String, MemberStatus> statuses) {
        if (member.getLeadingTerm() == 0) {
            reach = rule.describeFollower(nodes.listSearchingContacts(), System.nanoTime());
            return;
        }
        reach = NodeReach.getDefaultInstance();
        HandoverRule.Contacts contacts = nodes.listContacts();
        rule.selectSuccessor(contacts, listReadyFollowers(member, statuses), System.nanoTime())
                .ifPresent(id -> {
                    LOG.warn(
                            "handing over to {}, which reaches more than the {} gateways and {} workers that reach this leader",
                            id,
                            contacts.gatewayIds().size(),
                            contacts.workerIds().size());
                    member.transferLeadership(id);
                });
    }

    /** Saves the others an election timeout. Blocks for at most 2 s. */
    static void handOverBeforeStop(RaftMember leader, Map<String, MemberStatus> statuses) {
        listReadyFollowers(leader, statuses).stream()
                .findFirst()
                .ifPresent(status -> leader.transferLeadership(status.getId())
                        .handle((_, _) -> true)
                        .completeOnTimeout(false, 2, TimeUnit.SECONDS)
                        .join());
    }

    private static List<MemberStatus> listReadyFollowers(RaftMember leader, Map<String, MemberStatus> statuses) {
        return statuses.values().stream()
                .filter(status -> RecoveryRule.holdsGroup(status, leader.getGroup())
                        && status.getNotReadyCause().isEmpty()
                        && !status.getId().equals(status.getLeaderId()))
                .toList();
    }
}
