package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.ProcessTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The kernel's scheduler counters at time {@code nanos}, for each thread of a model process and of its program. */
record SchedulerSample(long nanos, Map<Integer, Counters> countersByThreadId) {
    private static final Pattern SCHEDSTAT = Pattern.compile("(\\d+) (\\d+) ");
    private static final Pattern SLEEP_COUNT = Pattern.compile("\nvoluntary_ctxt_switches:\t(\\d+)");
    private static final Counters NEW_THREAD = new Counters(false, false, 0, 0, -1);

    /**
     * One thread's counters.
     *
     * @param inProgram whether the thread is a program's, which may be working for any request
     * @param waitNanos its time in a run queue, without a wait that has not ended yet
     * @param sleepCount its voluntary context switches
     */
    record Counters(boolean inProgram, boolean runnable, long cpuNanos, long waitNanos, long sleepCount) {}

    /** The sample is empty on a kernel without scheduler statistics, so that all time counts as progress. */
    static SchedulerSample readSample(long pid, List<Integer> programPids) {
        Map<Integer, Counters> threads = new HashMap<>();
        readThreads(pid, false, threads);
        programPids.forEach(programPid -> readThreads(programPid, true, threads));
        boolean supported = threads.values().stream().anyMatch(thread -> thread.cpuNanos > 0);
        return new SchedulerSample(System.nanoTime(), supported ? threads : Map.of());
    }

    private static void readThreads(long pid, boolean inProgram, Map<Integer, Counters> threads) {
        for (int threadId : ProcessTree.listThreads(pid)) {
            String status = ProcessTree.readFile(pid, "task/" + threadId + "/status");
            Matcher sleepCount = SLEEP_COUNT.matcher(status);
            Matcher times = SCHEDSTAT.matcher(ProcessTree.readFile(pid, "task/" + threadId + "/schedstat"));
            if (sleepCount.find() && times.lookingAt()) {
                threads.put(
                        threadId,
                        new Counters(
                                inProgram,
                                status.contains("\nState:\tR"),
                                Long.parseLong(times.group(1)),
                                Long.parseLong(times.group(2)),
                                Long.parseLong(sleepCount.group(1))));
            }
        }
    }

    /**
     * Returns for how long since {@code earlier} an operation on the threads {@code isOperationThread} could make
     * progress: the CPU time of its busiest thread, or else the interval less the longest wait of any thread for a CPU. Every thread matters,
     * because the operation may be blocked on it, as on a lock, a safepoint or a control frame.
     */
    long computeProgressNanos(SchedulerSample earlier, IntPredicate isOperationThread) {
        long intervalNanos = nanos - earlier.nanos;
        long operationCpuNanos = 0;
        long maxCpuNanos = 0;
        long maxWaitNanos = 0;
        for (Map.Entry<Integer, Counters> entry : countersByThreadId.entrySet()) {
            Counters after = entry.getValue();
            Counters before = earlier.countersByThreadId.getOrDefault(entry.getKey(), NEW_THREAD);
            long cpuNanos = after.cpuNanos - before.cpuNanos;
            if (after.inProgram || isOperationThread.test(entry.getKey())) {
                operationCpuNanos += cpuNanos;
                maxCpuNanos = Math.max(maxCpuNanos, cpuNanos);
            }
            // The kernel adds to waitNanos only when the thread gets a CPU, which a starved one may not have yet.
            boolean stayedRunnable = after.runnable && after.sleepCount == before.sleepCount;
            maxWaitNanos = Math.max(
                    maxWaitNanos, stayedRunnable ? intervalNanos - cpuNanos : after.waitNanos - before.waitNanos);
        }
        // Threads that take turns, on a CPU or on an interpreter's lock, each get only their own part of the interval.
        long lostNanos = Math.max(maxWaitNanos, operationCpuNanos - maxCpuNanos);
        return Math.clamp(Math.max(maxCpuNanos, intervalNanos - lostNanos), 0, intervalNanos);
    }
}
