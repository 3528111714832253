package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.http.HttpHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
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
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection of the REST port. It handles one request at a time: pipelined bytes stay undecoded, and stop
 * further reads, until the previous reply has been written.
 */
final class RestConnection extends HttpRequestDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(RestConnection.class);
    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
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
    private boolean active;
    private long lastActiveNanos;

    RestConnection(FrontendState state, HttpHandler endpoints, Channel channel) {
        HeaderCountLimit limit = new HeaderCountLimit();
        HttpHeadersFactory headers = DefaultHttpHeadersFactory.headersFactory().withNameValidator(limit);
        super(new HttpDecoderConfig()
                .setMaxChunkSize(Integer.MAX_VALUE)
                .setMaxInitialLineLength(2048)
                .setHeadersFactory(headers)
                .setTrailersFactory(headers));
        headerLimit = limit;
        this.state = state;
        api = new RestApi(state, endpoints, channel);
        client = new ClientConnection(state, channel, this::checkTimeouts, () -> {});
        lastActiveNanos = state.loop.getNanos();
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
        state.invalidRequestCount++;
        Failure failure = Failure.createInvalid(
                cause instanceof TooLongFrameException ? Reason.TOO_LARGE : Reason.BAD_REQUEST,
                "malformed HTTP request: " + cause.getMessage());
        if (!replyPending) {
            client.channel.close();
        } else if (call != null) {
            call.refuse(failure);
        } else if (!replyStarted) {
            writeFailure(failure);
        }
    }

    private void startRequest(HttpRequest request) {
        boolean awaitsContinue = HttpUtil.is100ContinueExpected(request);
        // A client that is refused instead of getting 100 Continue may or may not send its body.
        boolean requestedKeepAlive = keepAlive;
        keepAlive &= !awaitsContinue;
        try {
            startCall(request);
        } catch (InvalidInputException e) {
            writeFailure(state.recordInvalidRequest(e));
        }
        if (awaitsContinue && !replyStarted) {
            keepAlive = requestedKeepAlive;
            client.channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
        }
    }

    private void startCall(HttpRequest request) {
        HttpHeaders headers = request.headers();
        CharSequence authorization = state.clientKeys.selectHeader(headers.get(HttpHeaderNames.AUTHORIZATION));
        JsonCodec codec = api.createCodec(request.method(), request.uri(), headers.get(RestApi.JSON_LENGTH_NAME));
        if (codec == null) {
            replyStarted = true;
            api.answerRequest(request.method(), request.uri(), authorization, this::writeReply);
            return;
        }
        Compression compression = Compression.parseName(headers.get(HttpHeaderNames.CONTENT_ENCODING));
        RestCall started = new RestCall(codec, authorization);
        call = started;
        started.startBody(
                HttpUtil.isTransferEncodingChunked(request)
                        ? RequestBody.UNKNOWN_LENGTH
                        : HttpUtil.getContentLength(request, 0L),
                compression);
    }

    private void writeFailure(Failure failure) {
        writeReply(state.restReplies.encodeFailure(failure));
    }

    private void writeReply(RestReply reply) {
        ByteBuf output = client.channel.alloc().ioBuffer(reply.head.length + reply.body.length + 64);
        output.writeBytes(reply.head).writeBytes(encodeLastHeaders("", reply.body.length));
        sendReply(headOnly ? output : output.writeBytes(reply.body));
    }

    private byte[] encodeLastHeaders(String firstHeader, int bodyBytes) {
        keepAlive &= !state.draining;
        String connectionHeader = !keepAlive ? "Connection: close\r\n" : http10 ? "Connection: keep-alive\r\n" : "";
        return (firstHeader + connectionHeader + "Content-Length: " + bodyBytes + "\r\n\r\n").getBytes(US_ASCII);
    }

    private void sendReply(ByteBuf output) {
        replyStarted = true;
        if (output.readableBytes() <= WRITE_BYTES || !client.channel.isActive()) {
            client.channel.writeAndFlush(output).addListener(replyListener);
        } else {
            client.channel
                    .writeAndFlush(output.readRetainedSlice(WRITE_BYTES))
                    .addListener(written -> state.loop.schedule(0, () -> sendReply(output)));
        }
    }

    /** If the body is still arriving, it is discarded first, so that the client can read an early refusal. */
    private void finishReply(ChannelFuture written) {
        closeCall();
        replyPending = false;
        if (!written.isSuccess() || (!keepAlive && !receiving)) {
            client.channel.close();
        } else if (!keepAlive) {
            ((DuplexChannel) client.channel).shutdownOutput();
        } else if (!decoding && actualReadableBytes() > 0) {
            state.loop.execute(() -> {
                client.setBlocked(false);
                client.channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
            });
        }
    }

    private void closeCall() {
        if (call != null) {
            call.close();
            call = null;
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        closeCall();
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

    private void checkTimeouts(long nowNanos) {
        if (call != null) {
            call.checkTimeout(nowNanos);
        }
        long timeoutNanos = state.getIdleTimeoutNanos(false);
        if (receiving || replyPending || actualReadableBytes() > 0) {
            timeoutNanos = Math.min(timeoutNanos, state.getTransferTimeoutNanos(false));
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

        RestCall(JsonCodec codec, @Nullable CharSequence authorization) {
            super(client, codec, authorization, Long.MAX_VALUE);
            this.codec = codec;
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
        void writeFailure(Failure failure) {
            RestConnection.this.writeFailure(failure);
        }

        @Override
        void abortReply() {
            client.channel.close();
        }
    }
}
