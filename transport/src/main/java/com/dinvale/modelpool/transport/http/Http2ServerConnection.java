package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.http2.Http2Endpoint;
import com.dinvale.modelpool.transport.ArrivalTimes;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/2 connection of a server. A stream stays open until its reply has been passed to the socket. A cancelled one still
 * counts until the service has released its calls (journal/bugs/cancelled-streams-exhaust-heap.md).
 */
public final class Http2ServerConnection extends Http2Endpoint<Http2Exchange> implements ServerConnection {
    public static final int MAX_STREAMS = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(Http2ServerConnection.class);

    /** Flow control holds back only DATA frames, so a client that lets other frames accumulate is no longer read. */
    private static final int MAX_UNWRITTEN_BYTES = 128 << 10;

    /** The largest request. */
    private static final int CRITICAL_WINDOW_BYTES = 64 << 20;

    /**
     * The uploads that are not critical share this window. It bounds the bytes that a new call's first bytes wait behind,
     * and still carries 1 GB/s at a round trip of 1 ms.
     */
    private static final int SHARED_WINDOW_BYTES = 2 << 20;

    /** Between an early reply and the reset that stops the upload. HAProxy and curl discard a reply that arrives with it. */
    private static final long RESET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How long a reset may wait for its turn. A full socket takes more only after the client has read about 2 MB. */
    private static final long RESET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** The timer for both delays visits all streams, so it runs at most once in this time. */
    private static final long MIN_TIMER_PERIOD_NANOS = RESET_DELAY_NANOS / 4;

    private static final int NO_GOAWAY = -1;

    final HttpService service;
    final int initialWindowBytes;
    int sharingUploadCount;

    private final Channel channel;
    private final int maxHeaderBytes;
    private final LingeringClose lingeringClose;
    private final Http2Retirement retirement = new Http2Retirement();
    private final AtomicInteger totalStreamCount;

    /** This connection's part of {@link #totalStreamCount}, which is updated per read and write instead of per stream. */
    private int reportedStreamCount;

    /** The cancelled streams and nested requests to which queued work may still refer. */
    private int cancelledStreamCount;

    /** The streams whose last frame is in the next write. */
    private @Nullable CompletedStreams completedStreams;

    /** One timer serves the {@link Http2Exchange#closeDueNanos} of all streams, and ends with the connection. */
    private @Nullable Future<?> closeTimer;

    private long closeTimerDueNanos;
    private int goAwayStreamId = NO_GOAWAY;
    private long lastActiveNanos = System.nanoTime();

    /** Whether a stream has started since the last check of the timeouts. */
    private boolean active;

    /** {@code totalStreamCount} is shared by the connections of one server. */
    public Http2ServerConnection(
            Channel channel, HttpService service, Settings settings, AtomicInteger totalStreamCount) {
        super(settings);
        this.channel = channel;
        this.service = service;
        this.totalStreamCount = totalStreamCount;
        initialWindowBytes = settings.streamWindowBytes();
        maxHeaderBytes = settings.maxHeaderBytes();
        lingeringClose = new LingeringClose(channel);
    }

    @Override
    public void install() {
        channel.pipeline().addLast(this);
    }

    /** Returns the streams of all connections. Those that other connections are reading right now are missing. */
    public int countServerStreams() {
        return totalStreamCount.get() + countHeldStreams() - reportedStreamCount;
    }

    /** Returns this connection's open streams, and the cancelled ones that still take memory. */
    public int countHeldStreams() {
        return getStreamCount() + cancelledStreamCount;
    }

    /** Counts one cancelled stream or nested request until the service has released it. */
    void holdCancelledStream() {
        service.onCallCancelled();
        if (cancelledStreamCount++ == 0) {
            releaseCancelledStreams();
        }
    }

    private void releaseCancelledStreams() {
        int releasedCount = cancelledStreamCount;
        service.runAfterCancellations(() -> {
            cancelledStreamCount -= releasedCount;
            reportStreamCount();
            if (cancelledStreamCount > 0) {
                releaseCancelledStreams();
            }
        });
    }

    /** Counts the requests inside a stream as streams of the server. */
    void addNestedStreams(int count) {
        totalStreamCount.addAndGet(count);
    }

    private void reportStreamCount() {
        if (reportedStreamCount != countHeldStreams()) {
            totalStreamCount.addAndGet(countHeldStreams() - reportedStreamCount);
            reportedStreamCount = countHeldStreams();
        }
    }

    /** Whether an exiting server must refuse new requests, so that the connection becomes idle. */
    public boolean needsIdleConnection() {
        return goAwayStreamId == NO_GOAWAY && retirement.needsIdleConnection();
    }

