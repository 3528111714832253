package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.http.HttpHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection of the REST port. It handles one request at a time: pipelined bytes stay undecoded, and stop
 * further reads, until the previous reply has been written.
 */
final class RestConnection extends HttpRequestDecoder implements ClientConnection.Protocol {
    private static final Logger LOG = LoggerFactory.getLogger(RestConnection.class);
    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
    /** Every reply starts with these bytes. */
    private static final byte[] REPLY_PREFIX = "HTTP".getBytes(US_ASCII);

    private static final long RESET_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int TCP_STATE_CLOSE = 7;
    /** Room for the longest head of a result. */
    private static final int RESULT_HEAD_BYTES = 192;
    /** A large reply is written, and encrypted, in parts of this size, one per loop iteration. */
    private static final int WRITE_BYTES = 256 << 10;

    private final FrontendState state;
    private final RestApi api;
    private final ClientConnection client;
    private final HeaderCountLimit headerLimit;
    private final List<Object> parts = new ArrayList<>(2);
    private final ChannelFutureListener replyListener = this::finishReply;
    private @Nullable RestCall call;
    private boolean receiving;
    private boolean replyPending;
    private boolean replyStarted;
    private boolean decoding;
    private boolean keepAlive;
    private boolean http10;
    private boolean headOnly;
    private boolean continueAwaited;
    private boolean inputClosed;
    private boolean prefixSent;
    private boolean metadataPending;
    private boolean active;
    private long lastActiveNanos;

