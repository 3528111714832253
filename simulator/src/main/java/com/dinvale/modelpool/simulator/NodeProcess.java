package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** One incarnation of a node: an event loop with a clock of its own origin and rate, which keeps running during a pause. */
final class NodeProcess implements Scheduler {
    /** The CPU time of the event loop for a message, with those that it causes. */
    static final long MESSAGE_NANOS = 300_000;

    final Node node;
    private final Environment environment;
    private long originNanos;
    private final double clockRate;
    private final Queue<Runnable> dueTimers = new ArrayDeque<>();
    private final Queue<Runnable> receivedMessages = new ArrayDeque<>();
    private final Queue<Runnable> unreadMessages = new ArrayDeque<>();
    private long idleNanos;
    private long idleSinceNanos;
    private boolean paused;
    private boolean killed;
    private int pauseCount;

    NodeProcess(Node node) {
        this.node = node;
        environment = node.environment;
        originNanos = environment.random.nextLong(-1_000_000 * Environment.SECOND, 1_000_000 * Environment.SECOND);
        clockRate = 1 + environment.maxDrift * environment.random.nextInt(-1, 2);
    }

    @Override
    public long getNanos() {
        return originNanos + (long) (environment.getNanos() * clockRate);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Task timer = new Task(task);
        environment.time.schedule(delayNanos <= 0 ? 0 : (long) (delayNanos / clockRate) + 2, () -> {
            if (!timer.cancelled) {
                runOrQueue(dueTimers, timer);
            }
        });
        return timer;
    }

    /** Sets the clock back, as if it had stood still for {@code nanos} of a pause. */
    void rewindClock(long nanos) {
        originNanos -= nanos;
    }

    void deliverMessage(Runnable handler) {
        CpuHost cpus = node.cpus;
        if (cpus == null) {
            runOrQueue(receivedMessages, handler);
            return;
        }
        idleNanos = getIdleNanos();
        if (unreadMessages.add(handler) && unreadMessages.size() == 1) {
            cpus.wakeThread(() -> readMessage(cpus));
        }
    }

    private void readMessage(CpuHost cpus) {
        cpus.critical.startBurst(
                MESSAGE_NANOS,
                () -> runOrQueue(receivedMessages, () -> {
                    unreadMessages.element().run();
                    unreadMessages.remove();
                    idleSinceNanos = environment.getNanos();
                    if (!unreadMessages.isEmpty()) {
                        readMessage(cpus);
                    }
                }));
    }

    /** Returns the time for which the event loop has had no message to read. */
    long getIdleNanos() {
        return idleNanos + (unreadMessages.isEmpty() ? environment.getNanos() - idleSinceNanos : 0);
    }

    /** Runs {@code task} on the event loop once another thread has received {@code cpuNanos} at the lowest priority. */
    void runAfterBackgroundWork(long cpuNanos, Runnable task) {
        CpuHost cpus = node.cpus;
        if (cpus == null) {
            task.run();
        } else {
            cpus.loading.startBurst(cpuNanos, () -> deliverMessage(task));
        }
    }

    private void runOrQueue(Queue<Runnable> queue, Runnable event) {
        if (paused && !killed) {
            queue.add(event);
        } else if (!killed) {
            environment.runEvent(node, event);
        }
    }

    boolean isPaused() {
        return paused;
    }

    boolean isKilled() {
        return killed;
    }

    int getPauseCount() {
        return pauseCount;
    }

    void kill() {
        killed = true;
    }

    /** A process that resumes runs its overdue timers and its received messages in a random interleaving. */
    void setPaused(boolean value) {
        paused = value;
        pauseCount += value ? 1 : 0;
        double timerChance = environment.random.nextInt(3) / 2.0;
        while (!paused && !killed && dueTimers.size() + receivedMessages.size() > 0) {
            boolean timerFirst =
                    receivedMessages.isEmpty() || (!dueTimers.isEmpty() && environment.drawChance(timerChance));
            environment.runEvent(node, (timerFirst ? dueTimers : receivedMessages).remove());
        }
    }

    private static final class Task implements Timer, Runnable {
        private final Runnable action;
        private boolean cancelled;

        Task(Runnable action) {
            this.action = action;
        }

        @Override
        public void run() {
            if (!cancelled) {
                action.run();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }
}
