package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.ReplicaExecutor.Execution;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The processors of one host, which the running executions of its workers share equally. */
final class SharedProcessors {
    private static final long TICK_NANOS = 500_000;

    double processorCount;

    private final Set<Task> runningTasks = new LinkedHashSet<>();

    SharedProcessors(Scheduler clock, double processorCount) {
        this.processorCount = processorCount;
        clock.scheduleRepeating(TICK_NANOS, this::runTasks);
    }

    Execution startExecution(long requiredNanos, Consumer<ExecutionTime> onEnd) {
        Task task = new Task(requiredNanos, onEnd);
        runningTasks.add(task);
        return task;
    }

    /** Returns the running executions per processor. */
    double getLoad() {
        return runningTasks.size() / processorCount;
    }

    private void runTasks() {
        long sliceNanos = (long) (TICK_NANOS / Math.max(1, getLoad()));
        for (Task task : List.copyOf(runningTasks)) {
            task.cpuNanos += sliceNanos;
            task.cpuWaitNanos += TICK_NANOS - sliceNanos;
            if (task.cpuNanos >= task.requiredNanos && runningTasks.remove(task)) {
                task.ended = true;
                task.onEnd.accept(new ExecutionTime(task.cpuNanos, 0, task.cpuWaitNanos));
            }
        }
    }

    private final class Task implements Execution {
        final Consumer<ExecutionTime> onEnd;
        long requiredNanos;
        long cpuNanos;
        long cpuWaitNanos;
        boolean ended;

        Task(long requiredNanos, Consumer<ExecutionTime> onEnd) {
            this.requiredNanos = requiredNanos;
            this.onEnd = onEnd;
        }

        @Override
        public void suspend() {
            runningTasks.remove(this);
        }

        @Override
        public void resume(BitSet slotIndexes) {
            if (!ended) {
                runningTasks.add(this);
            }
        }

        @Override
        public void cancel() {
            requiredNanos = 0;
            resume(new BitSet());
        }

        @Override
        public long getProgressNanos() {
            return cpuNanos;
        }
    }
}
