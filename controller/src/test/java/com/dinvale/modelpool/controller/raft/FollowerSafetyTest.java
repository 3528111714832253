package com.dinvale.modelpool.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AutoCloseableLock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FollowerSafetyTest {
    private FollowerFixture follower;

    @BeforeEach
    void startFollower(@TempDir Path directory) throws IOException {
        follower = new FollowerFixture(directory);
        assertThat(follower.appendEntry(1, 0, TermIndex.valueOf(1, 0))).isTrue();
    }

    @AfterEach
    void stopFollower() throws IOException {
        follower.close();
    }

    /** The read lock holds the append between its check of the term and its write, and lets this thread's vote pass. */
    @Test
    void followerNeverConfirmsAnEntryAndElectsACandidateWithoutIt() throws Exception {
        CompletableFuture<Boolean> appended;
        boolean voteGranted;
        try (AutoCloseableLock _ = ((RaftLogBase) follower.getDivision().getRaftLog()).readLock()) {
            appended = CompletableFuture.supplyAsync(this::appendInSecondTerm, Thread::startVirtualThread);
            FollowerFixture.waitUntil(
                    "term 2", () -> follower.member.createStatus().getCurrentTerm() >= 2);
            voteGranted = follower.requestVote(3, TermIndex.valueOf(1, 0));
        }

        assertThat(appended.get() && voteGranted)
                .as("both the entry is confirmed and the vote is granted")
                .isFalse();
        assertThat(follower.requestVote(4, TermIndex.valueOf(2, 1))).isTrue();
    }

    @Test
    void followerConfirmsNothingInATermThatItHasNotStored() throws IOException {
        Files.createDirectories(follower.groupDirectory.resolve("current/raft-meta.tmp/entry"));

        assertThat(appendInSecondTerm()).isFalse();
        assertThat(appendInSecondTerm()).as("the repeated append").isFalse();
        assertThat(follower.member.getFailure()).contains("raft-meta");
        assertThat(follower.member.hasIoFailure()).isTrue();
    }

    /** Ratis purges the log before it loads the snapshot, so it would compare the candidate's log with too little. */
    @Test
    void followerDoesNotVoteWhileItLoadsASnapshot() throws Exception {
        Files.createDirectories(follower.groupDirectory.resolve("tmp"));
        follower.getDivision().getStateMachine().pause();

        assertThat(follower.requestVote(2, TermIndex.valueOf(1, 0))).isFalse();
    }

    @Test
    void appendThatTheLogRejectsFailsTheMember() {
        assertThat(appendInSecondTerm()).isTrue();

        assertThat(follower.appendEntry(2, 2, TermIndex.valueOf(1, 2))).isFalse();

        assertThat(follower.member.getFailure()).contains("Entry term less than");
        assertThat(follower.member.hasIoFailure()).isFalse();
    }

    /** A leader sends this request to a follower that has lost a snapshot, and a restart of the follower would not help. */
    @Test
    void appendWithoutItsPreviousEntryDoesNotFailTheMember() {
        assertThat(follower.appendEntry(1, 0, TermIndex.valueOf(1, 11))).isFalse();

        assertThat(follower.member.getFailure()).isEmpty();
        assertThat(appendInSecondTerm()).isTrue();
    }

    private boolean appendInSecondTerm() {
        return follower.appendEntry(2, 1, TermIndex.valueOf(2, 1));
    }
}
