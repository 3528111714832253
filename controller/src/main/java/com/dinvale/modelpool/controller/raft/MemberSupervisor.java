package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.recovery.EpochPromises;
import com.dinvale.modelpool.core.recovery.FailureStop;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import com.dinvale.modelpool.core.recovery.StopReports;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine that starts and stops this controller's Raft server. Its thread polls the other controllers, and makes
 * at most one start for each poll. Thread-safe.
 *
 * <pre>
 * State      Event                                                       Next state
 * Stopped    {@link StartPlanner} has a plan                             Starting
 * Starting   the plan still holds, and Ratis starts                      Running
 * Starting   otherwise                                                   Stopped
 * Running    a write fails                                               Stopped, with a {@link FailureStop}
 * Running    its group has a successor, or a recovery gets its promise   Stopped
 * any        a forced restore reads the logs                             Suspended
 * Suspended  the restore fails or times out                              Stopped
 * any        {@link EpochTracker} finds or begins a later epoch          Stopped
 * </pre>
 */
public final class MemberSupervisor implements AutoCloseable {
    /**
     * If Ratis fails this often to open a log or to continue it, although the disk passes its check each time and the member
     * never catches up in between, the log is damaged.
     */
    private static final int MAX_FAILED_STARTS = 2;

    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);

    private sealed interface State {}

    /** {@code lastStop} may let the member start beside an absent one. */
    private record Stopped(StartPlanner.LastStop lastStop) implements State {}

    private record Suspended(long endNanos) implements State {}

    /** The others must already count this member as running. */
    private record Starting() implements State {}

    private record Running(RaftMember member, CatchUpMonitor catchUp) implements State {}

    private final MemberStatus identity;
    private final DiskMonitor monitor;
    private final MemberStorage storage;
    private final OriginFilter originFilter;
    private final PeerNetwork network;
    private final Nodes nodes;
    private final MemberDirectory directory;
    private final IdentityCheck identityCheck;
    private final EpochTracker epochTracker;
    private final StartPlanner startPlanner;
    private final RecoveryDriver recovery;
    private final LeaderHandover handover;
    /** Guards every transition; fair, so that a request of an operator or another member acquires it between two polls. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private volatile State state = new Stopped(new StartPlanner.PreviousProcess());
    /** As {@code MemberStatus.start_token}. */
    private volatile long startToken = drawStartToken();
    /** As {@code MemberStatus.restoring}. */
    private volatile boolean restoring;
    /** The leader in the last poll, for a controller whose own Raft server is stopped. */
    private volatile String polledLeaderId = "";

    private volatile String waitCause = "starting";
    private volatile String recoveryCause = "";
    private volatile boolean closed;
    private int failedStartCount;

    /** {@code identity} has the id and the advertised addresses. {@code peers} includes this controller. */
    public MemberSupervisor(
            MemberStatus identity, Path dataDirectory, Map<String, Address> peers, PeerNetwork network, Nodes nodes) {
        this.identity = identity.toBuilder()
                .setIncarnation(new SecureRandom().nextLong())
                .build();
        this.network = network;
        this.nodes = nodes;
        network.setCaller(identity.getId(), this.identity.getIncarnation());
        directory = new MemberDirectory(identity.getId(), peers, network);
        originFilter = new OriginFilter(directory.getSelf(), network);
        monitor = new DiskMonitor(dataDirectory);
        storage = new MemberStorage(dataDirectory, monitor);
        identityCheck = new IdentityCheck(identity.getId(), this.identity.getIncarnation());
        epochTracker = new EpochTracker(storage, directory, originFilter, network, new GroupServer());
        startPlanner = new StartPlanner(storage, directory, network, () -> startToken);
        recovery = new RecoveryDriver(identity.getId(), this);
        handover = new LeaderHandover(nodes);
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
                    if (!closed && !monitor.isStalled()) {
                        runStep();
                    }
                } catch (IOException | RuntimeException e) {
                    recovery.pauseRecovery();
                    setWaitCause(e instanceof OperationFailedException ? String.valueOf(e.getMessage()) : e.toString());
                } finally {
                    lock.unlock();
                }
                LockSupport.parkNanos((findMember() == null || getStatus().getLeaderLinkClosed()
                                ? RAFT.waitingPeriod()
                                : RAFT.runningPeriod())
                        .toNanos());
            }
        });
        network.setDisconnectListener(() -> LockSupport.unpark(thread));
    }

    private void runStep() throws IOException {
        if (state instanceof Running running) {
            checkServer(running);
        } else {
            checkDisk();
        }
        epochTracker.dialAnnouncedMembers();
        long pollNanos = System.nanoTime();
        Map<String, MemberStatus> statuses = pollStatuses();
        epochTracker.recordPoll(statuses);
        if (!storage.reportFailure().isEmpty()) {
            recordPolledLeader(getStoredGroup(), statuses);
            recovery.pauseRecovery();
            return;
        }
        GroupOrigin origin = epochTracker.selectOrigin(statuses);
        if (origin == null) {
            setWaitCause("no controller that answers has a policy; for a new cluster, run 'modelpool bootstrap';"
                    + " after a loss of every disk, run 'modelpool snapshot restore --force FILE'");
            return;
        }
        recordPolledLeader(origin.getGroup(), statuses);
        switch (state) {
            case Running running -> superviseMember(running, statuses);
            case Stopped stopped -> tryStart(stopped, origin, statuses, pollNanos);
            case Suspended suspended -> {
                if (pollNanos - suspended.endNanos() >= 0) {
                    resumeMember();
                }
            }
            case Starting _ -> throw new IllegalStateException("a start has outlasted its step");
        }
    }

    private void checkDisk() {
        RaftGroupSpec knownGroup = getStoredGroup();
        storage.checkDisk();
        if (!knownGroup.equals(getStoredGroup())) {
            directory.setMembers(getStoredGroup().getMembersList());
        }
    }

    /** Stops a Raft server that has handed over or failed. */
    private void checkServer(Running running) throws IOException {
        RaftMember member = running.member();
        if (member.getState().message().hasSuccessor()) {
            // Gives the reply to the change of members time to leave.
            LockSupport.parkNanos(RAFT.runningPeriod().toNanos());
            ControllerState sealed = member.getState().toMessage();
            epochTracker.beginEpoch(
                    GroupOrigin.newBuilder()
                            .setGroup(sealed.getSuccessor())
                            .setState(sealed.toBuilder().clearSuccessor().setRegistrationId(member.getRegistrationId()))
                            .build(),
                    member.createStatus().getTermVerified());
        } else if (!member.getFailure().isEmpty()) {
            storage.recordFailure(member.getFailure());
            if (!member.hasIoFailure()) {
                failedStartCount++;
            }
            Map<String, MemberStatus> others = directory.pollStatuses(member.getGroup());
            stopServer();
            state = new Stopped(new StartPlanner.FailedWrite(
                    new FailureStop(member.createStatus().build(), member.getFlushedIndex(), others)));
        } else {
            if (running.catchUp().isCaughtUp()) {
                failedStartCount = 0;
            }
            member.leaveAbandonedTerm();
            if (member.getLeaderId().isEmpty()) {
                member.sampleLogEnd();
            }
        }
    }

    private void superviseMember(Running running, Map<String, MemberStatus> statuses) throws IOException {
        RaftMember member = running.member();
        if (RecoveryRule.shouldReplaceLeader(identity.getId(), member.getGroup(), statuses)) {
            member.startElection(
                    Objects.requireNonNull(statuses.get(identity.getId())).getLeaderId());
        }
        MemberStatus leader = RecoveryRule.findLeader(member.getGroup(), statuses);
        if (leader != null && leader.getTermVerified() && leader.getId().equals(member.getLeaderId())) {
            member.markVerified(leader.getCurrentTerm());
        }
        running.catchUp().checkProgress(network);
        handover.compareReach(member, statuses);
        advanceRecovery(statuses);
    }

    private void tryStart(Stopped stopped, GroupOrigin origin, Map<String, MemberStatus> statuses, long pollNanos)
            throws IOException {
        statuses.put(identity.getId(), getStatus());
        identityCheck.recordPoll(statuses, pollNanos);
        RecoveryRule.Decision decision =
                RecoveryRule.decideStart(identity.getId(), origin.getGroup(), directory.getConfiguredIds(), statuses);
        setWaitCause(decision.cause());
        StartPlanner.Plan plan =
                startPlanner.planStart(decision.action(), origin.getGroup(), stopped.lastStop(), statuses, pollNanos);
        if (plan != null) {
            startServer(origin, plan);
        } else if (RecoveryRule.isMember(identity.getId(), origin.getGroup())) {
            advanceRecovery(statuses);
        } else {
            epochTracker.offerOrigin(origin, statuses);
        }
    }

    private void advanceRecovery(Map<String, MemberStatus> statuses) throws IOException {
        String cause = recovery.runStep(statuses);
        if (!cause.isEmpty() && !cause.equals(recoveryCause)) {
            LOG.info("recovery through the gateways: {}", cause);
        }
        recoveryCause = cause;
    }

    /** Starts the Raft server, if {@code plan} still holds once the others count this member as running. */
    private void startServer(GroupOrigin origin, StartPlanner.Plan plan) throws IOException {
        if (!plan.validity().getAsBoolean()) {
            return;
        }
        if (!getStoredGroup().equals(origin.getGroup())) {
            epochTracker.adoptOrigin(origin, false);
        }
        State next = state;
        try {
            // After a barrier the others hold everything, so this member can do without its log.
            if (storage.reportFailure().isEmpty()
                    && (storage.getStatus().getPhase() == MemberStatus.Phase.DAMAGED
                            || (plan.barrierIndex() >= 0 && failedStartCount >= MAX_FAILED_STARTS))) {
                requireStorage().discardLog();
                failedStartCount = 0;
                storage.reloadStatus();
            }
            state = new Starting();
            if (closed
                    || !plan.validity().getAsBoolean()
                    || !storage.reportFailure().isEmpty()) {
                return;
            }
            if (!(next instanceof Stopped(StartPlanner.FailedWrite _))) {
                next = new Stopped(new StartPlanner.Unproven());
            }
            startToken = drawStartToken();
            RaftMember member =
                    new RaftMember(identity.getId(), requireStorage(), network, monitor, plan.historyVerified());
            next = new Running(member, new CatchUpMonitor(member, plan.barrierIndex()));
            recoveryCause = "";
            LOG.info(
                    "started the Raft server at log index {}, {}",
                    storage.getStatus().getLastIndex(),
                    plan.barrierIndex() >= 0
                            ? "after the barrier at index " + plan.barrierIndex()
                            : "with the newest logs");
        } catch (IOException | RuntimeException e) {
            LOG.error("cannot start the Raft server", e);
            failedStartCount++;
            storage.recordFailure("cannot start the Raft server: " + ErrorMessages.describeError(e));
        } finally {
            state = next;
        }
    }

    /** The member counts as running until its last log entry is known. */
    private void stopServer() throws IOException {
        if (state instanceof Running running) {
            running.member().close();
            storage.reloadStatus();
            state = new Stopped(new StartPlanner.Unproven());
        }
    }

    /** Stores {@code promise} and stops the Raft server, so that the returned status shows the final end of the log. */
    MemberStatus promiseEpoch(EpochPromise promise) {
        return runExclusively(() -> {
            if (state instanceof Suspended
                    || promise.getEpoch() <= getStoredGroup().getEpoch()
                    || !EpochPromises.acceptsRequest(storage.getStatus().getPromise(), promise)) {
                throw new OperationFailedException(
                        "epoch " + promise.getEpoch() + " is refused, because of another recovery or a forced restore");
            }
            storage.storePromise(promise);
            startToken = drawStartToken();
            boolean running = findMember() != null;
            stopServer();
            // The proposer counts on this member to wait, which no report of a stop may override.
            state = new Stopped(new StartPlanner.Unproven());
            setWaitCause(RecoveryRule.RESTORE_CAUSE);
            return getStatus().toBuilder().setStoppedByPromise(running).build();
        });
    }

    /** Stops the Raft server until a new epoch begins, or {@code RAFT.suspensionTimeout()} has passed. */
    void suspendMember() {
        runExclusively(() -> {
            setWaitCause(RecoveryRule.RESTORE_CAUSE);
            recovery.pauseRecovery();
            startToken = drawStartToken();
            stopServer();
            state = new Suspended(System.nanoTime() + RAFT.suspensionTimeout().toNanos());
            return state;
        });
    }

    void resumeMember() {
        runExclusively(() -> {
            if (state instanceof Suspended) {
                state = new Stopped(new StartPlanner.Unproven());
            }
            return state;
        });
    }

    void acceptOrigin(GroupOrigin origin) {
        runExclusively(() -> {
            epochTracker.acceptOrigin(origin);
            return origin;
        });
    }

    /** While {@code active}, no member that polls this controller starts. */
    void setRestoring(boolean active) {
        restoring = active;
    }

    /** Work that needs the lock. */
    interface Operation<T> {
        T run() throws IOException;
    }

    /** Runs {@code operation} between two steps of the supervisor. */
    <T> T runExclusively(Operation<T> operation) {
        lock.lock();
        try {
            return operation.run();
        } catch (IOException e) {
            throw new OperationFailedException(
                    identity.getId() + " cannot write to its --data-dir: " + ErrorMessages.describeError(e), e);
        } finally {
            lock.unlock();
        }
    }

    private final class GroupServer implements EpochTracker.Server {
        @Override
        public boolean isRunning() {
            return state instanceof Running;
        }

        @Override
        public void leaveGroup() throws IOException {
            stopServer();
            resumeMember();
        }
    }

    /** Returns null while the Raft server is stopped. */
    public @Nullable RaftMember findMember() {
        return state instanceof Running running ? running.member() : null;
    }

    public MemberStatus getStatus() {
        // Read first, so that a status without it has the restore's epoch.
        boolean restoreActive = restoring;
        // Read before the state, so that a member that is starting has either never joined or is running.
        long token = startToken;
        State current = state;
        MemberStatus stored = storage.getStatus();
        MemberStatus.Builder status = stored.toBuilder();
        if (current instanceof Running running) {
            status = running.member()
                    .createStatus()
                    .setPromise(stored.getPromise())
                    .setReach(handover.getReach());
            if (RecoveryRule.LOG_ORDER.compare(status.build(), stored) < 0) {
                // Without a leader, the entries of the log are not applied.
                status.setLastTerm(stored.getLastTerm()).setLastIndex(stored.getLastIndex());
            }
        } else if (current instanceof Starting) {
            status.setPhase(MemberStatus.Phase.RUNNING);
        }
        String storageFailure = storage.reportFailure(identityCheck.getLastingFailure());
        if (!storageFailure.isEmpty()) {
            // The others start without a member that reports storageFailure only if its startToken shows that it has
            // joined the group.
            startToken = drawStartToken();
        }
        epochTracker.describeEpoch(status);
        return status.mergeFrom(identity)
                .setStartToken(token)
                .setRestoring(restoreActive)
                .addAllStopReports(getStopReports().listReports())
                .setStorageFailure(storageFailure)
                .putAllPeerIncarnations(directory.getIncarnations())
                .setNotReadyCause(getNotReadyCause())
                .build();
    }

    /** Returns an empty string if this member has caught up with a leader. */
    public String getNotReadyCause() {
        String storageFailure = storage.reportFailure();
        if (!storageFailure.isEmpty()) {
            return storageFailure;
        }
        String recoveryText = recoveryCause.isEmpty() ? "" : ". Recovery through the gateways: " + recoveryCause;
        if (!(state instanceof Running(RaftMember member, CatchUpMonitor catchUp))) {
            return waitCause + recoveryText;
        }
        if (member.getLeaderId().isEmpty()) {
            return "no leader is elected; that needs " + RecoveryRule.getMajority(member.getGroup()) + " of the "
                    + member.getGroup().getMembersCount() + " members" + recoveryText;
        }
        return catchUp.isCaughtUp() && !member.getState().message().hasSuccessor()
                ? ""
                : "catching up with " + member.getLeaderId();
    }

    private void setWaitCause(String cause) {
        if (!cause.equals(waitCause)) {
            LOG.info("recovery: {}", cause);
        }
        waitCause = cause;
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

    private void recordPolledLeader(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        MemberStatus leader = RecoveryRule.findLeader(group, statuses);
        polledLeaderId = leader == null ? "" : leader.getId();
    }

    /** Returns the member that led at the last poll, or an empty string. This controller's member need not run. */
    public String getPolledLeaderId() {
        return polledLeaderId;
    }

    /** Returns the link address of the leader; empty if it is unknown or this controller. */
    public String getLeaderLinkAddress() {
        RaftMember member = findMember();
        String leaderId = member == null ? polledLeaderId : member.getLeaderId();
        return leaderId.equals(identity.getId()) ? "" : directory.getLinkAddress(leaderId);
    }

    /** Returns the known link addresses of the members, or of their successors once those are committed. */
    public List<String> listLinkAddresses() {
        RaftMember member = findMember();
        RaftGroupSpec group = member != null && member.getState().message().hasSuccessor()
                ? member.getState().message().getSuccessor()
                : getStoredGroup();
        return group.getMembersList().stream()
                .map(other -> directory.getLinkAddress(other.getId()))
                .filter(address -> !address.isEmpty())
                .toList();
    }

    private RaftGroupSpec getStoredGroup() {
        return storage.getStatus().getGroup();
    }

    GroupStorage requireStorage() {
        return storage.requireGroup();
    }

    PeerNetwork getNetwork() {
        return network;
    }

    Nodes getNodes() {
        return nodes;
    }

    StopReports getStopReports() {
        return startPlanner.getStopReports();
    }

    MemberDirectory getDirectory() {
        return directory;
    }

    IdentityCheck getIdentityCheck() {
        return identityCheck;
    }

    EpochTracker getEpochTracker() {
        return epochTracker;
    }

    @Override
    public void close() {
        closed = true;
        monitor.close();
        RaftMember member = findMember();
        if (member == null) {
            return;
        }
        if (member.getLeadingTerm() != 0) {
            LeaderHandover.handOverBeforeStop(member, directory.pollStatuses(member.getGroup()));
        }
        try {
            member.close();
            startPlanner.reportStop(member.getGroup());
        } catch (IOException | IllegalStateException e) {
            LOG.warn("cannot close the Raft server", e);
        }
    }
}
