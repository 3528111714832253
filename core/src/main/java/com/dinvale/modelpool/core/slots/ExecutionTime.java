package com.dinvale.modelpool.core.slots;

/**
 * How a batch has spent the time for which it held its slots. With several slots, each value is the mean per slot. The
 * first two are the model's cost; the third depends on the host and its other work.
 *
 * @param blockedNanos time in which it needed no CPU, because it waited for a timer, a lock, a socket or a disk
 * @param cpuWaitNanos time in which it needed a CPU and had none: in a run queue, throttled, or stolen by a hypervisor
 */
public record ExecutionTime(long cpuNanos, long blockedNanos, long cpuWaitNanos) {
    /** The time of a batch that has not been measured. */
    public static final ExecutionTime NONE = new ExecutionTime(0, 0, 0);
}
