package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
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
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gRPC connection, directly on Netty's HTTP/2 codec. The replies of one loop iteration share a system call. */
final class GrpcConnection extends Http2ConnectionHandler {
    static final String SERVICE_PATH = "/inference.GRPCInferenceService/";
    static final int MAX_STREAMS_PER_CONNECTION = 4096;
    private static final AsciiString INFER_PATH = AsciiString.cached(SERVICE_PATH + "ModelInfer");
    /** Beyond this many streams on all connections, each connection still gets {@link #GUARANTEED_STREAMS}. */
    private static final int MAX_STREAMS = 32768;

    private static final int GUARANTEED_STREAMS = 16;
    /** The buffer budget bounds memory, so the windows only have to cover the bandwidth-delay product. */
    private static final int WINDOW_BYTES = 8 << 20;

    private static final int MAX_HEADER_BYTES = 8192;
    /** Flow control holds back only DATA frames, so a client that lets other frames accumulate is no longer read. */
    private static final int MAX_UNWRITTEN_BYTES = 128 << 10;

    /** Trailers with this much text fit one frame, although percent-encoding takes up to nine bytes for a character. */
    private static final int MAX_BATCHED_TEXT_LENGTH = GrpcReplyBatch.MAX_FRAME_BYTES / 16;

    private static final Logger LOG = LoggerFactory.getLogger(GrpcConnection.class);

    private final FrontendState state;
    private final ClientConnection client;
    private final GrpcHeaders grpcHeaders;
    private final Http2Connection.PropertyKey callKey;
    private final GrpcReplyBatch replyBatch;
    private final Runnable flushTask = this::flushWrites;
    private @Nullable ChannelHandlerContext context;
    private boolean flushScheduled;
    private long lastActiveNanos;
    /** Whether a stream has started since the last sweep. */
    private boolean active;

    /** The stream whose last frame is being read; the codec marks it half-closed only afterwards. */
    private @Nullable Http2Stream endingStream;

    static void install(FrontendState state, GrpcHeaders grpcHeaders, Channel channel) {
        GrpcConnection connection = new Builder(state, grpcHeaders, channel).build();
        channel.pipeline().addLast(connection.replyBatch, connection);
        state.grpcConnectionCount++;
        channel.closeFuture().addListener(closed -> state.grpcConnectionCount--);
    }

