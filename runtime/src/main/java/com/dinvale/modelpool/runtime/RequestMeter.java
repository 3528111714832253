package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.runtime.ModelProtocol.Suspension;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time and the blocked time of one thread's requests. The worker takes the rest of a request's time as
 * its wait for a CPU, which thus includes what no counter of the thread shows: stolen and throttled time. Confined to
 * that thread.
 */
final class RequestMeter implements AutoCloseable {
    private final int threadId;
    private final byte[] text = new byte[64];

    /** Null on a kernel without scheduler statistics, where a request that blocks at all counts as never waiting. */
    private final @Nullable RandomAccessFile schedstat = openSchedstat();

    /** Null between requests. */
    private @Nullable Suspension suspension;

    private long totalCpuNanos;
    private long startNanos;
    private long startSwitchCount;
    private long startRunQueueNanos;
    private long cpuNanos;
    private long blockedNanos;

    RequestMeter(int threadId) {
        this.threadId = threadId;
        totalCpuNanos = Linux.getThreadCpuNanos(threadId);
    }

    private static @Nullable RandomAccessFile openSchedstat() {
        try {
            return new RandomAccessFile("/proc/thread-self/schedstat", "r");
        } catch (FileNotFoundException e) {
            return null;
        }
    }

    void startRequest(Suspension next) throws IOException {
        suspension = next;
        if (next != Suspension.TIMER) {
            startSwitchCount = Linux.getVoluntarySwitchCount();
            startRunQueueNanos = readRunQueueNanos();
            startNanos = System.nanoTime();
        }
    }

    /** The CPU time counts from the end of the previous request, so it includes the reading of the inputs. */
    void finishRequest(RequestControl control, long number) throws IOException {
        long previousCpuNanos = totalCpuNanos;
        totalCpuNanos = Linux.getThreadCpuNanos(threadId);
        cpuNanos = totalCpuNanos - previousCpuNanos;
        long costNanos = switch (suspension) {
            case null -> 0;
            // The timer stops at the time that the model has asked for, however late the thread wakes.
            case TIMER -> control.getCostNanos(number);
            case DELEGATED -> control.getCostNanos(number) - (readRunQueueNanos() - startRunQueueNanos);
            case SIGNAL ->
                Linux.getVoluntarySwitchCount() == startSwitchCount
                        ? 0
                        : System.nanoTime() - startNanos - (readRunQueueNanos() - startRunQueueNanos);
        };
        blockedNanos = Math.max(0, costNanos - cpuNanos);
        suspension = null;
    }

    long getCpuNanos() {
        return cpuNanos;
    }

    long getBlockedNanos() {
        return blockedNanos;
    }

    /** The file has three numbers: the thread's CPU time, its time in a run queue, and its time slices. */
    private long readRunQueueNanos() throws IOException {
        if (schedstat == null) {
            return 0;
        }
        schedstat.seek(0);
        int length = schedstat.read(text);
        long nanos = 0;
        for (int index = 0, fieldIndex = 0; index < length && fieldIndex < 2; index++) {
            if (text[index] == ' ') {
                fieldIndex++;
            } else if (fieldIndex == 1) {
                nanos = 10 * nanos + text[index] - '0';
            }
        }
        return nanos;
    }

    @Override
    public void close() throws IOException {
        if (schedstat != null) {
            schedstat.close();
        }
    }
}
