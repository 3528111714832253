package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs TLS handshakes on a loop that carries no request, one per iteration. Client addresses take turns, and each one's
 * newest connection goes first: under overload, the oldest is the closest to its client's timeout. A connection that its
 * client closes while it waits costs no cryptography.
 */
final class HandshakeQueue {
    /** Applies to the wait; the TLS handler has the same timeout for the handshake itself. */
    private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A waiting connection is read only to notice its end. A ClientHello is far smaller than this. */
    private static final int MAX_WAITING_BYTES = 16 << 10;

    final NodeLoop loop;
    private final FrontendState state;
    private final SequencedMap<InetAddress, SequencedSet<Handshake>> waitingByAddress = new LinkedHashMap<>();
    private boolean scheduled;

    HandshakeQueue(FrontendState state, NodeLoop loop) {
        this.state = state;
        this.loop = loop;
    }

    /** {@code channel} is registered with {@link #loop}. {@code onSuccess} runs before its first plaintext is read. */
    void addConnection(SocketChannel channel, Supplier<SslHandler> handlerFactory, Runnable onSuccess) {
        channel.pipeline().addLast(new Handshake(channel, handlerFactory, onSuccess));
    }

    private void scheduleHandshake() {
        if (!scheduled && !waitingByAddress.isEmpty()) {
            scheduled = true;
            // A scheduled task, unlike an executed one, runs after the next poll of the sockets.
            loop.schedule(0, this::startNextHandshake);
        }
    }

    private void startNextHandshake() {
        scheduled = false;
        var entry = waitingByAddress.pollFirstEntry();
        if (entry != null) {
            Handshake handshake = entry.getValue().removeLast();
            if (!entry.getValue().isEmpty()) {
                waitingByAddress.putLast(entry.getKey(), entry.getValue());
            }
            scheduleHandshake();
            handshake.start();
        }
    }

    /** Collects the ClientHello until its turn, and then waits behind the TLS handler for the outcome. */
    private final class Handshake extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final InetAddress address;
        private final Supplier<SslHandler> handlerFactory;
        private final Runnable onSuccess;
        private final Scheduler.Timer waitTimer;
        private final List<Object> received = new ArrayList<>(1);
        private int receivedBytes;
        private boolean started;

        Handshake(SocketChannel channel, Supplier<SslHandler> handlerFactory, Runnable onSuccess) {
            this.channel = channel;
            this.handlerFactory = handlerFactory;
            this.onSuccess = onSuccess;
            address = channel.remoteAddress().getAddress();
            waitTimer = loop.schedule(WAIT_TIMEOUT_NANOS, channel::close);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (started) {
                finish(context);
                context.fireChannelRead(message);
                return;
            }
            received.add(message);
            receivedBytes += ((ByteBuf) message).readableBytes();
            channel.config().setAutoRead(receivedBytes < MAX_WAITING_BYTES);
            waitingByAddress
                    .computeIfAbsent(address, unused -> new LinkedHashSet<>())
                    .add(this);
            scheduleHandshake();
        }

        void start() {
            started = true;
            waitTimer.cancel();
            state.handshakeCount.increment();
            channel.config().setAutoRead(true);
            channel.pipeline().addFirst(handlerFactory.get());
            received.forEach(channel.pipeline()::fireChannelRead);
            received.clear();
            channel.pipeline().fireChannelReadComplete();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
                finish(context);
            }
        }

        private void finish(ChannelHandlerContext context) {
            onSuccess.run();
            context.pipeline().remove(this);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            waitTimer.cancel();
            if (!started && !received.isEmpty()) {
                state.abandonedHandshakeCount.increment();
                received.forEach(ReferenceCountUtil::release);
                waitingByAddress.computeIfPresent(address, (unused, waiting) -> {
                    waiting.remove(this);
                    return waiting.isEmpty() ? null : waiting;
                });
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
