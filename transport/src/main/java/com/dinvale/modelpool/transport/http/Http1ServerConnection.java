package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.transport.ArrivalTimes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection of a server. It handles one request at a time: pipelined bytes stay undecoded, and stop
 * further reads, until the previous reply has been written. If they do not fit, that reply is the last.
 */
public final class Http1ServerConnection extends HttpRequestDecoder implements ServerConnection {
    /** The limit on the request line of the inference protocol. */
    public static final int MAX_LINE_BYTES = 2048;

    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);

    /** A body up to this size is copied behind its head, so that both are one write and one TLS record. */
    private static final int MAX_COPIED_BYTES = 15 << 10;

    /** A large reply is written, and encrypted, in parts of this size, one per loop iteration. */
    private static final int WRITE_BYTES = 256 << 10;

    /** How far a read may reach beyond the current request of a client that pipelines. */
    private static final int READ_AHEAD_BYTES = UndecodedInput.GUARANTEED_BYTES / 2;

    private final Channel channel;
    private final HttpService service;
    private final HeaderCountLimit headerLimit;
    private final HalfCloseHandler halfClose;
    private final LingeringClose lingeringClose;
    private final Http1HeadEncoder headEncoder = new Http1HeadEncoder();
    private final UndecodedInput undecoded = new UndecodedInput();
    private final List<Object> parts = new ArrayList<>(2);

    /** Set until the body is read and the reply is written. */
    private @Nullable Exchange current;

    private boolean decoding;
    private boolean pipelining;
    private boolean inputDiscarded;
    private boolean inputEnded;
    private boolean retired;

    /** Whether a request or a chunk of a reply has started since the last check of the timeouts. */
    private boolean active;

    private long lastActiveNanos = System.nanoTime();

    public Http1ServerConnection(Channel channel, HttpService service, int maxLineBytes) {
        HeaderCountLimit limit = new HeaderCountLimit();
        super(limit.createDecoderConfig().setMaxInitialLineLength(maxLineBytes).setMaxChunkSize(64 << 10));
        headerLimit = limit;
        this.channel = channel;
        this.service = service;
        halfClose = new HalfCloseHandler(channel, service);
        lingeringClose = new LingeringClose(channel);
    }

    @Override
    public void install() {
        channel.pipeline().addLast(halfClose, this);
        ArrivalTimes.setReadLimit(channel, this::getMaxReadBytes);
    }

    /** Leaves pipelined requests in the socket, where they take no memory of this process. */
    private int getMaxReadBytes() {
        if (!undecoded.isEmpty() || inputDiscarded || isClosing()) {
            // The bytes are discarded, or the client has closed, after which Netty reads them all anyway.
            return Integer.MAX_VALUE;
        }
        Exchange exchange = current;
        if (exchange == null) {
            return pipelining ? READ_AHEAD_BYTES : Integer.MAX_VALUE;
        }
        return Math.clamp(canDecode() ? exchange.remainingBodyBytes : 0, 0, Integer.MAX_VALUE / 2) + READ_AHEAD_BYTES;
    }

    private boolean canDecode() {
        return current == null || (current.receiving && !current.paused);
    }

    private boolean hasUndecodedInput() {
        return !undecoded.isEmpty() || actualReadableBytes() > 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        if (undecoded.isEmpty()) {
            super.channelRead(context, message);
            return;
        }
        ByteBuf input = (ByteBuf) message;
        try {
            if (!undecoded.tryAppend(input)) {
                discardInput();
            }
        } finally {
            input.release();
        }
        while (!undecoded.isEmpty() && canDecode()) {
            super.channelRead(context, undecoded.takeChunk());
        }
        undecoded.shrinkReservation();
    }

    /** Ends the connection after the current reply. HTTP lets a client repeat the pipelined requests, none of which has started. */
    private void discardInput() {
        inputDiscarded = true;
        undecoded.clear();
        if (current == null) {
            closeAfterDelivery();
        } else if (current.receiving) {
            channel.close();
        } else {
            current.keepAlive = false;
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws Exception {
        if (isClosing() || inputDiscarded) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (!canDecode()) {
            pipelining = true;
            service.setBlocked(true);
            if (!undecoded.tryPrepend(input)) {
                input.skipBytes(input.readableBytes());
                discardInput();
            }
            return;
        }
        decoding = true;
        try {
            super.decode(context, input, parts);
            for (int index = 0; index < parts.size(); index++) {
                readPart((HttpObject) parts.get(index));
            }
        } finally {
            decoding = false;
            for (int index = 0; index < parts.size(); index++) {
                ReferenceCountUtil.release(parts.get(index));
            }
            parts.clear();
        }
    }

    @Override
    protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {}

    /** Unlike the inherited method, never requests another read. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        service.onReadComplete();
    }

    /** The inherited method would discard pipelined requests when the input ends. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            service.scheduleRead(this::readBufferedInput);
        }
    }

    private void readPart(HttpObject part) {
        Throwable error = part.decoderResult().cause();
        if (part instanceof HttpRequest request) {
            active = true;
            current = new Exchange(request);
            if (error == null) {
                service.startRequest(current, new HttpHead.Http1(request));
            }
        }
        Exchange exchange = current;
        if (exchange == null || !exchange.receiving) {
            return;
        }
        if (error != null) {
            refuseMalformed(
                    exchange,
                    HeaderCountLimit.selectStatus(error),
                    Failure.createInvalid(
                            error instanceof TooLongFrameException ? Reason.TOO_LARGE : Reason.BAD_REQUEST,
                            "malformed HTTP request: " + error.getMessage()));
        } else if (part instanceof HttpContent content) {
            exchange.receiving = !(content instanceof LastHttpContent);
            exchange.remainingBodyBytes -= content.content().readableBytes();
            if (exchange.listener != null) {
                exchange.listener.readBody(content.content(), !exchange.receiving);
            } else if (content.content().isReadable()) {
                service.onDataDiscarded();
            }
            finishExchange(exchange);
        }
    }

    private void refuseMalformed(Exchange exchange, int status, Failure failure) {
        exchange.keepAlive = false;
        exchange.receiving = false;
        if (exchange.replyStarted) {
            finishExchange(exchange);
        } else if (exchange.listener != null) {
            exchange.listener.refuseBody(failure);
        } else {
            service.refuseMalformed(exchange, status, failure);
        }
    }

    /** An exchange ends only once its body is read, so that the client can read an early refusal. */
    private void finishExchange(Exchange exchange) {
        if (!exchange.written || exchange.receiving || !exchange.equals(current)) {
            return;
        }
        current = null;
        headerLimit.reset();
        if (!exchange.keepAlive) {
            closeAfterDelivery();
        } else if (!decoding && (hasUndecodedInput() || inputEnded)) {
            service.scheduleRead(this::readBufferedInput);
        } else if (!decoding) {
            service.onWritten();
        }
    }

    private void readBufferedInput() {
        // The TLS handler would not pass an empty buffer on.
        ChannelHandlerContext previous = channel.pipeline().context(halfClose);
        if (previous != null) {
            previous.fireChannelRead(Unpooled.EMPTY_BUFFER);
        }
        service.setBlocked(!undecoded.isEmpty() && !isClosing());
        service.onReadComplete();
        Exchange exchange = current;
        if (!inputEnded || (exchange != null && exchange.paused)) {
            return;
        }
        if (exchange == null) {
            closeAfterDelivery();
        } else if (exchange.receiving) {
            if (!exchange.replyStarted) {
                // The client may have closed its socket to cancel the request.
                exchange.closeListener();
            }
            refuseMalformed(
                    exchange,
                    400,
                    Failure.createInvalid(Reason.BAD_REQUEST, "the connection ended before the body was complete"));
        } else if (!exchange.replyStarted) {
            halfClose.probeClient();
        }
    }

    private void closeAfterDelivery() {
        lingeringClose.startClose();
        service.setBlocked(false);
    }

    @Override
    public void checkTimeouts(long nowNanos, long idleTimeoutNanos, long transferTimeoutNanos) {
        if (current != null && current.listener != null) {
            active = true;
            current.listener.checkTimeout(nowNanos);
        }
        boolean idle = current == null && !hasUndecodedInput();
        if (active) {
            active = false;
            lastActiveNanos = nowNanos;
        } else if (nowNanos - lastActiveNanos
                        > (idle ? idleTimeoutNanos : Math.min(idleTimeoutNanos, transferTimeoutNanos))
                && !ArrivalTimes.isReadDue(channel)) {
            channel.close();
        }
    }

    @Override
    public void restartIdleTimeout() {
        active = true;
    }

    /** The next reply has {@code Connection: close}. */
    @Override
    public void retireConnection(boolean serverExits) {
        retired = true;
    }

    @Override
    public void closeForShutdown() {
        if (current != null && current.listener != null) {
            current.listener.failForShutdown();
        } else if (current == null && !hasUndecodedInput()) {
            closeAfterDelivery();
        }
    }

    @Override
    public boolean isClosing() {
        return lingeringClose.isStarted() || !channel.isOpen();
    }

    @Override
    public boolean hasPendingWrites() {
        return (current != null && current.replyStarted && !current.written) || HttpChannels.hasUnwrittenBytes(channel);
    }

    @Override
    public void closeRequests() {
        undecoded.clear();
        if (current != null) {
            current.closeListener();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        closeRequests();
        super.channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HttpChannels.closeAfterError(context, cause);
    }

    /** One request of the connection. Only its first reply is written. */
    public final class Exchange implements ServerExchange, ChannelFutureListener {
        private final boolean http10;
        private final boolean headOnly;
        private @Nullable RequestListener listener;
        private long remainingBodyBytes;
        private boolean keepAlive;
        private boolean continueAwaited;
        private boolean receiving = true;
        private boolean paused;
        private boolean replyStarted;
        private boolean written;

        private Exchange(HttpRequest request) {
            keepAlive = HttpUtil.isKeepAlive(request);
            http10 = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
            headOnly = request.method().equals(HttpMethod.HEAD);
            continueAwaited = HttpUtil.is100ContinueExpected(request);
            remainingBodyBytes =
                    request.decoderResult().isSuccess() ? HttpUtil.getContentLength(request, Long.MAX_VALUE) : 0;
        }

        @Override
        public void setListener(RequestListener listener) {
            this.listener = listener;
        }

        private void closeListener() {
            RequestListener closing = listener;
            listener = null;
            if (closing != null) {
                closing.close();
            }
        }

        /** Leaves the body unread until {@link #allowBody} or the reply. An empty body may still end meanwhile. */
        void pauseBody() {
            paused = true;
        }

        private void resumeBody() {
            if (paused) {
                paused = false;
                service.execute(Http1ServerConnection.this::readBufferedInput);
            }
        }

        @Override
        public void allowBody(boolean critical) {
            if (continueAwaited && !replyStarted) {
                continueAwaited = false;
                channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
            }
            resumeBody();
        }

        /** Returns false if the exchange has a reply already. */
        private boolean startReply() {
            if (replyStarted) {
                return false;
            }
            replyStarted = true;
            boolean hasPipelinedRequest = !receiving && hasUndecodedInput();
            // A client that is refused instead of getting 100 Continue may or may not send its body.
            keepAlive &= (!retired || hasPipelinedRequest) && !(continueAwaited && receiving);
            resumeBody();
            return true;
        }

        private ByteBuf encodeHead(Http2Headers headers, String lengthHeader, int spareBytes) {
            byte[] head = headEncoder.encodeHead(headers);
            String connectionHeader = !keepAlive ? "Connection: close\r\n" : http10 ? "Connection: keep-alive\r\n" : "";
            byte[] lastHeaders = (connectionHeader + lengthHeader + "\r\n").getBytes(US_ASCII);
            return channel.alloc()
                    .ioBuffer(head.length + lastHeaders.length + spareBytes)
                    .writeBytes(head)
                    .writeBytes(lastHeaders);
        }

        @Override
        public void writeReply(Http2Headers headers, ByteBuf body, @Nullable Http2Headers trailers) {
            if (!startReply()) {
                body.release();
                return;
            }
            int sentBytes = headOnly ? 0 : body.readableBytes();
            int copiedBytes = sentBytes <= MAX_COPIED_BYTES ? sentBytes : 0;
            ByteBuf start = encodeHead(headers, "Content-Length: " + body.readableBytes() + "\r\n", copiedBytes);
            if (copiedBytes == sentBytes) {
                start.writeBytes(body, copiedBytes);
                body.release();
                writeRest(start);
            } else {
                channel.write(start);
                writeRest(body);
            }
        }

        private void writeRest(ByteBuf output) {
            if (output.readableBytes() <= WRITE_BYTES || !channel.isActive()) {
                channel.writeAndFlush(output, channel.newPromise().addListener(this));
            } else {
                channel.writeAndFlush(output.readRetainedSlice(WRITE_BYTES))
                        .addListener(
                                done -> channel.eventLoop().schedule(() -> writeRest(output), 0, TimeUnit.SECONDS));
            }
        }

        /** Writes a reply whose chunks are read on demand. HTTP/1.0 has no chunked encoding, so it ends the connection. */
        public void writeStreamedReply(Http2Headers headers, byte[] firstChunk, StreamedResponse.ChunkSource chunks) {
            keepAlive &= !http10;
            if (startReply()) {
                ByteBuf head = encodeHead(headers, http10 ? "" : "Transfer-Encoding: chunked\r\n", 0);
                if (headOnly) {
                    writeRest(head);
                } else {
                    channel.write(head);
                    writeChunk(firstChunk, chunks);
                }
            }
        }

        private void writeChunk(byte[] chunk, StreamedResponse.ChunkSource chunks) {
            active = true;
            ByteBuf output = http10
                    ? Unpooled.wrappedBuffer(chunk)
                    : Unpooled.wrappedBuffer(
                            (Integer.toHexString(chunk.length) + "\r\n").getBytes(US_ASCII),
                            chunk,
                            "\r\n".getBytes(US_ASCII));
            if (chunk.length == 0 || !channel.isActive()) {
                writeRest(output);
                return;
            }
            channel.writeAndFlush(output)
                    .addListener(done -> chunks.readChunk()
                            .thenAcceptAsync(next -> writeChunk(next, chunks), service)
                            .exceptionally(error -> {
                                channel.pipeline().fireExceptionCaught(error);
                                return null;
                            }));
        }

        /** The reply has been written. */
        @Override
        public void operationComplete(ChannelFuture write) {
            written = true;
            closeListener();
            if (!write.isSuccess()) {
                channel.close();
            } else if (receiving && !keepAlive) {
                ((DuplexChannel) channel).shutdownOutput();
            } else {
                finishExchange(this);
            }
        }

        @Override
        public void abort() {
            channel.close();
        }
    }
}
