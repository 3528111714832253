package com.dinvale.modelpool.transport.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a server sends the GOAWAY that asks an HTTP/2 client to reconnect. RFC 9113 lets open streams finish, but some
 * clients drop them, so it accompanies a reply that leaves no stream open (journal/bugs/goaway-drops-streams.md). Confined
 * to the connection's thread.
 */
public final class Http2Retirement extends Http2ConnectionAdapter {
    /** How long a running server waits for such a reply, unless the client is known to drop streams. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** In httpx, a GOAWAY also fails the calls whose replies another of its tasks has just read. */
    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Http2ConnectionHandler codec;
    private final Http2Connection connection;
    /** The open streams whose whole reply the codec has taken since the start. */
    private final Set<Http2Stream> repliedStreams = new HashSet<>();

    private boolean dropsStreams;
    private boolean concurrent;
    private boolean started;
    private boolean exiting;
    private long startNanos;
    private long lastCloseNanos;

    public Http2Retirement(Http2ConnectionHandler codec) {
        this.codec = codec;
        connection = codec.connection();
        connection.addListener(this);
    }

    /** Recognizes Python's h2, the library of httpx, which restates the default size of the header table. */
    public void readSettings(Http2Settings settings) {
        Long tableBytes = settings.headerTableSize();
        dropsStreams |= tableBytes != null
                && tableBytes == Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE
                && settings.maxFrameSize() != null;
    }

    /** May be repeated. The caller flushes afterwards, and periodically while {@link #isPending}. */
    public void startRetirement(boolean serverExits) {
        if (!started) {
            started = true;
            startNanos = System.nanoTime();
            lastCloseNanos = startNanos;
        }
        exiting |= serverExits;
    }

    /** Whether the retirement has started, and the client does not know yet. */
    public boolean isPending() {
        return started && !connection.goAwaySent();
    }

    /** The last frame of the reply on {@code stream} has been passed to the codec. */
    public void recordReply(Http2Stream stream) {
        if (isPending() && stream.state() != Http2Stream.State.CLOSED) {
            repliedStreams.add(stream);
        }
    }

    @Override
    public void onStreamActive(Http2Stream stream) {
        concurrent |= connection.numActiveStreams() > 1;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        if (started) {
            repliedStreams.remove(stream);
            lastCloseNanos = System.nanoTime();
        }
    }

    /** Called before each flush, so that the client reads the GOAWAY together with its reply. */
    public void writeGoAwayIfDue(ChannelHandlerContext context) {
        try {
            if (isPending() && isGoAwayDue()) {
                // The maximum lets a stream in transit finish. A client that would drop it learns that it may repeat
                // it.
                writeGoAway(context, dropsStreams ? connection.remote().lastStreamCreated() : Integer.MAX_VALUE);
            }
        } catch (Http2Exception e) {
            codec.onError(context, true, e);
        }
    }

    private boolean isGoAwayDue() throws Http2Exception {
        long nowNanos = System.nanoTime();
        if (needsIdleConnection()) {
            // A request may be in transit at any moment, so only an exit justifies the risk.
            return exiting && connection.numActiveStreams() == 0 && nowNanos - lastCloseNanos >= MIN_IDLE_NANOS;
        }
        return (!dropsStreams && (exiting || nowNanos - startNanos >= MAX_WAIT_NANOS)) || writeLastReplies();
    }

    /** Whether an exiting server must refuse new requests, so that the connection becomes idle. */
    public boolean needsIdleConnection() {
        return isPending() && dropsStreams && concurrent;
    }

    /** Returns whether the next flush ends the reply of every open stream, and of at least one. */
    private boolean writeLastReplies() throws Http2Exception {
        if (repliedStreams.isEmpty() || repliedStreams.size() < connection.numActiveStreams()) {
            return false;
        }
        Http2RemoteFlowController windows = codec.encoder().flowController();
        windows.writePendingBytes();
        return repliedStreams.stream().noneMatch(windows::hasFlowControlled);
    }

    public void writeGoAway(ChannelHandlerContext context, int lastStreamId) {
        codec.goAway(context, lastStreamId, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER, context.newPromise());
    }
}