    private GrpcConnection(
            Builder builder, Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings);
        state = builder.state;
        grpcHeaders = builder.grpcHeaders;
        client = new ClientConnection(state, builder.channel, this::checkTimeouts, this::sendGoAway);
        lastActiveNanos = state.loop.getNanos();
        callKey = connection().newKey();
        replyBatch = new GrpcReplyBatch(this);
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
            LOG.debug("closing a gRPC connection", cause);
            context.close();
        }
    }

    private void startCall(Http2Stream stream, Http2Headers headers) {
        CharSequence contentType = headers.get(HttpHeaderNames.CONTENT_TYPE);
        if (contentType == null || !AsciiString.of(contentType).startsWith(GrpcHeaders.CONTENT_TYPE)) {
            writeEnd(
                    stream,
                    ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE.codeAsText()));
            return;
        }
        if (state.openStreamCount > MAX_STREAMS && connection().numActiveStreams() > GUARANTEED_STREAMS) {
            state.bufferRefusalCount++;
            client.recordLowPriorityRead(true);
            writeFailure(
                    stream,
                    state.createFailure(Reason.NO_CAPACITY, "", "this gateway has " + MAX_STREAMS + " open streams"));
            return;
        }
        try {
            CharSequence authorization = state.clientKeys.selectHeader(headers.get(HttpHeaderNames.AUTHORIZATION));
            Compression encoding = Compression.parseName(headers.get(GrpcHeaders.ENCODING));
            if (INFER_PATH.contentEquals(headers.path())) {
                long timeoutNanos = GrpcHeaders.parseTimeoutNanos(headers.get(GrpcHeaders.TIMEOUT));
                stream.setProperty(callKey, new GrpcCall(this, stream, authorization, timeoutNanos, encoding));
                return;
            }
            String path = String.valueOf(headers.path());
            GrpcMetadataCall.Method method = GrpcMetadataCall.Method.findByPath(path);
            if (method == null) {
                writeEnd(stream, GrpcHeaders.createUnimplemented(path));
            } else {
                stream.setProperty(callKey, new GrpcMetadataCall(this, stream, method, authorization, encoding));
            }
        } catch (InvalidInputException e) {
            state.invalidRequestCount++;
            writeFailure(stream, Failure.createInvalid(Reason.BAD_REQUEST, String.valueOf(e.getMessage())));
        }
    }

    /** Takes ownership of {@code message}, which has its length prefix. */
    void writeMessage(Http2Stream stream, ByteBuf message) {
        ChannelHandlerContext context = getContext();
        if (!stream.isHeadersSent()) {
            encoder().writeHeaders(context, stream.id(), GrpcHeaders.RESPONSE, 0, false, context.newPromise());
        }
        encoder().writeData(context, stream.id(), message, 0, false, context.newPromise());
        scheduleFlush();
    }

    /** Writes the only message of a call, as {@link #writeMessage} does, and the trailers. */
    void writeResult(Http2Stream stream, ByteBuf message) {
        if (!tryBatchReply(stream, message, GrpcHeaders.SUCCESS)) {
            writeMessage(stream, message);
            writeSuccess(stream);
        }
    }

    void writeSuccess(Http2Stream stream) {
        if (!stream.isHeadersSent()) {
            writeMessage(stream, Unpooled.EMPTY_BUFFER);
        }
        writeEnd(stream, GrpcHeaders.SUCCESS);
    }

    void writeFailure(Http2Stream stream, Failure failure) {
        Http2Headers trailers = grpcHeaders.createFailure(failure, stream.isHeadersSent());
        if (failure.message().length() + failure.fallback().length() > MAX_BATCHED_TEXT_LENGTH
                || !tryBatchReply(stream, Unpooled.EMPTY_BUFFER, trailers)) {
            writeEnd(stream, trailers);
        }
    }

    /** Takes ownership of {@code message} if it returns true. */
    private boolean tryBatchReply(Http2Stream stream, ByteBuf message, Http2Headers trailers) {
        if (isReceiving(stream) || !replyBatch.accepts(stream, message.readableBytes())) {
            return false;
        }
        try {
            replyBatch.addReply(stream, message, trailers);
        } catch (Http2Exception e) {
            onError(getContext(), true, e);
        }
        scheduleFlush();
        return true;
    }

    private boolean isReceiving(Http2Stream stream) {
        return stream.state() == Http2Stream.State.OPEN && !Objects.equals(stream, endingStream);
    }

    private void writeEnd(Http2Stream stream, Http2Headers trailers) {
        ChannelHandlerContext context = getContext();
        boolean receiving = isReceiving(stream);
        var written = encoder().writeHeaders(context, stream.id(), trailers, 0, true, context.newPromise());
        if (receiving) {
            // Tells a client that is still sending to stop.
            written.addListener(done -> resetStream(stream, Http2Error.NO_ERROR));
        }
        scheduleFlush();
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
        List<GrpcStream> calls = new ArrayList<>();
        try {
            connection().forEachActiveStream(stream -> {
                GrpcStream call = stream.getProperty(callKey);
                if (call != null) {
                    calls.add(call);
                }
                return true;
            });
        } catch (Http2Exception e) {
            throw new AssertionError("the visitor throws nothing", e);
        }
        calls.forEach(call -> call.checkStreamTimeout(nowNanos));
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
                startCall(stream, headers);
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
            GrpcStream call = stream.getProperty(callKey);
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
            GrpcStream call = stream.removeProperty(callKey);
            if (call != null) {
                call.closeStream();
            }
        }
    }

    private static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<GrpcConnection, Builder> {
        private final FrontendState state;
        private final GrpcHeaders grpcHeaders;
        private final Channel channel;

        Builder(FrontendState state, GrpcHeaders grpcHeaders, Channel channel) {
            this.state = state;
            this.grpcHeaders = grpcHeaders;
            this.channel = channel;
        }

        @Override
        protected GrpcConnection build() {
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
        protected GrpcConnection build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new GrpcConnection(this, decoder, encoder, settings);
        }
    }
}