    @Override
    protected @Nullable Http2Exchange acceptStream(int streamId) {
        if (goAwayStreamId != NO_GOAWAY && streamId > goAwayStreamId) {
            return null;
        }
        active = true;
        retirement.recordStream(/* concurrent= */ getStreamCount() > 0);
        return new Http2Exchange(this);
    }

    @Override
    protected void onStreamError(Http2Exchange exchange, Http2Exception error) {
        if (error instanceof Http2Exception.HeaderListSizeException && !exchange.isStarted()) {
            // The request's protocol is unknown, so the reply has the fields of both.
            Reason reason = Reason.TOO_LARGE;
            Http2Headers headers = new DefaultHttp2Headers()
                    .status("431")
                    .set(Outcome.OUTCOME_HEADER, reason.getOutcome().getHeaderValue())
                    .set(Outcome.REASON_HEADER, reason.name())
                    .setInt("grpc-status", reason.getGrpcStatus())
                    .set("grpc-message", "the headers exceed " + maxHeaderBytes + " bytes");
            exchange.writeReply(headers, Unpooled.EMPTY_BUFFER, null);
        } else {
            resetStream(exchange, error.error());
        }
    }

    @Override
    protected void onSetting(char key, long value) {
        retirement.readSetting(key, value);
    }

    @Override
    protected void onStreamClosed(Http2Exchange exchange) {
        retirement.recordClose();
        boolean cancelled = exchange.listener != null && !exchange.replyWritten;
        try {
            exchange.release();
            if (cancelled) {
                holdCancelledStream();
            }
        } catch (RuntimeException | Error e) {
            // The connection's other streams must still be released.
            LOG.error("cannot release the request of stream {}", exchange.getId(), e);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        super.channelReadComplete(context);
        reportStreamCount();
        if (countExcessBytes() > MAX_UNWRITTEN_BYTES) {
            service.setBlocked(true);
        }
        service.onReadComplete();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            service.setBlocked(false);
        }
        super.channelWritabilityChanged(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Http2Exception error) {
            sendGoAway(getLastStreamId(), error.error(), String.valueOf(error.getMessage()));
            flushFrames();
        }
        HttpChannels.closeAfterError(context, cause);
    }

    /** Sets how much of a body a client may send before {@link ServerExchange#allowBody}. */
    public void setFirstWindow(int windowBytes) {
        if (changeFirstWindow(windowBytes)) {
            for (Http2Exchange exchange : List.copyOf(getStreams())) {
                exchange.updateWindow();
                exchange.restoreFirstWindow();
            }
        }
    }

    void refillUploadWindow(Http2Exchange exchange, boolean critical) {
        refillWindow(
                exchange,
                critical
                        ? CRITICAL_WINDOW_BYTES
                        : Math.max(initialWindowBytes, SHARED_WINDOW_BYTES / sharingUploadCount));
    }

    /** The stream keeps its reservation until its reset is written. If the client does not even read that, all end. */
    void abortExchange(Http2Exchange exchange) {
        if (!exchange.isAborted()) {
            resetStream(exchange, Http2Error.CANCEL);
            scheduleClose(exchange, RESET_TIMEOUT_NANOS);
        }
    }

    private void scheduleClose(Http2Exchange exchange, long delayNanos) {
        if (!exchange.isClosed()) {
            exchange.closeDueNanos = System.nanoTime() + delayNanos;
            scheduleCloseTimer(exchange.closeDueNanos);
        }
    }

    private void scheduleCloseTimer(long dueNanos) {
        if (closeTimer == null || dueNanos - closeTimerDueNanos < 0) {
            cancelCloseTimer();
            closeTimerDueNanos = dueNanos;
            closeTimer = channel.eventLoop()
                    .schedule(
                            () -> service.execute(this::closeDueStreams),
                            Math.max(dueNanos - System.nanoTime(), MIN_TIMER_PERIOD_NANOS),
                            TimeUnit.NANOSECONDS);
        }
    }

    private void cancelCloseTimer() {
        if (closeTimer != null) {
            closeTimer.cancel(false);
            closeTimer = null;
        }
    }

    private void closeDueStreams() {
        cancelCloseTimer();
        long nowNanos = System.nanoTime();
        for (Http2Exchange exchange : List.copyOf(getStreams())) {
            if (exchange.closeDueNanos == 0 || exchange.isClosed()) {
                continue;
            }
            if (exchange.closeDueNanos - nowNanos > 0) {
                scheduleCloseTimer(exchange.closeDueNanos);
            } else if (exchange.replyWritten) {
                exchange.closeDueNanos = 0;
                resetStream(exchange, Http2Error.NO_ERROR);
            } else {
                getContext().close();
                return;
            }
        }
    }

