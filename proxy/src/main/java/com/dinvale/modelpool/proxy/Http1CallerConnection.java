package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.HttpConversionUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP/1.1 connection of the REST port. Pipelined requests are relayed at once, and answered in order. */
final class Http1CallerConnection extends SimpleChannelInboundHandler<HttpObject> implements CallerConnection {
    private static final Logger LOG = LoggerFactory.getLogger(Http1CallerConnection.class);
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/]*");

    private final CallerChannel caller;
    /** In order of arrival, until the reply is written and the body is read. */
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    private @Nullable Request receiving;
    private boolean draining;
    private boolean inputEnded;

    private Http1CallerConnection(CallerChannel caller) {
        this.caller = caller;
    }

    static CallerConnection install(CallerChannel caller) {
        Http1CallerConnection connection = new Http1CallerConnection(caller);
        caller.channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        caller.channel
                .pipeline()
                .addLast(new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(64 << 10)), connection);
        return connection;
    }

    @Override
    public CallerChannel getCaller() {
        return caller;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpRequest head) {
            startRequest(head);
        }
        Request request = receiving;
        if (request == null) {
            return;
        }
        Throwable malformed = part.decoderResult().cause();
        if (malformed != null) {
            request.keepAlive = false;
            receiving = null;
            request.refuse(
                    malformed instanceof TooLongFrameException ? Reason.TOO_LARGE : Reason.BAD_REQUEST,
                    "malformed HTTP request: " + malformed.getMessage());
        } else if (part instanceof HttpContent content) {
            receiving = content instanceof LastHttpContent ? null : request;
            request.appendBody(content.content(), receiving == null);
        }
        advanceRequests();
    }

    private void startRequest(HttpRequest head) {
        Request request = new Request(head);
        requests.add(request);
        receiving = request;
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
        if (awaitsContinue && request.hasCall() && requests.size() == 1) {
            request.keepAlive = keepAlive;
            caller.channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** Writes the first request's reply. It ends only once its body is read, so that an early refusal is not reset. */
    private void advanceRequests() {
        Request first = requests.peek();
        if (first != null && first.response != null) {
            first.sendResponse(first.response);
        } else if (first != null && first.written && !first.equals(receiving)) {
            requests.remove().close();
            if (first.keepAlive) {
                advanceRequests();
            } else {
                caller.channel.close();
            }
        } else if (first == null && inputEnded) {
            caller.channel.close();
        }
    }

    /** A caller may close its side after the request, and still read the reply. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            Request incomplete = receiving;
            receiving = null;
            if (incomplete != null) {
                incomplete.refuse(Reason.BAD_REQUEST, "the connection ended before the body was complete");
            }
            advanceRequests();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        for (Request request = requests.poll(); request != null; request = requests.poll()) {
            request.close();
            if (request.response != null) {
                request.response.body().release();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing a REST connection", cause);
        context.close();
    }

    @Override
    public void checkTimeouts(long nowNanos) {
        List.copyOf(requests).forEach(request -> request.checkTimeout(nowNanos));
    }

    @Override
    public void startDrain() {
        draining = true;
    }

    private final class Request extends OpenRequest {
        private final HttpVersion version;
        boolean keepAlive;
        boolean written;

        /** Set while the reply waits for its turn. */
        @Nullable
        GatewayResponse response;

        Request(HttpRequest head) {
            super(Http1CallerConnection.this.caller);
            version = head.protocolVersion();
            keepAlive = HttpUtil.isKeepAlive(head);
        }

        @Override
        void writeReply(GatewayResponse reply) {
            response = reply;
            advanceRequests();
        }

        void sendResponse(GatewayResponse reply) {
            response = null;
            keepAlive &= !draining || requests.size() > 1;
            FullHttpResponse converted = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.parseLine(reply.headers().status()),
                    reply.body());
            reply.headers().forEach(header -> {
                if (header.getKey().charAt(0) != ':') {
                    converted.headers().add(header.getKey(), header.getValue());
                }
            });
            converted
                    .headers()
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().readableBytes());
            HttpUtil.setKeepAlive(converted.headers(), version, keepAlive);
            ChannelFuture write = caller.channel.writeAndFlush(converted);
            trackWrite(write);
            write.addListener(done -> {
                written = true;
                keepAlive &= done.isSuccess();
                advanceRequests();
            });
        }

        /** Only the first request can be stuck; the others wait for it. */
        @Override
        void abort() {
            if (equals(requests.peek())) {
                caller.channel.close();
            }
        }
    }
}
