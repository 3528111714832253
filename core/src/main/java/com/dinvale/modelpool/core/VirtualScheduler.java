package com.dinvale.modelpool.core;

import com.dinvale.modelpool.api.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** A scheduler whose time moves only when its owner advances it. Tasks with equal times run in submission order. */
public final class VirtualScheduler implements Scheduler {
    private final PriorityQueue<Task> tasks = new PriorityQueue<>(
            Comparator.<Task>comparingLong(task -> task.dueNanos).thenComparingLong(task -> task.sequence));
    private long nowNanos;
    private long nextSequence;

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable action) {
        Task task = new Task(nowNanos + Math.max(0, delayNanos), nextSequence++, action);
        tasks.add(task);
        return task;
    }

    /** Moves time forward by {@code nanos}, running every task that becomes due. */
    public void advanceBy(long nanos) {
        long endNanos = nowNanos + nanos;
        while (!tasks.isEmpty() && tasks.element().dueNanos <= endNanos) {
            Task task = tasks.remove();
            nowNanos = task.dueNanos;
            if (task.action != null) {
                task.action.run();
            }
        }
        nowNanos = endNanos;
    }

    private static final class Task implements Timer {
        private final long dueNanos;
        private final long sequence;
        private @Nullable Runnable action;

        Task(long dueNanos, long sequence, Runnable action) {
            this.dueNanos = dueNanos;
            this.sequence = sequence;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }
    }
}
