package com.dinvale.modelpool.gateway.frontend;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** The state of a client's connection that does not depend on its protocol. */
final class ClientConnection {
    /** One read per loop iteration, so that connections take turns. */
    private static final RecvByteBufAllocator READ_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(4096, 4096, 64 << 10).maxMessagesPerRead(1);

    private static final long CRITICAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    final FrontendState state;
    final Channel channel;
    final BufferBudget.Usage usage = new BufferBudget.Usage();
    /** Belongs to the {@link ReadScheduler}. */
    int turnReadCount;

    private final LongConsumer timeoutCheck;
    private final Runnable drainAction;
    private long criticalUntilNanos;
    private boolean refusalRead;
    private boolean uploadRead;
    private boolean throttled;
    private boolean blocked;

    ClientConnection(FrontendState state, Channel channel, LongConsumer timeoutCheck, Runnable drainAction) {
        this.state = state;
        this.channel = channel;
        this.timeoutCheck = timeoutCheck;
        this.drainAction = drainAction;
        criticalUntilNanos = state.loop.getNanos();
        channel.config().setRecvByteBufAllocator(READ_ALLOCATOR);
        state.connections.add(this);
        channel.closeFuture().addListener(closed -> state.connections.remove(this));
    }

    void checkTimeouts(long nowNanos) {
        timeoutCheck.accept(nowNanos);
    }

    void startDrain() {
        drainAction.run();
    }

    /** If {@code refused}, the current read holds a request that was refused, or data that is discarded. */
    void recordRefusalRead(boolean refused) {
        refusalRead |= refused;
    }

    /** If {@code large}, the current read holds part of a large body. */
    void recordUploadRead(boolean large) {
        uploadRead |= large;
    }

    /** A small request for a critical model was admitted, which exempts the connection from throttling. */
    void recordCriticalCall(long nowNanos) {
        criticalUntilNanos = nowNanos + CRITICAL_MEMORY_NANOS;
    }

    void finishRead() {
        if (refusalRead || uploadRead) {
            boolean upload = !refusalRead;
            refusalRead = false;
            uploadRead = false;
            long nowNanos = state.loop.getNanos();
            if (!throttled && nowNanos - criticalUntilNanos >= 0) {
                state.readScheduler.recordRead(this, upload, nowNanos);
            }
        }
    }

    /** Stops or resumes reading on behalf of the {@link ReadScheduler}. */
    void setThrottled(boolean throttled) {
        this.throttled = throttled;
        channel.config().setAutoRead(!throttled && !blocked);
    }

    /** Stops or resumes reading on behalf of the protocol. */
    void setBlocked(boolean blocked) {
        this.blocked = blocked;
        channel.config().setAutoRead(!throttled && !blocked);
    }
}
