package com.dinvale.modelpool.gateway.frontend;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Decodes and encodes large bodies off the event loop. Each model has at most one task submitted at a time, so models
 * take turns; critical models have a thread of their own.
 */
final class CodecThreads implements AutoCloseable {
    private record Task(Runnable work, Runnable completion, boolean critical) {}

    /** The tasks of one model. Confined to the event loop. */
    static final class TaskQueue {
        private final Queue<Task> tasks = new ArrayDeque<>(1);

        int getLength() {
            return tasks.size();
        }
    }

    private final Executor loop;
    private final ExecutorService criticalThread = createThread("codec-critical");
    private final ExecutorService sharedThread = createThread("codec");

    CodecThreads(Executor loop) {
        this.loop = loop;
    }

    private static ExecutorService createThread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    /** Runs {@code work} on a codec thread, and then {@code completion} on the event loop. */
    void submit(TaskQueue queue, boolean critical, Runnable work, Runnable completion) {
        queue.tasks.add(new Task(work, completion, critical));
        if (queue.tasks.size() == 1) {
            startTask(queue);
        }
    }

    private void startTask(TaskQueue queue) {
        Task task = queue.tasks.element();
        (task.critical() ? criticalThread : sharedThread).execute(() -> {
            task.work().run();
            loop.execute(() -> {
                queue.tasks.remove();
                if (!queue.tasks.isEmpty()) {
                    startTask(queue);
                }
                task.completion().run();
            });
        });
    }

    @Override
    public void close() {
        criticalThread.shutdown();
        sharedThread.shutdown();
    }
}
