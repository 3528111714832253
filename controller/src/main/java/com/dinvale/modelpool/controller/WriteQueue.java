package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;

import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.controller.admin.AdminException;
import com.dinvale.modelpool.controller.admin.WriteMode;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one term. Each is decided on the state that its predecessors will leave, and its outcome, also a refusal, is
 * reported only once they are committed. If one fails, so do all that were decided after it. Confined to the event loop.
 */
final class WriteQueue {
    /** The Raft log. Its methods are called on the event loop. */
    interface Log {
        /** Returns the applied state, which has every commit that has completed. */
        ReplicatedState getState();

        /** Throws if the term has ended, or the log has lost changes. */
        void checkWritable();

        /** Appends the commands in the order of the calls, and completes on the event loop. */
        CompletableFuture<?> commitCommand(StateCommand command);
    }

    private record Write(
            WriteMode mode,
            Function<ReplicatedState, @Nullable StateCommand> decision,
            CompletableFuture<ReplicatedState> result) {}

    private final Log log;
    private final Executor loop;
    private final Executor background;
    private final Queue<Write> waiting = new ArrayDeque<>();

    /** Completes once every decided write is committed. */
    private CompletableFuture<?> committed = CompletableFuture.completedFuture(true);

    /** The state after the decided writes; null if there is none, or if no further one may join them. */
    private @Nullable ReplicatedState decidedState;

    private int decidedCount;
    private boolean started;

    WriteQueue(Log log, Executor loop, Executor background) {
        this.log = log;
        this.loop = loop;
        this.background = background;
    }

    /** Until this call, writes only wait. */
    void start() {
        started = true;
        loop.execute(this::decideWrites);
    }

    /** Completes with the state after the command of {@code decision}, which may be null. */
    CompletableFuture<ReplicatedState> submitWrite(
            WriteMode mode, Function<ReplicatedState, @Nullable StateCommand> decision) {
        if (waiting.size() + decidedCount >= ADMIN.maxQueuedWrites()) {
            return CompletableFuture.failedFuture(new AdminException(
                    503, ADMIN.maxQueuedWrites() + " changes are already waiting; this one was not made"));
        }
        Write write = new Write(mode, decision, new CompletableFuture<>());
        waiting.add(write);
        loop.execute(this::decideWrites);
        return write.result();
    }

    /** Decides one write in each task, so that a long queue does not delay the loop's other work. */
    private void decideWrites() {
        Write write = waiting.peek();
        if (!started || write == null) {
            return;
        }
        if (decidedCount == 0) {
            committed = CompletableFuture.completedFuture(true);
            decidedState = log.getState();
        } else if (write.mode() != WriteMode.PIPELINED) {
            return;
        }
        ReplicatedState state = decidedState;
        if (state == null) {
            return;
        }
        waiting.remove();
        decidedCount++;
        (write.mode() == WriteMode.PIPELINED ? pipelineWrite(write, state) : runAlone(write, state))
                .whenComplete((next, failure) -> {
                    decidedCount--;
                    loop.execute(this::decideWrites);
                    if (failure == null) {
                        write.result().complete(next);
                    } else {
                        write.result().completeExceptionally(failure);
                    }
                });
        if (!waiting.isEmpty()) {
            loop.execute(this::decideWrites);
        }
    }

    private CompletableFuture<ReplicatedState> pipelineWrite(Write write, ReplicatedState state) {
        ReplicatedState next;
        StateCommand command;
        try {
            log.checkWritable();
            command = write.decision().apply(state);
            next = command == null ? state : state.applyCommand(command);
        } catch (RuntimeException refusal) {
            return committed.thenCompose(_ -> CompletableFuture.failedFuture(refusal));
        }
        if (command != null) {
            decidedState = next;
            committed = CompletableFuture.allOf(
                    committed, log.commitCommand(command).whenComplete((_, failure) -> {
                        if (failure != null) {
                            decidedState = null;
                        }
                    }));
        }
        return committed.thenApply(_ -> next);
    }

    private CompletableFuture<ReplicatedState> runAlone(Write write, ReplicatedState state) {
        decidedState = null;
        Function<@Nullable StateCommand, CompletableFuture<ReplicatedState>> committer = command -> command == null
                ? CompletableFuture.completedFuture(state)
                : log.commitCommand(command).thenApply(_ -> log.getState());
        CompletableFuture<ReplicatedState> given =
                CompletableFuture.completedFuture(state).whenComplete((_, _) -> log.checkWritable());
        return write.mode() == WriteMode.EXCLUSIVE
                ? given.<@Nullable StateCommand>thenApply(write.decision()).thenCompose(committer)
                : given.<@Nullable StateCommand>thenApplyAsync(write.decision(), background)
                        .whenCompleteAsync((_, _) -> {}, loop)
                        .thenCompose(committer);
    }
}
