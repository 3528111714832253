package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.RecoveryRule;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops this controller's Raft server. Its thread polls the other controllers, follows them to the newest
 * epoch, and starts the server only when {@link RecoveryRule} allows it. Thread-safe.
 */
public final class MemberSupervisor implements AutoCloseable {
    /** Of two concurrent bootstraps, every member picks the same one. */
    static final Comparator<RaftGroupSpec> GROUP_ORDER =
            Comparator.comparingLong(RaftGroupSpec::getEpoch).thenComparing(RaftGroupSpec::getGroupId);

    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);

    private final MemberStatus identity;
    private final Path dataDirectory;
    private final PeerNetwork network;
    private final MemberDirectory directory;
    private final long startNanos = System.nanoTime();
    /** Guards every transition; fair, so that an operator's request acquires it between two polls. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private volatile @Nullable GroupStorage storage;
    private volatile @Nullable RaftMember member;
    /** What this member reports while its Raft server is stopped. */
    private volatile MemberStatus stoppedStatus = MemberStatus.getDefaultInstance();

    private volatile String waitCause = "starting";
    private volatile long barrierIndex = -1;
    private volatile boolean closed;
    private volatile boolean epochStarting;
    /** The group of a caller that counts this controller as a member of a later epoch. */
    private volatile RaftGroupSpec announcedGroup = RaftGroupSpec.getDefaultInstance();

    private long suspensionEndNanos = startNanos;
    private long catchUpStartNanos;
    private long catchUpIndex;

    /** {@code identity} has the id and the advertised addresses. {@code peers} includes this controller. */
    public MemberSupervisor(
            MemberStatus identity, Path dataDirectory, Map<String, Address> peers, PeerNetwork network) {
        this.identity = identity;
        this.dataDirectory = dataDirectory;
        this.network = network;
        directory = new MemberDirectory(identity.getId(), peers, network);
        GroupStorage found = GroupStorage.findNewest(dataDirectory);
        if (found != null) {
            openStorage(found);
        }
    }

    public void start() {
        Thread thread = Thread.ofPlatform().name("supervisor").daemon().start(() -> {
            while (!closed) {
                lock.lock();
                try {
                    if (!closed) {
                        runStep();
                    }
                } catch (IOException | RuntimeException e) {
                    setWaitCause(e instanceof OperationFailedException ? String.valueOf(e.getMessage()) : e.toString());
                } finally {
                    lock.unlock();
                }
                LockSupport.parkNanos((member == null || getStatus().getLeaderLinkClosed()
                                ? RAFT.waitingPeriod()
                                : RAFT.runningPeriod())
                        .toNanos());
            }
        });
        network.setDisconnectListener(() -> LockSupport.unpark(thread));
    }

    /** Returns null while the Raft server is stopped. */
    public @Nullable RaftMember findMember() {
        return member;
    }

    public MemberStatus getStatus() {
        RaftMember running = member;
        return (running == null ? stoppedStatus.toBuilder() : running.createStatus())
                .mergeFrom(identity)
                .setEpochStarting(epochStarting)
                .setNotReadyCause(getNotReadyCause())
                .build();
    }

    /** Returns an empty string if this member has caught up with a leader. */
    public String getNotReadyCause() {
        RaftMember running = member;
        if (running == null) {
            return waitCause;
        }
        if (running.getLeaderId().isEmpty()) {
            return "no leader is elected; that needs " + RecoveryRule.getMajority(running.getGroup()) + " of the "
                    + running.getGroup().getMembersCount() + " members";
        }
        return running.isCaughtUp()
                        && running.getAppliedIndex() >= barrierIndex
                        && !running.getState().message().hasSuccessor()
                ? ""
                : "catching up with " + running.getLeaderId();
    }

    /** Returns the link address of the leader; empty if it is unknown or this controller. */
    public String getLeaderLinkAddress() {
        RaftMember running = member;
        MemberStatus leader = running == null ? null : directory.findLastStatus(running.getLeaderId());
        return leader == null ? "" : leader.getLinkAddress();
    }

    GroupStorage requireStorage() {
        GroupStorage current = storage;
        if (current == null) {
            throw new OperationFailedException("the disk is empty");
        }
        return current;
    }

    MemberDirectory getDirectory() {
        return directory;
    }

    /** Returns the status of every controller that answers, this one included. */
    Map<String, MemberStatus> pollStatuses() {
        Map<String, MemberStatus> statuses = directory.pollStatuses(getStatus().getGroup());
        statuses.put(identity.getId(), getStatus());
        return statuses;
    }

    /** Lets a controller with an old disk and an old {@code --peers} find the current members. */
    void recordCallerGroup(RaftGroupSpec group) {
        if (group.getEpoch() > stoppedStatus.getGroup().getEpoch()
                && group.getMembersList().stream()
                        .anyMatch(other -> other.getId().equals(identity.getId()))) {
            announcedGroup = group;
        }
    }

    /** Stops the Raft server until a new epoch begins, or {@code RAFT.suspensionTimeout()} has passed. */
    void suspendMember() {
        lock.lock();
        try {
            suspensionEndNanos = System.nanoTime() + RAFT.suspensionTimeout().toNanos();
            setWaitCause("a forced restore is under way");
            stopMember();
        } catch (IOException e) {
            throw new OperationFailedException("cannot stop the Raft server: " + e, e);
        } finally {
            lock.unlock();
        }
    }

    /** Runs {@code operation} between two steps of the supervisor. */
    <T> T runExclusively(Supplier<T> operation) {
        lock.lock();
        try {
            return operation.get();
        } finally {
            lock.unlock();
        }
    }

    private void runStep() throws IOException {
        RaftMember running = member;
        if (running != null && running.getState().message().hasSuccessor()) {
            // Gives the reply to the change of members time to leave.
            LockSupport.parkNanos(RAFT.runningPeriod().toNanos());
            ControllerState sealed = running.getState().message();
            beginEpoch(GroupOrigin.newBuilder()
                    .setGroup(sealed.getSuccessor())
                    .setState(sealed.toBuilder().clearSuccessor())
                    .build());
        } else if (running != null && !running.getFailure().isEmpty()) {
            waitCause = running.getFailure();
            LOG.error("restarting the Raft server: {}", waitCause);
            stopMember();
            LockSupport.parkNanos(RAFT.restartDelay().toNanos());
        }
        if (announcedGroup.getEpoch() > stoppedStatus.getGroup().getEpoch()) {
            directory.addMembers(announcedGroup.getMembersList());
        }
        long pollNanos = System.nanoTime();
        Map<String, MemberStatus> statuses = pollStatuses();
        epochStarting &= statuses.values().stream()
                .noneMatch(status ->
                        RecoveryRule.holdsGroup(status, stoppedStatus.getGroup()) && status.getLastTerm() > 0);
        GroupOrigin origin = selectOrigin(statuses);
        if (origin == null) {
            setWaitCause("no controller that answers has a policy; for a new cluster, run 'modelpool bootstrap';"
                    + " after a loss of every disk, run 'modelpool snapshot restore --force FILE'");
        } else if (member != null) {
            if (RecoveryRule.shouldReplaceLeader(identity.getId(), origin.getGroup(), statuses)) {
                member.startElection(
                        Objects.requireNonNull(statuses.get(identity.getId())).getLeaderId());
            }
            checkCatchUp(member);
        } else if (pollNanos - suspensionEndNanos >= 0 || !origin.getGroup().equals(stoppedStatus.getGroup())) {
            statuses.put(identity.getId(), getStatus());
            RecoveryRule.Decision decision = RecoveryRule.decideStart(
                    identity.getId(), origin.getGroup(), directory.getConfiguredIds(), statuses);
            setWaitCause(decision.cause());
            if (decision.action() == RecoveryRule.Action.START_AFTER_BARRIER) {
                startAfterBarrier(origin, statuses);
            } else if (decision.action() == RecoveryRule.Action.START
                    && System.nanoTime() - pollNanos < RAFT.pollTimeout().toNanos()) {
                startMember(origin, -1);
            }
        }
    }

    /**
     * Returns the newest group. If it already has a history, this member stores it only when it starts, and until then
     * counts as one that has lost its log.
     */
    private @Nullable GroupOrigin selectOrigin(Map<String, MemberStatus> statuses) throws IOException {
        GroupStorage own = storage;
        MemberStatus newest = statuses.values().stream()
                .filter(MemberStatus::hasGroup)
                .max(Comparator.comparing(MemberStatus::getGroup, GROUP_ORDER))
                .orElse(null);
        if (newest == null) {
            return null;
        }
        RaftGroupSpec group = newest.getGroup();
        if (own != null
                && (own.getGroup().equals(group)
                        || (own.getGroup().getEpoch() == group.getEpoch() && RecoveryRule.hasHistory(getStatus())))) {
            return own.origin();
        }
        GroupOrigin origin =
                Futures.parseBody(GroupOrigin.parser(), sendCall(newest.getId(), PeerRequest.Kind.GET_ORIGIN, group));
        if (!origin.getGroup().equals(group)) {
            throw new OperationFailedException(newest.getId() + " has moved on from epoch " + group.getEpoch());
        }
        if (statuses.values().stream()
                .anyMatch(status -> RecoveryRule.holdsGroup(status, group) && RecoveryRule.hasHistory(status))) {
            stopMember();
            directory.setMembers(group.getMembersList());
        } else if (member != null || newest.getEpochStarting()) {
            // The epoch can then start even if its creator restarts.
            beginEpoch(origin);
        } else {
            adoptOrigin(origin);
        }
        return origin;
    }

    /** Joins a group that has only just been created, so that no later epoch exists. */
    void beginEpoch(GroupOrigin origin) throws IOException {
        adoptOrigin(origin);
        epochStarting = true;
    }

    /** Leaves the current group for that of {@code origin}. The files of earlier epochs stay on the disk. */
    private void adoptOrigin(GroupOrigin origin) throws IOException {
        stopMember();
        epochStarting = false;
        suspensionEndNanos = startNanos;
        openStorage(GroupStorage.create(dataDirectory, origin));
        LOG.info(
                "joined epoch {} of cluster {}",
                origin.getGroup().getEpoch(),
                origin.getState().getPolicy().getClusterId());
    }

    private void openStorage(GroupStorage opened) {
        MemberStatus.Builder status = MemberStatus.newBuilder().setGroup(opened.getGroup());
        try {
            GroupStorage.LogEnd end = opened.readLogEnd();
            status.setLastTerm(end.term())
                    .setLastIndex(Math.max(0, end.index()))
                    .setRevision(end.state().policy().getRevision());
        } catch (IOException | IllegalStateException e) {
            LOG.error("cannot read the log in {}", opened.directory(), e);
            status.setPhase(MemberStatus.Phase.DAMAGED);
        }
        storage = opened;
        stoppedStatus = status.build();
        directory.setMembers(opened.getGroup().getMembersList());
    }

    private void startAfterBarrier(GroupOrigin origin, Map<String, MemberStatus> statuses) throws IOException {
        RaftGroupSpec group = origin.getGroup();
        // With more than three members, a candidate outside the barrier's majority may hold a vote that this member has
        // forgotten. It can add further votes only for voteTimeout, so a later barrier has seen that term.
        if (group.getMembersCount() > 3
                && System.nanoTime() - startNanos < RAFT.voteTimeout().toNanos()) {
            return;
        }
        MemberStatus leader = statuses.values().stream()
                .filter(status ->
                        RecoveryRule.holdsGroup(status, group) && status.getId().equals(status.getLeaderId()))
                .max(Comparator.comparingLong(MemberStatus::getCurrentTerm))
                .orElse(null);
        if (leader != null && leader.getNotReadyCause().isEmpty()) {
            startMember(
                    origin,
                    Futures.parseBody(
                                    Int64Value.parser(),
                                    sendCall(leader.getId(), PeerRequest.Kind.COMMIT_BARRIER, group))
                            .getValue());
        }
    }

    private void startMember(GroupOrigin origin, long barrier) throws IOException {
        if (storage == null || !storage.getGroup().equals(origin.getGroup())) {
            adoptOrigin(origin);
        }
        if (stoppedStatus.getPhase() == MemberStatus.Phase.DAMAGED) {
            requireStorage().discardLog();
            openStorage(requireStorage());
        }
        barrierIndex = barrier;
        catchUpStartNanos = System.nanoTime();
        try {
            member = new RaftMember(identity.getId(), requireStorage(), network);
        } catch (IOException | RuntimeException e) {
            LOG.error("cannot start the Raft server", e);
            // After a barrier the others hold everything, so the next attempt can do without this log.
            if (barrier >= 0) {
                stoppedStatus = stoppedStatus.toBuilder()
                        .setPhase(MemberStatus.Phase.DAMAGED)
                        .build();
            }
            waitCause = "cannot start the Raft server: " + e;
            LockSupport.parkNanos(RAFT.restartDelay().toNanos());
            throw e;
        }
        LOG.info(
                "started the Raft server at log index {}, {}",
                stoppedStatus.getLastIndex(),
                barrier >= 0 ? "after the barrier at index " + barrier : "with the newest logs");
    }

    /** A Ratis leader never lowers its record of what a follower holds, and may then never fill a shorter log. */
    private void checkCatchUp(RaftMember running) {
        if (running.getAppliedIndex() >= barrierIndex || running.getAppliedIndex() != catchUpIndex) {
            catchUpIndex = running.getAppliedIndex();
            catchUpStartNanos = System.nanoTime();
        } else if (System.nanoTime() - catchUpStartNanos > RAFT.catchUpTimeout().toNanos()
                && !running.getLeaderId().isEmpty()) {
            LOG.warn("no entries arrive after index {}; asking {} to step down", catchUpIndex, running.getLeaderId());
            // Leaves time for the election.
            catchUpStartNanos = System.nanoTime() + 3 * RAFT.catchUpTimeout().toNanos();
            sendCall(running.getLeaderId(), PeerRequest.Kind.STEP_DOWN, running.getGroup());
        }
    }

    /** The member counts as running until its last log entry is known. */
    private void stopMember() throws IOException {
        if (member != null) {
            member.close();
            openStorage(requireStorage());
            member = null;
        }
    }

    ByteString sendCall(String peerId, PeerRequest.Kind kind, RaftGroupSpec group) {
        return Futures.awaitResult(network.sendCall(
                peerId, PeerRequest.newBuilder().setKind(kind).setGroupId(group.getGroupId()), RAFT.callTimeout()));
    }

    private void setWaitCause(String cause) {
        if (!cause.equals(waitCause)) {
            LOG.info("recovery: {}", cause);
        }
        waitCause = cause;
    }

    /** A leader first hands over to a follower, which saves the others an election timeout. */
    @Override
    public void close() {
        closed = true;
        RaftMember running = member;
        if (running == null) {
            return;
        }
        if (running.getLeadingTerm() != 0) {
            directory.pollStatuses(running.getGroup()).values().stream()
                    .filter(status -> RecoveryRule.holdsGroup(status, running.getGroup())
                            && status.getNotReadyCause().isEmpty())
                    .findFirst()
                    .ifPresent(status -> running.transferLeadership(status.getId())
                            .handle((_, _) -> true)
                            .completeOnTimeout(false, 2, TimeUnit.SECONDS)
                            .join());
        }
        try {
            running.close();
        } catch (IOException e) {
            LOG.warn("cannot close the Raft server", e);
        }
    }
}
