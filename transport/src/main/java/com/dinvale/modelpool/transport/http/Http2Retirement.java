package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.http2.EndpointStream;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a server sends the GOAWAY that asks an HTTP/2 client to reconnect. RFC 9113 lets open streams finish, but some
 * clients drop them, so it accompanies a reply that leaves no stream open (journal/bugs/goaway-drops-streams.md).
 */
final class Http2Retirement {
    /** How long a running server waits for such a reply, unless the client is known to drop streams. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** In httpx, a GOAWAY also fails the calls whose replies another of its tasks has just read. */
    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private boolean restatesTableSize;
    private boolean setsFrameSize;
    private boolean concurrent;
    private boolean started;
    private boolean exiting;
    private long startNanos;
    private long lastCloseNanos;

    void readSetting(char key, long value) {
        restatesTableSize |=
                key == Http2CodecUtil.SETTINGS_HEADER_TABLE_SIZE && value == Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
        setsFrameSize |= key == Http2CodecUtil.SETTINGS_MAX_FRAME_SIZE;
    }

    /** Recognizes Python's h2, the library of httpx, which restates the default size of the header table. */
    boolean dropsStreams() {
        return restatesTableSize && setsFrameSize;
    }

    /** May be repeated. */
    void startRetirement(boolean serverExits) {
        if (!started) {
            started = true;
            startNanos = System.nanoTime();
            lastCloseNanos = startNanos;
        }
        exiting |= serverExits;
    }

    /** A stream has opened, beside another one if {@code concurrent}. */
    void recordStream(boolean concurrent) {
        this.concurrent |= concurrent;
    }

    void recordClose() {
        if (started) {
            lastCloseNanos = System.nanoTime();
        }
    }

    /** Called before each flush, so that the client reads the GOAWAY together with its reply. */
    boolean isGoAwayDue(Collection<? extends EndpointStream> openStreams) {
        if (!started) {
            return false;
        }
        long nowNanos = System.nanoTime();
        if (needsIdleConnection()) {
            // A request may be in transit at any moment, so only an exit justifies the risk.
            return exiting && openStreams.isEmpty() && nowNanos - lastCloseNanos >= MIN_IDLE_NANOS;
        }
        return (!dropsStreams() && (exiting || nowNanos - startNanos >= MAX_WAIT_NANOS))
                || (!openStreams.isEmpty() && openStreams.stream().allMatch(EndpointStream::isOutputComplete));
    }

    boolean needsIdleConnection() {
        return started && dropsStreams() && concurrent;
    }
}
