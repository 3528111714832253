package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.OriginRule;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hides the groups of other clusters from a poll, so that this controller neither follows nor counts them. It fetches the
 * origin of each group once, and applies {@link OriginRule}. Thread-safe.
 */
final class OriginFilter {
    private static final Logger LOG = LoggerFactory.getLogger(OriginFilter.class);

    private final ControllerMember self;
    private final PeerNetwork network;
    private final Map<RaftGroupSpec, GroupOrigin> origins = new ConcurrentHashMap<>();

    OriginFilter(ControllerMember self, PeerNetwork network) {
        this.self = self;
        this.network = network;
    }

    /** Returns the origin of the group of {@code status}. May block. */
    GroupOrigin fetchOrigin(MemberStatus status) {
        GroupOrigin origin = origins.get(status.getGroup());
        if (origin == null) {
            origin = Futures.parseBody(
                    GroupOrigin.parser(),
                    Futures.awaitResult(network.sendCall(
                            status.getId(),
                            PeerRequest.newBuilder().setKind(PeerRequest.Kind.GET_ORIGIN),
                            RAFT.callTimeout())));
            if (!origin.getGroup().equals(status.getGroup())) {
                throw new OperationFailedException(status.getId() + " has moved on from epoch "
                        + status.getGroup().getEpoch());
            }
            origins.put(origin.getGroup(), origin);
        }
        return origin;
    }

    /**
     * Returns {@code answers} by id, those of other clusters marked as foreign. Drops those whose origin is unavailable.
     *
     * @param own null if this controller's disk is empty
     */
    Map<String, MemberStatus> filterStatuses(
            MemberStatus ownStatus, @Nullable GroupOrigin own, Collection<MemberStatus> answers) {
        Map<MemberStatus, GroupOrigin> holders = new HashMap<>();
        Map<String, MemberStatus> statuses = new HashMap<>();
        for (MemberStatus status : answers) {
            if (status.getPoolSchemaVersion() == 0) {
                statuses.put(
                        status.getId(),
                        createForeignStatus(
                                status.getId(),
                                "it runs a release before 0.4.0; upgrade to 0.4.0 first, or stop all nodes"));
                continue;
            }
            try {
                if (status.hasGroup()) {
                    holders.put(
                            status,
                            own != null && own.getGroup().equals(status.getGroup()) ? own : fetchOrigin(status));
                }
                statuses.put(status.getId(), status);
            } catch (OperationFailedException e) {
                LOG.debug("cannot fetch the origin of {}", status.getId(), e);
            }
        }
        origins.keySet().retainAll(answers.stream().map(MemberStatus::getGroup).toList());
        if (!holders.isEmpty()) {
            GroupOrigin reference = own == null ? selectReference(holders.values()) : own;
            holders.forEach((status, origin) -> {
                if (!isConcurrentBootstrap(ownStatus, status)
                        && !OriginRule.isSameCluster(
                                self, reference, origin, status.getPhase() == MemberStatus.Phase.RUNNING)) {
                    statuses.put(
                            status.getId(),
                            createForeignStatus(
                                    status.getId(),
                                    "it holds the data of " + OriginRule.describeCluster(reference, origin)
                                            + "; check its address, or empty the --data-dir that is wrong"));
                }
            });
        }
        return statuses;
    }

    /** An empty disk belongs to the cluster that lists this controller, or else to the one that most peers hold. */
    private GroupOrigin selectReference(Collection<GroupOrigin> candidates) {
        List<String> logIds = candidates.stream()
                .map(origin -> OriginRule.getLogId(origin.getState()))
                .toList();
        return Collections.max(
                candidates,
                Comparator.comparing((GroupOrigin origin) ->
                                origin.getGroup().getMembersList().contains(self))
                        .thenComparingInt(
                                origin -> Collections.frequency(logIds, OriginRule.getLogId(origin.getState())))
                        .thenComparing(GroupOrigin::getGroup, RecoveryRule.GROUP_ORDER));
    }

    /** Each of two concurrent bootstraps draws a cluster id, and one that has not run holds no data. */
    private static boolean isConcurrentBootstrap(MemberStatus own, MemberStatus other) {
        return own.hasGroup()
                && own.getGroup().getEpoch() == 0
                && other.getGroup().getEpoch() == 0
                && !RecoveryRule.hasHistory(own);
    }

    private static MemberStatus createForeignStatus(String id, String cause) {
        return MemberStatus.newBuilder()
                .setId(id)
                .setForeign(true)
                .setStorageFailure(cause)
                .setNotReadyCause(cause)
                .build();
    }
}
