package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Passes the other members' requests to Ratis, one at a time, and checks what its replies promise. Ratis 3.3.1 releases its
 * own lock between an append's check of the term and its write, so a concurrent vote could elect a candidate that lacks a
 * confirmed entry (journal/bugs/vote-during-append.md). Thread-safe.
 */
final class RaftRequestServer {
    private static final long FLUSH_POLL_NANOS = 100_000;

    private final RaftServer server;
    private final RaftServer.Division division;
    private final PolicyStateMachine stateMachine;
    /** Fair, so that a stream of appends does not starve a vote. */
    private final ReentrantLock lock = new ReentrantLock(true);

    RaftRequestServer(RaftServer server, RaftServer.Division division, PolicyStateMachine stateMachine) {
        this.server = server;
        this.division = division;
        this.stateMachine = stateMachine;
    }

    /** Blocks while Ratis writes to the disk. Throws if an earlier request does so for longer than a vote may take. */
    ByteString serveRequest(PeerRequest.Kind kind, ByteString body) {
        try {
            if (!lock.tryLock(RAFT.voteTimeout().toNanos(), TimeUnit.NANOSECONDS)) {
                throw new OperationFailedException(kind + " is refused, because an earlier request is still writing");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OperationFailedException("interrupted during " + kind, e);
        }
        try {
            return LinkRpc.encodeMessage(callServer(kind, body.asReadOnlyByteBuffer()));
        } catch (IOException e) {
            throw new OperationFailedException(e.toString(), e);
        } finally {
            lock.unlock();
        }
    }

    private MessageLite callServer(PeerRequest.Kind kind, ByteBuffer body) throws IOException {
        Throwable failure = stateMachine.findLogFailure();
        if (failure != null) {
            throw new OperationFailedException(kind + " is refused, because the Raft log has failed: " + failure);
        }
        // Ratis would never load a second snapshot, and would compare a candidate's log with the previous snapshot.
        if (kind != PeerRequest.Kind.APPEND_ENTRIES && stateMachine.isReloading()) {
            throw new OperationFailedException(kind + " is refused, because a snapshot is still being loaded");
        }
        return switch (kind) {
            case REQUEST_VOTE -> server.requestVote(RequestVoteRequestProto.parseFrom(body));
            case APPEND_ENTRIES -> appendEntries(AppendEntriesRequestProto.parseFrom(body));
            case INSTALL_SNAPSHOT -> installSnapshot(InstallSnapshotRequestProto.parseFrom(body));
            case START_ELECTION -> server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(body));
            default -> throw new OperationFailedException("unknown request kind " + kind);
        };
    }

    private MessageLite appendEntries(AppendEntriesRequestProto request) throws IOException {
        // Unlike the server, the division throws for a request that it rejects, and fails the future if its log fails.
        AppendEntriesReplyProto reply =
                awaitAppend(((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request));
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            awaitFlush(reply.getMatchIndex());
            checkTerm(request.getLeaderTerm());
        }
        return reply;
    }

    /** After one failed append, Ratis fails every later one. If its writer closes the server, the append never ends. */
    private AppendEntriesReplyProto awaitAppend(CompletableFuture<AppendEntriesReplyProto> append) throws IOException {
        while (true) {
            try {
                return append.get(RAFT.runningPeriod().toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (!division.getInfo().isAlive()) {
                    throw new IOException("the Raft server has stopped during the append", e);
                }
            } catch (ExecutionException e) {
                stateMachine.notifyLogFailed(Objects.requireNonNullElse(e.getCause(), e), null);
                throw new IOException(e.getMessage(), e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new OperationFailedException("interrupted during an append", e);
            }
        }
    }

    /** Ratis can report an entry as written before its flush: at index 0, and after a truncation (RATIS-2906). */
    private void awaitFlush(long index) throws IOException {
        long startNanos = System.nanoTime();
        while (division.getRaftLog().getFlushIndex() < index) {
            if (System.nanoTime() - startNanos > RAFT.voteTimeout().toNanos()) {
                throw new IOException("log entry " + index + " is not flushed after " + RAFT.voteTimeout());
            }
            LockSupport.parkNanos(FLUSH_POLL_NANOS);
        }
    }

    /** The lock does not hold back this member's own election. And Ratis keeps a term that it failed to store (RATIS-2645). */
    private void checkTerm(long leaderTerm) throws IOException {
        if (division.getInfo().getCurrentTerm() != leaderTerm) {
            throw new IOException("term " + leaderTerm + " has ended during the append");
        }
        if (division.getRaftLog().loadMetadata().getTerm() < leaderTerm) {
            IOException failure = new IOException("term " + leaderTerm + " is not stored");
            stateMachine.notifyLogFailed(failure, null);
            throw failure;
        }
    }

    /**
     * Ratis keeps a log that extends beyond the snapshot even if their histories differ, and its writer then expects the
     * wrong index. {@link GroupStorage#prepareRaftDirectory} repairs both at the restart.
     */
    private MessageLite installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        try {
            InstallSnapshotReplyProto reply = server.installSnapshot(request);
            long snapshotIndex = request.getSnapshotChunk().getTermIndex().getIndex();
            if (reply.getResult() == InstallSnapshotResult.SUCCESS
                    && request.getSnapshotChunk().getDone()
                    && division.getRaftLog().getNextIndex() > snapshotIndex + 1) {
                stateMachine.notifyLogFailed(
                        new IllegalStateException("the log extends beyond the received snapshot " + snapshotIndex),
                        null);
            }
            return reply;
        } catch (IOException | RuntimeException e) {
            if (stateMachine.isReloading()) {
                // The state machine is paused, and only a restart is certain to resume it.
                stateMachine.notifyLogFailed(e, null);
            }
            throw e;
        }
    }
}
