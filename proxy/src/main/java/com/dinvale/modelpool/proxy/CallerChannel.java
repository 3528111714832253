package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.transport.ReceiveDelay;
import com.dinvale.modelpool.transport.http.LingeringClose;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.DuplexChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * A caller's socket. It moves to the thread of its calls' lane, so that a call changes no thread, and so that the thread
 * of critical models reads no other caller's bodies.
 */
final class CallerChannel implements Executor {
    /** One read per loop iteration, so that connections take turns. */
    private static final RecvByteBufAllocator READ_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(2048, 4096, 128 << 10).maxMessagesPerRead(1);

    /** A connection with calls of both lanes stays with the critical one. */
    private static final long CRITICAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    final ProxyContext context;
    final Channel channel;
    final LingeringClose lingeringClose;
    final ReceiveDelay receiveDelay;

    /** Replies whose write has not completed. Their promises belong to the present thread. */
    int unwrittenCount;

    private long criticalUntilNanos = System.nanoTime();
    private volatile boolean moving;

    CallerChannel(ProxyContext context, Channel channel) {
        this.context = context;
        this.channel = channel;
        lingeringClose = new LingeringClose(channel);
        receiveDelay = new ReceiveDelay(channel);
        channel.config().setRecvByteBufAllocator(READ_ALLOCATOR);
    }

    /** Runs {@code task} on the channel's thread, at once if that is the present one. */
    @Override
    public void execute(Runnable task) {
        if (!moving && channel.eventLoop().inEventLoop()) {
            task.run();
        } else {
            executeLater(task);
        }
    }

    void executeLater(Runnable task) {
        channel.eventLoop().execute(() -> execute(task));
    }

    /** Called when the lane of a call is known. */
    void followLane(boolean critical) {
        long nowNanos = System.nanoTime();
        if (critical) {
            criticalUntilNanos = nowNanos + CRITICAL_MEMORY_NANOS;
        }
        EventLoop target = context.router().getLoop(nowNanos - criticalUntilNanos < 0);
        if (!target.inEventLoop()) {
            executeLater(() -> moveTo(target));
        }
    }

    private void moveTo(EventLoop target) {
        if (target.inEventLoop() || !canMove()) {
            return;
        }
        moving = true;
        channel.deregister().addListener(left -> {
            // Netty deregisters in a later task, before which the channel may have read or written.
            EventLoop next = canMove() ? target : channel.eventLoop();
            next.register(channel).addListener(arrived -> moving = false);
        });
    }

    private boolean canMove() {
        return unwrittenCount == 0
                && channel.isActive()
                && !((DuplexChannel) channel).isInputShutdown()
                && !lingeringClose.isStarted();
    }
}
