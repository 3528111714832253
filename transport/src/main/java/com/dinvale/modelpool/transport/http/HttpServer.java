package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection of the HTTP/1.1 server for health, metrics and the admin API. It handles one request at a time. */
public final class HttpServer extends ChannelInboundHandlerAdapter {
    static final int MAX_CONNECTIONS = 512;

    /** The path of a forced removal can have the ids of all gateways. */
    private static final int MAX_REQUEST_LINE_BYTES = 36 << 10;
    /** Limit for receiving a request, handling it and writing its response. */
    private static final int REQUEST_TIMEOUT_SECONDS = 120;

    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

    private final HttpHandler handler;
    private final int maxBodyBytes;

    /** The listener's connections, least recently used first. Confined to the event loop. */
    private final SequencedMap<HttpServer, Channel> connections;

    private boolean handlingCall;
    private @Nullable HttpRequest head;
    private @Nullable FullHttpResponse refusal;
    private @Nullable Future<?> timeout;
    private ByteArrayOutputStream body = new ByteArrayOutputStream();

    private HttpServer(HttpHandler handler, int maxBodyBytes, SequencedMap<HttpServer, Channel> connections) {
        this.connections = connections;
        this.handler = handler;
        this.maxBodyBytes = maxBodyBytes;
    }

    public static Transport.Listener listen(
            Transport transport, Address address, int maxBodyBytes, HttpHandler handler) {
        SequencedMap<HttpServer, Channel> connections = new LinkedHashMap<>();
        return transport.listen(
                address,
                TlsCredentials.Usage.HTTP_SERVER,
                // Includes the connections in their TLS handshake.
                2 * MAX_CONNECTIONS,
                channel -> channel.pipeline()
                        .addLast(
                                new HttpServerCodec(
                                        new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
                                new FlowControlHandler(),
                                new HttpServerKeepAliveHandler(),
                                new HttpServerExpectContinueHandler(),
                                new HttpServer(handler, maxBodyBytes, connections)));
    }

    /** At the limit, closes the least recently used connection without a running call, so idle ones lock nobody out. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (!context.channel().isActive()) {
            return;
        }
        restartTimeout(context);
        markUsed(context);
        if (connections.size() > MAX_CONNECTIONS) {
            connections.keySet().stream()
                    .filter(connection -> !connection.handlingCall)
                    .findFirst()
                    .map(connections::remove)
                    .ifPresent(Channel::close);
        }
    }

    private void markUsed(ChannelHandlerContext context) {
        if (context.channel().isActive()) {
            connections.putLast(this, context.channel());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connections.remove(this);
        cancelTimeout();
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    private void restartTimeout(ChannelHandlerContext context) {
        cancelTimeout();
        timeout = context.executor().schedule(() -> context.close(), REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        markUsed(context);
        try {
            if (message instanceof HttpObject part && part.decoderResult().isFailure()) {
                context.writeAndFlush(HttpReply.createError(
                                400,
                                "malformed HTTP request: "
                                        + part.decoderResult().cause().getMessage()))
                        .addListener(ChannelFutureListener.CLOSE);
            } else if (message instanceof HttpRequest request) {
                restartTimeout(context);
                head = request;
                checkHead(context, request);
            } else if (message instanceof HttpContent content && head != null) {
                readContent(context, head, content);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void checkHead(ChannelHandlerContext context, HttpRequest request) {
        context.channel().config().setAutoRead(false);
        handler.checkHead(request)
                .thenAcceptAsync(
                        result -> {
                            refusal = result.orElse(null);
                            checkBodySize(HttpUtil.getContentLength(request, 0L));
                            if (refusal == null) {
                                context.channel().config().setAutoRead(true);
                            } else {
                                writeRefusal(context);
                            }
                        },
                        context.executor());
    }

    private void checkBodySize(long bodyBytes) {
        if (refusal == null && bodyBytes > maxBodyBytes) {
            refusal = HttpReply.createError(
                    413, "the body has at least " + bodyBytes + " bytes; the limit is " + maxBodyBytes);
        }
    }

    /** Answers at once. The rest of the body is discarded, so that a caller that is still sending can read the answer. */
    private void writeRefusal(ChannelHandlerContext context) {
        if (refusal != null) {
            head = null;
            body = new ByteArrayOutputStream();
            writeResponse(context, refusal);
            refusal = null;
        }
    }

    private void readContent(ChannelHandlerContext context, HttpRequest request, HttpContent content) {
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
        checkBodySize(body.size());
        if (refusal != null) {
            writeRefusal(context);
        } else if (content instanceof LastHttpContent) {
            HttpCall call = new HttpCall(
                    request.method(),
                    new QueryStringDecoder(request.uri()),
                    request.headers(),
                    ByteBuffer.wrap(body.toByteArray()),
                    TlsCredentials.findPeerRole(context.channel()));
            body = new ByteArrayOutputStream();
            context.channel().config().setAutoRead(false);
            handlingCall = true;
            CompletableFuture.completedFuture(call)
                    .thenCompose(handler::handleCall)
                    .exceptionally(cause -> {
                        LOG.error("HTTP handler failed", cause);
                        return HttpReply.createError(500, "internal error: " + cause.getMessage());
                    })
                    .thenAcceptAsync(response -> writeResponse(context, response), context.executor());
        }
    }

    private void writeResponse(ChannelHandlerContext context, FullHttpResponse response) {
        handlingCall = false;
        markUsed(context);
        context.channel().config().setAutoRead(false);
        context.writeAndFlush(response)
                .addListener(written -> context.executor()
                        .execute(() -> context.channel().config().setAutoRead(true)));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing an HTTP connection", cause);
        context.close();
    }
}
