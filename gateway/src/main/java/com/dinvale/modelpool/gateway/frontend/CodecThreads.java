package com.dinvale.modelpool.gateway.frontend;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Decodes and encodes large bodies off the event loops. Each model has at most one task submitted per thread, so models
 * take turns; critical models have threads of their own. Thread-safe.
 */
final class CodecThreads implements AutoCloseable {
    private static final int MAX_WAITING_TASKS = 256;

    /** The tasks of one model. */
    static final class TaskQueue {
        private final Queue<Runnable> waitingTasks = new ArrayDeque<>(1);
        private int submittedCount;
    }

    private final int threadCount;
    private final ExecutorService criticalThreads;
    private final ExecutorService bulkThreads;
    private final Semaphore criticalPermits = new Semaphore(1, /* fair= */ true);
    private final Semaphore bulkPermits = new Semaphore(1, /* fair= */ true);

    /** {@code threadCount} applies to critical models and to the others. */
    CodecThreads(int threadCount) {
        this.threadCount = threadCount;
        criticalThreads = createThreads("critical-codec", Thread.NORM_PRIORITY);
        bulkThreads = createThreads("bulk-codec", Thread.MIN_PRIORITY);
    }

    private ExecutorService createThreads(String name, int priority) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true, priority),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    StepAllocator createAllocator(ByteBufAllocator delegate, boolean critical) {
        return new StepAllocator(delegate, critical ? criticalPermits : bulkPermits);
    }

    /** Returns false if too many tasks of {@code queue} wait. */
    synchronized boolean trySubmit(TaskQueue queue, boolean critical, Runnable task) {
        if (queue.waitingTasks.size() >= MAX_WAITING_TASKS) {
            return false;
        }
        queue.waitingTasks.add(task);
        submitNext(queue, critical);
        return true;
    }

    private void submitNext(TaskQueue queue, boolean critical) {
        if (queue.submittedCount < threadCount && !queue.waitingTasks.isEmpty()) {
            queue.submittedCount++;
            Runnable task = queue.waitingTasks.remove();
            (critical ? criticalThreads : bulkThreads).execute(() -> {
                try {
                    task.run();
                } finally {
                    finishTask(queue, critical);
                }
            });
        }
    }

    private synchronized void finishTask(TaskQueue queue, boolean critical) {
        queue.submittedCount--;
        submitNext(queue, critical);
    }

    @Override
    public void close() {
        criticalThreads.shutdown();
        bulkThreads.shutdown();
    }
}
