package com.dinvale.modelpool.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one connection's TLS handshake on the process's handshake loop, and then moves the connection to the loop that
 * uses it. All handshakes together therefore take at most one CPU, and delay no request.
 */
final class TlsHandshake extends ChannelInboundHandlerAdapter {
    /** Its thread starts with the first TLS connection. */
    static final NodeLoop LOOP = new NodeLoop("handshake");

    /** At a millisecond each, these finish well before a node that dials the leader tries another controller. */
    static final int MAX_ACCEPTED_COUNT = 256;

    /** An accepted handshake of this age yields to a new one, so that silent peers cannot lock others out. */
    private static final long STALE_NANOS = 1_000_000_000;

    /** The unfinished handshakes of accepted connections, oldest first. Confined to {@link #LOOP}. */
    private static final SequencedSet<TlsHandshake> ACCEPTED = new LinkedHashSet<>();

    /** The dials that have not started, newest first. Confined to {@link #LOOP}. */
    private static final Deque<Runnable> DIALS = new ArrayDeque<>();

    private static final Logger LOG = LoggerFactory.getLogger(TlsHandshake.class);

    private final Channel channel;
    private final TlsCredentials.Usage usage;
    private final NodeLoop targetLoop;
    private final Consumer<Channel> initializer;
    private final long startNanos = System.nanoTime();
    private final Queue<Object> earlyMessages = new ArrayDeque<>(1);
    private final CompletableFuture<Channel> result = new CompletableFuture<>();

    /** {@code initializer} runs on {@code targetLoop}; the handlers that it adds then get {@code channelActive}. */
    TlsHandshake(Channel channel, TlsCredentials.Usage usage, NodeLoop targetLoop, Consumer<Channel> initializer) {
        this.usage = usage;
        this.channel = channel;
        this.targetLoop = targetLoop;
        this.initializer = initializer;
    }

    /**
     * Runs {@code dial} on {@link #LOOP}, one per iteration, so that open handshakes finish before more begin and none
     * times out in a backlog. The newest goes first: a link to the leader does not wait for those to 4,000 workers.
     */
    static void queueDial(Runnable dial) {
        LOOP.execute(() -> {
            DIALS.push(dial);
            if (DIALS.size() == 1) {
                LOOP.schedule(0, TlsHandshake::startNextDial);
            }
        });
    }

    private static void startNextDial() {
        Runnable dial = DIALS.pop();
        if (!DIALS.isEmpty()) {
            LOOP.schedule(0, TlsHandshake::startNextDial);
        }
        dial.run();
    }

    /** Counts this handshake against {@link #MAX_ACCEPTED_COUNT}, and returns false if there is no space. */
    boolean tryAdmit() {
        if (ACCEPTED.size() == MAX_ACCEPTED_COUNT) {
            if (startNanos - ACCEPTED.getFirst().startNanos < STALE_NANOS) {
                return false;
            }
            ACCEPTED.removeFirst().channel.close();
        }
        return ACCEPTED.add(this);
    }

    /** The future succeeds on the target loop, after the initializer. */
    CompletableFuture<Channel> start(SslHandler tls) {
        channel.pipeline().addLast(tls, this);
        tls.handshakeFuture().addListener(handshake -> {
            ACCEPTED.remove(this);
            if (!handshake.isSuccess()) {
                result.completeExceptionally(findRootCause(handshake.cause()));
                return;
            }
            // An HTTP client may end its output directly after a request.
            channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, usage == TlsCredentials.Usage.HTTP_SERVER);
            // Parses the certificate here, and keeps the role for the target loop.
            TlsCredentials.findPeerRole(channel);
            targetLoop.adoptChannel(channel).thenRun(this::activateHandlers).exceptionally(cause -> {
                channel.close();
                result.completeExceptionally(cause.getCause());
                return null;
            });
        });
        return result;
    }

    private void activateHandlers() {
        ChannelHandlerContext context = channel.pipeline().context(this);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        initializer.accept(channel);
        context.fireChannelActive();
        result.complete(channel);
        for (Object message = earlyMessages.poll(); message != null; message = earlyMessages.poll()) {
            context.fireChannelRead(message);
        }
        context.fireChannelReadComplete();
        if (((DuplexChannel) channel).isInputShutdown()) {
            if (channel.config().getOption(ChannelOption.ALLOW_HALF_CLOSURE)) {
                context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            } else {
                channel.close();
            }
        }
        channel.pipeline().remove(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        earlyMessages.add(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        boolean betweenNodes = usage == TlsCredentials.Usage.NODE_CLIENT || usage == TlsCredentials.Usage.NODE_SERVER;
        if (betweenNodes && cause.getCause() instanceof SSLException) {
            LOG.warn(
                    "the TLS handshake with {} failed: {}",
                    channel.remoteAddress(),
                    findRootCause(cause).getMessage());
        }
        result.completeExceptionally(cause);
        context.close();
    }

    /** BoringSSL's own exception does not say why it has rejected a certificate. */
    private static Throwable findRootCause(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? failure : findRootCause(cause);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        earlyMessages.forEach(ReferenceCountUtil::release);
        earlyMessages.clear();
    }
}
