package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.controller.admin.WriteMode;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes that each raise the revision, in a log at revision 1 whose commits the test completes. */
class WriteQueueTest implements WriteQueue.Log {
    private record Commit(StateCommand command, CompletableFuture<Boolean> result) {}

    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private final Queue<Commit> commits = new ArrayDeque<>();
    private final WriteQueue queue = new WriteQueue(this, loopTasks::add, backgroundTasks::add);
    private ReplicatedState state =
            ReplicatedState.parseState(ReplicatedState.createInitial("cluster", HistoryEntry.getDefaultInstance()));

    @BeforeEach
    void startQueue() {
        queue.start();
    }

    @Test
    void pipelinedWritesAreAppendedTogetherAndEachGetsItsOwnRevision() {
        CompletableFuture<Long> first = raiseRevision(WriteMode.PIPELINED);
        CompletableFuture<Long> second = raiseRevision(WriteMode.PIPELINED);
        assertThat(commits).hasSize(2);

        completeCommit();
        assertThat(first).isCompletedWithValue(2L);
        assertThat(second).isNotDone();
        completeCommit();
        assertThat(second).isCompletedWithValue(3L);
    }

    @Test
    void refusalsAndReadsWaitForTheWritesThatTheyHaveSeen() {
        raiseRevision(WriteMode.PIPELINED);
        CompletableFuture<?> refused = queue.submitWrite(WriteMode.PIPELINED, _ -> {
            throw new ChangeRefusedException("stale");
        });
        CompletableFuture<ReplicatedState> read = queue.submitWrite(WriteMode.PIPELINED, _ -> null);
        runTasks();
        assertThat(refused).isNotDone();
        assertThat(read).isNotDone();

        completeCommit();

        assertThatThrownBy(refused::join).hasMessageContaining("stale");
        assertThat(read.join().policy().getRevision()).isEqualTo(2);
    }

    @Test
    void failedCommitFailsWhatWasDecidedAfterItAndLaterWritesBeginFromTheLog() {
        CompletableFuture<Long> first = raiseRevision(WriteMode.PIPELINED);
        CompletableFuture<ReplicatedState> read = queue.submitWrite(WriteMode.PIPELINED, _ -> null);
        CompletableFuture<Long> second = raiseRevision(WriteMode.PIPELINED);

        commits.remove().result().completeExceptionally(new IllegalStateException("lost"));
        CompletableFuture<Long> third = raiseRevision(WriteMode.PIPELINED);
        assertThat(commits).hasSize(1);
        completeCommit();
        completeCommit();

        assertThat(first).isCompletedExceptionally();
        assertThat(read).isCompletedExceptionally();
        assertThat(second).isCompletedExceptionally();
        assertThat(third).isCompletedWithValue(2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"EXCLUSIVE", "BACKGROUND"})
    void otherModesOverlapWithNoWrite(WriteMode mode) {
        raiseRevision(WriteMode.PIPELINED);
        CompletableFuture<Long> alone = raiseRevision(mode);
        CompletableFuture<Long> last = raiseRevision(WriteMode.PIPELINED);

        for (int count = 0; count < 3; count++) {
            assertThat(commits).hasSize(1);
            completeCommit();
        }

        assertThat(alone).isCompletedWithValue(3L);
        assertThat(last).isCompletedWithValue(4L);
    }

    private CompletableFuture<Long> raiseRevision(WriteMode mode) {
        CompletableFuture<ReplicatedState> write = queue.submitWrite(
                mode,
                newest -> StateCommand.newBuilder()
                        .setFormatVersion(ReplicatedState.FORMAT_VERSION)
                        .setPolicyUpdate(newest.policy().createEmptyUpdate())
                        .build());
        runTasks();
        return write.thenApply(next -> next.policy().getRevision());
    }

    private void completeCommit() {
        Commit commit = commits.remove();
        if (state.acceptsCommand(commit.command(), 1)) {
            state = state.applyCommand(commit.command());
            commit.result().complete(true);
        } else {
            commit.result().completeExceptionally(new IllegalStateException("no effect"));
        }
        runTasks();
    }

    private void runTasks() {
        while (!loopTasks.isEmpty() || !backgroundTasks.isEmpty()) {
            (loopTasks.isEmpty() ? backgroundTasks : loopTasks).remove().run();
        }
    }

    @Override
    public ReplicatedState getState() {
        return state;
    }

    @Override
    public void checkWritable() {}

    @Override
    public CompletableFuture<?> commitCommand(StateCommand command) {
        Commit commit = new Commit(command, new CompletableFuture<>());
        commits.add(commit);
        return commit.result();
    }
}
