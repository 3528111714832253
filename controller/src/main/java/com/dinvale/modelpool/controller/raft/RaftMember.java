package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.RecentPolicies;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.OriginRule;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/** A running Ratis server. Thread-safe. */
public final class RaftMember implements AutoCloseable {
    static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf("16MB");
    static final SizeInBytes SEGMENT_SIZE = SizeInBytes.valueOf("1MB");

    /** Of a command that exceeds {@link #MAX_ENTRY_SIZE}. */
    private static final int PART_BYTES = 512 << 10;

    private final String id;
    private final RaftGroupSpec group;
    private final PeerNetwork network;
    private final PolicyStateMachine stateMachine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callIds = new AtomicLong();
    private final DiskMonitor monitor;
    private final RaftRequestServer requestServer;
    private volatile long lastAppendNanos = System.nanoTime();
    /** A term in which the disk has stalled. This member has ended it, and does not resume it. */
    private volatile long abandonedTerm;

    /** The last log entry at the last {@link #sampleLogEnd}. */
    private volatile TermIndex logEnd = TermIndex.valueOf(0, 0);

    private volatile boolean historyVerified;
    private volatile long verifiedTerm = -1;

    RaftMember(String id, GroupStorage storage, PeerNetwork network, DiskMonitor monitor, boolean historyVerified)
            throws IOException {
        this.historyVerified = historyVerified;
        boolean torn = storage.prepareRaftDirectory().torn();
        this.monitor = monitor;
        this.id = id;
        this.network = network;
        group = storage.getGroup();
        stateMachine = new PolicyStateMachine(storage.origin().getState());
        RaftGroupId groupId = RaftGroupId.valueOf(UUID.fromString(group.getGroupId()));
        Parameters parameters = new Parameters();
        parameters.put(LinkRpcType.RPC_PARAMETER, new LinkRpc(network, group.getGroupId(), monitor), LinkRpc.class);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(id))
                .setGroup(RaftGroup.valueOf(
                        groupId,
                        group.getMembersList().stream()
                                .map(member -> RaftPeer.newBuilder()
                                        .setId(member.getId())
                                        .build())
                                .toList()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(stateMachine)
                .setProperties(createProperties(storage, torn))
                .setParameters(parameters)
                .build();
        try {
            server.start();
            division = server.getDivision(groupId);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        requestServer = new RaftRequestServer(server, division, stateMachine);
        RaftLog log = division.getRaftLog();
        // The thread that applies entries also writes the snapshots.
        monitor.setBacklogs(List.of(
                () -> findWaitingIndex(log.getFlushIndex(), () -> log.getNextIndex() - 1),
                () -> stateMachine.isApplying()
                        ? OptionalLong.empty()
                        : findWaitingIndex(getAppliedIndex(), log::getLastCommittedIndex)));
    }

    /** A server that has failed makes no progress either, but can be restarted. */
    private OptionalLong findWaitingIndex(long completedIndex, LongSupplier lastIndex) {
        try {
            return getFailure().isEmpty() && completedIndex < lastIndex.getAsLong()
                    ? OptionalLong.of(completedIndex + 1)
                    : OptionalLong.empty();
        } catch (IllegalStateException e) {
            // The log has just been closed.
            return OptionalLong.empty();
        }
    }

    private static RaftProperties createProperties(GroupStorage storage, boolean torn) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new LinkRpcType());
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(storage.getRaftDirectory().toFile()));

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, convertDuration(RAFT.electionTimeout()));
        RaftServerConfigKeys.Rpc.setTimeoutMax(
                properties, convertDuration(RAFT.electionTimeout().multipliedBy(2)));
        // Pre-votes keep a member that has just started from deposing a live leader.
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, convertDuration(Duration.ofMillis(100)));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, convertDuration(Duration.ofMillis(400)));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, convertDuration(RAFT.electionTimeout().multipliedBy(2)));
        // By default, a pause of a minute closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, convertDuration(Duration.ofDays(3650)));

        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
        // Each reply shows that a slow link still works.
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("128KB"));
        RaftServerConfigKeys.Log.Appender.setBufferElementLimit(properties, 128);
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE.getSize() + 1024));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SEGMENT_SIZE);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SEGMENT_SIZE);
        // Entries that record the commit index would double the fsyncs.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // This drops a torn write. It would also take a transient I/O error for one, and truncate the log there.
        if (torn) {
            RaftServerConfigKeys.Log.setCorruptionPolicy(
                    properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        }

        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, RAFT.entriesPerSnapshot());
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        return properties;
    }

    private static TimeDuration convertDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }

    public RaftGroupSpec getGroup() {
        return group;
    }

    public String getRegistrationId() {
        return OriginRule.getRegistrationId(getState().message(), group);
    }

    /** Returns the applied state, which is committed but may be stale. */
    public ReplicatedState getState() {
        return stateMachine.getState();
    }

    public RecentPolicies getRecentPolicies() {
        return stateMachine.getRecentPolicies();
    }

    /** Returns the id of the leader as far as this member knows; empty if it knows none. */
    public String getLeaderId() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null || monitor.isStalled() ? "" : leader.toString();
    }

    /** Returns the term in which this member leads and has applied all earlier entries, or 0. */
    public long getLeadingTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        if (info.isLeader() && monitor.isStalled()) {
            abandonedTerm = term;
        }
        return info.isAlive()
                        && term != abandonedTerm
                        && info.isLeaderReady()
                        && info.getCurrentTerm() == term
                        && !getState().message().hasSuccessor()
                ? term
                : 0;
    }

    /** Gives up the leadership of an abandoned term, which no other member may have taken. */
    void leaveAbandonedTerm() {
        if (division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == abandonedTerm) {
            transferLeadership(null);
        }
    }

    /** Returns why the server must be restarted; empty if it works. */
    public String getFailure() {
        Throwable cause = stateMachine.findLogFailure();
        if (cause != null) {
            return "cannot write the Raft log: " + cause;
        }
        return division.getInfo().isAlive() ? "" : "the Raft server has stopped";
    }

    /** Returns whether the failure is an I/O error, which is no evidence of a wrong log. */
    boolean hasIoFailure() {
        return stateMachine.findLogFailure() instanceof IOException;
    }

    /** Returns whether this member has applied an entry of its current term. */
    boolean isCaughtUp() {
        return stateMachine.getLastAppliedTermIndex().getTerm()
                >= Math.max(1, division.getInfo().getCurrentTerm());
    }

    long getFlushedIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    long getAppliedIndex() {
        return stateMachine.getLastAppliedTermIndex().getIndex();
    }

    /** Lets the status show entries that are not applied, for lack of a leader. Takes the lock of the log. */
    void sampleLogEnd() {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastEntry != null) {
            logEnd = lastEntry;
        }
    }

    /** Takes none of Ratis's locks, so that it can run on the peer loop. */
    MemberStatus.Builder createStatus() {
        String leaderId = getLeaderId();
        TermIndex lastEntry = Collections.max(List.of(stateMachine.getLastAppliedTermIndex(), logEnd));
        long term = division.getInfo().getCurrentTerm();
        return MemberStatus.newBuilder()
                .setPhase(MemberStatus.Phase.RUNNING)
                .setGroup(group)
                .setLastTerm(lastEntry.getTerm())
                .setLastIndex(lastEntry.getIndex())
                .setCurrentTerm(term)
                .setHistoryVerified(historyVerified)
                .setTermVerified(verifiedTerm == term)
                .setLeaderId(leaderId)
                .setLeaderLinkClosed(!leaderId.isEmpty() && !leaderId.equals(id) && !network.isConnected(leaderId))
                .setRevision(getState().policy().getRevision());
    }

    /** Returns false while the leader sends a snapshot or a large entry, because it sends one request at a time. */
    boolean isReceivingHeartbeats() {
        return System.nanoTime() - lastAppendNanos < RAFT.electionTimeout().toNanos();
    }

    ByteString serveRaftRequest(PeerRequest request) {
        if (request.getKind() == PeerRequest.Kind.APPEND_ENTRIES) {
            lastAppendNanos = System.nanoTime();
        }
        return requestServer.serveRequest(request.getKind(), request.getBody());
    }

    /** Completes with the log index once {@code command} is applied here. After a failure, the outcome is unknown. */
    public CompletableFuture<Long> commitCommand(StateCommand.Builder command) {
        ByteString entry =
                command.setFormatVersion(ReplicatedState.FORMAT_VERSION).build().toByteString();
        if (entry.size() <= MAX_ENTRY_SIZE.getSize() - PART_BYTES / 2) {
            return appendEntry(entry);
        }
        // One part at a time, so that the followers get heartbeats in between.
        CompletableFuture<Long> committed = CompletableFuture.completedFuture(0L);
        for (StateCommand part : ReplicatedState.splitCommand(entry, command.getTerm(), PART_BYTES)) {
            committed = committed.thenComposeAsync(_ -> appendEntry(part.toByteString()), Thread::startVirtualThread);
        }
        return committed;
    }

    /** Ratis has given the entry its index when this returns. */
    private CompletableFuture<Long> appendEntry(ByteString entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(callIds.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(
                        Message.valueOf(org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap(
                                entry.asReadOnlyByteBuffer())))
                .build();
        try {
            return server.submitClientRequestAsync(request).thenApply(reply -> {
                if (!reply.isSuccess() || reply.getMessage().getContent().isEmpty()) {
                    throw new OperationFailedException(id + " lost its leadership during the change");
                }
                return reply.getLogIndex();
            });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * Completes if a majority is in {@code term} at some time after this call, so that no newer leader had committed
     * anything before it. Ratis's own linearizable read asks the followers only once for each commit index, so a deposed
     * leader would answer with stale data.
     */
    public CompletableFuture<Void> confirmLeadership(long term) {
        return confirmMajority(term, _ -> true);
    }

    /** Completes if a majority has kept running since its history was verified, so that it cannot have old disks. */
    public CompletableFuture<Void> confirmHistory(long term) {
        return confirmMajority(term, MemberStatus::getHistoryVerified);
    }

    /** Records that the leader of {@code term} has every acknowledged change. */
    public synchronized void markVerified(long term) {
        verifiedTerm = Math.max(verifiedTerm, term);
        historyVerified = true;
    }

    private CompletableFuture<Void> confirmMajority(long term, Predicate<MemberStatus> condition) {
        CompletableFuture<Void> confirmed = new CompletableFuture<>();
        AtomicInteger missingCount = new AtomicInteger(RecoveryRule.getMajority(group));
        CompletableFuture<?>[] answers = group.getMembersList().stream()
                .map(member -> confirmTerm(member, term, condition).thenAccept(current -> {
                    if (current && missingCount.decrementAndGet() == 0) {
                        confirmed.complete(null);
                    }
                }))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.allOf(answers)
                .whenComplete((_, _) -> confirmed.completeExceptionally(
                        new OperationFailedException("no majority confirms that " + id + " still leads")));
        return confirmed;
    }

    private CompletableFuture<Boolean> confirmTerm(
            ControllerMember member, long term, Predicate<MemberStatus> condition) {
        if (member.getId().equals(id)) {
            return CompletableFuture.completedFuture(
                    getLeadingTerm() == term && condition.test(createStatus().build()));
        }
        return network.sendCall(
                        member.getId(),
                        PeerRequest.newBuilder().setKind(PeerRequest.Kind.GET_STATUS),
                        RAFT.electionTimeout().multipliedBy(2))
                .thenApply(body -> Futures.parseBody(MemberStatus.parser(), body))
                .thenApply(status -> status.getId().equals(member.getId())
                        && RecoveryRule.holdsGroup(status, group)
                        && status.getCurrentTerm() == term
                        && condition.test(status));
    }

    /** Starts an election, as in a leadership transfer from {@code leaderId}. Has no effect if a newer term has begun. */
    void startElection(String leaderId) {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastEntry != null) {
            StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(RaftPeerId.valueOf(leaderId).toByteString())
                            .setReplyId(server.getId().toByteString())
                            .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                    .setId(division.getMemberId().getGroupId().toByteString())))
                    .setLeaderLastEntry(lastEntry.toProto())
                    .build();
            requestServer.serveRequest(PeerRequest.Kind.START_ELECTION, LinkRpc.encodeMessage(request));
        }
    }

    /** Hands the leadership to {@code successorId}, or with null just gives it up. */
    CompletableFuture<?> transferLeadership(@Nullable String successorId) {
        try {
            return server.transferLeadershipAsync(new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    division.getMemberId().getGroupId(),
                    callIds.incrementAndGet(),
                    successorId == null ? null : RaftPeerId.valueOf(successorId),
                    RAFT.electionTimeout().toMillis()));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        monitor.setBacklogs(List.of());
    }
}
