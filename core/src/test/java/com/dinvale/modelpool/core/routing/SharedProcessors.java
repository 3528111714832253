package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.ReplicaExecutor.Execution;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The processors of one host, which its runnable threads share by their weights. A thread gets at most one. */
final class SharedProcessors {
    /** The kernel's weight of a critical model or an event loop, over that of another model. */
    static final double CRITICAL_WEIGHT = 28;

    double processorCount;

    private final long tickNanos;
    private final Set<Task> runningTasks = new LinkedHashSet<>();

    SharedProcessors(Scheduler clock, double processorCount) {
        this(clock, processorCount, 500_000);
    }

    SharedProcessors(Scheduler clock, double processorCount, long tickNanos) {
        this.processorCount = processorCount;
        this.tickNanos = tickNanos;
        clock.scheduleRepeating(tickNanos, this::runTasks);
    }

    /** The execution first blocks for {@code blockedNanos}, and then needs {@code cpuNanos}. */
    Execution startExecution(double weight, long blockedNanos, long cpuNanos, Consumer<ExecutionTime> onEnd) {
        Task task = new Task(weight, blockedNanos, cpuNanos, onEnd);
        runningTasks.add(task);
        return task;
    }

    /** Returns the running executions per processor. */
    double getLoad() {
        return runningTasks.size() / processorCount;
    }

    private void runTasks() {
        List<Task> runnable = runningTasks.stream()
                .filter(task -> !task.isBlocked())
                .sorted(Comparator.comparingDouble(task -> -task.weight))
                .toList();
        runningTasks.forEach(task -> task.blockedNanos += task.isBlocked() ? tickNanos : 0);
        double remainingWeight =
                runnable.stream().mapToDouble(task -> task.weight).sum();
        double remainingCount = processorCount;
        for (Task task : runnable) {
            double share = Math.min(1, remainingCount * task.weight / remainingWeight);
            remainingCount -= share;
            remainingWeight -= task.weight;
            long sliceNanos = (long) (share * tickNanos);
            task.cpuNanos += sliceNanos;
            task.cpuWaitNanos += tickNanos - sliceNanos;
            if (task.cpuNanos >= task.requiredCpuNanos && runningTasks.remove(task)) {
                task.ended = true;
                task.onEnd.accept(new ExecutionTime(task.cpuNanos, task.blockedNanos, task.cpuWaitNanos));
            }
        }
    }

    private final class Task implements Execution {
        final double weight;
        final Consumer<ExecutionTime> onEnd;
        long requiredBlockedNanos;
        long requiredCpuNanos;
        long blockedNanos;
        long cpuNanos;
        long cpuWaitNanos;
        boolean ended;

        Task(double weight, long requiredBlockedNanos, long requiredCpuNanos, Consumer<ExecutionTime> onEnd) {
            this.weight = weight;
            this.requiredBlockedNanos = requiredBlockedNanos;
            this.requiredCpuNanos = requiredCpuNanos;
            this.onEnd = onEnd;
        }

        boolean isBlocked() {
            return blockedNanos < requiredBlockedNanos;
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
            requiredBlockedNanos = 0;
            requiredCpuNanos = 0;
            resume(new BitSet());
        }

        @Override
        public long getProgressNanos() {
            return blockedNanos + cpuNanos;
        }
    }
}
