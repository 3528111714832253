package com.dinvale.modelpool.core.routing;

/**
 * Where a request ran, and for how long. The rest of its latency was spent at the gateway and on the links.
 *
 * @param workerId the worker whose reply ended the request, else that of its last attempt; empty without attempts
 * @param attemptCount dispatches to workers, refused ones included
 * @param queueNanos time waiting for a replica at the gateway, and queued or preempted on that worker
 * @param serviceNanos time in the model on that worker; 0 if it did not finish there
 */
public record CallTrace(String workerId, int attemptCount, long queueNanos, long serviceNanos) {
    /** The trace of a request that was never admitted. */
    public static final CallTrace NONE = new CallTrace("", 0, 0, 0);
}
