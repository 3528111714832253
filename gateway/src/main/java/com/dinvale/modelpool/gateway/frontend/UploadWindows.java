package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameWriter;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The receive windows of one HTTP/2 connection. A stream starts with the protocol's 64 KiB, which holds a small request
 * or the name of a large one's model, and gets more only once its call may send its body. The windows schedule the
 * client's writes; the {@link BufferBudget} bounds memory, so a client that exceeds one is not disconnected.
 */
final class UploadWindows implements Http2LocalFlowController {
    private static final int INITIAL_BYTES = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private static final int CONNECTION_BYTES = 1 << 30;
    private static final int CRITICAL_BYTES = Limits.MAX_REQUEST_BYTES;

    /**
     * The other uploads share this window. It bounds the bytes that a new call's first bytes wait behind, and still
     * carries 1 GB/s at a round trip of 1 ms.
     */
    private static final int SHARED_BYTES = 2 << 20;

    private @Nullable Http2FrameWriter frameWriter;
    private @Nullable ChannelHandlerContext context;
    private int connectionWindowBytes = INITIAL_BYTES;
    private int sharedCount;

    /** Keeps the connection's window so large that only the streams' windows limit the client. */
    void refillConnectionWindow() {
        if (connectionWindowBytes < CONNECTION_BYTES / 2) {
            sendWindowUpdate(Http2CodecUtil.CONNECTION_STREAM_ID, CONNECTION_BYTES - connectionWindowBytes);
            connectionWindowBytes = CONNECTION_BYTES;
        }
    }

    /** The client waits for this frame, so it is not left to a later flush. */
    private void sendWindowUpdate(int streamId, int incrementBytes) {
        ChannelHandlerContext codec = Objects.requireNonNull(context);
        Objects.requireNonNull(frameWriter).writeWindowUpdate(codec, streamId, incrementBytes, codec.newPromise());
        codec.flush();
    }

    /** The window of one stream. */
    final class Upload {
        private final int streamId;
        private int windowBytes = INITIAL_BYTES;

        /** Bytes of the body that have not arrived. */
        private long remainingBytes = Long.MAX_VALUE;

        private boolean allowed;
        private boolean critical;
        private boolean sharing;
        private boolean ended;

        Upload(int streamId) {
            this.streamId = streamId;
        }

        /** {@code streamBytes} includes what has arrived. */
        void setLength(long streamBytes) {
            remainingBytes = streamBytes - (Long.MAX_VALUE - remainingBytes);
        }

        void allowBody(boolean criticalModel) {
            if (!allowed) {
                allowed = true;
                critical = criticalModel;
                updateWindow();
            }
        }

        void recordFrame(int dataBytes, int paddingBytes) {
            windowBytes -= dataBytes + paddingBytes;
            remainingBytes -= dataBytes;
            updateWindow();
        }

        private void updateWindow() {
            if (!allowed || ended || windowBytes >= remainingBytes) {
                return;
            }
            if (!critical && !sharing) {
                sharing = true;
                sharedCount++;
            }
            int targetBytes = critical ? CRITICAL_BYTES : Math.max(INITIAL_BYTES, SHARED_BYTES / sharedCount);
            if (windowBytes <= targetBytes / 2) {
                sendWindowUpdate(streamId, targetBytes - windowBytes);
                windowBytes = targetBytes;
            }
        }

        /** The body is complete, or no longer needed. */
        void end() {
            ended = true;
            if (sharing) {
                sharing = false;
                sharedCount--;
            }
        }
    }

    @Override
    public void receiveFlowControlledFrame(
            @Nullable Http2Stream stream, ByteBuf data, int padding, boolean endOfStream) {
        connectionWindowBytes -= data.readableBytes() + padding;
        refillConnectionWindow();
    }

    @Override
    public boolean consumeBytes(@Nullable Http2Stream stream, int byteCount) {
        return false;
    }

    @Override
    public int unconsumedBytes(Http2Stream stream) {
        return 0;
    }

    @Override
    public Http2LocalFlowController frameWriter(Http2FrameWriter frameWriter) {
        this.frameWriter = frameWriter;
        return this;
    }

    @Override
    public void channelHandlerContext(ChannelHandlerContext context) {
        this.context = context;
    }

    @Override
    public int initialWindowSize() {
        return INITIAL_BYTES;
    }

    @Override
    public int initialWindowSize(Http2Stream stream) {
        return INITIAL_BYTES;
    }

    @Override
    public void initialWindowSize(int windowBytes) {
        throw new UnsupportedOperationException("the initial window is always " + INITIAL_BYTES + " bytes");
    }

    @Override
    public int windowSize(Http2Stream stream) {
        throw new UnsupportedOperationException("a stream's window belongs to its Upload");
    }

    @Override
    public void incrementWindowSize(Http2Stream stream, int incrementBytes) {
        throw new UnsupportedOperationException("a stream's window belongs to its Upload");
    }
}
