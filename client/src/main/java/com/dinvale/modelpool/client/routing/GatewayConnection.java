package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.PauseAwareClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection to a gateway, and whether it answers. Confined to the event loop of its lane. */
final class GatewayConnection extends BatchingHttp2Handler {
    private static final Thresholds THRESHOLDS = Thresholds.DEFAULT;
    /** A connection is replaced before its stream ids run out. */
    private static final int MAX_STREAM_ID = Integer.MAX_VALUE - 16;

    /** The window of a response that has its buffers. It allows 100 MB/s at a round trip of 5 ms. */
    private static final int STREAM_WINDOW_BYTES = 1 << 20;

    /** Whether the server is the gateway that the caller means. */
    enum Verdict {
        PENDING,
        CONFIRMED,
        REFUTED
    }

    interface Listener {
        void onEstablished();

        /** The connection takes no more requests, so it needs a successor. */
        void onRetired(String cause);
    }

    private final Listener listener;
    /** Stands still while this thread does not run, so that a pause of the caller is not taken for silence. */
    private final PauseAwareClock clock;

    private final IntObjectMap<Exchange> exchanges = new IntObjectHashMap<>();
    private Verdict verdict = Verdict.CONFIRMED;
    private boolean established;
    private boolean retired;
    private boolean closed;
    private boolean pingPending;
    private long quietSinceNanos;
    private long silenceNanos;
    private long roundTripNanos;

    static GatewayConnection create(Listener listener, PauseAwareClock clock) {
        return new Builder(listener, clock).buildConnection();
    }