    RestConnection(AcceptedConnection accepted, HttpHandler endpoints) {
        HeaderCountLimit limit = new HeaderCountLimit();
        HttpHeadersFactory headers = DefaultHttpHeadersFactory.headersFactory().withNameValidator(limit);
        super(new HttpDecoderConfig()
                .setMaxChunkSize(Integer.MAX_VALUE)
                .setMaxInitialLineLength(2048)
                .setHeadersFactory(headers)
                .setTrailersFactory(headers));
        headerLimit = limit;
        client = new ClientConnection(accepted, this, false);
        state = client.state;
        api = new RestApi(client, endpoints);
        lastActiveNanos = client.getNanos();
        client.channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws Exception {
        if (!client.channel.isOpen()) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (replyPending && !receiving) {
            client.setBlocked(true);
            return;
        }
        decoding = true;
        try {
            super.decode(context, input, parts);
            for (Object part : parts) {
                readPart((HttpObject) part);
            }
        } finally {
            decoding = false;
            parts.forEach(ReferenceCountUtil::release);
            parts.clear();
        }
    }

    @Override
    protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {}

    /** Unlike the inherited method, never requests another read. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        client.finishRead();
    }

    /** The inherited method would discard pipelined requests when the input ends. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputClosed = true;
            continueAfterInput();
        }
    }

    /**
     * A client that has closed its socket and one that only sends no more look the same, until something is written: the
     * first answers with a reset, which cancels its call. So the first bytes of the reply are written ahead.
     */
    private void continueAfterInput() {
        if (receiving || !replyPending) {
            client.channel.close();
        } else if (!replyStarted && !prefixSent) {
            prefixSent = true;
            client.channel
                    .writeAndFlush(Unpooled.wrappedBuffer(REPLY_PREFIX))
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            pollForReset();
        }
    }

    private void pollForReset() {
        if (!prefixSent || !client.channel.isOpen()) {
            return;
        }
        if (((EpollSocketChannel) client.channel).tcpInfo().state() == TCP_STATE_CLOSE) {
            client.channel.close();
        } else {
            client.getLoop().loop.schedule(RESET_POLL_NANOS, () -> client.execute(this::pollForReset));
        }
    }

    private void readPart(HttpObject part) {
        if (part instanceof HttpRequest request) {
            receiving = true;
            replyPending = true;
            replyStarted = false;
            active = true;
            keepAlive = HttpUtil.isKeepAlive(request);
            http10 = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
            headOnly = request.method().equals(HttpMethod.HEAD);
        }
        if (part.decoderResult().isFailure()) {
            refuseMalformed(part.decoderResult().cause());
        } else if (part instanceof HttpRequest request) {
            startRequest(request);
        } else if (part instanceof HttpContent content) {
            receiving = !(content instanceof LastHttpContent);
            if (!receiving) {
                headerLimit.reset();
            }
            if (call != null) {
                call.appendBody(content.content());
            } else {
                client.recordRefusalRead(content.content().isReadable());
            }
            if (!receiving && call != null) {
                call.finishBody();
            } else if (!receiving && !replyPending && !keepAlive) {
                client.channel.close();
            }
        }
    }

    private void refuseMalformed(Throwable cause) {
        keepAlive = false;
        receiving = false;
        state.invalidRequestCount.increment();
        Failure failure = Failure.createInvalid(
                cause instanceof TooLongFrameException ? Reason.TOO_LARGE : Reason.BAD_REQUEST,
                "malformed HTTP request: " + cause.getMessage());
        if (!replyPending) {
            client.channel.close();
        } else if (call != null) {
            call.refuse(failure);
        } else if (!replyStarted && !metadataPending) {
            int status = cause instanceof TooLongHttpHeaderException
                    ? 431
                    : cause instanceof TooLongHttpLineException ? 414 : 400;
            writeReply(RestReplies.encodeFailure(failure, status, List.of()));
        }
    }

    private void startRequest(HttpRequest request) {
        continueAwaited = HttpUtil.is100ContinueExpected(request);
        try {
            startCall(request);
        } catch (InvalidInputException e) {
            writeReply(api.encodeInvalidRequest(e));
        }
    }

    private void startCall(HttpRequest request) {
        HttpHeaders headers = request.headers();
        RequestHeaders parsed = RequestHeaders.parseHttp1(headers);
        JsonCodec codec = api.createCodec(request.method(), request.uri(), headers.get(RestApi.JSON_LENGTH_NAME));
        if (codec == null) {
            api.answerRequest(request.method(), request.uri(), parsed.clientKey(), this::writeReply);
            metadataPending = true;
            return;
        }
        Compression compression = RestApi.parseContentEncoding(headers.get(HttpHeaderNames.CONTENT_ENCODING));
        RestCall started = new RestCall(codec, parsed);
        call = started;
        started.startBody(
                HttpUtil.isTransferEncodingChunked(request)
                        ? RequestBody.UNKNOWN_LENGTH
                        : HttpUtil.getContentLength(request, 0L),
                compression);
    }

    private void writeReply(RestReply reply) {
        ByteBuf output = client.channel.alloc().ioBuffer(reply.head.length + reply.body.length + 64);
        output.writeBytes(reply.head).writeBytes(encodeLastHeaders("", reply.body.length));
        sendReply(headOnly ? output : output.writeBytes(reply.body));
    }

    private byte[] encodeLastHeaders(String firstHeader, int bodyBytes) {
        // A client that is refused instead of getting 100 Continue may or may not send its body.
        keepAlive &= !client.isRetired() && !(continueAwaited && receiving);
        String connectionHeader = !keepAlive ? "Connection: close\r\n" : http10 ? "Connection: keep-alive\r\n" : "";
        return (firstHeader + connectionHeader + "Content-Length: " + bodyBytes + "\r\n\r\n").getBytes(US_ASCII);
    }

    private void sendReply(ByteBuf output) {
        replyStarted = true;
        metadataPending = false;
        if (prefixSent) {
            prefixSent = false;
            output.skipBytes(REPLY_PREFIX.length);
        }
        if (inputClosed) {
            // Netty 4.2.21 can wait for room in such a socket only if it writes directly after a new registration.
            Channel channel = client.channel;
            channel.deregister()
                    .addListener(deregistered -> channel.eventLoop()
                            .register(channel)
                            .addListener(
                                    registered -> channel.writeAndFlush(output).addListener(replyListener)));
        } else if (output.readableBytes() <= WRITE_BYTES || !client.channel.isActive()) {
            client.channel.writeAndFlush(output).addListener(replyListener);
        } else {
            client.channel
                    .writeAndFlush(output.readRetainedSlice(WRITE_BYTES))
                    .addListener(written -> client.getLoop().loop.schedule(0, () -> sendReply(output)));
        }
    }

    /** If the body is still arriving, it is discarded first, so that the client can read an early refusal. */
    private void finishReply(ChannelFuture written) {
        closeCalls();
        replyPending = false;
        if (!written.isSuccess() || (!keepAlive && !receiving)) {
            client.channel.close();
        } else if (!keepAlive) {
            ((DuplexChannel) client.channel).shutdownOutput();
        } else if (actualReadableBytes() > 0 || inputClosed) {
            if (!decoding) {
                client.execute(this::readPipelinedRequest);
            }
        } else if (!decoding) {
            client.moveIfNeeded();
        }
    }

    private void readPipelinedRequest() {
        client.setBlocked(false);
        client.channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
        if (inputClosed) {
            continueAfterInput();
        }
    }

    @Override
    public void closeCalls() {
        if (call != null) {
            call.close();
            call = null;
        }
    }

    /** The next reply has {@code Connection: close}. */
    @Override
    public void retireConnection() {}

    @Override
    public void failCalls() {
        if (call != null) {
            call.failForShutdown();
        }
    }

    @Override
    public boolean hasPendingWrites() {
        return replyStarted && replyPending;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        closeCalls();
        super.channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause.getCause() instanceof IOException) {
            LOG.debug("closing a REST connection", cause);
        } else {
            LOG.error("closing a REST connection", cause);
        }
        context.close();
    }

