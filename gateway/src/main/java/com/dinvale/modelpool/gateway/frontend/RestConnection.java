package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.http.HalfCloseHandler;
import com.dinvale.modelpool.transport.http.HeaderCountLimit;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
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
final class RestConnection extends HttpRequestDecoder implements ClientConnection.Protocol {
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
    private final HalfCloseHandler halfClose;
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

    private boolean metadataPending;
    private boolean active;
    private long lastActiveNanos;

    static void install(AcceptedConnection accepted, HttpHandler endpoints) {
        RestConnection connection = new RestConnection(accepted, endpoints);
        accepted.channel().pipeline().addLast(connection.halfClose, connection);
    }

    private RestConnection(AcceptedConnection accepted, HttpHandler endpoints) {
        HeaderCountLimit limit = new HeaderCountLimit();
        super(limit.createDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE));
        headerLimit = limit;
        client = new ClientConnection(accepted, this, false);
        state = client.state;
        api = new RestApi(client, endpoints);
        lastActiveNanos = client.getNanos();
        halfClose = new HalfCloseHandler(client.channel, client);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws Exception {
        if (client.isClosing()) {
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
            readPipelinedRequest();
        }
    }

    private void continueAfterInput() {
        if (receiving) {
            client.channel.close();
        } else if (!replyPending) {
            client.closeAfterDelivery();
        } else if (!replyStarted) {
            halfClose.probeClient();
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
                client.closeAfterDelivery();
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
            client.closeAfterDelivery();
        } else if (call != null) {
            call.refuse(failure);
        } else if (!replyStarted && !metadataPending) {
            writeReply(RestReplies.encodeFailure(failure, HeaderCountLimit.selectStatus(cause), List.of()));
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
        if (reply.chunks != null) {
            startStreamedReply(reply, reply.chunks);
            return;
        }
        ByteBuf output = client.channel.alloc().ioBuffer(reply.head.length + reply.body.length + 64);
        output.writeBytes(reply.head).writeBytes(encodeLastHeaders("", reply.body.length));
        sendReply(headOnly ? output : output.writeBytes(reply.body));
    }

    /** HTTP/1.0 has no chunked encoding, so its body ends with the connection. */
    private void startStreamedReply(RestReply reply, StreamedResponse.ChunkSource chunks) {
        keepAlive &= !http10;
        String lastHeaders = selectConnectionHeader() + (http10 ? "\r\n" : "Transfer-Encoding: chunked\r\n\r\n");
        ByteBuf head = Unpooled.wrappedBuffer(reply.head, lastHeaders.getBytes(US_ASCII));
        if (headOnly) {
            sendReply(head);
            return;
        }
        replyStarted = true;
        client.channel.write(head);
        sendChunk(reply.body, chunks);
    }

    private void sendChunk(byte[] chunk, StreamedResponse.ChunkSource chunks) {
        active = true;
        ByteBuf output = http10
                ? Unpooled.wrappedBuffer(chunk)
                : Unpooled.wrappedBuffer(
                        (Integer.toHexString(chunk.length) + "\r\n").getBytes(US_ASCII),
                        chunk,
                        "\r\n".getBytes(US_ASCII));
        if (chunk.length == 0 || !client.channel.isActive()) {
            sendReply(output);
            return;
        }
        client.channel.writeAndFlush(output).addListener(written -> requestChunk(chunks));
    }

    private void requestChunk(StreamedResponse.ChunkSource chunks) {
        chunks.readChunk()
                .thenAcceptAsync(chunk -> sendChunk(chunk, chunks), client)
                .exceptionally(error -> {
                    client.channel.pipeline().fireExceptionCaught(error);
                    return null;
                });
    }

    private byte[] encodeLastHeaders(String firstHeader, int bodyBytes) {
        return (firstHeader + selectConnectionHeader() + "Content-Length: " + bodyBytes + "\r\n\r\n")
                .getBytes(US_ASCII);
    }

    private String selectConnectionHeader() {
        boolean hasPipelinedRequest = !receiving && actualReadableBytes() > 0;
        // A client that is refused instead of getting 100 Continue may or may not send its body.
        keepAlive &= (!client.isRetired() || hasPipelinedRequest) && !(continueAwaited && receiving);
        return !keepAlive ? "Connection: close\r\n" : http10 ? "Connection: keep-alive\r\n" : "";
    }

    private void sendReply(ByteBuf output) {
        replyStarted = true;
        metadataPending = false;
        if (output.readableBytes() <= WRITE_BYTES || !client.channel.isActive()) {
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
        if (!written.isSuccess()) {
            client.channel.close();
        } else if (!keepAlive && !receiving) {
            client.closeAfterDelivery();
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
        // The TLS handler would not pass an empty buffer on.
        ChannelHandlerContext previous = client.channel.pipeline().context(halfClose);
        if (previous != null) {
            previous.fireChannelRead(Unpooled.EMPTY_BUFFER);
        }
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
    public void closeIfIdle() {
        if (!replyPending && !receiving && actualReadableBytes() == 0) {
            client.closeAfterDelivery();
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
