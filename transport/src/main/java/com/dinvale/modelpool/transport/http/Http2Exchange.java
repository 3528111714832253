package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.http2.EndpointStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/**
 * A request on an HTTP/2 stream. The stream starts with a window that holds a small request or the name of a large one's
 * model, and gets more only after {@link #allowBody}.
 */
public final class Http2Exchange extends EndpointStream implements ServerExchange {
    @Nullable
    RequestListener listener;

    /** Whether the last frame of the reply has been passed to the socket. */
    boolean replyWritten;

    /** When the connection ends a stream that is still open after its reply or its reset; 0 if that is not scheduled. */
    long closeDueNanos;

    private final Http2ServerConnection connection;
    private @Nullable Runnable closeTask;
    private long bodyBytes = Long.MAX_VALUE;
    private long receivedBytes;
    private boolean started;
    private boolean headOnly;
    private boolean bodyAllowed;
    private boolean bodyHeld;
    private boolean critical;
    private boolean sharesWindow;

    Http2Exchange(Http2ServerConnection connection) {
        this.connection = connection;
    }

    public Http2ServerConnection getConnection() {
        return connection;
    }

    /** Whether the service has got the request. */
    boolean isStarted() {
        return started;
    }

    @Override
    public void setListener(RequestListener listener) {
        this.listener = listener;
    }

    /** Runs {@code task} when the stream closes, after its listener. */
    public void setCloseTask(Runnable task) {
        closeTask = task;
    }

    @Override
    protected void readHeaders(Http2Headers headers, boolean endOfStream) {
        if (!started && !isHeadersSent()) {
            started = true;
            HttpHead head = new HttpHead.Http2(headers);
            headOnly = HttpMethod.HEAD.asciiName().contentEquals(head.getMethod());
            if (getExpectedBodyBytes() >= 0) {
                bodyBytes = getExpectedBodyBytes();
            }
            connection.service.startRequest(this, head);
        }
        if (endOfStream) {
            readData(Unpooled.EMPTY_BUFFER, true);
        }
    }

    @Override
    protected void readData(ByteBuf data, boolean endOfStream) {
        receivedBytes += data.readableBytes();
        if (endOfStream) {
            endUpload();
        } else {
            updateWindow();
        }
        if (listener != null) {
            listener.readBody(data, endOfStream);
        } else if (data.isReadable()) {
            connection.service.onDataDiscarded();
        }
        restoreFirstWindow();
        if (endOfStream && replyWritten) {
            connection.closeStream(this);
        }
    }

    /** Announces the length of the whole body, including what has arrived, so that a small one needs no window update. */
    public void setBodyBytes(long bodyBytes) {
        this.bodyBytes = bodyBytes;
    }

    @Override
    public void allowBody(boolean critical) {
        if (!bodyAllowed && !isHeadersSent()) {
            bodyAllowed = true;
            this.critical = critical;
            updateWindow();
        }
    }

    @Override
    public void holdBody() {
        bodyHeld = true;
    }

    /** A reduced first window restrains only the bodies that are held. Any other gets the rest of the usual one. */
    void restoreFirstWindow() {
        if (getReceiveWindowBytes() < Http2CodecUtil.MAX_PADDING
                && receivedBytes < connection.initialWindowBytes
                && !bodyAllowed
                && !bodyHeld
                && !isOutputComplete()) {
            connection.refillWindow(this, connection.initialWindowBytes - (int) receivedBytes);
        }
    }

    void updateWindow() {
        if (bodyAllowed && !isInputEnded() && !isAborted() && getReceiveWindowBytes() < bodyBytes - receivedBytes) {
            if (!critical && !sharesWindow) {
                sharesWindow = true;
                connection.sharingUploadCount++;
            }
            connection.refillUploadWindow(this, critical);
        }
    }

    private void endUpload() {
        bodyBytes = 0;
        bodyAllowed = false;
        if (sharesWindow) {
            sharesWindow = false;
            connection.sharingUploadCount--;
        }
    }

    /** Whether a body of {@code byteCount} would be encoded at once, so that nothing holds it afterwards. */
    public boolean canWriteAtOnce(int byteCount) {
        return connection.canWriteAtOnce(this, byteCount);
    }

    /** After {@link #writeMessage}, the fields of {@code headers} must be valid as trailers. */
    @Override
    public void writeReply(Http2Headers headers, ByteBuf body, @Nullable Http2Headers trailers) {
        endUpload();
        int dataBytes = headOnly ? 0 : body.readableBytes();
        // The proxy reserves its buffers by the length, which a gRPC message has in its prefix.
        boolean needsLength = dataBytes > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE
                && trailers == null
                && !headers.contains(HttpHeaderNames.CONTENT_LENGTH);
        connection.writeHeaders(
                this,
                needsLength
                        ? new DefaultHttp2Headers(false).add(headers).setInt(HttpHeaderNames.CONTENT_LENGTH, dataBytes)
                        : headers,
                dataBytes == 0 && trailers == null);
        if (dataBytes == 0) {
            body.release();
        } else {
            connection.writeData(this, body, trailers == null);
        }
        if (trailers != null) {
            writeTrailers(trailers);
        }
    }

    /** Writes part of a streamed reply, the first one after {@code headers}. Takes ownership of {@code message}. */
    public void writeMessage(Http2Headers headers, ByteBuf message) {
        if (!isHeadersSent()) {
            connection.writeHeaders(this, headers, false);
        }
        connection.writeData(this, message, false);
    }

    /** Ends a streamed reply. */
    public void writeTrailers(Http2Headers trailers) {
        connection.writeHeaders(this, trailers, true);
    }

    /** Forgets a stream whose whole reply has been encoded, and stops its upload at once. */
    public void closeIfReplied() {
        if (isOutputComplete()) {
            if (!isInputEnded()) {
                connection.resetStream(this, Http2Error.NO_ERROR);
            }
            connection.closeStream(this);
        }
    }

    @Override
    public void abort() {
        connection.abortExchange(this);
    }

    void release() {
        endUpload();
        RequestListener closing = listener;
        listener = null;
        try {
            if (closing != null) {
                closing.close();
            }
        } finally {
            if (closeTask != null) {
                closeTask.run();
            }
        }
    }
}
