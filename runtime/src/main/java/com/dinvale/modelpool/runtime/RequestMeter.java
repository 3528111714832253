package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.runtime.ModelProtocol.Suspension;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Measures the CPU time and the blocked time of one thread's batches. The worker takes the rest of a batch's time as its
 * wait for a CPU, which thus includes what no counter of the thread shows: stolen and throttled time. Confined to that
 * thread.
 */
final class RequestMeter implements AutoCloseable {
    private final ThreadCounters counters = ThreadCounters.getCurrent();
    private final RequestControl control;

    /** -1 on a kernel without scheduler statistics, where a request that blocks at all counts as never waiting. */
    private final int schedstatDescriptor = openSchedstat();

    private Suspension suspension = Suspension.TIMER;
    private long totalCpuNanos = counters.readThreadCpuNanos(0);
    private long startNanos;
    private long startSwitchCount;
    private long startRunQueueNanos;
    private long cpuNanos;
    private long blockedNanos;

    RequestMeter(RequestControl control) {
        this.control = control;
    }

    private static int openSchedstat() {
        try {
            return Linux.openReadOnly(Path.of("/proc/thread-self/schedstat"));
        } catch (IOException e) {
            return -1;
        }
    }

    /** The CPU time counts from the end of the previous batch, so it includes the reading of the inputs. */
    void startBatch(Suspension next) {
        suspension = next;
        if (next == Suspension.SIGNAL) {
            startSwitchCount = counters.countVoluntarySwitches();
        }
        if (next != Suspension.TIMER) {
            startRunQueueNanos = counters.readRunQueueNanos(schedstatDescriptor);
            startNanos = System.nanoTime();
        }
    }

    void finishBatch(ProgramMeter.Shares delegatedShares) {
        long previousCpuNanos = totalCpuNanos;
        totalCpuNanos = counters.readThreadCpuNanos(0);
        cpuNanos = totalCpuNanos - previousCpuNanos;
        // The timer stops at the time that the model has asked for, however late the thread wakes.
        long elapsedNanos = suspension == Suspension.SIGNAL ? System.nanoTime() - startNanos : control.getCostNanos();
        blockedNanos = Math.max(0, elapsedNanos - cpuNanos);
        if (suspension == Suspension.DELEGATED) {
            // A program's threads that wait only for one another use the slots fully, and so leave no remainder.
            long programNanos = Math.min(blockedNanos, (long) (delegatedShares.cpuShare() * (double) elapsedNanos));
            cpuNanos += programNanos;
            reduceBlockedTime(programNanos);
            reduceBlockedTime((long) (delegatedShares.waitShare() * (double) elapsedNanos));
        } else if (suspension == Suspension.SIGNAL
                && blockedNanos > 0
                && counters.countVoluntarySwitches() == startSwitchCount) {
            blockedNanos = 0;
        }
        if (suspension != Suspension.TIMER && blockedNanos > 0) {
            reduceBlockedTime(counters.readRunQueueNanos(schedstatDescriptor) - startRunQueueNanos);
        }
    }

    private void reduceBlockedTime(long nanos) {
        blockedNanos -= Math.min(blockedNanos, nanos);
    }

    long getCpuNanos() {
        return cpuNanos;
    }

    long getBlockedNanos() {
        return blockedNanos;
    }

    @Override
    public void close() {
        Linux.closeDescriptor(schedstatDescriptor);
    }
}
