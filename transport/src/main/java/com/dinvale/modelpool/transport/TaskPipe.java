package com.dinvale.modelpool.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Passes tasks from one loop to another, in order. The tasks of one iteration of the source share a queue operation and
 * a wake-up. The target takes a bounded number per iteration, so a flooded pipe delays neither its sockets nor other pipes.
 */
public final class TaskPipe implements Executor {
    /** A longer batch would leave the target idle while the source prepares it. */
    private static final int MAX_BATCH_SIZE = 32;

    private static final int MAX_TASKS_PER_ITERATION = 4 * MAX_BATCH_SIZE;

    private final NodeLoop source;
    private final NodeLoop target;
    private final Queue<List<Runnable>> batches = new ConcurrentLinkedQueue<>();
    private final AtomicInteger waitingCount = new AtomicInteger();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Runnable publishTask = this::publishBatch;
    private final Runnable drainTask = this::drainBatches;

    /** Confined to {@link #source}. */
    private List<Runnable> batch = new ArrayList<>(MAX_BATCH_SIZE);

    TaskPipe(NodeLoop source, NodeLoop target) {
        this.source = source;
        this.target = target;
    }

    /** A task from another thread than the source's goes directly to the target, and may overtake earlier ones. */
    @Override
    public void execute(Runnable task) {
        if (!source.isCurrentThread()) {
            wakeTarget(task);
            return;
        }
        batch.add(task);
        if (batch.size() == 1) {
            source.runAtIterationEnd(publishTask);
        } else if (batch.size() == MAX_BATCH_SIZE) {
            publishBatch();
        }
    }

    /** Whether the target has more than two iterations of tasks from this pipe, so that the source should slow down. */
    public boolean isBackedUp() {
        return waitingCount.get() > 2 * MAX_TASKS_PER_ITERATION;
    }

    private void publishBatch() {
        if (!batch.isEmpty()) {
            waitingCount.addAndGet(batch.size());
            batches.add(batch);
            batch = new ArrayList<>(MAX_BATCH_SIZE);
            if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
                wakeTarget(drainTask);
            }
        }
    }

    /** A loop that is stopping closes its channels, and needs no further events. */
    private void wakeTarget(Runnable task) {
        if (!target.getEventLoop().isShuttingDown()) {
            target.execute(task);
        }
    }

    private void drainBatches() {
        for (int taskCount = 0; taskCount < MAX_TASKS_PER_ITERATION; ) {
            List<Runnable> tasks = batches.poll();
            if (tasks == null) {
                drainScheduled.set(false);
                if (batches.isEmpty() || !drainScheduled.compareAndSet(false, true)) {
                    return;
                }
            } else {
                taskCount += tasks.size();
                waitingCount.addAndGet(-tasks.size());
                target.startEvent();
                for (int index = 0; index < tasks.size(); index++) {
                    NodeLoop.runAndLogFailure(tasks.get(index));
                }
                target.endEvent();
            }
        }
        target.schedule(0, drainTask);
    }
}
