package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.bench.history.ReplyCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a gateway. What is written in one turn of the event loop goes out together. Bodies are written a part in
 * each turn, and only while the socket accepts them, so a large one neither delays replies nor fills the memory.
 */
abstract class Connection extends ChannelInboundHandlerAdapter {
    static final AsciiString OUTCOME_HEADER = AsciiString.cached(Outcome.OUTCOME_HEADER);
    static final AsciiString REASON_HEADER = AsciiString.cached(Outcome.REASON_HEADER);
    static final AsciiString TENANT_HEADER = AsciiString.cached("modelpool-tenant");
    static final int BODY_BYTES_PER_TURN = 128 << 10;
    private static final List<Reason> REASONS = List.of(Reason.values());
    private static final int BATCH_BYTES = 64 << 10;

    /** Whether the pool lists this connection as available. */
    boolean listed;

    private final NettySender.Pool pool;
    private final EventLoop loop;
    private final ArrayDeque<ByteBuf> output = new ArrayDeque<>();
    private final Runnable flusher = this::flushOutput;
    private @Nullable Channel channel;
    private @Nullable Call latestCall;
    private boolean flushScheduled;
    private boolean retired;
    private boolean closed;

    Connection(NettySender.Pool pool, EventLoop loop) {
        this.pool = pool;
        this.loop = loop;
    }

    abstract void addHandlers(ChannelPipeline pipeline);

    abstract void writeCall(Call call);

    /** Writes about {@code maxBytes} of the unsent bodies, and returns whether more could be written at once. */
    abstract boolean writeBodies(int maxBytes);

    abstract int countFreeStreams();

    abstract boolean isIdle();

    /** Forgets the calls in flight, and returns them. */
    abstract Collection<Call> removeCalls();

    final void sendCall(Call call) {
        latestCall = call;
        writeCall(call);
    }

    final boolean hasCapacity() {
        return !retired && countFreeStreams() > 0;
    }

    /** Takes no more calls, and closes after the last reply. */
    final void retire() {
        retired = true;
        releaseStream();
    }

    final void releaseStream() {
        if (!retired) {
            pool.offerConnection(this);
        } else if (isIdle() && channel != null) {
            channel.close();
        }
    }

    final void recordDuplicate() {
        if (latestCall != null) {
            latestCall.service.recordDuplicate(latestCall);
        }
    }

    /** Returns a buffer with space for {@code size} bytes, which is sent at the end of this turn of the loop. */
    final ByteBuf getOutput(int size) {
        ByteBuf buffer = output.peekLast();
        if (buffer == null || buffer.writableBytes() < size) {
            buffer = ByteBufAllocator.DEFAULT.directBuffer(buffer == null ? size + 256 : Math.max(size, BATCH_BYTES));
            output.add(buffer);
        }
        scheduleFlush();
        return buffer;
    }

    final void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.execute(flusher);
        }
    }

    /** Unlike an executed task, a scheduled one lets the loop read its sockets first. */
    private void scheduleFlushAfterReads() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.schedule(flusher, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void flushOutput() {
        flushScheduled = true;
        boolean moreBodyBytes = channel != null && channel.isWritable() && writeBodies(BODY_BYTES_PER_TURN);
        flushScheduled = false;
        if (closed) {
            output.forEach(ByteBuf::release);
            output.clear();
        } else if (channel != null) {
            while (!output.isEmpty()) {
                channel.write(output.remove(), channel.voidPromise());
            }
            channel.flush();
            if (moreBodyBytes) {
                scheduleFlushAfterReads();
            }
        }
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            scheduleFlushAfterReads();
        }
    }

    @Override
    public final void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        flushOutput();
        if (retired) {
            releaseStream();
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        retired = true;
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        retired = true;
        context.close();
    }

    final void handleClose() {
        retired = true;
        closed = true;
        flushOutput();
        removeCalls().forEach(call -> call.complete(ReplyCode.TRANSPORT_ERROR));
    }

    /** Returns the code of a reply without a result, provided that its parts are a documented combination. */
    static ReplyCode classifyFailure(
            int status,
            ToIntFunction<Reason> expectedStatus,
            @Nullable CharSequence outcome,
            @Nullable CharSequence reasonName,
            boolean hasPushback) {
        for (Reason reason : REASONS) {
            if (AsciiString.contentEquals(reason.name(), reasonName)
                    && expectedStatus.applyAsInt(reason) == status
                    && AsciiString.contentEquals(reason.getOutcome().getHeaderValue(), outcome)
                    && (hasPushback || reason.getOutcome() != Outcome.OVERLOAD)) {
                return ReplyCode.getByReason(reason);
            }
        }
        return ReplyCode.MALFORMED_REPLY;
    }
}
