package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.transport.http.Http2Retirement;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.LingeringClose;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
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
final class Http2ServerConnection extends Http2ConnectionHandler implements ClientConnection.Protocol {
    static final int MAX_STREAMS_PER_CONNECTION = 4096;
    private static final int MAX_HEADER_BYTES = 8192;
    private static final int MAX_FRAME_BYTES =
            Http2CodecUtil.FRAME_HEADER_LENGTH + Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
    /** Flow control holds back only DATA frames, so a client that lets other frames accumulate is no longer read. */
    private static final int MAX_UNWRITTEN_BYTES = 128 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Http2ServerConnection.class);

    private final FrontendState state;
    private final ClientConnection client;
    private final StreamRouter router;
    private final Http2Connection.PropertyKey callKey;
    private final Http2ReplyBatch replyBatch;
    private final UploadWindows windows;
    private final Http2Retirement retirement = new Http2Retirement(this);
    private final Runnable flushTask = this::flushWrites;
    private @Nullable ChannelHandlerContext context;
    private boolean flushScheduled;
    private long lastActiveNanos;
    /** Whether a stream has started since the last sweep. */
    private boolean active;

    /** The stream whose last frame is being read; the codec marks it half-closed only afterwards. */
    private @Nullable Http2Stream endingStream;

    static void install(AcceptedConnection accepted, HttpHandler endpoints) {
        Http2ServerConnection connection = new Builder(accepted, endpoints).build();
        accepted.channel().pipeline().addLast(connection.replyBatch, connection);
    }

    private Http2ServerConnection(
            Builder builder, Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings);
        client = new ClientConnection(builder.accepted, this, true);
        state = client.state;
        lastActiveNanos = client.getNanos();
        callKey = connection().newKey();
        router = new StreamRouter(this, new RestApi(client, builder.endpoints));
        replyBatch = new Http2ReplyBatch(this);
        windows = (UploadWindows) decoder.flowController();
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
        windows.refillConnectionWindow();
    }

    UploadWindows.Upload createUpload(Http2Stream stream) {
        return windows.new Upload(stream.id());
    }

    /**
     * The inherited method would append a whole read to an incomplete frame. This one appends only enough to complete
     * it, and has the rest decoded where it is.
     */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        ByteBuf input = (ByteBuf) message;
        if (actualReadableBytes() > 0 && input.readableBytes() > MAX_FRAME_BYTES) {
            super.channelRead(context, input.readRetainedSlice(MAX_FRAME_BYTES));
            int undecodedBytes = actualReadableBytes();
            if (undecodedBytes > 0 && undecodedBytes <= MAX_FRAME_BYTES) {
                internalBuffer().skipBytes(undecodedBytes);
                input.readerIndex(input.readerIndex() - undecodedBytes);
            }
        }
        super.channelRead(context, input);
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
    ChannelFuture writeReply(Http2Stream stream, Http2Headers headers, ByteBuf body, @Nullable Http2Headers trailers) {
        ChannelHandlerContext context = getContext();
        if (replyBatch.accepts(stream, body.readableBytes())) {
            try {
                return finishReply(stream, replyBatch.addReply(stream, headers, body, trailers));
            } catch (Http2Exception e) {
                onError(context, true, e);
                return context.newFailedFuture(e);
            }
        }
        if (!body.isReadable()) {
            body.release();
            return writeLastHeaders(stream, headers);
        }
        // The proxy reserves its buffers by the length, which a gRPC message has in its prefix.
        Http2Headers head = trailers != null
                ? headers
                : new DefaultHttp2Headers(false)
                        .add(headers)
                        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        encoder().writeHeaders(context, stream.id(), head, 0, false, context.newPromise());
        var written = encoder().writeData(context, stream.id(), body, 0, trailers == null, context.newPromise());
        return trailers == null ? finishReply(stream, written) : writeLastHeaders(stream, trailers);
    }

    void writeRestFailure(Http2Stream stream, Failure failure) {
        writeRestFailure(stream, client.getLoop().restReplies.encodeFailure(failure));
    }

    /** The body waits for a busy connection if a reservation fits. It is left out if the client gives the stream no window. */
    void writeRestFailure(Http2Stream stream, RestReply reply) {
        MetadataReservation reservation = new MetadataReservation(client);
        boolean hasBody = replyBatch.accepts(stream, reply.body.length)
                || (reply.body.length <= encoder().flowController().windowSize(stream)
                        && reservation.addBytes(reply.body.length + CallMemory.CALL_OVERHEAD_BYTES) == null);
        writeReply(
                        stream,
                        reply.getHttp2Headers(),
                        hasBody ? Unpooled.wrappedBuffer(reply.body) : Unpooled.EMPTY_BUFFER,
                        null)
                .addListener(written -> reservation.release());
    }

    void writeGrpcFailure(Http2Stream stream, Failure failure) {
        writeGrpcFailure(stream, failure, RequestTrace.NONE);
    }

    void writeGrpcFailure(Http2Stream stream, Failure failure, RequestTrace trace) {
        writeReply(
                stream,
                client.getLoop().grpcHeaders.createFailure(failure, trace, stream.isHeadersSent()),
                Unpooled.EMPTY_BUFFER,
                null);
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

    private ChannelFuture writeLastHeaders(Http2Stream stream, Http2Headers headers) {
        ChannelHandlerContext context = getContext();
        return finishReply(
                stream, encoder().writeHeaders(context, stream.id(), headers, 0, true, context.newPromise()));
    }

    private ChannelFuture finishReply(Http2Stream stream, ChannelFuture written) {
        retirement.recordReply(stream);
        if (isReceiving(stream)) {
            // Tells a client that is still sending to stop.
            written.addListener(done -> scheduleTask(
                    LingeringClose.STREAM_RESET_DELAY_NANOS, () -> resetStream(stream, Http2Error.NO_ERROR)));
        }
        scheduleFlush();
        return written;
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        client.getLoop().loop.schedule(delayNanos, () -> client.execute(task));
    }

    private boolean isReceiving(Http2Stream stream) {
        return (stream.state() == Http2Stream.State.OPEN || stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL)
                && !Objects.equals(stream, endingStream);
    }

    /** The stream keeps its buffers until its reset is written. If the client does not even read that, all its calls end. */
    void abortStream(Http2Stream stream) {
        if (!stream.isResetSent()) {
            resetStream(stream, Http2Error.CANCEL);
            scheduleTask(LingeringClose.STREAM_RESET_TIMEOUT_NANOS, () -> {
                if (stream.state() != Http2Stream.State.CLOSED) {
                    getContext().close();
                }
            });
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
            client.getLoop().loop.execute(flushTask);
        }
    }

    private void flushWrites() {
        flushScheduled = false;
        flush(getContext());
        client.moveIfNeeded();
    }

    @Override
    public void retireConnection() {
        retirement.startRetirement(state.draining);
        if (retirement.isPending()) {
            scheduleFlush();
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        retirement.writeGoAwayIfDue(context);
        super.flush(context);
    }

    private void sendGoAway(int lastStreamId) {
        retirement.writeGoAway(getContext(), lastStreamId);
        scheduleFlush();
    }

    /** Names the last stream that was read, so that the client may repeat later ones elsewhere. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
        if (connection().goAwaySent() && client.channel.isActive()) {
            sendGoAway(Math.min(
                    connection().remote().lastStreamCreated(),
                    connection().remote().lastStreamKnownByPeer()));
        }
        super.close(context, promise);
    }

    private List<Http2Stream> listStreams() {
        List<Http2Stream> streams = new ArrayList<>();
        try {
            connection().forEachActiveStream(streams::add);
        } catch (Http2Exception e) {
            throw new AssertionError("the visitor throws nothing", e);
        }
        return streams;
    }

    private List<StreamCall> listCalls() {
        return listStreams().stream()
                .map(stream -> stream.<StreamCall>getProperty(callKey))
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public void checkTimeouts(long nowNanos) {
        List<StreamCall> calls = listCalls();
        calls.forEach(call -> call.checkTimeout(nowNanos));
        long timeoutNanos = state.getIdleTimeoutNanos(true);
        if (connection().goAwaySent()) {
            timeoutNanos = Math.min(timeoutNanos, state.tuning.transferTimeoutNanos());
        }
        if (!calls.isEmpty() || active) {
            lastActiveNanos = nowNanos;
            active = false;
        } else if (nowNanos - lastActiveNanos > timeoutNanos) {
            client.channel.close();
        }
    }

    @Override
    public void failCalls() {
        listCalls().forEach(StreamCall::failForShutdown);
    }

    @Override
    public void closeIfIdle() {
        if (connection().numActiveStreams() == 0) {
            sendGoAway(connection().remote().lastStreamCreated());
            client.closeAfterDelivery();
        }
    }

    @Override
    public boolean hasPendingWrites() {
        return flushScheduled || listStreams().stream().anyMatch(encoder().flowController()::hasFlowControlled);
    }

    @Override
    public void closeCalls() {
        // The codec passes this promise at channelInactive, and cannot combine it with another.
        connection().close(client.channel.voidPromise());
    }

    private final class FrameListener extends Http2EventAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            retirement.readSettings(settings);
        }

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
            Http2Stream stream = connection().stream(streamId);
            endingStream = endOfStream ? stream : null;
            StreamCall call = stream.getProperty(callKey);
            if (call != null) {
                call.readData(data, padding, endOfStream);
            }
            return 0;
        }

        @Override
        public void onStreamActive(Http2Stream stream) {
            active = true;
            state.openStreamCount.incrementAndGet();
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            state.openStreamCount.decrementAndGet();
            StreamCall call = stream.removeProperty(callKey);
            if (call != null) {
                call.close();
            }
        }
    }

    private static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2ServerConnection, Builder> {
        private final AcceptedConnection accepted;
        private final HttpHandler endpoints;

        Builder(AcceptedConnection accepted, HttpHandler endpoints) {
            this.accepted = accepted;
            this.endpoints = endpoints;
        }

        @Override
        protected Http2ServerConnection build() {
            Http2Connection connection = new DefaultHttp2Connection(true);
            connection
                    .remote()
                    .flowController(new DefaultHttp2RemoteFlowController(
                            connection, new UniformStreamByteDistributor(connection)));
            connection.remote().maxActiveStreams(MAX_STREAMS_PER_CONNECTION);
            connection.local().flowController(new UploadWindows());
            connection(connection);
            initialSettings(new Http2Settings()
                    .maxConcurrentStreams(MAX_STREAMS_PER_CONNECTION)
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
