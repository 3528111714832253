package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Refused;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One dispatch on a worker. Its gateway gets exactly one reply, from {@link #refuseAttempt} or {@link #complete}. */
abstract class Attempt<P> {
    final Dispatch dispatch;
    final P input;
    final int inputBytes;
    final long arrivalNanos;

    /** When a started attempt is stopped. */
    final long stopNanos;

    /** Null until the attempt starts, which passes the ownership of {@link #input} to the executor. */
    @Nullable
    Batch<P> batch;

    /** Whether the attempt has been refused after it was accepted. */
    boolean stopped;

    Attempt(Dispatch dispatch, P input, int inputBytes, long arrivalNanos) {
        this.dispatch = dispatch;
        this.input = input;
        this.inputBytes = inputBytes;
        this.arrivalNanos = arrivalNanos;
        stopNanos = dispatch.getStopNanos();
    }

    boolean isRunning() {
        return batch != null && batch.isRunning();
    }

    boolean acceptsSharedSlot() {
        return dispatch.getMode() != DispatchMode.START_EXCLUSIVE;
    }

    /** Returns whether a model of a lower priority has made the call, which keeps it out of the reserve. */
    boolean isLowered() {
        return dispatch.hasLoweredPriority();
    }

    /** Returns whether the two dispatches allow one batch. Their inputs may still forbid it. */
    boolean canShareBatch(Attempt<P> other) {
        return !dispatch.getUnbatched()
                && !other.dispatch.getUnbatched()
                && isLowered() == other.isLowered()
                && dispatch.getLoweredPriority() == other.dispatch.getLoweredPriority()
                && dispatch.getCaller().equals(other.dispatch.getCaller())
                && dispatch.getTenant().equals(other.dispatch.getTenant())
                && dispatch.getBulk() == other.dispatch.getBulk();
    }

    /** Returns how long its batch may be expected to take. A gateway breaks up a slow batch after half of the attempt's time. */
    long getBatchLimitNanos(long nowNanos) {
        return Math.min(stopNanos - nowNanos, (stopNanos - arrivalNanos) / 2);
    }

    /** Returns the value of {@code batch_size} in a message, which omits a size of 1. */
    int getReportedBatchSize() {
        return batch == null || batch.attempts.size() == 1 ? 0 : batch.attempts.size();
    }

    long getExpiryNanos() {
        return batch == null ? dispatch.getDeadlineNanos() : stopNanos;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - getExpiryNanos() >= 0;
    }

    /** Returns the time for which the attempt's batch has held its slots. */
    long getRunNanos(long nowNanos) {
        return batch == null ? 0 : batch.getRunNanos(nowNanos);
    }

    long getProgressNanos() {
        return batch == null ? 0 : batch.getProgressNanos();
    }

    /** Returns whether the link on which the result would return has no capacity for it. */
    abstract boolean isOutputBackedUp();

    /** The attempt has been handed to the model process, or is queued and expected to start in {@code waitNanos}. */
    abstract void onAccepted(long waitNanos);

    /** As {@link ReplicaExecutor.Completion#callModels}. {@code receiver} never runs during a call of the scheduler. */
    abstract void callModels(List<ReplicaExecutor.ModelCall<P>> calls, Consumer<List<RequestOutcome<P>>> receiver);

    /** The attempt will have no result. Releases its input unless it has started. */
    abstract void refuseAttempt(Refused.Cause cause, long freeInNanos);

    /** Only releases the output if the attempt has had its reply. */
    abstract void complete(RequestOutcome<P> outcome, ExecutionTime time);

    /** The attempt's process has exited or is being killed. Has no effect if the attempt has had its reply. */
    abstract void failWithProcess(String errorMessage);
}
