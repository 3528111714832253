package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.transport.http.HttpHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection of the gRPC port, directly on Netty's HTTP/2 codec. The replies of one loop iteration share a system
 * call.
 */
final class Http2ServerConnection extends Http2ConnectionHandler {
    static final int MAX_STREAMS_PER_CONNECTION = 4096;
    /** The buffer budget bounds memory, so the windows only have to cover the bandwidth-delay product. */
    private static final int WINDOW_BYTES = 8 << 20;

    private static final int MAX_HEADER_BYTES = 8192;
    /** Flow control holds back only DATA frames, so a client that lets other frames accumulate is no longer read. */
    private static final int MAX_UNWRITTEN_BYTES = 128 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Http2ServerConnection.class);

    private final FrontendState state;
    private final ClientConnection client;
    private final StreamRouter router;
    private final Http2Connection.PropertyKey callKey;
    private final Http2ReplyBatch replyBatch;
    private final Runnable flushTask = this::flushWrites;
    private @Nullable ChannelHandlerContext context;
    private boolean flushScheduled;
    private long lastActiveNanos;
    /** Whether a stream has started since the last sweep. */
    private boolean active;

    /** The stream whose last frame is being read; the codec marks it half-closed only afterwards. */
    private @Nullable Http2Stream endingStream;

    static void install(FrontendState state, HttpHandler endpoints, Channel channel) {
        Http2ServerConnection connection = new Builder(state, endpoints, channel).build();
        channel.pipeline().addLast(connection.replyBatch, connection);
        state.grpcConnectionCount++;
        channel.closeFuture().addListener(closed -> state.grpcConnectionCount--);
    }

    private Http2ServerConnection(
            Builder builder, Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings);
        state = builder.state;
        client = new ClientConnection(state, builder.channel, this::checkTimeouts, this::sendGoAway);
        lastActiveNanos = state.loop.getNanos();
        callKey = connection().newKey();
        router = new StreamRouter(this, new RestApi(state, builder.endpoints, builder.channel));
        replyBatch = new Http2ReplyBatch(this);
        FrameListener listener = new FrameListener();
        connection().addListener(listener);
        decoder.frameListener(listener);
    }

    ClientConnection getClient() {
        return client;
    }

    private ChannelHandlerContext getContext() {
        return Objects.requireNonNull(context);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        this.context = context;
        super.handlerAdded(context);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws Exception {
        super.channelActive(context);
        decoder().flowController().incrementWindowSize(connection().connectionStream(), WINDOW_BYTES);
        scheduleFlush();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        super.channelReadComplete(context);
        if (client.channel.bytesBeforeWritable() > MAX_UNWRITTEN_BYTES) {
            client.setBlocked(true);
        }
        client.finishRead();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) throws Exception {
        if (client.channel.isWritable()) {
            client.setBlocked(false);
        }
        super.channelWritabilityChanged(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) throws Exception {
        if (Http2CodecUtil.getEmbeddedHttp2Exception(cause) != null) {
            super.exceptionCaught(context, cause);
        } else {
            LOG.debug("closing an HTTP/2 connection", cause);
            context.close();
        }
    }

    /** Passes the data and the events of {@code stream} to {@code call}. */
    void setCall(Http2Stream stream, StreamCall call) {
        stream.setProperty(callKey, call);
    }

    /** Writes a whole response. Takes ownership of {@code body}, which is not empty if there are {@code trailers}. */
    void writeReply(Http2Stream stream, Http2Headers headers, ByteBuf body, @Nullable Http2Headers trailers) {
        ChannelHandlerContext context = getContext();
        if (replyBatch.accepts(stream, body.readableBytes())) {
            try {
                finishReply(stream, replyBatch.addReply(stream, headers, body, trailers));
            } catch (Http2Exception e) {
                onError(context, true, e);
            }
        } else if (!body.isReadable()) {
            body.release();
            writeLastHeaders(stream, headers);
        } else {
            encoder().writeHeaders(context, stream.id(), headers, 0, false, context.newPromise());
            var written = encoder().writeData(context, stream.id(), body, 0, trailers == null, context.newPromise());
            if (trailers == null) {
                finishReply(stream, written);
            } else {
                writeLastHeaders(stream, trailers);
            }
        }
    }

    /** A failure has no reservation, so its body is left out rather than kept until the client's window has room. */
    void writeRestFailure(Http2Stream stream, Failure failure) {
        RestReply reply = state.restReplies.encodeFailure(failure);
        ByteBuf body = replyBatch.accepts(stream, reply.body.length)
                ? Unpooled.wrappedBuffer(reply.body)
                : Unpooled.EMPTY_BUFFER;
        writeReply(stream, reply.getHttp2Headers(), body, null);
    }

    void writeGrpcFailure(Http2Stream stream, Failure failure) {
        writeReply(
                stream, state.grpcHeaders.createFailure(failure, stream.isHeadersSent()), Unpooled.EMPTY_BUFFER, null);
    }

    /** Takes ownership of {@code message}, which has its length prefix. More messages may follow. */
    void writeGrpcMessage(Http2Stream stream, ByteBuf message) {
        ChannelHandlerContext context = getContext();
        if (!stream.isHeadersSent()) {
            encoder().writeHeaders(context, stream.id(), GrpcHeaders.RESPONSE, 0, false, context.newPromise());
        }
        encoder().writeData(context, stream.id(), message, 0, false, context.newPromise());
        scheduleFlush();
    }

    void writeGrpcSuccess(Http2Stream stream) {
        if (!stream.isHeadersSent()) {
            writeGrpcMessage(stream, Unpooled.EMPTY_BUFFER);
        }
        writeLastHeaders(stream, GrpcHeaders.SUCCESS);
    }

    private void writeLastHeaders(Http2Stream stream, Http2Headers headers) {
        ChannelHandlerContext context = getContext();
        finishReply(stream, encoder().writeHeaders(context, stream.id(), headers, 0, true, context.newPromise()));
    }

    private void finishReply(Http2Stream stream, ChannelFuture written) {
        if (isReceiving(stream)) {
            // Tells a client that is still sending to stop.
            written.addListener(done -> resetStream(stream, Http2Error.NO_ERROR));
        }
        scheduleFlush();
    }

    private boolean isReceiving(Http2Stream stream) {
        return (stream.state() == Http2Stream.State.OPEN || stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL)
                && !Objects.equals(stream, endingStream);
    }

    void abortStream(Http2Stream stream) {
        if (client.channel.isWritable()) {
            resetStream(stream, Http2Error.CANCEL);
        } else {
            getContext().close();
        }
    }

    private void resetStream(Http2Stream stream, Http2Error error) {
        if (stream.state() != Http2Stream.State.CLOSED) {
            resetStream(getContext(), stream.id(), error.code(), getContext().newPromise());
            scheduleFlush();
        }
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            state.loop.execute(flushTask);
        }
    }

    private void flushWrites() {
        flushScheduled = false;
        flush(getContext());
    }

    /** Asks the client to open no more streams. The last stream id is the maximum, so that none in transit is lost. */
    private void sendGoAway() {
        goAway(
                getContext(),
                Integer.MAX_VALUE,
                Http2Error.NO_ERROR.code(),
                Unpooled.EMPTY_BUFFER,
                getContext().newPromise());
        scheduleFlush();
    }

    private void checkTimeouts(long nowNanos) {
        List<StreamCall> calls = new ArrayList<>();
        try {
            connection().forEachActiveStream(stream -> {
                StreamCall call = stream.getProperty(callKey);
                if (call != null) {
                    calls.add(call);
                }
                return true;
            });
        } catch (Http2Exception e) {
            throw new AssertionError("the visitor throws nothing", e);
        }
        calls.forEach(call -> call.checkTimeout(nowNanos));
        if (!calls.isEmpty() || active) {
            lastActiveNanos = nowNanos;
            active = false;
        } else if (nowNanos - lastActiveNanos > state.getIdleTimeoutNanos(true)) {
            client.channel.close();
        }
    }

    private final class FrameListener extends Http2EventAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream) {
            Http2Stream stream = connection().stream(streamId);
            endingStream = endOfStream ? stream : null;
            if (stream.getProperty(callKey) == null && !stream.isHeadersSent()) {
                router.startCall(stream, headers);
            }
            if (endOfStream) {
                onDataRead(context, streamId, Unpooled.EMPTY_BUFFER, 0, true);
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            int byteCount = data.readableBytes() + padding;
            Http2Stream stream = connection().stream(streamId);
            endingStream = endOfStream ? stream : null;
            StreamCall call = stream.getProperty(callKey);
            if (call != null) {
                call.readData(data, endOfStream);
            }
            return byteCount;
        }

        @Override
        public void onStreamActive(Http2Stream stream) {
            active = true;
            state.openStreamCount++;
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            state.openStreamCount--;
            StreamCall call = stream.removeProperty(callKey);
            if (call != null) {
                call.close();
            }
        }
    }

    private static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2ServerConnection, Builder> {
        private final FrontendState state;
        private final HttpHandler endpoints;
        private final Channel channel;

        Builder(FrontendState state, HttpHandler endpoints, Channel channel) {
            this.state = state;
            this.endpoints = endpoints;
            this.channel = channel;
        }

        @Override
        protected Http2ServerConnection build() {
            Http2Connection connection = new DefaultHttp2Connection(true);
            connection
                    .remote()
                    .flowController(new DefaultHttp2RemoteFlowController(
                            connection, new UniformStreamByteDistributor(connection)));
            connection.remote().maxActiveStreams(MAX_STREAMS_PER_CONNECTION);
            connection(connection);
            initialSettings(new Http2Settings()
                    .maxConcurrentStreams(MAX_STREAMS_PER_CONNECTION)
                    .initialWindowSize(WINDOW_BYTES)
                    .maxHeaderListSize(MAX_HEADER_BYTES));
            // Indexing the jittered pushback would evict the repeated trailers from the HPACK table.
            headerSensitivityDetector((name, value) -> GrpcHeaders.PUSHBACK.contentEquals(name));
            // Clients whose deadlines expire reset streams at any rate; the read scheduler bounds their share.
            decoderEnforceMaxRstFramesPerWindow(0, 0);
            encoderEnforceMaxRstFramesPerWindow(0, 0);
            gracefulShutdownTimeoutMillis(0);
            // No request header is forwarded or written back unencoded, so checking each character protects nothing.
            validateHeaders(false);
            return super.build();
        }

        @Override
        protected Http2ServerConnection build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new Http2ServerConnection(this, decoder, encoder, settings);
        }
    }
}
