package com.dinvale.modelpool.gateway.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the small replies of one loop iteration into one buffer with one promise. Netty's encoder takes several
 * buffers and promises for each (journal/gateway-cpu.md). The batch shares the codec's HPACK table and windows, and
 * precedes it in the pipeline, so that all frames leave in the order of their encoding.
 */
final class Http2ReplyBatch extends ChannelOutboundHandlerAdapter {
    /** Every client accepts frames of this size. */
    private static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final int INITIAL_BYTES = 4096;

    private final Http2ConnectionHandler codec;
    private final Http2HeadersEncoder headersEncoder;
    private final Http2RemoteFlowController windows;
    private final ByteBuf headerBlock = Unpooled.buffer(0);
    private @Nullable ChannelHandlerContext context;
    private ByteBuf frames = Unpooled.EMPTY_BUFFER;
    private @Nullable ChannelPromise written;

    Http2ReplyBatch(Http2ConnectionHandler codec) {
        this.codec = codec;
        headersEncoder = (Http2HeadersEncoder) codec.encoder().configuration().headersConfiguration();
        windows = codec.encoder().flowController();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        this.context = context;
    }

    /** Whether a whole reply with {@code dataBytes} fits one frame and the windows, and the client reads. */
    boolean accepts(Http2Stream stream, int dataBytes) {
        return !stream.isHeadersSent()
                && !stream.isResetSent()
                && stream.state() != Http2Stream.State.CLOSED
                && dataBytes <= MAX_FRAME_BYTES
                && dataBytes <= windows.windowSize(stream)
                && dataBytes <= windows.windowSize(codec.connection().connectionStream())
                && getContext().channel().isWritable();
    }

    /** Adds a reply that {@link #accepts} allowed, and releases {@code body}. The stream closes when it is written. */
    ChannelFuture addReply(Http2Stream stream, Http2Headers headers, ByteBuf body, @Nullable Http2Headers trailers)
            throws Http2Exception {
        ChannelPromise promise = written;
        if (promise == null) {
            frames = getContext().alloc().ioBuffer(INITIAL_BYTES);
            promise = getContext().newPromise();
            written = promise;
        }
        try {
            int dataBytes = body.readableBytes();
            addHeaders(stream, headers, dataBytes == 0);
            if (dataBytes > 0) {
                int flags = trailers == null ? Http2Flags.END_STREAM : 0;
                addFrameHeader(stream, Http2FrameTypes.DATA, flags, dataBytes).writeBytes(body);
                windows.incrementWindowSize(codec.connection().connectionStream(), -dataBytes);
            }
            if (trailers != null) {
                addHeaders(stream, trailers, true);
            }
        } finally {
            body.release();
        }
        codec.closeStreamLocal(stream.headersSent(false), promise);
        if (frames.readableBytes() >= MAX_FRAME_BYTES) {
            writeBatch();
        }
        return promise;
    }

    private void addHeaders(Http2Stream stream, Http2Headers headers, boolean endOfStream) throws Http2Exception {
        headersEncoder.encodeHeaders(stream.id(), headers, headerBlock.clear());
        byte type = Http2FrameTypes.HEADERS;
        int flags = endOfStream ? Http2Flags.END_STREAM : 0;
        do {
            int payloadBytes = Math.min(headerBlock.readableBytes(), MAX_FRAME_BYTES);
            flags |= payloadBytes == headerBlock.readableBytes() ? Http2Flags.END_HEADERS : 0;
            addFrameHeader(stream, type, flags, payloadBytes).writeBytes(headerBlock, payloadBytes);
            type = Http2FrameTypes.CONTINUATION;
            flags = 0;
        } while (headerBlock.isReadable());
    }

    private ByteBuf addFrameHeader(Http2Stream stream, byte type, int flags, int payloadBytes) {
        return frames.writeInt(payloadBytes << 8 | type).writeByte(flags).writeInt(stream.id());
    }

    private void writeBatch() {
        ChannelPromise promise = written;
        if (promise != null) {
            ByteBuf batch = frames;
            frames = Unpooled.EMPTY_BUFFER;
            written = null;
            getContext().write(batch, promise);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        writeBatch();
        context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        writeBatch();
        context.flush();
    }

    /** The write fails, which releases the batch and closes its streams. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        writeBatch();
    }

    private ChannelHandlerContext getContext() {
        return Objects.requireNonNull(context);
    }
}
