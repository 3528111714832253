package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves an {@link HttpHandler} on one connection of a node's port for health, metrics and the admin API. */
public final class HttpServer implements HttpService {
    static final int MAX_CONNECTIONS = 512;

    /** The path of a forced removal can have the ids of all gateways. */
    private static final int MAX_REQUEST_LINE_BYTES = 36 << 10;

    /** Limit for receiving a request, handling it and writing its response. */
    private static final int REQUEST_TIMEOUT_SECONDS = 120;

    private final Channel channel;
    private final HttpHandler handler;
    private final int maxBodyBytes;

    /** The listener's connections, least recently used first. Confined to the event loop. */
    private final SequencedSet<HttpServer> connections;

    private boolean handlingCall;
    private @Nullable Future<?> timeout;

    private HttpServer(Channel channel, HttpHandler handler, int maxBodyBytes, SequencedSet<HttpServer> connections) {
        this.channel = channel;
        this.connections = connections;
        this.handler = handler;
        this.maxBodyBytes = maxBodyBytes;
    }

    public static Transport.Listener listen(
            Transport transport, Address address, int maxBodyBytes, HttpHandler handler) {
        SequencedSet<HttpServer> connections = new LinkedHashSet<>();
        return transport.listen(
                address,
                TlsCredentials.Usage.HTTP_SERVER,
                // Includes the connections in their TLS handshake.
                2 * MAX_CONNECTIONS,
                channel -> new HttpServer(channel, handler, maxBodyBytes, connections).start());
    }

    /** At the limit, closes the least recently used connection without a running call, so idle ones lock nobody out. */
    private void start() {
        new Http1ServerConnection(channel, this, MAX_REQUEST_LINE_BYTES).install();
        restartTimeout();
        markUsed();
        channel.closeFuture().addListener(closed -> {
            connections.remove(this);
            cancelTimeout();
        });
        if (connections.size() > MAX_CONNECTIONS) {
            connections.stream()
                    .filter(connection -> !connection.handlingCall)
                    .findFirst()
                    .ifPresent(connection -> connection.channel.close());
        }
    }

    private void markUsed() {
        if (channel.isActive()) {
            connections.addLast(this);
        }
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    private void restartTimeout() {
        cancelTimeout();
        timeout = channel.eventLoop().schedule(() -> channel.close(), REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void execute(Runnable task) {
        channel.eventLoop().execute(task);
    }

    @Override
    public void setBlocked(boolean blocked) {
        HttpChannels.setReading(channel, !blocked);
    }

    @Override
    public void startRequest(ServerExchange exchange, HttpHead head) {
        markUsed();
        restartTimeout();
        Request request = new Request(exchange, ((HttpHead.Http1) head).request());
        exchange.setListener(request);
        ((Http1ServerConnection.Exchange) exchange).pauseBody();
        handler.checkHead(request.head).thenAcceptAsync(refusal -> request.finishCheck(refusal.orElse(null)), this);
    }

    @Override
    public void refuseMalformed(ServerExchange exchange, int status, Failure failure) {
        HttpReply.writeResponse(exchange, HttpReply.createError(status, failure.message()));
    }

    /** Returns when the kernel last received data on this connection, which is long ago after a pause of this process. */
    private long readArrivalNanos() {
        try {
            long ageMillis = ((EpollSocketChannel) channel).tcpInfo().lastDataRecv();
            return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
        } catch (ChannelException closed) {
            return System.nanoTime();
        }
    }

    private final class Request implements RequestListener {
        private final ServerExchange exchange;
        private final HttpRequest head;
        private final long arrivalNanos = readArrivalNanos();

        /** Null once the request is handled or refused. The rest of a refused body is discarded. */
        private @Nullable ByteArrayOutputStream body = new ByteArrayOutputStream();

        private boolean checked;
        private boolean complete;

        Request(ServerExchange exchange, HttpRequest head) {
            this.exchange = exchange;
            this.head = head;
        }

        void finishCheck(@Nullable FullHttpResponse refusal) {
            checked = true;
            if (refusal != null) {
                writeResponse(refusal);
            } else if (checkBodySize(HttpUtil.getContentLength(head, 0L))) {
                exchange.allowBody(false);
                callHandlerIfComplete();
            }
        }

        private boolean checkBodySize(long bodyBytes) {
            if (bodyBytes > maxBodyBytes) {
                writeResponse(HttpReply.createError(
                        413, "the body has at least " + bodyBytes + " bytes; the limit is " + maxBodyBytes));
            }
            return bodyBytes <= maxBodyBytes;
        }

        @Override
        public void readBody(ByteBuf data, boolean last) {
            markUsed();
            complete = last;
            ByteArrayOutputStream received = body;
            if (received != null && checkBodySize((long) received.size() + data.readableBytes())) {
                received.writeBytes(ByteBufUtil.getBytes(data));
                callHandlerIfComplete();
            }
        }

        private void callHandlerIfComplete() {
            if (checked && complete && body != null) {
                HttpCall call = new HttpCall(
                        head.method(),
                        new QueryStringDecoder(head.uri()),
                        head.headers(),
                        ByteBuffer.wrap(body.toByteArray()),
                        TlsCredentials.findPeerRole(channel),
                        arrivalNanos);
                body = null;
                handlingCall = true;
                handler.handleOrFail(call, Runnable::run).thenAcceptAsync(this::writeResponse, HttpServer.this);
            }
        }

        private void writeResponse(FullHttpResponse response) {
            body = null;
            handlingCall = false;
            markUsed();
            HttpReply.writeResponse(exchange, response);
        }

        @Override
        public void refuseBody(Failure failure) {
            writeResponse(HttpReply.createError(400, failure.message()));
        }

        @Override
        public void close() {
            if (!complete) {
                body = null;
            }
        }
    }
}
