package com.dinvale.modelpool.controller.raft;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one epoch: {@code epoch-N-GROUP/origin}, and Ratis's log and snapshots beside it. */
record GroupStorage(Path directory, GroupOrigin origin) {
    private static final String ORIGIN_FILE = "origin";
    private static final Logger LOG = LoggerFactory.getLogger(GroupStorage.class);

    /** The state after the whole log, committed or not. */
    record LogEnd(long term, long index, ReplicatedState state) {}

    /** Returns the newest epoch in {@code dataDirectory}. Returns null if there is none, or its origin is unreadable. */
    static @Nullable GroupStorage findNewest(Path dataDirectory) {
        try {
            Files.createDirectories(dataDirectory);
            Path newest = listFiles(dataDirectory).stream()
                    .filter(path -> path.getFileName().toString().startsWith("epoch-")
                            && Files.exists(path.resolve(ORIGIN_FILE)))
                    .max(Comparator.naturalOrder())
                    .orElse(null);
            return newest == null ? null : readOrigin(newest);
        } catch (IOException e) {
            throw new OperationFailedException("cannot use data directory " + dataDirectory + ": " + e, e);
        }
    }

    private static @Nullable GroupStorage readOrigin(Path directory) {
        try {
            GroupOrigin origin = StateFiles.readMessage(directory.resolve(ORIGIN_FILE), GroupOrigin.parser());
            ReplicatedState.parseState(origin.getState());
            return new GroupStorage(directory, origin);
        } catch (IOException e) {
            LOG.error("cannot read the origin in {}; fetching it from another member", directory, e);
            return null;
        }
    }

    static GroupStorage create(Path dataDirectory, GroupOrigin origin) throws IOException {
        Path directory = dataDirectory.resolve(String.format(
                Locale.ROOT,
                "epoch-%07d-%s",
                origin.getGroup().getEpoch(),
                UUID.fromString(origin.getGroup().getGroupId())));
        Files.createDirectories(directory.resolve("raft"));
        StateFiles.writeMessage(directory.resolve(ORIGIN_FILE), origin);
        StateFiles.syncPath(dataDirectory);
        StateFiles.syncPath(dataDirectory.resolve(".."));
        return new GroupStorage(directory, origin);
    }

    RaftGroupSpec getGroup() {
        return origin.getGroup();
    }

    Path getRaftDirectory() {
        return directory.resolve("raft");
    }

    /** Moves an unreadable log to {@code raft.damaged}, replacing any earlier one. */
    void discardLog() throws IOException {
        Path damaged = directory.resolve("raft.damaged");
        FileUtils.deleteFully(damaged);
        Files.move(getRaftDirectory(), damaged);
        Files.createDirectories(getRaftDirectory());
    }

    ControllerState readLastState() {
        try {
            return readLogEnd().state().message();
        } catch (IOException e) {
            throw new OperationFailedException("cannot read the log in " + directory + ": " + e, e);
        }
    }

    /** Replays the newest snapshot and the log. A torn write at the end of the open segment ends the log. */
    LogEnd readLogEnd() throws IOException {
        Path groupDirectory = getRaftDirectory().resolve(getGroup().getGroupId());
        Path snapshot = listFiles(groupDirectory.resolve("sm")).stream()
                .filter(path -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(path.getFileName().toString())
                        .matches())
                .max(Comparator.comparing(GroupStorage::parseSnapshotEnd))
                .orElse(null);
        LogEnd end = snapshot == null
                ? new LogEnd(0, -1, ReplicatedState.parseState(origin.getState()))
                : new LogEnd(
                        parseSnapshotEnd(snapshot).getTerm(),
                        parseSnapshotEnd(snapshot).getIndex(),
                        ReplicatedState.parseState(StateFiles.readMessage(snapshot, ControllerState.parser())));
        List<LogSegmentPath> segments = listFiles(groupDirectory.resolve("current")).stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
        for (LogSegmentPath segment : segments) {
            List<LogEntryProto> entries = new ArrayList<>();
            boolean open = segment.getPath().getFileName().toString().contains("inprogress");
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    RaftMember.MAX_ENTRY_SIZE,
                    open ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
                    null,
                    entries::add);
            for (LogEntryProto entry : entries) {
                end = appendEntry(end, entry);
            }
        }
        return end;
    }

    private static LogEnd appendEntry(LogEnd end, LogEntryProto entry) throws IOException {
        if (entry.getIndex() <= end.index()) {
            return end;
        }
        if (entry.getIndex() != end.index() + 1) {
            throw new IOException("the log skips from index " + end.index() + " to " + entry.getIndex());
        }
        ReplicatedState next =
                entry.hasStateMachineLogEntry() ? PolicyStateMachine.applyEntry(end.state(), entry) : null;
        return new LogEnd(entry.getTerm(), entry.getIndex(), next == null ? end.state() : next);
    }

    private static TermIndex parseSnapshotEnd(Path snapshot) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }
}
