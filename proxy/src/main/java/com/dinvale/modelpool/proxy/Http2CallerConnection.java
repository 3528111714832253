package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.BatchingHttp2Handler;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.WireHeaders;
import com.dinvale.modelpool.transport.http.Http2Retirement;
import com.dinvale.modelpool.transport.http.LingeringClose;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection of the gRPC port, which like a gateway's also carries REST over HTTP/2. */
final class Http2CallerConnection extends BatchingHttp2Handler implements CallerConnection {
    private static final Logger LOG = LoggerFactory.getLogger(Http2CallerConnection.class);
    private static final int MAX_STREAMS = 4096;
    /** Beyond this many on all connections, each still gets {@link #GUARANTEED_STREAMS}. Unread replies count too. */
    private static final int MAX_TOTAL_STREAMS = 32768;

    private static final int GUARANTEED_STREAMS = 16;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    /** Flow control holds back only DATA frames, so a caller that lets other frames accumulate is no longer read. */
    private static final int MAX_UNWRITTEN_BYTES = 1 << 20;

    private final CallerChannel caller;
    private final Http2Retirement retirement = new Http2Retirement(this);
    private final IntObjectMap<StreamRequest> requests = new IntObjectHashMap<>();

    static CallerConnection install(CallerChannel caller) {
        Http2CallerConnection connection = new Builder(caller).buildConnection();
        caller.channel.pipeline().addLast(connection);
        return connection;
    }

    private Http2CallerConnection(
            CallerChannel caller,
            Http2ConnectionDecoder decoder,
            Http2ConnectionEncoder encoder,
            Http2Settings settings) {
        super(decoder, encoder, settings);
        this.caller = caller;
        FrameListener listener = new FrameListener();
        connection().addListener(listener);
        decoder.frameListener(listener);
    }

    @Override
    public CallerChannel getCaller() {
        return caller;
    }

