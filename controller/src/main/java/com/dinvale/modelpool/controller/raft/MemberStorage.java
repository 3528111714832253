package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.StateFiles.CorruptionException;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's data directory: its newest epoch, and whether it is usable. Only wrong content makes a log damaged; after
 * any other failure the disk is tried again. The getters are thread-safe; the rest needs the supervisor's lock.
 */
final class MemberStorage {
    private static final Logger LOG = LoggerFactory.getLogger(MemberStorage.class);

    private static final String PROMISE_FILE = "promise";

    private final Path dataDirectory;
    private final DiskMonitor monitor;
    private volatile @Nullable GroupStorage group;
    private volatile MemberStatus status = MemberStatus.getDefaultInstance();
    private volatile String failure = "";
    private volatile long failureReportNanos =
            System.nanoTime() - RAFT.restartDelay().toNanos();
    private long nextCheckNanos = System.nanoTime();
    private boolean probed;
    private boolean originIncomplete;

    MemberStorage(Path dataDirectory, DiskMonitor monitor) {
        this.dataDirectory = dataDirectory;
        this.monitor = monitor;
        try {
            Files.createDirectories(dataDirectory);
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot use data directory " + dataDirectory + ": " + ErrorMessages.describeError(e), e);
        }
        reloadStatus();
    }

    @Nullable
    GroupStorage findGroup() {
        return group;
    }

    GroupStorage requireGroup() {
        GroupStorage current = group;
        if (current == null) {
            throw new OperationFailedException("the disk is empty");
        }
        return current;
    }

    /** Returns the group and the end of its log, as of the last time that the Raft server was stopped. */
    MemberStatus getStatus() {
        return status;
    }

    /** Returns why the disk is unusable, for the other members to act on; empty if it is usable. */
    String reportFailure() {
        return reportFailure("");
    }

    /** As {@link #reportFailure()}; a non-empty {@code otherCause} has the member passed over even with a usable disk. */
    String reportFailure(String otherCause) {
        String cause = monitor.isStalled()
                ? "a write to " + dataDirectory + " has not completed in "
                        + RAFT.diskStallTimeout().toSeconds() + " s"
                : failure.isEmpty() ? otherCause : failure;
        if (!cause.isEmpty()) {
            failureReportNanos = System.nanoTime();
        }
        return cause;
    }

    /** Returns whether a member that has passed this one over might still start, unseen by a poll at {@code pollNanos}. */
    boolean hasRecentFailure(long pollNanos) {
        return pollNanos - failureReportNanos < RAFT.restartDelay().toNanos();
    }

    void recordFailure(String cause) {
        if (!cause.equals(failure)) {
            LOG.error("{}; trying again every {} s", cause, RAFT.restartDelay().toSeconds());
        }
        failure = cause;
        nextCheckNanos = System.nanoTime() + RAFT.restartDelay().toNanos();
    }

    /** Tests a disk that is untested, has failed or is damaged, if that is due. The Raft server must be stopped. */
    void checkDisk() {
        if ((probed && failure.isEmpty() && status.getPhase() != MemberStatus.Phase.DAMAGED)
                || System.nanoTime() - nextCheckNanos < 0) {
            return;
        }
        probed = true;
        nextCheckNanos = System.nanoTime() + RAFT.restartDelay().toNanos();
        try {
            if (reloadStatus()) {
                writeProbe();
                failure = "";
            }
        } catch (IOException e) {
            recordFailure("cannot write the Raft log: " + ErrorMessages.describeError(e));
        }
    }

    /** Completes a failed write of the origin, and writes as much as a new log segment needs. */
    private void writeProbe() throws IOException {
        if (originIncomplete) {
            requireGroup().writeOrigin();
            originIncomplete = false;
        }
        Path file = dataDirectory.resolve("space.probe");
        try {
            Files.write(file, new byte[RaftMember.SEGMENT_SIZE.getSizeInt()]);
            StateFiles.syncPath(file);
        } finally {
            Files.deleteIfExists(file);
        }
    }

    /** A corrupt promise is lost, as on an old disk. The gateways have it too. */
    private EpochPromise readPromise() throws IOException {
        try {
            return StateFiles.readMessage(dataDirectory.resolve(PROMISE_FILE), EpochPromise.parser());
        } catch (NoSuchFileException | CorruptionException e) {
            return EpochPromise.getDefaultInstance();
        }
    }

    void storePromise(EpochPromise promise) throws IOException {
        try {
            StateFiles.writeMessage(dataDirectory.resolve(PROMISE_FILE), promise);
        } catch (IOException e) {
            recordFailure(
                    "cannot store the promise of epoch " + promise.getEpoch() + ": " + ErrorMessages.describeError(e));
            throw e;
        }
        status = status.toBuilder().setPromise(promise).build();
    }

    /** Reads the end of the log. Returns false after an I/O error. */
    boolean reloadStatus() {
        MemberStatus.Builder next = MemberStatus.newBuilder();
        boolean readable = true;
        try {
            next.setPromise(readPromise());
            GroupStorage current = group == null ? GroupStorage.findNewest(dataDirectory) : group;
            group = current;
            if (current != null) {
                next.setGroup(current.getGroup()).setPhase(MemberStatus.Phase.DAMAGED);
                GroupStorage.LogEnd end = current.readLogEnd();
                next.setLastTerm(end.term())
                        .setLastIndex(Math.max(0, end.index()))
                        .setRevision(end.state().policy().getRevision())
                        .setEpochStarted(current.isMarkedStarted());
                current.checkMetadata();
                next.setFingerprint(current.computeFingerprint(end)).setPhase(MemberStatus.Phase.WAITING);
            }
        } catch (CorruptionException | IllegalStateException e) {
            if (status.getPhase() != MemberStatus.Phase.DAMAGED) {
                LOG.error("the log in {} is damaged", dataDirectory, e);
            }
        } catch (IOException e) {
            recordFailure("cannot read the Raft log: " + ErrorMessages.describeError(e));
            readable = false;
        }
        status = next.build();
        return readable;
    }

    /**
     * Makes {@code origin} the newest epoch, or throws and leaves the previous one. Earlier epochs stay on the disk.
     *
     * @param started whether the group has run without this controller
     */
    void storeOrigin(GroupOrigin origin, boolean started) throws IOException {
        GroupStorage next = GroupStorage.resolveStorage(dataDirectory, origin);
        try {
            if (started) {
                next.markStarted();
            }
            next.writeOrigin();
        } catch (IOException e) {
            recordFailure("cannot store epoch " + origin.getGroup().getEpoch() + ": " + ErrorMessages.describeError(e));
            // An epoch that a restart may find must supersede the previous one at once.
            if (next.isOriginAbsent()) {
                throw e;
            }
            originIncomplete = true;
        }
        group = next;
        reloadStatus();
    }
}
