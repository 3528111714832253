package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.OriginRule;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the other controllers to the newest epoch. Needs the supervisor's lock, unless a method says otherwise. */
final class EpochTracker {
    private static final Logger LOG = LoggerFactory.getLogger(EpochTracker.class);

    /** The Raft server of the stored group. */
    interface Server {
        boolean isRunning();

        /** Stops it if it runs, and ends a suspension, which was for that group. */
        void leaveGroup() throws IOException;
    }

    private final String id;
    private final MemberStorage storage;
    private final MemberDirectory directory;
    private final OriginFilter originFilter;
    private final PeerNetwork network;
    private final Server server;

    /** As {@code MemberStatus.epoch_starting}. */
    private volatile boolean epochStarting;
    /** The origin of the starting epoch has every acknowledged change. */
    private volatile boolean originVerified;
    /** The group of a caller that counts this controller as a member of a later epoch. */
    private volatile RaftGroupSpec announcedGroup = RaftGroupSpec.getDefaultInstance();

    EpochTracker(
            MemberStorage storage,
            MemberDirectory directory,
            OriginFilter originFilter,
            PeerNetwork network,
            Server server) {
        id = directory.getSelf().getId();
        this.storage = storage;
        this.directory = directory;
        this.originFilter = originFilter;
        this.network = network;
        this.server = server;
    }

    /** Thread-safe. */
    void describeEpoch(MemberStatus.Builder status) {
        status.setEpochStarting(epochStarting)
                .setHistoryVerified(status.getHistoryVerified() || (epochStarting && originVerified));
    }

    /** Lets a controller with an old disk and an old {@code --peers} find the current members. Thread-safe. */
    void recordCallerGroup(RaftGroupSpec group) {
        if (group.getEpoch() > storage.getStatus().getGroup().getEpoch() && RecoveryRule.isMember(id, group)) {
            announcedGroup = group;
        }
    }

    void dialAnnouncedMembers() {
        if (announcedGroup.getEpoch() > storage.getStatus().getGroup().getEpoch()) {
            directory.addMembers(announcedGroup.getMembersList());
        }
    }

    void recordPoll(Map<String, MemberStatus> statuses) {
        RaftGroupSpec group = storage.getStatus().getGroup();
        epochStarting &= statuses.values().stream()
                .noneMatch(status -> RecoveryRule.holdsGroup(status, group) && status.getLastTerm() > 0);
    }

    /**
     * Returns the newest group. If it already has a history, a member stores it only when it starts, and until then
     * counts as one that has lost its log.
     */
    @Nullable
    GroupOrigin selectOrigin(Map<String, MemberStatus> statuses) throws IOException {
        GroupStorage own = storage.findGroup();
        MemberStatus newest = statuses.values().stream()
                .filter(MemberStatus::hasGroup)
                .max(RecoveryRule.EPOCH_ORDER)
                .orElse(null);
        if (newest == null) {
            return null;
        }
        boolean current = own != null
                && (own.getGroup().equals(newest.getGroup())
                        || (own.getGroup().getEpoch() == newest.getGroup().getEpoch()
                                && RecoveryRule.hasHistory(Objects.requireNonNull(statuses.get(id)))));
        GroupOrigin origin = own != null && current ? own.origin() : originFilter.fetchOrigin(newest);
        RaftGroupSpec group = origin.getGroup();
        if (RecoveryRule.hasGroupRun(group, statuses)) {
            if (own != null
                    && !RecoveryRule.isMember(id, group)
                    && !(current && storage.getStatus().getEpochStarted())) {
                // Otherwise this disk would still make a retired controller a member, or start the group a second time.
                boolean wasStarting = current && epochStarting;
                adoptOrigin(origin, true);
                epochStarting = wasStarting;
            } else if (!current) {
                server.leaveGroup();
                directory.setMembers(group.getMembersList());
            }
        } else if (!current && (server.isRunning() || newest.getEpochStarting())) {
            // The epoch can then start even if its creator restarts.
            beginEpoch(origin, newest.getHistoryVerified());
        } else if (!current) {
            adoptOrigin(origin, false);
        }
        return origin;
    }

    /** Stores {@code origin} if it begins a later epoch of this cluster, with this controller as a member. */
    void acceptOrigin(GroupOrigin origin) throws IOException {
        GroupStorage own = storage.findGroup();
        if (RecoveryRule.isMember(id, origin.getGroup())
                && storage.reportFailure().isEmpty()
                && (own == null
                        || (own.getGroup().getEpoch() < origin.getGroup().getEpoch()
                                && OriginRule.isSameCluster(directory.getSelf(), own.origin(), origin, false)))) {
            adoptOrigin(origin, false);
        }
    }

    /** Sends the origin of a group that has not yet run to the members that lack it; they may not poll this controller. */
    void offerOrigin(GroupOrigin origin, Map<String, MemberStatus> statuses) {
        RaftGroupSpec group = origin.getGroup();
        if (RecoveryRule.hasGroupRun(group, statuses)) {
            return;
        }
        List<MemberStatus> answers = group.getMembersList().stream()
                .map(other -> statuses.get(other.getId()))
                .filter(Objects::nonNull)
                .toList();
        for (MemberStatus status : answers) {
            if (!RecoveryRule.holdsGroup(status, group)
                    && RecoveryRule.hasUsableStorage(status)
                    && (answers.size() == group.getMembersCount() || RecoveryRule.hasNeverJoinedGroup(status, group))) {
                Futures.awaitResult(network.sendCall(
                        status.getId(),
                        PeerRequest.newBuilder()
                                .setKind(PeerRequest.Kind.OFFER_ORIGIN)
                                .setBody(origin.toByteString()),
                        RAFT.callTimeout()));
            }
        }
    }

    /** Joins a group that has only just been created, so that no later epoch exists. */
    void beginEpoch(GroupOrigin origin, boolean verified) throws IOException {
        adoptOrigin(origin, false);
        originVerified = verified;
        epochStarting = true;
    }

    /** Leaves the current group for that of {@code origin}; {@code started} if that has run without this controller. */
    void adoptOrigin(GroupOrigin origin, boolean started) throws IOException {
        server.leaveGroup();
        epochStarting = false;
        storage.storeOrigin(origin, started);
        directory.setMembers(origin.getGroup().getMembersList());
        LOG.info(
                "{} epoch {} of cluster {}",
                RecoveryRule.isMember(id, origin.getGroup()) ? "joined" : "stored",
                origin.getGroup().getEpoch(),
                origin.getState().getPolicy().getClusterId());
    }
}
