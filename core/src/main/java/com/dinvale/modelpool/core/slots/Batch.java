package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.Refused;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Attempts of one replica that its executor runs together. It holds all of its slots, or none. */
final class Batch<P> implements ReplicaExecutor.Completion<P> {
    final SlotReplica<P> replica;

    /** In the order of their inputs. Cancelled attempts stay until the batch ends or is split. */
    final List<Attempt<P>> attempts;

    final int slotCount;
    final long startNanos;
    private final ReplicaExecutor.Execution execution;
    private final Scheduler scheduler;
    private final Listener<P> listener;
    private BitSet slotIndexes;
    private boolean running = true;
    private boolean awaitsCalls;
    private boolean ended;
    private long callNanos;
    private long changeNanos;
    private long earlierRunNanos;

    /** Receives the executor's completion. */
    interface Listener<P> {
        void onCompleted(Batch<P> batch, List<RequestOutcome<P>> outcomes, ExecutionTime time);

        /** {@code batch} has begun or ended a wait for other models. */
        void onWaitChanged(Batch<P> batch);
    }

    /** Starts {@code attempts} on {@code slotIndexes}. */
    Batch(
            SlotReplica<P> replica,
            List<Attempt<P>> attempts,
            BitSet slotIndexes,
            Scheduler scheduler,
            Listener<P> listener) {
        this.scheduler = scheduler;
        this.replica = replica;
        this.attempts = attempts;
        this.slotIndexes = slotIndexes;
        slotCount = slotIndexes.cardinality();
        startNanos = scheduler.getNanos();
        changeNanos = startNanos;
        this.listener = listener;
        List<P> inputs = new ArrayList<>(attempts.size());
        for (int index = 0; index < attempts.size(); index++) {
            inputs.add(attempts.get(index).input);
        }
        execution = replica.executor.execute(slotIndexes, inputs, this);
    }

    @Override
    public void complete(List<RequestOutcome<P>> outcomes, ExecutionTime time) {
        listener.onCompleted(this, outcomes, time);
    }

    @Override
    public void split(List<RequestOutcome<P>> finished, int keptIndex) {
        boolean wasCancelled = isCancelled();
        for (int index = 0; index < attempts.size(); index++) {
            Attempt<P> attempt = attempts.get(index);
            if (index < finished.size()) {
                attempt.complete(finished.get(index), ExecutionTime.NONE);
            } else if (index != keptIndex && !attempt.stopped) {
                // Its gateway dispatches it again, to whichever slot is free.
                attempt.stopped = true;
                attempt.refuseAttempt(Refused.Cause.BUSY, 0);
            }
        }
        attempts.retainAll(List.of(attempts.get(keptIndex)));
        if (!wasCancelled) {
            cancelIfUnneeded();
        }
    }

    @Override
    public Dispatch getDispatch(int index) {
        return attempts.get(index).dispatch;
    }

    @Override
    public void callModels(
            List<ReplicaExecutor.ModelCall<P>> calls, int maxBatchCount, Consumer<List<RequestOutcome<P>>> receiver) {
        replica.maxBatchCount = maxBatchCount;
        long waitStartNanos = scheduler.getNanos();
        setRunning(false, waitStartNanos);
        awaitsCalls = true;
        listener.onWaitChanged(this);
        attempts.getFirst().callModels(calls, outcomes -> {
            callNanos += scheduler.getNanos() - waitStartNanos;
            awaitsCalls = false;
            receiver.accept(outcomes);
            listener.onWaitChanged(this);
        });
    }

    /** Returns whether it waits for slots. */
    boolean isSuspended() {
        return !running && !awaitsCalls;
    }

    /** A cancelled batch only needs a moment on any slot in order to end. */
    boolean isLowered() {
        return attempts.getFirst().isLowered() && !isCancelled();
    }

    /** Returns the time for which it has waited for other models, without a wait that still lasts. */
    long getCallNanos() {
        return callNanos;
    }

    boolean awaitsCalls() {
        return awaitsCalls;
    }

    boolean isRunning() {
        return running;
    }

    /** Returns whether it is running, and all of its slots are among {@code indexes}. */
    boolean isRunningOn(BitSet indexes) {
        return running && slotIndexes.stream().allMatch(indexes::get);
    }

    boolean hasEnded() {
        return ended;
    }

    /** A cancelled batch has no attempt left that awaits a reply, but keeps its slots or its turn until it has stopped. */
    boolean isCancelled() {
        for (int index = 0; index < attempts.size(); index++) {
            if (!attempts.get(index).stopped) {
                return false;
            }
        }
        return true;
    }

    long getArrivalNanos() {
        return attempts.getFirst().arrivalNanos;
    }

    /** Returns the time for which the batch has held its slots. */
    long getRunNanos(long nowNanos) {
        return earlierRunNanos + (running ? nowNanos - changeNanos : 0);
    }

    /** Returns the time for which a batch that has ended was suspended. */
    long getSuspendedNanos() {
        return changeNanos - startNanos - earlierRunNanos - callNanos;
    }

    long getProgressNanos() {
        return execution.getProgressNanos();
    }

    void suspend(long nowNanos) {
        setRunning(false, nowNanos);
        execution.suspend();
    }

    void resume(BitSet nextIndexes, long nowNanos) {
        slotIndexes = nextIndexes;
        setRunning(true, nowNanos);
        execution.resume(slotIndexes);
    }

    /** Must follow the stop of each attempt. The others' results do not depend on it, so only the last one counts. */
    void cancelIfUnneeded() {
        if (isCancelled()) {
            execution.cancel();
        }
    }

    void endBatch(long nowNanos) {
        setRunning(false, nowNanos);
        ended = true;
    }

    private void setRunning(boolean next, long nowNanos) {
        earlierRunNanos = getRunNanos(nowNanos);
        changeNanos = nowNanos;
        running = next;
    }
}