    private GatewayConnection(
            Builder builder, Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings);
        listener = builder.listener;
        clock = builder.clock;
        FrameListener frameListener = new FrameListener();
        connection().addListener(frameListener);
        decoder.frameListener(frameListener);
    }

    /** Whether the gateway has not yet sent its settings or its identity. */
    boolean isConnecting() {
        return (!established || verdict == Verdict.PENDING) && !retired;
    }

    void setVerdict(Verdict verdict) {
        this.verdict = verdict;
    }

    /** Whether the server can be asked for its identity, has not confirmed it, and is not being asked. */
    boolean needsIdentityCheck() {
        return verdict != Verdict.CONFIRMED && exchanges.isEmpty() && canOpenStream();
    }

    boolean isRetired() {
        return retired;
    }

    boolean isClosed() {
        return closed;
    }

    boolean canSend() {
        return verdict == Verdict.CONFIRMED && canOpenStream();
    }

    private boolean canOpenStream() {
        return established && !retired && connection().local().canOpenStream();
    }

    /** Returns for how long, beyond four round trips, the gateway has owed an answer and sent nothing. */
    long getSilenceNanos() {
        return silenceNanos;
    }

    boolean isSilent() {
        return silenceNanos >= THRESHOLDS.minSilenceNanos();
    }

    private boolean isWaiting() {
        return !closed && (pingPending || !exchanges.isEmpty());
    }

    private void startWaiting() {
        if (!isWaiting()) {
            quietSinceNanos = clock.getNanos();
        }
    }

    /** Returns false if the gateway owes no answer, so that no check is needed until the next request. */
    boolean checkSilence() {
        if (!isWaiting()) {
            return false;
        }
        long quietNanos = clock.getNanos() - quietSinceNanos;
        silenceNanos = pingPending ? quietNanos - 4 * roundTripNanos : 0;
        if (silenceNanos > THRESHOLDS.closeAfterNanos()) {
            retire("no reply to a ping");
        } else if (quietNanos >= THRESHOLDS.pingAfterNanos() && expectsResponseWithin(quietNanos)) {
            sendPing();
        }
        return true;
    }

    /** Without this condition, a caller with few calls to each gateway would send several pings per call. */
    private boolean expectsResponseWithin(long quietNanos) {
        double expectedCount = 0;
        for (Exchange exchange : exchanges.values()) {
            expectedCount += exchange.estimateResponseChance(quietNanos);
        }
        return expectedCount >= 1;
    }

    /** Lets the responses that have waited for buffers go on. */
    void resumeResponses() {
        for (Exchange exchange : exchanges.values()) {
            int creditBytes = exchange.takeWindowCredit();
            if (creditBytes > 0) {
                executeLater(() -> returnWindowCredit(exchange, creditBytes));
            }
        }
    }

    private void openWindow(Exchange exchange, Http2Stream stream) throws Http2Exception {
        if (!exchange.windowOpened) {
            exchange.windowOpened = true;
            decoder().flowController().incrementWindowSize(stream, STREAM_WINDOW_BYTES - BufferBudget.MAX_SMALL_BYTES);
        }
    }

    private void returnWindowCredit(Exchange exchange, int creditBytes) {
        Http2Stream stream = connection().stream(exchange.streamId);
        if (stream == null) {
            return;
        }
        try {
            openWindow(exchange, stream);
            decoder().flowController().consumeBytes(stream, creditBytes);
            scheduleFlush();
        } catch (Http2Exception e) {
            closeConnection(describeError(e));
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws Exception {
        if (closed) {
            context.close();
        } else {
            super.channelActive(context);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        quietSinceNanos = clock.getNanos();
        silenceNanos = 0;
        super.channelRead(context, message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        closeConnection("connection closed");
        super.channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeConnection(describeError(cause));
    }

    @Override
    protected void onConnectionError(
            ChannelHandlerContext context, boolean outbound, Throwable cause, @Nullable Http2Exception http2Cause) {
        closeConnection(describeError(cause));
    }

    /** The reason of a failed TLS handshake is in the causes. */
    private static String describeError(Throwable error) {
        return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                .map(Throwable::getMessage)
                .filter(Objects::nonNull)
                .reduce((outer, inner) -> outer.contains(inner) ? outer : outer + ": " + inner)
                .orElse(error.toString());
    }

    /** Closes the connection and fails its requests over. */
    void closeConnection(String cause) {
        if (closed) {
            return;
        }
        closed = true;
        retire(cause);
        List.copyOf(exchanges.values()).forEach(exchange -> loseExchange(exchange.streamId, cause, true));
        if (hasChannel()) {
            getContext().close();
        }
    }

    /** Sends no more requests, and closes the connection after the last response. */
    void retire(String cause) {
        if (!retired) {
            retired = true;
            listener.onRetired(cause);
            closeIfUnused();
        }
    }

    private void closeIfUnused() {
        if (retired && exchanges.isEmpty() && !hasChannel()) {
            closed = true;
        } else if (retired && exchanges.isEmpty()) {
            executeLater(() -> closeConnection("retired"));
        }
    }

    /** Sends a request; {@code body} stays the caller's. */
    void startExchange(Exchange exchange, Http2Headers headers, ByteBuf body) {
        ChannelHandlerContext context = getContext();
        int streamId = connection().local().incrementAndGetNextStreamId();
        startWaiting();
        exchange.streamId = streamId;
        exchanges.put(streamId, exchange);
        // A write that fails at once ends the call, which releases the body.
        ByteBuf data = body.isReadable() ? body.retainedSlice() : null;
        encoder().writeHeaders(context, streamId, headers, 0, data == null, context.newPromise());
        if (data != null) {
            encoder().writeData(context, streamId, data, 0, true, context.newPromise());
        }
        if (streamId > MAX_STREAM_ID) {
            retire("stream ids exhausted");
        }
        scheduleFlush();
    }

    void cancelExchange(Exchange exchange) {
        if (exchanges.remove(exchange.streamId) != null) {
            exchange.discardResponse();
            cancelStream(exchange.streamId);
        }
    }

    private void cancelStream(int streamId) {
        resetStream(
                getContext(), streamId, Http2Error.CANCEL.code(), getContext().newPromise());
        scheduleFlush();
    }

    /** Does nothing while the previous ping is unanswered. */
    void sendPing() {
        if (established && !closed && !pingPending) {
            // Silence before the ping counts only as far as it would on a busy connection.
            quietSinceNanos = isWaiting()
                    ? Math.max(quietSinceNanos, clock.getNanos() - THRESHOLDS.pingAfterNanos())
                    : clock.getNanos();
            pingPending = true;
            encoder()
                    .writePing(
                            getContext(), false, clock.getNanos(), getContext().newPromise());
            scheduleFlush();
        }
    }

    private void loseExchange(int streamId, String cause, boolean reachedGateway) {
        Exchange exchange = exchanges.remove(streamId);
        if (exchange != null) {
            exchange.discardResponse();
            exchange.onLost(cause, reachedGateway);
        }
    }

    private void finishExchange(Exchange exchange) {
        exchanges.remove(exchange.streamId);
        if (connection().stream(exchange.streamId).state() == Http2Stream.State.OPEN) {
            // Refused before the whole request was sent.
            executeLater(() -> cancelStream(exchange.streamId));
        }
        exchange.finishResponse();
    }

    private final class FrameListener extends Http2EventAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            if (!established) {
                established = true;
                sendPing();
                listener.onEstablished();
            }
        }

        /** Follows a falling round trip at once and a rising one slowly, because a pause is not the network. */
        @Override
        public void onPingAckRead(ChannelHandlerContext context, long sentNanos) {
            pingPending = false;
            long sampleNanos = clock.getNanos() - sentNanos;
            roundTripNanos =
                    roundTripNanos == 0 ? sampleNanos : Math.min(sampleNanos, roundTripNanos + roundTripNanos / 4);
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
                throws Http2Exception {
            Exchange exchange = exchanges.get(streamId);
            if (exchange == null) {
                return data.readableBytes() + padding;
            }
            try {
                if (!exchange.readData(data, padding)) {
                    cancelExchange(exchange);
                    exchange.onOverflow("the response does not fit the caller's buffers");
                } else if (endOfStream) {
                    finishExchange(exchange);
                }
            } catch (IOException e) {
                cancelExchange(exchange);
                exchange.onOverflow(Exchange.describeFileError(e));
            }
            int creditBytes = exchange.takeWindowCredit();
            if (creditBytes > 0) {
                openWindow(exchange, connection().stream(streamId));
            }
            return creditBytes;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream) {
            Exchange exchange = exchanges.get(streamId);
            if (exchange != null) {
                exchange.readHeaders(headers);
                if (endOfStream) {
                    finishExchange(exchange);
                }
            }
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            loseExchange(
                    streamId, "stream reset with code " + errorCode, errorCode != Http2Error.REFUSED_STREAM.code());
        }

        @Override
        public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
            retire("the gateway sent GOAWAY");
            for (Exchange exchange : List.copyOf(exchanges.values())) {
                if (exchange.streamId > lastStreamId) {
                    loseExchange(exchange.streamId, "GOAWAY", false);
                }
            }
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            loseExchange(stream.id(), "stream closed without a whole response", true);
            closeIfUnused();
        }
    }

    private static final class Builder extends AbstractBuilder<GatewayConnection, Builder> {
        private final Listener listener;
        private final PauseAwareClock clock;

        Builder(Listener listener, PauseAwareClock clock) {
            this.listener = listener;
            this.clock = clock;
        }

        GatewayConnection buildConnection() {
            Http2Settings settings =
                    new Http2Settings().pushEnabled(false).initialWindowSize(BufferBudget.MAX_SMALL_BYTES);
            return buildHandler(/* server= */ false, settings, WireHeaders.TIMEOUT);
        }

        @Override
        protected GatewayConnection build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new GatewayConnection(this, decoder, encoder, settings);
        }
    }
}
