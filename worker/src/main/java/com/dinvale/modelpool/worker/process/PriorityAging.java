package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Raises the CPU priority of a critical request with its age, while the requests of its process wait for CPUs. With equal
 * priorities, a burst shares the CPUs evenly and misses its deadlines together. With aging, the oldest requests end first,
 * whichever workers on the machine run them (journal/priority-aging.md). Confined to the worker's loop.
 */
final class PriorityAging {
    /** The age of a request is counted in steps of this part of its deadline. */
    private static final int STEPS_PER_DEADLINE = 12;

    /** A shorter step would cost more CPU time than the order can save. */
    private static final long MIN_STEP_NANOS = 2_000_000;

    /** Raises the priority of a critical thread by {@code step} steps, from 1 to {@link CpuRank#MAX_AGING_STEP}. */
    interface PrioritySetter {
        void setAgingStep(int threadId, int step);
    }

    private static final class Entry {
        final int threadId;
        final long stepNanos;
        long nextStepNanos;
        int step;

        Entry(int threadId, long stepNanos, long nowNanos) {
            this.threadId = threadId;
            this.stepNanos = stepNanos;
            nextStepNanos = nowNanos + stepNanos;
        }
    }

    private final Scheduler scheduler;
    private final PrioritySetter setter;
    private final CoalescingTimer timer;
    private final List<Entry> entries = new ArrayList<>(0);

    /** The longest recent wait of a request for a CPU, which each later request lowers by an eighth. */
    private long recentWaitNanos;

    PriorityAging(Scheduler scheduler, PrioritySetter setter) {
        this.scheduler = scheduler;
        this.setter = setter;
        timer = new CoalescingTimer(scheduler, this::raisePriorities);
    }

    void recordCpuWait(long waitNanos) {
        recentWaitNanos = Math.max(waitNanos, recentWaitNanos - recentWaitNanos / 8);
    }

    /** Costs no timer and no system call unless a recent request has waited for longer than one step. */
    void startAging(int threadId, long deadlineNanos) {
        long stepNanos = Math.max(MIN_STEP_NANOS, deadlineNanos / STEPS_PER_DEADLINE);
        if (recentWaitNanos > stepNanos) {
            entries.add(new Entry(threadId, stepNanos, scheduler.getNanos()));
            timer.scheduleBy(entries.getLast().nextStepNanos);
        }
    }

    /** Returns whether the thread's priority was raised, so that the caller must restore it. */
    boolean stopAging(int threadId) {
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).threadId == threadId) {
                return entries.remove(index).step > 0;
            }
        }
        return false;
    }

    /** The process is being killed, and its thread ids may soon belong to another. */
    void close() {
        entries.clear();
    }

    private void raisePriorities() {
        long nowNanos = scheduler.getNanos();
        for (Entry entry : entries) {
            if (entry.step < CpuRank.MAX_AGING_STEP && nowNanos - entry.nextStepNanos >= 0) {
                long stepCount = 1 + (nowNanos - entry.nextStepNanos) / entry.stepNanos;
                entry.nextStepNanos += stepCount * entry.stepNanos;
                entry.step = (int) Math.min(CpuRank.MAX_AGING_STEP, entry.step + stepCount);
                setter.setAgingStep(entry.threadId, entry.step);
            }
            if (entry.step < CpuRank.MAX_AGING_STEP) {
                timer.scheduleBy(entry.nextStepNanos);
            }
        }
    }
}
