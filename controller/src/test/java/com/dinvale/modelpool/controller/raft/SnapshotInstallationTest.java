package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.raft.FollowerFixture.EMPTY_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The timeout has a thread of its own, because a server that has skipped a snapshot never closes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SnapshotInstallationTest {
    /** The many empty messages take longer to parse than to write. */
    private static final ControllerState LARGE_STATE = EMPTY_STATE.toBuilder()
            .addAllWorkers(Collections.nCopies(500_000, WorkerAddress.getDefaultInstance()))
            .build();

    /** The last step of an installation that has reached the disk, in Ratis's order. */
    enum CrashPoint {
        SNAPSHOT_RECEIVED,
        OLD_DIRECTORY_RENAMED,
        NEW_DIRECTORY_RENAMED,
        OLD_DIRECTORY_DELETED,
        SEGMENT_CLOSED,
        FIRST_SEGMENT_PURGED
    }

    private FollowerFixture follower;

    @BeforeEach
    void startFollower(@TempDir Path directory) throws IOException {
        follower = new FollowerFixture(directory);
    }

    @AfterEach
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void stopFollower() throws IOException {
        follower.close();
    }

    @Test
    void snapshotThatArrivesWhileThePreviousOneLoadsIsAppliedToo() throws Exception {
        for (long index = 200; index <= 1000; index += 200) {
            long lastIndex = index;
            List.of(
                            follower.createInstallation(TermIndex.valueOf(1, index - 100), LARGE_STATE),
                            follower.createInstallation(TermIndex.valueOf(1, index), LARGE_STATE))
                    .forEach(follower::installSnapshot);
            FollowerFixture.waitUntil("applied index " + index, () -> follower.member.getAppliedIndex() == lastIndex);
        }
        assertThat(follower.member.getFailure()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void followerKeepsItsHistoryAndCatchesUpAfterACrash(CrashPoint point) throws IOException {
        installSnapshot(TermIndex.valueOf(1, 10));
        appendEntries(1, 1, 11, 12);
        appendEntries(1, 2, 13, 14);
        follower.member.close();
        TermIndex snapshotEnd = TermIndex.valueOf(3, 20);
        installUntil(point, snapshotEnd);
        boolean published = point.compareTo(CrashPoint.NEW_DIRECTORY_RENAMED) >= 0;

        assertThat(readLogEnd()).isEqualTo(published ? snapshotEnd : TermIndex.valueOf(2, 14));
        follower.startMember();
        if (!published) {
            appendEntries(2, 2, 15, 15);
            installSnapshot(snapshotEnd);
        }
        appendEntries(3, 3, 21, 22);

        assertLogEndAfterRestart(TermIndex.valueOf(3, 22));
        try (var files = Files.list(follower.groupDirectory)) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .containsExactlyInAnyOrder("current", "sm", "in_use.lock");
        }
    }

    /** Repeats the steps of Ratis's installation on the stopped follower's files. */
    private void installUntil(CrashPoint point, TermIndex snapshotEnd) throws IOException {
        Path received = follower.groupDirectory.resolve("tmp/snapshot-request");
        Path current = follower.groupDirectory.resolve("sm");
        Path replaced = follower.groupDirectory.resolve("sm.tmp20270110-082503_000");
        Path log = follower.groupDirectory.resolve("current");
        for (CrashPoint step : EnumSet.range(CrashPoint.SNAPSHOT_RECEIVED, point)) {
            switch (step) {
                case SNAPSHOT_RECEIVED -> FollowerFixture.writeSnapshot(received, snapshotEnd, EMPTY_STATE);
                case OLD_DIRECTORY_RENAMED -> Files.move(current, replaced);
                case NEW_DIRECTORY_RENAMED -> Files.move(received, current);
                case OLD_DIRECTORY_DELETED -> FileUtils.deleteFully(replaced);
                case SEGMENT_CLOSED -> Files.move(log.resolve("log_inprogress_13"), log.resolve("log_13-14"));
                case FIRST_SEGMENT_PURGED -> Files.delete(log.resolve("log_11-12"));
            }
        }
    }

    /** A later leader would send the entries of the other history to its followers. */
    @Test
    void logThatDiffersFromTheSnapshotIsDropped() throws Exception {
        appendEntries(0, 1, 0, 12);
        appendEntries(1, 2, 13, 14);

        installSnapshot(TermIndex.valueOf(3, 10));

        assertThat(follower.member.getFailure()).contains("beyond the received snapshot 10");
        assertThat(follower.appendEntry(3, 3, TermIndex.valueOf(3, 11))).isFalse();
        assertLogEndAfterRestart(TermIndex.valueOf(3, 10));
        assertThat(follower.getDivision().getRaftLog().getLastEntryTermIndex()).isNull();
        appendEntries(3, 3, 11, 12);
    }

    @Test
    void logThatContinuesTheSnapshotIsKept() throws IOException {
        appendEntries(0, 1, 0, 12);

        installSnapshot(TermIndex.valueOf(1, 10));

        assertThat(follower.member.getFailure()).contains("beyond the received snapshot 10");
        assertLogEndAfterRestart(TermIndex.valueOf(1, 12));
        appendEntries(1, 1, 13, 14);
    }

    /** Release 0.4.0 truncated the other history only after the snapshot, and then confirmed further entries. */
    @Test
    void entriesThatFollowTheSnapshotOutlastAnEarlierOtherHistory() throws Exception {
        appendEntries(0, 1, 0, 10);
        appendEntries(1, 3, 11, 12);
        follower.member.close();
        FollowerFixture.writeSnapshot(follower.groupDirectory.resolve("sm"), TermIndex.valueOf(2, 10), EMPTY_STATE);

        assertLogEndAfterRestart(TermIndex.valueOf(3, 12));
        assertThat(follower.getDivision().getRaftLog().getStartIndex()).isEqualTo(11);
    }

    private void installSnapshot(TermIndex end) throws IOException {
        follower.installSnapshot(follower.createInstallation(end, EMPTY_STATE));
        FollowerFixture.waitUntil("the load of " + end, () -> follower.member.getAppliedIndex() == end.getIndex());
    }

    private void appendEntries(long previousTerm, long term, long firstIndex, long lastIndex) {
        for (long index = firstIndex; index <= lastIndex; index++) {
            assertThat(follower.appendEntry(
                            term, index == firstIndex ? previousTerm : term, TermIndex.valueOf(term, index)))
                    .as("entry %d is confirmed", index)
                    .isTrue();
        }
    }

    private void assertLogEndAfterRestart(TermIndex expectedEnd) throws IOException {
        follower.member.close();
        assertThat(readLogEnd()).isEqualTo(expectedEnd);
        follower.startMember();
        assertThat(readLogEnd()).isEqualTo(expectedEnd);
        assertThat(follower.member.getFlushedIndex()).isEqualTo(expectedEnd.getIndex());
    }

    private TermIndex readLogEnd() throws IOException {
        GroupStorage.LogEnd end = follower.storage.readLogEnd();
        return TermIndex.valueOf(end.term(), end.index());
    }
}