    @Override
    protected void onOutputComplete(Http2Exchange exchange) {
        if (exchange.isAborted() && !exchange.isStarted()) {
            // A client may open any number of streams that are refused.
            closeStream(exchange);
            return;
        }
        if (completedStreams == null) {
            completedStreams = new CompletedStreams();
        }
        completedStreams.exchanges.add(exchange);
    }

    @Override
    protected ChannelPromise createWritePromise() {
        CompletedStreams completed = completedStreams;
        completedStreams = null;
        return completed == null
                ? channel.voidPromise()
                : getContext().newPromise().addListener(completed);
    }

    @Override
    protected void beforeFlush() {
        if (goAwayStreamId == NO_GOAWAY && retirement.isGoAwayDue(getStreams())) {
            // The maximum lets a stream in transit finish. A client that would drop it learns that it may repeat it.
            sendGoAway(retirement.dropsStreams() ? getLastStreamId() : Integer.MAX_VALUE, Http2Error.NO_ERROR, "");
        }
    }

    @Override
    protected void afterFlush() {
        service.onWritten();
    }

    private void sendGoAway(int lastStreamId, Http2Error error, String message) {
        if (goAwayStreamId == NO_GOAWAY || lastStreamId < goAwayStreamId || error != Http2Error.NO_ERROR) {
            goAwayStreamId = goAwayStreamId == NO_GOAWAY ? lastStreamId : Math.min(lastStreamId, goAwayStreamId);
            writeGoAway(goAwayStreamId, error, message);
        }
    }

    /** Names the last stream that was read, so that the client may repeat later ones elsewhere. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (channel.isActive() && !lingeringClose.isStarted()) {
            sendGoAway(getLastStreamId(), Http2Error.NO_ERROR, "");
            flushFrames();
        }
        context.close(promise);
    }

    @Override
    public void retireConnection(boolean serverExits) {
        retirement.startRetirement(serverExits);
        if (goAwayStreamId == NO_GOAWAY) {
            scheduleFlush();
        }
    }

    @Override
    public void checkTimeouts(long nowNanos, long idleTimeoutNanos, long transferTimeoutNanos) {
        for (Http2Exchange exchange : List.copyOf(getStreams())) {
            if (exchange.listener != null) {
                active = true;
                exchange.listener.checkTimeout(nowNanos);
            }
        }
        long timeoutNanos =
                goAwayStreamId == NO_GOAWAY ? idleTimeoutNanos : Math.min(idleTimeoutNanos, transferTimeoutNanos);
        if (active) {
            active = false;
            lastActiveNanos = nowNanos;
        } else if (nowNanos - lastActiveNanos > timeoutNanos && !ArrivalTimes.isReadDue(channel)) {
            channel.close();
        }
    }

    @Override
    public void restartIdleTimeout() {
        active = true;
    }

    @Override
    public void closeForShutdown() {
        if (isClosing()) {
            return;
        }
        for (Http2Exchange exchange : List.copyOf(getStreams())) {
            if (exchange.listener != null) {
                exchange.listener.failForShutdown();
            }
        }
        if (getStreamCount() == 0) {
            sendGoAway(getLastStreamId(), Http2Error.NO_ERROR, "");
            flushFrames();
            lingeringClose.startClose();
            service.setBlocked(false);
        }
    }

    @Override
    public boolean isClosing() {
        return lingeringClose.isStarted() || !channel.isOpen();
    }

    @Override
    public boolean hasPendingWrites() {
        return isFlushPending() || HttpChannels.hasUnwrittenBytes(channel);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeRequests();
    }

    @Override
    public void closeRequests() {
        cancelCloseTimer();
        closeStreams();
        reportStreamCount();
    }

    /** The streams whose last frame is in one write. */
    private final class CompletedStreams implements ChannelFutureListener {
        final List<Http2Exchange> exchanges = new ArrayList<>();

        @Override
        public void operationComplete(ChannelFuture written) {
            for (int index = 0; index < exchanges.size(); index++) {
                Http2Exchange exchange = exchanges.get(index);
                exchange.replyWritten = true;
                if (exchange.isInputEnded() || exchange.isAborted()) {
                    closeStream(exchange);
                } else {
                    // Tells a client that is still sending to stop.
                    scheduleClose(exchange, RESET_DELAY_NANOS);
                }
            }
            reportStreamCount();
            if (!written.isSuccess()) {
                getContext().close();
            }
        }
    }
}
