package com.dinvale.modelpool.controller.raft;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.StateFiles.CorruptionException;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.regex.Pattern;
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
    private static final String STARTED_FILE = "started";
    private static final String METADATA_FILE = "raft-meta";
    /** Excludes an operator's copy, such as {@code NAME.bak}, which would sort after the original. */
    private static final Pattern DIRECTORY_NAME = Pattern.compile("epoch-[0-9]{7}-[0-9a-f-]{36}");

    private static final Logger LOG = LoggerFactory.getLogger(GroupStorage.class);

    /** The state after the whole log, committed or not. {@code torn} is true if an incomplete entry follows. */
    record LogEnd(long term, long index, ReplicatedState state, boolean torn) {}

    /** Returns the newest epoch in {@code dataDirectory}. Returns null if there is none, or its origin is corrupt. */
    static @Nullable GroupStorage findNewest(Path dataDirectory) throws IOException {
        for (Path path : listFiles(dataDirectory).stream()
                .sorted(Comparator.reverseOrder())
                .toList()) {
            if (DIRECTORY_NAME.matcher(path.getFileName().toString()).matches()
                    && listFiles(path).contains(path.resolve(ORIGIN_FILE))) {
                return readOrigin(path);
            }
        }
        return null;
    }

    private static @Nullable GroupStorage readOrigin(Path directory) throws IOException {
        try {
            GroupOrigin origin = StateFiles.readMessage(directory.resolve(ORIGIN_FILE), GroupOrigin.parser());
            ReplicatedState.parseState(origin.getState());
            return new GroupStorage(directory, origin);
        } catch (CorruptionException e) {
            LOG.error("cannot read the origin in {}; fetching it from another member", directory, e);
            return null;
        }
    }

    /** Returns the storage for {@code origin}, without writing anything. */
    static GroupStorage resolveStorage(Path dataDirectory, GroupOrigin origin) {
        return new GroupStorage(
                dataDirectory.resolve(String.format(
                        Locale.ROOT,
                        "epoch-%07d-%s",
                        origin.getGroup().getEpoch(),
                        UUID.fromString(origin.getGroup().getGroupId()))),
                origin);
    }

    void writeOrigin() throws IOException {
        Files.createDirectories(getRaftDirectory());
        StateFiles.syncPath(directory.resolve(".."));
        try {
            StateFiles.syncPath(directory.resolve("../.."));
        } catch (AccessDeniedException e) {
            LOG.debug("the parent of the data directory cannot be opened, so it is not synced", e);
        }
        StateFiles.writeMessage(directory.resolve(ORIGIN_FILE), origin);
    }

    /** Returns false unless the origin is certainly not on the disk. */
    boolean isOriginAbsent() {
        return Files.notExists(directory.resolve(ORIGIN_FILE));
    }

    /** Records, on a controller that is no member, that the group has run. */
    void markStarted() throws IOException {
        Files.createDirectories(directory);
        StateFiles.writeMessage(directory.resolve(STARTED_FILE), getGroup());
    }

    boolean isMarkedStarted() throws IOException {
        return listFiles(directory).contains(directory.resolve(STARTED_FILE));
    }

    RaftGroupSpec getGroup() {
        return origin.getGroup();
    }

    Path getRaftDirectory() {
        return directory.resolve("raft");
    }

    private Path getGroupDirectory() {
        return getRaftDirectory().resolve(getGroup().getGroupId());
    }

    private Path getLogDirectory() {
        return getGroupDirectory().resolve("current");
    }

    private Path getSnapshotDirectory() {
        return getGroupDirectory().resolve("sm");
    }

    /** Moves an unreadable log to {@code raft.damaged}, replacing any earlier one. */
    void discardLog() throws IOException {
        Path damaged = directory.resolve("raft.damaged");
        Files.createDirectories(getRaftDirectory());
        FileUtils.deleteFully(damaged);
        Files.move(getRaftDirectory(), damaged);
    }

    /**
     * Leaves exactly the snapshot and the log that {@link #readLogEnd} replays, because Ratis does not recover from a crash
     * during the installation of a snapshot (journal/bugs/crash-during-snapshot-installation.md). Also deletes Ratis's
     * lists of the members, which have no checksum and would override the origin's.
     */
    LogEnd prepareRaftDirectory() throws IOException {
        Files.createDirectories(getRaftDirectory());
        StateFiles.syncPath(directory);
        Files.deleteIfExists(getLogDirectory().resolve(METADATA_FILE + ".conf"));
        Files.deleteIfExists(getLogDirectory().resolve(METADATA_FILE + ".bootstrap"));
        Path snapshot = findSnapshot();
        List<Path> obsoleteSegments = new ArrayList<>();
        LogEnd end = replayLog(snapshot, obsoleteSegments);
        if (snapshot != null) {
            // The snapshot must be durable before anything that it replaces is deleted.
            StateFiles.syncPath(snapshot);
            Files.move(snapshot, Files.createDirectories(getSnapshotDirectory()).resolve(snapshot.getFileName()));
            StateFiles.syncPath(getSnapshotDirectory());
            StateFiles.syncPath(getGroupDirectory());
        }
        for (Path replaced : listReplacedSnapshotDirectories()) {
            FileUtils.deleteFully(replaced);
        }
        // The segment that shows a divergence must outlast the later ones, in case of another crash.
        for (Path segment : obsoleteSegments.reversed()) {
            Files.delete(segment);
            StateFiles.syncPath(getLogDirectory());
        }
        return end;
    }

    /** Checks Ratis's file of the current term and vote, without which it opens no log. */
    void checkMetadata() throws IOException {
        Path file = getLogDirectory().resolve(METADATA_FILE);
        Properties properties = new Properties();
        try {
            properties.load(new ByteArrayInputStream(Files.readAllBytes(file)));
            if (Long.parseLong(properties.getProperty("term", "")) < 0 || !properties.containsKey("votedFor")) {
                throw new CorruptionException(file + " lacks the term or the vote", null);
            }
        } catch (NoSuchFileException e) {
            if (!listSegments().isEmpty()) {
                throw new CorruptionException(file + " is missing", e);
            }
        } catch (IllegalArgumentException e) {
            throw new CorruptionException(file + " is malformed", e);
        }
    }

    /** Returns a hash of what the member has promised: its group, the log up to {@code end}, its term and its vote. */
    ByteString computeFingerprint(LogEnd end) throws IOException {
        MessageDigest digest = Digests.createSha256();
        digest.update((getGroup().getGroupId() + " " + end.term() + " " + end.index() + " ")
                .getBytes(StandardCharsets.UTF_8));
        Path file = getLogDirectory().resolve(METADATA_FILE);
        return ByteString.copyFrom(digest.digest(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]));
    }

    ControllerState readLastState() {
        try {
            return readLogEnd().state().toMessage();
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot read the log in " + directory + ": " + ErrorMessages.describeError(e), e);
        }
    }

    /**
     * Replays the newest snapshot and the log. A torn write at the end of the open segment ends the log.
     *
     * @throws CorruptionException if the content is wrong; any other failure may be transient
     */
    LogEnd readLogEnd() throws IOException {
        return replayLog(findSnapshot(), new ArrayList<>());
    }

    /**
     * Adds to {@code obsoleteSegments} the segments that end before {@code snapshot}, and those of a history that differs
     * from it. Neither kind is replayed.
     */
    private LogEnd replayLog(@Nullable Path snapshot, List<Path> obsoleteSegments) throws IOException {
        TermIndex snapshotEnd = snapshot == null ? TermIndex.valueOf(0, -1) : parseSnapshotEnd(snapshot);
        ReplicatedState state = snapshot == null
                ? ReplicatedState.parseState(origin.getState())
                : ReplicatedState.parseSnapshot(
                        StateFiles.readMessage(snapshot, ControllerState.parser()), snapshotEnd.getIndex());
        LogEnd end = new LogEnd(snapshotEnd.getTerm(), snapshotEnd.getIndex(), state, false);
        boolean diverged = false;
        for (LogSegmentPath segment : listSegments()) {
            List<LogEntryProto> entries = new ArrayList<>();
            boolean complete = readSegment(segment, entries);
            if (!entries.isEmpty()) {
                LogEntryProto first = entries.getFirst();
                // All entries of a segment have the same term.
                diverged = first.getIndex() <= snapshotEnd.getIndex()
                        ? entries.getLast().getIndex() >= snapshotEnd.getIndex() && first.getTerm() != end.term()
                        : diverged && (first.getIndex() != end.index() + 1 || first.getTerm() < end.term());
                if (diverged || entries.getLast().getIndex() < snapshotEnd.getIndex()) {
                    obsoleteSegments.add(segment.getPath());
                    continue;
                }
            }
            for (LogEntryProto entry : entries) {
                end = appendEntry(end, entry);
            }
            end = new LogEnd(end.term(), end.index(), end.state(), end.torn() || !complete);
        }
        return end;
    }

    /** Returns the newest snapshot; null if there is none. */
    private @Nullable Path findSnapshot() throws IOException {
        List<Path> files = new ArrayList<>(listFiles(getSnapshotDirectory()));
        for (Path replaced : listReplacedSnapshotDirectories()) {
            files.addAll(listFiles(replaced));
        }
        return files.stream()
                .filter(path -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(path.getFileName().toString())
                        .matches())
                .max(Comparator.comparing(GroupStorage::parseSnapshotEnd))
                .orElse(null);
    }

    /** Ratis renames {@code sm} to {@code sm.tmpDATE} before it moves a received snapshot there. */
    private List<Path> listReplacedSnapshotDirectories() throws IOException {
        return listFiles(getGroupDirectory()).stream()
                .filter(path -> path.getFileName().toString().startsWith("sm.tmp"))
                .toList();
    }

    private List<LogSegmentPath> listSegments() throws IOException {
        List<LogSegmentPath> segments = new ArrayList<>();
        for (Path file : listFiles(getLogDirectory())) {
            // matchLogSegment deletes an open segment that is empty, or whose size it cannot read.
            if (file.getFileName().toString().startsWith("log_") && Files.size(file) > 0) {
                Optional.ofNullable(LogSegmentPath.matchLogSegment(file)).ifPresent(segments::add);
            }
        }
        segments.sort(Comparator.comparing(LogSegmentPath::getStartEnd));
        return segments;
    }

    /** Adds the entries of {@code segment} to {@code entries}. Returns false if it is open and ends in a torn write. */
    private static boolean readSegment(LogSegmentPath segment, List<LogEntryProto> entries) throws IOException {
        Path file = segment.getPath();
        try {
            LogSegment.readSegmentFile(
                    file.toFile(),
                    segment.getStartEnd(),
                    RaftMember.MAX_ENTRY_SIZE,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entries::add);
            return true;
        } catch (FileSystemException | FileNotFoundException e) {
            throw e;
        } catch (IOException | IllegalStateException e) {
            // Ratis reports read errors and wrong content alike; a read error recurs here.
            try (InputStream content = Files.newInputStream(file)) {
                content.transferTo(OutputStream.nullOutputStream());
            }
            if (e instanceof IOException && file.getFileName().toString().contains("inprogress")) {
                return false;
            }
            throw new CorruptionException(file + " is corrupt: " + ErrorMessages.describeError(e), e);
        }
    }

    private static LogEnd appendEntry(LogEnd end, LogEntryProto entry) throws IOException {
        if (entry.getIndex() <= end.index()) {
            return end;
        }
        if (entry.getIndex() != end.index() + 1) {
            throw new CorruptionException("the log skips from index " + end.index() + " to " + entry.getIndex(), null);
        }
        ReplicatedState next =
                entry.hasStateMachineLogEntry() ? PolicyStateMachine.applyEntry(end.state(), entry) : null;
        return new LogEnd(entry.getTerm(), entry.getIndex(), next == null ? end.state() : next, end.torn());
    }

    private static TermIndex parseSnapshotEnd(Path snapshot) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        } catch (NoSuchFileException | NotDirectoryException e) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + directory + ": " + e.getMessage(), e);
        }
    }
}