    @Override
    protected void executeLater(Runnable task) {
        caller.executeLater(task);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        // The inherited method would ask for another read if this came first.
        super.channelReadComplete(context);
        if (context.channel().bytesBeforeWritable() > MAX_UNWRITTEN_BYTES) {
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) throws Exception {
        if (context.channel().isWritable()) {
            context.channel().config().setAutoRead(true);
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

    @Override
    public void checkTimeouts(long nowNanos) {
        List.copyOf(requests.values()).forEach(request -> request.checkTimeout(nowNanos));
    }

    @Override
    public void startDrain() {
        retirement.startRetirement(/* serverExits= */ true);
        scheduleFlush();
    }

    /** Names the last stream that was read, so that the caller may repeat later ones. */
    @Override
    public void closeIfIdle() {
        List.copyOf(requests.values()).stream()
                .filter(request -> !request.inputEnded)
                .forEach(OpenRequest::refuseForShutdown);
        if (requests.isEmpty() && !caller.lingeringClose.isStarted()) {
            sendGoAway(connection().remote().lastStreamCreated());
            caller.lingeringClose.startClose();
        }
    }

    @Override
    public void closeRequests() {
        // The codec passes this promise at channelInactive, and cannot combine it with another.
        connection().close(caller.channel.voidPromise());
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

    /** A stream that carries one call. */
    private class StreamRequest extends OpenRequest {
        final Http2Stream stream;
        boolean inputEnded;

        StreamRequest(Http2Stream stream) {
            super(Http2CallerConnection.this.caller);
            this.stream = stream;
        }

        void start(Http2Headers headers) {
            startCall(headers);
        }

        void readData(ByteBuf data) {
            appendBody(data, inputEnded);
        }

        @Override
        void writeReply(GatewayResponse response) {
            Http2Headers trailers = response.trailers();
            boolean hasBody = response.body().isReadable();
            ChannelFuture written = writeHeaders(response.headers(), !hasBody && trailers == null);
            if (hasBody) {
                written = writeData(response.body(), trailers == null);
            } else {
                response.body().release();
            }
            finishReply(trailers == null ? written : writeHeaders(trailers, true));
        }

        final ChannelFuture writeHeaders(Http2Headers headers, boolean last) {
            return encoder()
                    .writeHeaders(
                            getContext(),
                            stream.id(),
                            headers,
                            0,
                            last,
                            getContext().newPromise());
        }

        final ChannelFuture writeData(ByteBuf data, boolean last) {
            return encoder()
                    .writeData(
                            getContext(),
                            stream.id(),
                            data,
                            0,
                            last,
                            getContext().newPromise());
        }

        final void finishReply(ChannelFuture written) {
            trackWrite(written);
            retirement.recordReply(stream);
            if (!inputEnded) {
                // Tells a caller that is still sending to stop.
                written.addListener(done ->
                        scheduleTask(LingeringClose.STREAM_RESET_DELAY_NANOS, () -> reset(Http2Error.NO_ERROR)));
            }
            scheduleFlush();
        }

        @Override
        final void abort() {
            if (!stream.isResetSent()) {
                reset(Http2Error.CANCEL);
                scheduleTask(LingeringClose.STREAM_RESET_TIMEOUT_NANOS, () -> {
                    if (stream.state() != Http2Stream.State.CLOSED) {
                        getContext().close();
                    }
                });
            }
        }

        private void scheduleTask(long delayNanos, Runnable task) {
            caller.channel.eventLoop().schedule(() -> caller.execute(task), delayNanos, TimeUnit.NANOSECONDS);
        }

        private void reset(Http2Error error) {
            if (stream.state() != Http2Stream.State.CLOSED) {
                resetStream(
                        getContext(), stream.id(), error.code(), getContext().newPromise());
                scheduleFlush();
            }
        }
    }

    /**
     * A gRPC call other than inference. Each of its messages is relayed as a call of its own, which also serves server
     * reflection, whose callers await each answer before they send more or end the stream.
     */
    private final class MessageStream extends StreamRequest {
        /** Above a gateway's limit, so that the gateway refuses what is cut off here. */
        private static final int MAX_STREAM_BYTES = 4096;

        private final ByteBuf unsent = Unpooled.buffer(0, MAX_STREAM_BYTES);
        private final Http2Headers headers;
        /** The trailers of the last answer, which end the reply if no message follows. */
        private @Nullable Http2Headers lastTrailers;

        private boolean replied;

        MessageStream(Http2Stream stream, Http2Headers headers) {
            super(stream);
            this.headers = headers;
        }

        @Override
        void start(Http2Headers unused) {}

        @Override
        void readData(ByteBuf data) {
            unsent.writeBytes(data, data.readerIndex(), Math.min(data.readableBytes(), unsent.maxWritableBytes()));
            relayNextMessage();
        }

        private void relayNextMessage() {
            if (replied || hasCall()) {
                return;
            }
            long messageBytes = unsent.readableBytes() < RequestHead.GRPC_PREFIX_BYTES
                    ? Long.MAX_VALUE
                    : RequestHead.GRPC_PREFIX_BYTES + unsent.getUnsignedInt(unsent.readerIndex() + 1);
            if (inputEnded && !unsent.isReadable() && lastTrailers != null) {
                replied = true;
                finishReply(writeHeaders(lastTrailers, true));
            } else if (messageBytes <= unsent.readableBytes() || inputEnded || unsent.maxWritableBytes() == 0) {
                ByteBuf message = unsent.readSlice((int) Math.min(messageBytes, unsent.readableBytes()));
                startCall(headers);
                appendBody(message, true);
            }
        }

        @Override
        void writeReply(GatewayResponse response) {
            Http2Headers last = response.getLastHeaders();
            boolean succeeded = response.trailers() != null && last.contains(WireHeaders.STATUS, "0");
            if (!succeeded && !stream.isHeadersSent()) {
                replied = true;
                super.writeReply(response);
            } else if (!succeeded) {
                replied = true;
                response.body().release();
                last.remove(Http2Headers.PseudoHeaderName.STATUS.value());
                finishReply(writeHeaders(last, true));
            } else {
                if (!stream.isHeadersSent()) {
                    writeHeaders(response.headers(), false);
                }
                trackWrite(writeData(response.body(), false));
                scheduleFlush();
                lastTrailers = last;
                relayNextMessage();
            }
        }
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
            if (!requests.containsKey(streamId)) {
                if (caller.context.openCallCount().get() >= MAX_TOTAL_STREAMS
                        && requests.size() >= GUARANTEED_STREAMS) {
                    resetStream(context, streamId, Http2Error.REFUSED_STREAM.code(), context.newPromise());
                    scheduleFlush();
                    return;
                }
                Http2Stream stream = connection().stream(streamId);
                boolean single =
                        RelayedCall.GRPC_INFER_PATH.contentEquals(headers.path()) || !RelayedCall.isGrpc(headers);
                StreamRequest request = single ? new StreamRequest(stream) : new MessageStream(stream, headers);
                requests.put(streamId, request);
                request.inputEnded = endOfStream;
                request.start(headers);
                if (retirement.needsIdleConnection()) {
                    request.refuseForShutdown();
                }
            }
            if (endOfStream) {
                onDataRead(context, streamId, Unpooled.EMPTY_BUFFER, 0, true);
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            StreamRequest request = requests.get(streamId);
            if (request != null) {
                request.inputEnded = endOfStream;
                request.readData(data);
            }
            return data.readableBytes() + padding;
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            StreamRequest request = requests.remove(stream.id());
            if (request != null) {
                request.close();
            }
        }
    }

    private static final class Builder extends AbstractBuilder<Http2CallerConnection, Builder> {
        private final CallerChannel caller;

        Builder(CallerChannel caller) {
            this.caller = caller;
        }

        Http2CallerConnection buildConnection() {
            Http2Settings settings = new Http2Settings()
                    .maxConcurrentStreams(MAX_STREAMS)
                    .initialWindowSize(WINDOW_BYTES)
                    .maxHeaderListSize(MAX_HEADER_BYTES);
            return buildHandler(/* server= */ true, settings, WireHeaders.PUSHBACK);
        }

        @Override
        protected Http2CallerConnection build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new Http2CallerConnection(caller, decoder, encoder, settings);
        }
    }
}
