package com.dinvale.modelpool.client;

import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.concurrent.TimeUnit;

/**
 * The requests of one connection that ask whether its gateway is much slower than the others, one at a time. Only a 503
 * counts against the gateway, because an older gateway or a proxy may not know the path.
 */
final class PreferenceProbe {
    static final AsciiString PATH = AsciiString.cached("/v2/health/preferred");

    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long nextStartNanos = System.nanoTime() + INTERVAL_NANOS;
    private boolean preferred = true;

    /** 0 if no request is in progress. */
    private int streamId;

    boolean isPreferred() {
        return preferred;
    }

    boolean isDue() {
        return streamId == 0 && System.nanoTime() - nextStartNanos >= 0;
    }

    void start(int streamId) {
        this.streamId = streamId;
        nextStartNanos = System.nanoTime() + INTERVAL_NANOS;
    }

    /** Ignores other streams. */
    void onHeaders(int headersStreamId, Http2Headers headers) {
        if (headersStreamId == streamId) {
            preferred = !AsciiString.contentEquals("503", headers.status());
        }
    }

    /** Ignores other streams. */
    void onStreamClosed(int closedStreamId) {
        if (closedStreamId == streamId) {
            streamId = 0;
        }
    }
}
