package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.transport.http.HalfCloseHandler;
import com.dinvale.modelpool.transport.http.HeaderCountLimit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.HttpConversionUtil;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection of the REST port. Like a gateway it handles one request at a time: pipelined bytes stay
 * undecoded, and stop further reads, until the previous reply has been written.
 */
final class Http1CallerConnection extends HttpRequestDecoder implements CallerConnection {
    private static final Logger LOG = LoggerFactory.getLogger(Http1CallerConnection.class);
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/]*");

    private final CallerChannel caller;
    private final HeaderCountLimit headerLimit;
    private final HalfCloseHandler halfClose;
    private final List<Object> parts = new ArrayList<>(2);
    /** Set until the reply is written and the body is read. */
    private @Nullable Request current;

    private boolean receiving;
    private boolean decoding;
    private boolean draining;
    private boolean inputEnded;

    private Http1CallerConnection(CallerChannel caller, HeaderCountLimit headerLimit) {
        super(headerLimit.createDecoderConfig().setMaxChunkSize(64 << 10));
        this.caller = caller;
        this.headerLimit = headerLimit;
        halfClose = new HalfCloseHandler(caller.channel, caller);
    }

    static CallerConnection install(CallerChannel caller) {
        Http1CallerConnection connection = new Http1CallerConnection(caller, new HeaderCountLimit());
        caller.channel.pipeline().addLast(connection.halfClose, new HttpResponseEncoder(), connection);
        return connection;
    }

    @Override
    public CallerChannel getCaller() {
        return caller;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws Exception {
        if (caller.lingeringClose.isStarted() || !caller.channel.isOpen()) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (current != null && !receiving) {
            setReading(false);
            return;
        }
        decoding = true;
        try {
            super.decode(context, input, parts);
            parts.forEach(part -> readPart((HttpObject) part));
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
    }

    private void setReading(boolean reading) {
        // Netty closes a channel that is asked to read after the end of its input.
        if (!inputEnded) {
            caller.channel.config().setAutoRead(reading);
        }
    }

    private void readPart(HttpObject part) {
        Throwable malformed = part.decoderResult().cause();
        if (part instanceof HttpRequest head) {
            startRequest(head);
        }
        Request request = current;
        if (request == null || !receiving) {
            return;
        }
        if (malformed != null) {
            request.keepAlive = false;
            receiving = false;
            request.refuse(
                    malformed instanceof TooLongFrameException ? Reason.TOO_LARGE : Reason.BAD_REQUEST,
                    HeaderCountLimit.selectStatus(malformed),
                    "malformed HTTP request: " + malformed.getMessage());
        } else if (part instanceof HttpContent content) {
            receiving = !(content instanceof LastHttpContent);
            request.appendBody(content.content(), !receiving);
        }
        finishRequest();
    }

    private void startRequest(HttpRequest head) {
        Request request = new Request(head);
        current = request;
        receiving = true;
        Http2Headers headers = new DefaultHttp2Headers(false)
                .method(head.method().asciiName())
                .path(
                        head.uri().startsWith("/")
                                ? head.uri()
                                : SCHEME_AND_HOST.matcher(head.uri()).replaceFirst(""));
        HttpConversionUtil.toHttp2Headers(head.headers(), headers);
        boolean awaitsContinue = HttpUtil.is100ContinueExpected(head);
        // A caller that is refused instead of getting 100 Continue may or may not send its body.
        boolean keepAlive = request.keepAlive;
        request.keepAlive &= !awaitsContinue;
        request.startCall(headers);
        if (awaitsContinue && request.hasCall()) {
            request.keepAlive = keepAlive;
            caller.channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** A request ends only once its body is read, so that the caller can read an early refusal. */
    private void finishRequest() {
        Request request = current;
        if (request == null || !request.written || receiving) {
            return;
        }
        closeRequests();
        headerLimit.reset();
        if (!request.keepAlive) {
            caller.lingeringClose.startClose();
            setReading(true);
        } else if (!decoding && (actualReadableBytes() > 0 || inputEnded)) {
            caller.executeLater(this::readPipelinedRequest);
        }
    }

    private void readPipelinedRequest() {
        setReading(true);
        ChannelHandlerContext previous = caller.channel.pipeline().context(halfClose);
        if (previous != null) {
            previous.fireChannelRead(Unpooled.EMPTY_BUFFER);
        }
        Request request = current;
        if (inputEnded && request == null) {
            caller.lingeringClose.startClose();
        } else if (inputEnded && request != null && receiving) {
            receiving = false;
            request.keepAlive = false;
            request.refuse(Reason.BAD_REQUEST, 400, "the connection ended before the body was complete");
            finishRequest();
        } else if (inputEnded && request != null && request.hasCall()) {
            halfClose.probeClient();
        }
    }

    /** A caller may close its side after the request, and still read the reply. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            caller.executeLater(this::readPipelinedRequest);
        }
    }

    @Override
    public void closeRequests() {
        if (current != null) {
            current.close();
            current = null;
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing a REST connection", cause);
        context.close();
    }

    @Override
    public void checkTimeouts(long nowNanos) {
        if (current != null) {
            current.checkTimeout(nowNanos);
        }
    }

    @Override
    public void startDrain() {
        draining = true;
    }

    @Override
    public void closeIfIdle() {
        if (current != null && receiving) {
            current.refuseForShutdown();
        } else if (current == null && actualReadableBytes() == 0) {
            caller.lingeringClose.startClose();
        }
    }

    private final class Request extends OpenRequest {
        private final HttpVersion version;
        private final boolean headOnly;
        boolean keepAlive;
        boolean written;

        Request(HttpRequest head) {
            super(Http1CallerConnection.this.caller);
            version = head.protocolVersion();
            headOnly = head.method().equals(HttpMethod.HEAD);
            keepAlive = HttpUtil.isKeepAlive(head);
        }

        @Override
        void writeReply(GatewayResponse reply) {
            keepAlive &= !draining || (!receiving && actualReadableBytes() > 0);
            int bodyBytes = reply.body().readableBytes();
            FullHttpResponse converted = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.parseLine(reply.headers().status()),
                    reply.body().skipBytes(headOnly ? bodyBytes : 0));
            reply.headers().forEach(header -> {
                if (header.getKey().charAt(0) != ':') {
                    converted.headers().add(header.getKey(), header.getValue());
                }
            });
            converted.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, bodyBytes);
            HttpUtil.setKeepAlive(converted.headers(), version, keepAlive);
            ChannelFuture write = caller.channel.writeAndFlush(converted);
            trackWrite(write);
            write.addListener(done -> {
                written = true;
                keepAlive &= done.isSuccess();
                finishRequest();
            });
        }

        @Override
        void abort() {
            caller.channel.close();
        }
    }
}
