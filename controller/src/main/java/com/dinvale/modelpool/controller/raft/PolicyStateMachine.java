package com.dinvale.modelpool.controller.raft;

import com.dinvale.modelpool.api.RecentPolicies;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Applies the Raft log to a {@link ReplicatedState}. The reply to a command is empty if the command took no effect. */
final class PolicyStateMachine extends BaseStateMachine {
    private static final Message ACCEPTED = Message.valueOf("accepted");

    private static final int REPLAY_BYTES_PER_ENTRY = 16 << 10;

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final RecentPolicies recentPolicies = new RecentPolicies();
    private Path snapshotDirectory = Path.of("");
    /** Holds the snapshots that are being received, and those whose transfer was abandoned. */
    private Path transferDirectory = Path.of("");

    private volatile ReplicatedState state;
    private volatile @Nullable Throwable logFailure;
    private volatile boolean reloading;
    private volatile boolean applying;

    /** The size of a snapshot that takes as long to load as the entries since the last one take to replay. */
    private long replayBytes;
    /** The thread that applies entries, from the end of its {@link #reinitialize} to its next call. */
    private volatile @Nullable Thread reloadThread;

    PolicyStateMachine(ControllerState initialState) {
        state = ReplicatedState.parseState(initialState);
        recentPolicies.addPolicy(state.policy(), 0);
    }

    /** Followers keep them too, so that a new leader can send differences. */
    RecentPolicies getRecentPolicies() {
        return recentPolicies;
    }

    ReplicatedState getState() {
        return state;
    }

    /** Returns null if the entry's command takes no effect. */
    static @Nullable ReplicatedState applyEntry(ReplicatedState state, LogEntryProto entry) throws IOException {
        StateCommand command = StateCommand.parseFrom(
                entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
        return state.applyEntry(command, entry.getTerm());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        ReplicatedState next;
        applying = true;
        try {
            next = applyEntry(state, entry);
        } catch (IOException e) {
            // Throwing stops the Raft server; a failed future would skip the entry.
            throw new IllegalStateException("log entry " + entry.getIndex() + " is malformed", e);
        } finally {
            applying = false;
        }
        if (next != null) {
            if (next.policy().getRevision() != state.policy().getRevision()) {
                recentPolicies.addPolicy(
                        next.policy(),
                        entry.getSerializedSize()
                                + state.message().getCommandPartsList().stream()
                                        .mapToLong(ByteString::size)
                                        .sum());
            }
            state = next;
        }
        replayBytes += REPLAY_BYTES_PER_ENTRY + entry.getSerializedSize();
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(next == null ? Message.EMPTY : ACCEPTED);
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        snapshotDirectory = raftStorage.getStorageDir().getStateMachineDir().toPath();
        transferDirectory = raftStorage.getStorageDir().getTmpDir().toPath();
        deleteMd5Files();
        storage.init(raftStorage);
        reinitialize();
    }

    /** Loads the newest snapshot, at the start and after the leader has sent one. */
    @Override
    public void reinitialize() throws IOException {
        getLifeCycle()
                .startAndTransition(
                        () -> {
                            deleteMd5Files();
                            FileUtils.deleteFully(transferDirectory);
                            SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
                            if (snapshot != null) {
                                Path file = snapshot.getFile().getPath();
                                StateFiles.syncPath(snapshotDirectory.resolve(".."));
                                state = ReplicatedState.parseSnapshot(
                                        StateFiles.readMessage(file, ControllerState.parser()), snapshot.getIndex());
                                recentPolicies.addPolicy(
                                        state.policy(), state.policy().getSizeBytes());
                                setLastAppliedTermIndex(snapshot.getTermIndex());
                            }
                        },
                        IOException.class);
        reloadThread = reloading ? Thread.currentThread() : null;
    }

    /** Ratis ends a reload after {@link #reinitialize} has returned, and then calls this to decide on a snapshot. */
    @Override
    public TermIndex getLastAppliedTermIndex() {
        if (Thread.currentThread().equals(reloadThread)) {
            reloadThread = null;
            reloading = false;
        }
        return super.getLastAppliedTermIndex();
    }

    /** Returns whether an entry is being applied, which needs no disk, and takes seconds if it sets every model of a large pool. */
    boolean isApplying() {
        return applying;
    }

    /** Returns whether a snapshot has been received in full, and Ratis has not yet finished loading it. */
    boolean isReloading() {
        return reloading;
    }

    /**
     * Ratis writes an MD5 file beside each snapshot that it receives. It then prefers that snapshot to newer ones without
     * such a file, and deletes none of those. {@link StateFiles} has a checksum of its own.
     */
    private void deleteMd5Files() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(snapshotDirectory, "*.md5")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    /** After one failed write, Ratis fails every later one, but keeps running. */
    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        if (logFailure == null) {
            logFailure = cause;
        }
    }

    @Nullable
    Throwable findLogFailure() {
        return logFailure;
    }

    /** Ratis calls this before it replaces the snapshots with a received one, which it has not synced. */
    @Override
    public void pause() {
        reloading = true;
        try (Stream<Path> paths = Files.walk(transferDirectory)) {
            for (Path path : paths.toList()) {
                StateFiles.syncPath(path);
            }
        } catch (IOException e) {
            notifyLogFailed(e, null);
            throw new UncheckedIOException(e);
        }
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    /** Runs on the thread that applies entries. A large policy is written only once that shortens a restart. */
    @Override
    public long takeSnapshot() throws IOException {
        if (replayBytes < state.policy().getSizeBytes()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        TermIndex applied = getLastAppliedTermIndex();
        Path file =
                storage.getSnapshotFile(applied.getTerm(), applied.getIndex()).toPath();
        StateFiles.writeStream(file, output -> state.writeSnapshot(applied.getIndex(), output));
        replayBytes = 0;
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, null), applied));
        return applied.getIndex();
    }

    @Override
    public SimpleStateMachineStorage getStateMachineStorage() {
        return storage;
    }
}
