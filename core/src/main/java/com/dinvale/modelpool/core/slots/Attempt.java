package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Refused;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One dispatch on a worker. Its gateway gets exactly one reply, from {@link #refuse} or {@link #complete}. */
abstract class Attempt<P> {
    /** {@code QUEUED -> RUNNING <-> SUSPENDED}, and from each of them to {@code ENDED}. */
    enum State {
        QUEUED,
        RUNNING,
        SUSPENDED,
        ENDED
    }

    final Dispatch dispatch;
    final P input;
    final int inputBytes;
    final long arrivalNanos;
    private final long stopNanos;
    private State state = State.QUEUED;
    private ReplicaExecutor.@Nullable Execution execution;
    private long startNanos;
    private long changeNanos;
    private long earlierRunNanos;
    private boolean cancelled;

    Attempt(Dispatch dispatch, P input, int inputBytes, long arrivalNanos, long stopNanos) {
        this.dispatch = dispatch;
        this.input = input;
        this.inputBytes = inputBytes;
        this.arrivalNanos = arrivalNanos;
        this.stopNanos = stopNanos;
    }

    State getState() {
        return state;
    }

    /** A cancelled attempt has been refused, but keeps its slot or its turn until its process has stopped it. */
    boolean isCancelled() {
        return cancelled;
    }

    boolean acceptsSharedSlot() {
        return dispatch.getMode() != DispatchMode.START_EXCLUSIVE;
    }

    long getExpiryNanos() {
        return state == State.QUEUED ? dispatch.getDeadlineNanos() : stopNanos;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - getExpiryNanos() >= 0;
    }

    /** Returns when the attempt first got a slot. */
    long getStartNanos() {
        return startNanos;
    }

    /** Returns the time for which the attempt has held a slot. */
    long getRunNanos(long nowNanos) {
        return earlierRunNanos + (state == State.RUNNING ? nowNanos - changeNanos : 0);
    }

    /** Returns the time for which an attempt that has ended was suspended. */
    long getSuspendedNanos() {
        return changeNanos - startNanos - earlierRunNanos;
    }

    long getCpuNanos() {
        return execution == null ? 0 : execution.getCpuNanos();
    }

    boolean areOutputsTooLarge() {
        return execution != null && execution.areOutputsTooLarge();
    }

    void start(ReplicaExecutor.Execution started, long nowNanos) {
        execution = started;
        startNanos = nowNanos;
        changeState(State.RUNNING, nowNanos);
    }

    void suspend(long nowNanos) {
        changeState(State.SUSPENDED, nowNanos);
        Objects.requireNonNull(execution).suspend();
    }

    void resume(int slotIndex, long nowNanos) {
        changeState(State.RUNNING, nowNanos);
        Objects.requireNonNull(execution).resume(slotIndex);
    }

    void cancel() {
        cancelled = true;
        Objects.requireNonNull(execution).cancel();
    }

    void end(long nowNanos) {
        changeState(State.ENDED, nowNanos);
    }

    private void changeState(State next, long nowNanos) {
        earlierRunNanos = getRunNanos(nowNanos);
        changeNanos = nowNanos;
        state = next;
    }

    /** Returns whether the link on which the result would return has no room for it. */
    abstract boolean isOutputBackedUp();

    /** The attempt has been handed to the model process, or is queued and expected to start in {@code waitNanos}. */
    abstract void onAccepted(long waitNanos);

    /** The attempt will have no result. Releases its input if it is still {@code QUEUED}. */
    abstract void refuse(Refused.Cause cause, long freeInNanos);

    /** Only releases {@code output} if the attempt has had its reply. */
    abstract void complete(Completed.Status status, String errorMessage, @Nullable P output);

    /** The attempt's process has exited or is being killed. Has no effect if the attempt has had its reply. */
    abstract void failWithProcess(String errorMessage);
}