    @Override
    public void checkTimeouts(long nowNanos) {
        if (call != null) {
            call.checkTimeout(nowNanos);
        }
        long timeoutNanos = state.getIdleTimeoutNanos(false);
        if (receiving || replyPending || actualReadableBytes() > 0) {
            timeoutNanos = Math.min(timeoutNanos, state.tuning.transferTimeoutNanos());
        }
        if (active || call != null) {
            active = false;
            lastActiveNanos = nowNanos;
        } else if (nowNanos - lastActiveNanos > timeoutNanos) {
            client.channel.close();
        }
    }

    private final class RestCall extends FrontendCall {
        private final JsonCodec codec;

        RestCall(JsonCodec codec, RequestHeaders headers) {
            super(client, codec, headers);
            this.codec = codec;
        }

        @Override
        void allowBody(boolean critical) {
            if (continueAwaited) {
                continueAwaited = false;
                client.channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
            }
        }

        @Override
        int getReplyPrefixBytes() {
            return RESULT_HEAD_BYTES;
        }

        @Override
        void writeResult(ByteBuf reply) {
            boolean binary = codec.getResultJsonBytes() != JsonCodec.WHOLE_BODY;
            byte[] head = (binary ? RestReply.BINARY_RESULT : RestReply.JSON_RESULT).head;
            byte[] lastHeaders = encodeLastHeaders(
                    binary ? RestApi.JSON_LENGTH_HEADER + ": " + codec.getResultJsonBytes() + "\r\n" : "",
                    reply.writerIndex() - RESULT_HEAD_BYTES);
            int startIndex = RESULT_HEAD_BYTES - lastHeaders.length - head.length;
            sendReply(reply.setBytes(startIndex, head)
                    .setBytes(startIndex + head.length, lastHeaders)
                    .readerIndex(startIndex));
        }

        @Override
        void writeFailure(Failure failure, RequestTrace trace) {
            writeReply(client.getLoop().restReplies.encodeFailure(failure, trace));
        }

        @Override
        void abortReply() {
            client.channel.close();
        }
    }
}
