package com.dinvale.modelpool.core.slots;

/**
 * The thresholds of a worker's slot scheduling. journal/preemption.md has the measurements.
 *
 * @param quantumNanos the granularity of fairness: how long equally ranked replicas keep a contended slot, how far one
 *     may fall behind its guaranteed share, and the service time up to which only a higher priority preempts a request
 * @param creditWindowNanos unused share accumulates for this long, so that a burst of requests is within the reserve
 * @param usageWindowNanos the largest lead in slot time that a replica must make up to its equals; it must exceed the quantum
 * @param minQueuePerSlot a replica may queue this many attempts per usable slot, however long they take, so that no
 *     slot idles for a round trip
 * @param maxQueueNanos beyond that, it queues only what it is expected to start within this time
 * @param maxQueuePerSlot bounds the queue of a model with very short requests
 * @param maxQueueBytes bounds the inputs that all queues hold
 */
record SlotLimits(
        long quantumNanos,
        long creditWindowNanos,
        long usageWindowNanos,
        int minQueuePerSlot,
        long maxQueueNanos,
        int maxQueuePerSlot,
        long maxQueueBytes) {
    static final SlotLimits DEFAULT = new SlotLimits(
            /* quantumNanos= */ 50_000_000,
            /* creditWindowNanos= */ 1_000_000_000,
            /* usageWindowNanos= */ 200_000_000,
            /* minQueuePerSlot= */ 2,
            /* maxQueueNanos= */ 250_000_000,
            /* maxQueuePerSlot= */ 32,
            /* maxQueueBytes= */ 16 << 20);
}
