package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.ThreadScheduling;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One epoll thread with its timers. State that is confined to it needs no locks. */
public final class NodeLoop implements Scheduler, Executor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoop.class);

    /** Keeps due times from overflowing. */
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    /** Linux may extend a sleep by this much. */
    private static final long TIMER_SLACK_NANOS = 50_000;

    private final long originNanos = System.nanoTime();
    private final TimerWheel timers = new TimerWheel();
    private final Queue<Runnable> iterationEndTasks = new ArrayDeque<>();
    private final Map<NodeLoop, TaskPipe> pipes = new ConcurrentHashMap<>();
    private final EventLoop eventLoop;
    private volatile @Nullable Thread thread;
    private int eventDepth;
    private long eventCount;
    private long minPollIntervalNanos;
    private long pausedNanos;

    public NodeLoop(String threadName) {
        this(threadName, Thread.NORM_PRIORITY);
    }

    /** {@code threadPriority} takes effect only in a JVM with {@code -XX:ThreadPriorityPolicy=1}, apart from
     * {@link Thread#MAX_PRIORITY}, which ranks the thread with a worker's critical ones (journal/relay-priority.md). */
    public NodeLoop(String threadName, int threadPriority) {
        eventLoop = new TimedEventLoop(new DefaultThreadFactory(threadName, true, threadPriority));
        if (threadPriority == Thread.MAX_PRIORITY) {
            execute(ThreadScheduling::raiseCurrentThread);
        }
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the CPU time that the loop's thread has used. Any thread may call this. */
    public long readCpuNanos() {
        Thread started = thread;
        return started == null
                ? 0
                : Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(started.threadId()));
    }

    public boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    /** Any thread may start and cancel a timer. A timer that the loop's task starts runs after the next poll of the sockets. */
    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return scheduleFrom(getNanos(), delayNanos, task);
    }

    /** Like {@link #schedule}, for a caller that has just read {@code nowNanos} from {@link #getNanos}. */
    Timer scheduleFrom(long nowNanos, long delayNanos, Runnable task) {
        ScheduledTask timer =
                new ScheduledTask(nowNanos - originNanos + Math.max(0, Math.min(delayNanos, MAX_DELAY_NANOS)), task);
        if (isCurrentThread()) {
            timers.addEntry(timer);
        } else {
            execute(timer::addUnlessCancelled);
        }
        return timer;
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    /**
     * Runs {@code task} after the events, tasks and timers of the current iteration, before the loop waits again, so that
     * what they have written can share a system call. Must be called on the loop.
     */
    public void runAtIterationEnd(Runnable task) {
        iterationEndTasks.add(task);
    }

    /**
     * Unless a task or a timer is due, the loop pauses until {@code intervalNanos} after its last poll of the sockets. No
     * socket or other thread wakes it meanwhile. Must be called on the loop.
     */
    void setMinPollInterval(long intervalNanos) {
        minPollIntervalNanos = intervalNanos;
    }

    /** Returns the total time of the pauses that a {@link PollCoalescer} has caused. Must be called on the loop. */
    public long getPausedNanos() {
        return pausedNanos;
    }

    /** Starts an event, during which each {@link EventClock} is read once. Must be followed by {@link #endEvent}. Events may nest. */
    public void startEvent() {
        eventCount += eventDepth++ == 0 ? 1 : 0;
    }

    public void endEvent() {
        eventDepth--;
    }

    /** Returns the number of the current event, or 0 between events. */
    long getEventNumber() {
        return eventDepth == 0 ? 0 : eventCount;
    }

    /** Returns the one pipe from this loop to {@code target}. */
    public TaskPipe getPipeTo(NodeLoop target) {
        return pipes.computeIfAbsent(target, _ -> new TaskPipe(this, target));
    }

    static void runAndLogFailure(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOG.error("a task of an event loop failed", e);
        }
    }

    /** Runs {@code task} on the loop and waits for it, rethrowing its exception. */
    @SuppressWarnings("UnusedException") // The cause is the task's own exception.
    public <T> T callAndWait(Supplier<T> task) {
        if (eventLoop.inEventLoop()) {
            return task.get();
        }
        try {
            return CompletableFuture.supplyAsync(task, eventLoop).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /**
     * Moves {@code channel} to this loop once its current event is handled. Its handlers keep getting events until then,
     * and must have no timers or tasks on the old loop. The future fails if the channel closes first; otherwise it
     * completes on this loop, before the next read.
     */
    public CompletableFuture<Channel> adoptChannel(Channel channel) {
        CompletableFuture<Channel> adopted = new CompletableFuture<>();
        channel.deregister().addListener(deregistered -> {
            if (!channel.isActive() || eventLoop.isShuttingDown()) {
                channel.close();
                adopted.completeExceptionally(new IOException("connection closed"));
                return;
            }
            eventLoop.register(channel.newPromise().addListener(registered -> {
                if (registered.isSuccess()) {
                    adopted.complete(channel);
                } else {
                    adopted.completeExceptionally(registered.cause());
                }
            }));
        });
        return adopted;
    }

    /** Closes every channel of the loop and stops its thread. Must be called from another thread. */
    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }

    /** Netty's loop, which also wakes up for {@link #timers} and runs {@link #iterationEndTasks}. */
    private final class TimedEventLoop extends SingleThreadIoEventLoop {
        private final Runnable expiryTask = this::expireTimers;

        /** Added to a time of {@link #timers}, it gives one of Netty's clock. */
        private final long nettyOffsetNanos = originNanos - ticker().initialNanoTime();

        private long polledNanos;

        TimedEventLoop(ThreadFactory threadFactory) {
            super(null, threadFactory, EpollIoHandler.newFactory());
        }

        @Override
        protected void run() {
            thread = Thread.currentThread();
            super.run();
        }

        @Override
        protected boolean runAllTasks(long timeoutNanos) {
            boolean ranTask = super.runAllTasks(timeoutNanos);
            return runIterationEndTasks() || ranTask;
        }

        /** Netty calls this while the loop shuts down. */
        @Override
        protected boolean runAllTasks() {
            boolean ranTask = super.runAllTasks();
            return runIterationEndTasks() || ranTask;
        }

        private boolean runIterationEndTasks() {
            boolean hadTask = !iterationEndTasks.isEmpty();
            for (Runnable task = iterationEndTasks.poll(); task != null; task = iterationEndTasks.poll()) {
                runAndLogFailure(task);
            }
            return hadTask;
        }

        @Override
        protected int runIo() {
            if (minPollIntervalNanos > 0 && !hasTasks()) {
                pauseUntilNextPoll();
            }
            int eventCount = super.runIo();
            polledNanos = getNanos() - originNanos;
            // Behind the waiting tasks, which may hold the reply whose timeout is due.
            if (timers.hasDueEntry(polledNanos) && !isShuttingDown()) {
                execute(expiryTask);
            }
            return eventCount;
        }

        private void pauseUntilNextPoll() {
            long nowNanos = getNanos();
            long pauseNanos =
                    Math.min(originNanos + polledNanos + minPollIntervalNanos - nowNanos, delayNanos(nowNanos));
            if (pauseNanos > TIMER_SLACK_NANOS) {
                LockSupport.parkNanos(pauseNanos - TIMER_SLACK_NANOS);
                pausedNanos += pauseNanos;
            }
        }

        private void expireTimers() {
            timers.expireEntries(polledNanos);
        }

        @Override
        protected long deadlineNanos() {
            long dueNanos = timers.findNextDueNanos();
            long nettyNanos = nextScheduledTaskDeadlineNanos();
            if (dueNanos == TimerWheel.NEVER) {
                return nettyNanos;
            }
            // Netty has -1 for no deadline.
            return Math.clamp(dueNanos + nettyOffsetNanos, 0, nettyNanos < 0 ? Long.MAX_VALUE : nettyNanos);
        }

        @Override
        protected long delayNanos(long nowNanos) {
            long deadlineNanos = deadlineNanos();
            return deadlineNanos < 0
                    ? super.delayNanos(nowNanos)
                    : Math.max(0, deadlineNanos - nettyOffsetNanos - (nowNanos - originNanos));
        }
    }

    private final class ScheduledTask extends TimerWheel.Entry implements Timer {
        private @Nullable Runnable task;

        /** Written only by other threads, because a volatile write would double the cost of a timer. */
        private volatile boolean cancelledElsewhere;

        ScheduledTask(long dueNanos, Runnable task) {
            super(dueNanos);
            this.task = task;
        }

        void addUnlessCancelled() {
            if (task != null) {
                timers.addEntry(this);
            }
        }

        @Override
        void expire() {
            if (task != null && !cancelledElsewhere) {
                runAndLogFailure(task);
            }
        }

        @Override
        public void cancel() {
            if (isCurrentThread()) {
                task = null;
                timers.removeEntry(this);
            } else {
                cancelledElsewhere = true;
                try {
                    execute(this::cancel);
                } catch (RejectedExecutionException e) {
                    LOG.trace("the loop of a cancelled timer has stopped", e);
                }
            }
        }
    }
}
