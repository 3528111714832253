package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.FailureStop;
import com.dinvale.modelpool.core.policy.OriginRule;
import com.dinvale.modelpool.core.policy.RecoveryRule;
import com.dinvale.modelpool.core.policy.StopReports;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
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

    /** Of two groups of one epoch, one that has run takes precedence over that of an interrupted restore. */
    static final Comparator<MemberStatus> EPOCH_ORDER = Comparator.comparingLong(
                    (MemberStatus status) -> status.getGroup().getEpoch())
            .thenComparing(RecoveryRule::hasHistory)
            .thenComparing(MemberStatus::getGroup, GROUP_ORDER);

    /** If Ratis rejects a log this often although the disk passes its check each time, the log is damaged. */
    private static final int MAX_FAILED_STARTS = 2;

    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);

    private final MemberStatus identity;
    private final DiskMonitor monitor;
    private final MemberStorage storage;
    private final OriginFilter originFilter;
    private final PeerNetwork network;
    private final MemberDirectory directory;
    private final StopReports stopReports = new StopReports();
    private final long startNanos = System.nanoTime();
    /** Guards every transition; fair, so that an operator's request acquires it between two polls. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private volatile @Nullable RaftMember member;
    /** The Raft server is being started, so the others must count it as running. */
    private volatile boolean starting;

    /** As {@code MemberStatus.start_token}. */
    private volatile long startToken = drawStartToken();

    private volatile boolean restoring;
    /** The leader in the last poll, for a controller whose own Raft server is stopped. */
    private volatile String polledLeaderId = "";

    private volatile String waitCause = "starting";
    private volatile long barrierIndex = -1;
    private volatile boolean closed;
    private volatile boolean epochStarting;
    /** The origin of the starting epoch has every acknowledged change. */
    private volatile boolean originVerified;
    /** The group of a caller that counts this controller as a member of a later epoch. */
    private volatile RaftGroupSpec announcedGroup = RaftGroupSpec.getDefaultInstance();

    /** Why this controller has not been allowed to use its id for {@code RAFT.callTimeout()}; empty otherwise. */
    private volatile String unreachedCause = "";

    private OptionalLong unreachedStartNanos = OptionalLong.empty();
    private long suspensionEndNanos = startNanos;
    private long catchUpStartNanos;
    private long catchUpIndex;
    private int failedStartCount;
    private boolean hasStarted;
    private @Nullable FailureStop failureStop;

    /** {@code identity} has the id and the advertised addresses. {@code peers} includes this controller. */
    public MemberSupervisor(
            MemberStatus identity, Path dataDirectory, Map<String, Address> peers, PeerNetwork network) {
        this.identity = identity.toBuilder()
                .setIncarnation(new SecureRandom().nextLong())
                .build();
        this.network = network;
        network.setCaller(identity.getId(), this.identity.getIncarnation());
        directory = new MemberDirectory(identity.getId(), peers, network);
        originFilter = new OriginFilter(directory.getSelf(), network);
        monitor = new DiskMonitor(dataDirectory);
        storage = new MemberStorage(dataDirectory, monitor);
        directory.setMembers(getStoredGroup().getMembersList());
    }

    private static long drawStartToken() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    public void start() {
        monitor.start();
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
        // Read first, so that a status without it has the restore's epoch.
        boolean restoreActive = restoring;
        // Read before the phase, so that a member that is starting is either fresh or running.
        long token = startToken;
        RaftMember running = member;
        MemberStatus stored = storage.getStatus();
        MemberStatus.Builder status = running == null ? stored.toBuilder() : running.createStatus();
        if (running != null && RecoveryRule.LOG_ORDER.compare(status.build(), stored) < 0) {
            // Without a leader, the entries of the log are not applied.
            status.setLastTerm(stored.getLastTerm()).setLastIndex(stored.getLastIndex());
        }
        if (starting || member != null) {
            status.setPhase(MemberStatus.Phase.RUNNING);
        }
        String storageFailure = storage.reportFailure(unreachedCause);
        if (!storageFailure.isEmpty()) {
            // The others pass only over a member that is not fresh.
            startToken = drawStartToken();
        }
        return status.mergeFrom(identity)
                .setStartToken(token)
                .setEpochStarting(epochStarting)
                .setHistoryVerified(status.getHistoryVerified() || (epochStarting && originVerified))
                .setRestoring(restoreActive)
                .addAllStopReports(stopReports.listReports())
                .setStorageFailure(storageFailure)
                .putAllPeerIncarnations(directory.getIncarnations())
                .setNotReadyCause(getNotReadyCause())
                .build();
    }

    private RaftGroupSpec getStoredGroup() {
        return storage.getStatus().getGroup();
    }

    /** Returns an empty string if this member has caught up with a leader. */
    public String getNotReadyCause() {
        String storageFailure = storage.reportFailure();
        if (!storageFailure.isEmpty()) {
            return storageFailure;
        }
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

    /** Returns the member that led at the last poll, or an empty string. This controller's member need not run. */
    public String getPolledLeaderId() {
        return polledLeaderId;
    }

    /** Returns the link address of the leader; empty if it is unknown or this controller. */
    public String getLeaderLinkAddress() {
        RaftMember running = member;
        String leaderId = running == null ? polledLeaderId : running.getLeaderId();
        return leaderId.equals(identity.getId()) ? "" : directory.getLinkAddress(leaderId);
    }

    /** Returns the known link addresses of the members, or of their successors once those are committed. */
    public List<String> listLinkAddresses() {
        RaftMember running = member;
        RaftGroupSpec group = running != null && running.getState().message().hasSuccessor()
                ? running.getState().message().getSuccessor()
                : getStoredGroup();
        return group.getMembersList().stream()
                .map(other -> directory.getLinkAddress(other.getId()))
                .filter(address -> !address.isEmpty())
                .toList();
    }

    GroupStorage requireStorage() {
        return storage.requireGroup();
    }

    PeerNetwork getNetwork() {
        return network;
    }

    StopReports getStopReports() {
        return stopReports;
    }

    MemberDirectory getDirectory() {
        return directory;
    }

    /** Returns the status of every controller that answers, this one included. */
    Map<String, MemberStatus> pollStatuses() {
        Collection<MemberStatus> answers =
                directory.pollStatuses(getStoredGroup()).values();
        GroupStorage own = storage.findGroup();
        Map<String, MemberStatus> statuses =
                originFilter.filterStatuses(getStatus(), own == null ? null : own.origin(), answers);
        statuses.put(identity.getId(), getStatus());
        statuses.values().forEach(directory::recordLinkAddress);
        return statuses;
    }

    /** Throws if the others reach another process under this id, as they do if this one runs on a copy of its directory. */
    void checkIdIsUnique(Map<String, MemberStatus> statuses) {
        for (MemberStatus status : statuses.values()) {
            if (status.getPeerIncarnationsOrDefault(identity.getId(), identity.getIncarnation())
                    != identity.getIncarnation()) {
                throw new OperationFailedException(status.getId() + " reaches another running controller under the id "
                        + identity.getId() + "; a copy of a cluster needs an empty --data-dir and its own --peers");
            }
        }
        if (!isReachedByMembers(statuses)) {
            throw new OperationFailedException("the running members do not reach this process as " + identity.getId()
                    + "; if it has moved, update their --peers");
        }
    }

    /** Returns false if running members poll this controller's id, and none of them has had an answer. */
    boolean isReachedByMembers(Map<String, MemberStatus> statuses) {
        List<MemberStatus> callers = statuses.values().stream()
                .filter(status -> !status.getId().equals(identity.getId())
                        && status.getIncarnation() != 0
                        && status.getPhase() == MemberStatus.Phase.RUNNING
                        && RecoveryRule.hasUsableStorage(status)
                        && isMemberOf(status.getGroup()))
                .toList();
        return callers.isEmpty()
                || callers.stream().anyMatch(status -> status.containsPeerIncarnations(identity.getId()));
    }

    private boolean isMemberOf(RaftGroupSpec group) {
        return group.getMembersList().stream().anyMatch(other -> other.getId().equals(identity.getId()));
    }

    /** Lets a controller with an old disk and an old {@code --peers} find the current members. */
    void recordCallerGroup(RaftGroupSpec group) {
        if (group.getEpoch() > getStoredGroup().getEpoch() && isMemberOf(group)) {
            announcedGroup = group;
        }
    }

    /** Stores {@code origin} if it begins a later epoch of this cluster, with this controller as a member. */
    void acceptOrigin(GroupOrigin origin) {
        lock.lock();
        try {
            GroupStorage own = storage.findGroup();
            if (isMemberOf(origin.getGroup())
                    && storage.reportFailure().isEmpty()
                    && (own == null
                            || (own.getGroup().getEpoch() < origin.getGroup().getEpoch()
                                    && OriginRule.isSameCluster(directory.getSelf(), own.origin(), origin, false)))) {
                adoptOrigin(origin, false);
            }
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot store epoch " + origin.getGroup().getEpoch() + ": " + e, e);
        } finally {
            lock.unlock();
        }
    }

    /** While {@code active}, no member that polls this controller starts. */
    void setRestoring(boolean active) {
        restoring = active;
    }

    void resumeMember() {
        runExclusively(() -> suspensionEndNanos = startNanos);
    }

    /** Stops the Raft server until a new epoch begins, or {@code RAFT.suspensionTimeout()} has passed. */
    void suspendMember() {
        lock.lock();
        try {
            suspensionEndNanos = System.nanoTime() + RAFT.suspensionTimeout().toNanos();
            setWaitCause(RecoveryRule.RESTORE_CAUSE);
            startToken = drawStartToken();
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

    /** Stops a Raft server that has handed over or failed. */
    private void checkMember(RaftMember running) throws IOException {
        if (running.getState().message().hasSuccessor()) {
            // Gives the reply to the change of members time to leave.
            LockSupport.parkNanos(RAFT.runningPeriod().toNanos());
            ControllerState sealed = running.getState().message();
            beginEpoch(
                    GroupOrigin.newBuilder()
                            .setGroup(sealed.getSuccessor())
                            .setState(
                                    sealed.toBuilder().clearSuccessor().setRegistrationId(running.getRegistrationId()))
                            .build(),
                    running.createStatus().getTermVerified());
        } else if (!running.getFailure().isEmpty()) {
            storage.recordFailure(running.getFailure());
            Map<String, MemberStatus> others = directory.pollStatuses(running.getGroup());
            stopMember();
            failureStop = new FailureStop(running.createStatus().build(), running.getFlushedIndex(), others);
        } else {
            running.leaveAbandonedTerm();
        }
    }

    private void runStep() throws IOException {
        if (monitor.isStalled()) {
            return;
        }
        RaftMember running = member;
        if (running == null) {
            RaftGroupSpec knownGroup = getStoredGroup();
            storage.checkDisk();
            if (!knownGroup.equals(getStoredGroup())) {
                directory.setMembers(getStoredGroup().getMembersList());
            }
        } else {
            checkMember(running);
        }
        if (announcedGroup.getEpoch() > getStoredGroup().getEpoch()) {
            directory.addMembers(announcedGroup.getMembersList());
        }
        long pollNanos = System.nanoTime();
        Map<String, MemberStatus> statuses = pollStatuses();
        epochStarting &= statuses.values().stream()
                .noneMatch(status -> RecoveryRule.holdsGroup(status, getStoredGroup()) && status.getLastTerm() > 0);
        boolean storageFailed = !storage.reportFailure().isEmpty();
        if (storageFailed || member != null) {
            recordPolledLeader(findLeader(getStoredGroup(), statuses));
        }
        if (storageFailed) {
            return;
        }
        GroupOrigin origin = selectOrigin(statuses);
        if (origin == null) {
            setWaitCause("no controller that answers has a policy; for a new cluster, run 'modelpool bootstrap';"
                    + " after a loss of every disk, run 'modelpool snapshot restore --force FILE'");
        } else if (member != null) {
            if (RecoveryRule.shouldReplaceLeader(identity.getId(), origin.getGroup(), statuses)) {
                member.startElection(
                        Objects.requireNonNull(statuses.get(identity.getId())).getLeaderId());
            }
            MemberStatus leader = findLeader(origin.getGroup(), statuses);
            if (leader != null
                    && RecoveryRule.isLeaderVerified(leader)
                    && leader.getId().equals(member.getLeaderId())) {
                member.markVerified(leader.getCurrentTerm());
            }
            checkCatchUp(member);
        } else if (pollNanos - suspensionEndNanos >= 0 || !origin.getGroup().equals(getStoredGroup())) {
            statuses.put(identity.getId(), getStatus());
            checkReachability(statuses, pollNanos);
            applyRecoveryRule(origin, statuses, pollNanos);
        }
    }

    /** Once {@link #checkIdIsUnique} keeps failing, the members that do reach this one must not wait for it to start. */
    private void checkReachability(Map<String, MemberStatus> statuses, long pollNanos) {
        try {
            checkIdIsUnique(statuses);
        } catch (OperationFailedException e) {
            long firstNanos = unreachedStartNanos.orElse(pollNanos);
            unreachedStartNanos = OptionalLong.of(firstNanos);
            if (pollNanos - firstNanos > RAFT.callTimeout().toNanos()) {
                unreachedCause = String.valueOf(e.getMessage());
            }
            throw e;
        }
        unreachedStartNanos = OptionalLong.empty();
        unreachedCause = "";
    }

    private void recordPolledLeader(@Nullable MemberStatus leader) {
        polledLeaderId = leader == null ? "" : leader.getId();
    }

    private void applyRecoveryRule(GroupOrigin origin, Map<String, MemberStatus> statuses, long pollNanos)
            throws IOException {
        MemberStatus leader = findLeader(origin.getGroup(), statuses);
        recordPolledLeader(leader);
        RecoveryRule.Decision decision =
                RecoveryRule.decideStart(identity.getId(), origin.getGroup(), directory.getConfiguredIds(), statuses);
        setWaitCause(decision.cause());
        long polledToken =
                Objects.requireNonNull(statuses.get(identity.getId())).getStartToken();
        if (decision.action() == RecoveryRule.Action.START_AFTER_BARRIER && leader != null) {
            startAfterBarrier(origin, leader);
        } else if (decision.action() == RecoveryRule.Action.START && !storage.hasRecentFailure(pollNanos)) {
            startMember(
                    origin,
                    -1,
                    statuses.values().stream()
                            .anyMatch(status -> RecoveryRule.holdsGroup(status, origin.getGroup())
                                    && status.getEpochStarting()
                                    && status.getHistoryVerified()),
                    () -> startToken == polledToken
                            && System.nanoTime() - pollNanos
                                    < RAFT.pollTimeout().toNanos());
        } else if (!isMemberOf(origin.getGroup())) {
            offerOrigin(origin, statuses);
        } else if (origin.getGroup().equals(getStoredGroup())) {
            startAfterCleanStop(origin, statuses, pollNanos);
        }
    }

    /** Starts without the absent members, if the witnesses confirm that the disk is as this controller left it. */
    private void startAfterCleanStop(GroupOrigin origin, Map<String, MemberStatus> statuses, long pollNanos)
            throws IOException {
        List<String> witnessIds = List.of();
        if (failureStop != null) {
            witnessIds =
                    storage.hasRecentFailure(pollNanos) ? List.of() : failureStop.findWitnesses(getStatus(), statuses);
        } else if (!hasStarted) {
            witnessIds =
                    StopReports.findWitnesses(getStatus(), storage.getStatus().getFingerprint(), statuses);
        }
        startBesideWitnesses(origin, witnessIds, pollNanos);
    }

    private void startBesideWitnesses(GroupOrigin origin, List<String> witnessIds, long pollNanos) throws IOException {
        if (!witnessIds.isEmpty()) {
            startMember(
                    origin,
                    -1,
                    false,
                    () -> stopReports.isCalledOnlyBy(
                                    witnessIds,
                                    origin.getGroup(),
                                    pollNanos - RAFT.restartDelay().toNanos())
                            && System.nanoTime() - pollNanos
                                    < RAFT.restartDelay().toNanos());
        }
    }

    private static @Nullable MemberStatus findLeader(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        return statuses.values().stream()
                .filter(status ->
                        RecoveryRule.holdsGroup(status, group) && status.getId().equals(status.getLeaderId()))
                .max(Comparator.comparingLong(MemberStatus::getCurrentTerm))
                .orElse(null);
    }

    /** Sends the origin of a group that has not yet run to the members that lack it; they may not poll this controller. */
    private void offerOrigin(GroupOrigin origin, Map<String, MemberStatus> statuses) {
        RaftGroupSpec group = origin.getGroup();
        List<MemberStatus> answers = group.getMembersList().stream()
                .map(other -> statuses.get(other.getId()))
                .filter(Objects::nonNull)
                .toList();
        if (RecoveryRule.hasGroupRun(group, statuses)) {
            return;
        }
        for (MemberStatus status : answers) {
            if (!RecoveryRule.holdsGroup(status, group)
                    && RecoveryRule.hasUsableStorage(status)
                    && (answers.size() == group.getMembersCount() || RecoveryRule.isFresh(status, group))) {
                Futures.awaitResult(network.sendCall(
                        status.getId(),
                        PeerRequest.newBuilder()
                                .setKind(PeerRequest.Kind.OFFER_ORIGIN)
                                .setBody(origin.toByteString()),
                        RAFT.callTimeout()));
            }
        }
    }

    /**
     * Returns the newest group. If it already has a history, a member stores it only when it starts, and until then
     * counts as one that has lost its log.
     */
    private @Nullable GroupOrigin selectOrigin(Map<String, MemberStatus> statuses) throws IOException {
        GroupStorage own = storage.findGroup();
        MemberStatus newest = statuses.values().stream()
                .filter(MemberStatus::hasGroup)
                .max(EPOCH_ORDER)
                .orElse(null);
        if (newest == null) {
            return null;
        }
        boolean current = own != null
                && (own.getGroup().equals(newest.getGroup())
                        || (own.getGroup().getEpoch() == newest.getGroup().getEpoch()
                                && RecoveryRule.hasHistory(getStatus())));
        GroupOrigin origin = own != null && current ? own.origin() : originFilter.fetchOrigin(newest);
        RaftGroupSpec group = origin.getGroup();
        if (RecoveryRule.hasGroupRun(group, statuses)) {
            if (own != null
                    && !isMemberOf(group)
                    && !(current && storage.getStatus().getEpochStarted())) {
                // Otherwise this disk would still make a retired controller a member, or start the group a second time.
                boolean wasStarting = current && epochStarting;
                adoptOrigin(origin, true);
                epochStarting = wasStarting;
            } else if (!current) {
                stopMember();
                directory.setMembers(group.getMembersList());
            }
        } else if (!current && (member != null || newest.getEpochStarting())) {
            // The epoch can then start even if its creator restarts.
            beginEpoch(origin, newest.getHistoryVerified());
        } else if (!current) {
            adoptOrigin(origin, false);
        }
        return origin;
    }

    /** Joins a group that has only just been created, so that no later epoch exists. */
    void beginEpoch(GroupOrigin origin, boolean verified) throws IOException {
        adoptOrigin(origin, false);
        originVerified = verified;
        epochStarting = true;
    }

    /** Leaves the current group for that of {@code origin}; {@code started} if that has run without this controller. */
    private void adoptOrigin(GroupOrigin origin, boolean started) throws IOException {
        stopMember();
        epochStarting = false;
        suspensionEndNanos = startNanos;
        storage.storeOrigin(origin, started);
        directory.setMembers(origin.getGroup().getMembersList());
        LOG.info(
                "{} epoch {} of cluster {}",
                isMemberOf(origin.getGroup()) ? "joined" : "stored",
                origin.getGroup().getEpoch(),
                origin.getState().getPolicy().getClusterId());
    }

    private void startAfterBarrier(GroupOrigin origin, MemberStatus leader) throws IOException {
        RaftGroupSpec group = origin.getGroup();
        // With more than three members, a candidate outside the barrier's majority may hold a vote that this member has
        // forgotten. It can add further votes only for voteTimeout, so a later barrier has seen that term.
        if (group.getMembersCount() > 3
                && System.nanoTime() - startNanos < RAFT.voteTimeout().toNanos()) {
            return;
        }
        if (leader.getNotReadyCause().isEmpty()) {
            startMember(
                    origin,
                    Futures.parseBody(
                                    Int64Value.parser(),
                                    sendCall(leader.getId(), PeerRequest.Kind.COMMIT_BARRIER, group))
                            .getValue(),
                    RecoveryRule.isLeaderVerified(leader),
                    () -> true);
        }
    }

    /** Starts the Raft server, if {@code decisionValid} still holds once the others count this member as running. */
    private void startMember(GroupOrigin origin, long barrier, boolean historyVerified, BooleanSupplier decisionValid)
            throws IOException {
        if (!decisionValid.getAsBoolean()) {
            return;
        }
        if (!getStoredGroup().equals(origin.getGroup())) {
            adoptOrigin(origin, false);
        }
        try {
            // After a barrier the others hold everything, so this member can do without its log.
            if (storage.reportFailure().isEmpty()
                    && (storage.getStatus().getPhase() == MemberStatus.Phase.DAMAGED
                            || (barrier >= 0 && failedStartCount >= MAX_FAILED_STARTS))) {
                requireStorage().discardLog();
                failedStartCount = 0;
                storage.reloadStatus();
            }
            starting = true;
            if (closed
                    || !decisionValid.getAsBoolean()
                    || !storage.reportFailure().isEmpty()) {
                return;
            }
            hasStarted = true;
            startToken = drawStartToken();
            barrierIndex = barrier;
            catchUpStartNanos = System.nanoTime();
            member = new RaftMember(identity.getId(), requireStorage(), network, monitor, historyVerified);
            failedStartCount = 0;
            failureStop = null;
        } catch (IOException | RuntimeException e) {
            LOG.error("cannot start the Raft server", e);
            failedStartCount++;
            storage.recordFailure("cannot start the Raft server: " + e);
            return;
        } finally {
            starting = false;
        }
        LOG.info(
                "started the Raft server at log index {}, {}",
                storage.getStatus().getLastIndex(),
                barrier >= 0 ? "after the barrier at index " + barrier : "with the newest logs");
    }

    /** A Ratis leader never lowers its record of what a follower holds, and may then never fill a shorter log. */
    private void checkCatchUp(RaftMember running) {
        if (running.getAppliedIndex() >= barrierIndex
                || running.getAppliedIndex() != catchUpIndex
                || !running.isReceivingHeartbeats()) {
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
            storage.reloadStatus();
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
        monitor.close();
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
            reportStop(running.getGroup());
        } catch (IOException | IllegalStateException e) {
            LOG.warn("cannot close the Raft server", e);
        }
    }

    private void reportStop(RaftGroupSpec group) throws IOException {
        GroupStorage files = requireStorage();
        if (!files.getGroup().equals(group)) {
            return;
        }
        ByteString fingerprint = files.computeFingerprint(files.readLogEnd());
        for (String id : StopReports.selectWitnesses(identity.getId(), group, directory.pollStatuses(group))) {
            network.sendCall(
                            id,
                            PeerRequest.newBuilder()
                                    .setKind(PeerRequest.Kind.REPORT_STOP)
                                    .setBody(fingerprint),
                            RAFT.pollTimeout())
                    .handle((_, _) -> true)
                    .join();
        }
    }
}
