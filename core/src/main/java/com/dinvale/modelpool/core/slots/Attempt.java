package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.Refused;
import org.jspecify.annotations.Nullable;

/** One dispatch on a worker. It ends in exactly one call of {@link #refuse} or {@link #complete}. */
abstract class Attempt<P> {
    final Dispatch dispatch;
    final SlotReplica<P> replica;
    final P input;
    final int inputBytes;
    final long arrivalNanos;
    boolean started;
    long startNanos;

    Attempt(Dispatch dispatch, SlotReplica<P> replica, P input, int inputBytes, long arrivalNanos) {
        this.dispatch = dispatch;
        this.replica = replica;
        this.input = input;
        this.inputBytes = inputBytes;
        this.arrivalNanos = arrivalNanos;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - dispatch.getDeadlineNanos() >= 0;
    }

    /** The attempt has been handed to the model process, or is queued and expected to start in {@code waitNanos}. */
    abstract void onAccepted(long waitNanos);

    /** The attempt will not be executed; releases its input. */
    abstract void refuse(Refused.Cause cause, long freeInNanos);

    abstract void complete(Completed.Status status, String errorMessage, @Nullable P output);
}
