package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Scheduler;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One epoll thread with its timers. State that is confined to it needs no locks. */
public final class NodeLoop implements Scheduler, Executor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoop.class);

    private final EventLoopGroup group;
    private final EventLoop eventLoop;

    public NodeLoop(String threadName) {
        this(threadName, Thread.NORM_PRIORITY);
    }

    /** {@code threadPriority} takes effect only in a JVM with {@code -XX:ThreadPriorityPolicy=1}. */
    public NodeLoop(String threadName, int threadPriority) {
        group = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory(threadName, true, threadPriority), EpollIoHandler.newFactory());
        eventLoop = group.next();
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return new ScheduledTask(delayNanos, task);
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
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
        group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }

    /** One object instead of two capturing lambdas, each of which the nodes' JVM options make a call into the JVM. */
    private final class ScheduledTask implements Runnable, Timer {
        private final Runnable task;
        private final Future<?> future;

        ScheduledTask(long delayNanos, Runnable task) {
            this.task = task;
            future = eventLoop.schedule(this, delayNanos, TimeUnit.NANOSECONDS);
        }

        @Override
        public void run() {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                LOG.error("timer task failed", e);
            }
        }

        @Override
        public void cancel() {
            future.cancel(false);
        }
    }
}
