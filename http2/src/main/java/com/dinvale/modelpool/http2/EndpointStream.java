package com.dinvale.modelpool.http2;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** The state of one stream of an {@link Http2Endpoint}, and the receiver of its frames. */
public abstract class EndpointStream {
    int id;
    int sendWindowBytes;
    int receiveWindowBytes;

    /** What {@code content-length} has announced and DATA frames have not brought; negative without that header. */
    long expectedBodyBytes = -1;

    /** The data that waits for a window or for the socket. */
    @Nullable
    ByteBuf unsentData;

    /** Follow {@link #unsentData}. */
    @Nullable
    Http2Headers unsentTrailers;

    /** Whether it is in the endpoint's queue of streams with data. */
    boolean queued;

    boolean headersSent;

    /** Whether the local side's last frame has been requested; it may still wait behind {@link #unsentData}. */
    boolean outputEnded;

    boolean inputEnded;

    /** Whether a reset has been sent, or the stream has closed. No frame is read or written afterwards. */
    boolean aborted;

    boolean closed;

    /** Gets the headers, and any trailers. The receiver must not change {@code headers}. */
    protected abstract void readHeaders(Http2Headers headers, boolean endOfStream);

    /** {@code data} is valid only during the call. */
    protected abstract void readData(ByteBuf data, boolean endOfStream);

    /** All data so far has been encoded, and the stream has not ended. The receiver must not write during the call. */
    protected void onDataEncoded() {}

    public final int getId() {
        return id;
    }

    public final int getSendWindowBytes() {
        return sendWindowBytes;
    }

    public final int getReceiveWindowBytes() {
        return receiveWindowBytes;
    }

    /** Returns what remains of the body that {@code content-length} has announced; negative without that header. */
    public final long getExpectedBodyBytes() {
        return expectedBodyBytes;
    }

    public final boolean isHeadersSent() {
        return headersSent;
    }

    /** Whether the peer's last frame has been read. */
    public final boolean isInputEnded() {
        return inputEnded;
    }

    /** Whether the local side's last frame, or a reset, has been encoded. */
    public final boolean isOutputComplete() {
        return aborted || (outputEnded && unsentData == null);
    }

    public final boolean isAborted() {
        return aborted;
    }

    public final boolean isClosed() {
        return closed;
    }
}
