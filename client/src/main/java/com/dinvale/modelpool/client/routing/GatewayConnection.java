package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.http2.Http2Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One HTTP/2 connection to a gateway, and whether it answers. Confined to the event loop of its shard. */
final class GatewayConnection extends Http2Endpoint<Exchange> {
    private static final Thresholds THRESHOLDS = Thresholds.DEFAULT;
    /** A connection is replaced before its stream ids run out. */
    private static final int MAX_STREAM_ID = Integer.MAX_VALUE - 16;

    /** Flow control does not bound headers and resets, of which cancelled calls can write more than a gateway reads. */
    private static final int MAX_UNWRITTEN_BYTES = 4 << 20;

    /** The window of a response that has its buffers. It allows 100 MB/s at a round trip of 5 ms. */
    private static final int STREAM_WINDOW_BYTES = 1 << 20;

    /** A response gets more than this first window only once it has its buffers. */
    private static final Settings SETTINGS =
            new Settings(0, BufferBudget.MAX_SMALL_BYTES, 16 << 10, /* validatesHeaders= */ false);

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

    private Verdict verdict = Verdict.CONFIRMED;
    private boolean established;
    private boolean retired;
    private boolean closed;
    private boolean pingPending;

    /** False if no stream has the start of a large response. */
    private boolean largeResponsePending;

    private long quietSinceNanos;
    private long silenceNanos;
    private long roundTripNanos;

    GatewayConnection(Listener listener, PauseAwareClock clock) {
        super(SETTINGS);
        this.listener = listener;
        this.clock = clock;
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
        return verdict != Verdict.CONFIRMED && getStreamCount() == 0 && canOpenStream();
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
        return established && !retired && hasFreeStream() && countExcessBytes() <= MAX_UNWRITTEN_BYTES;
    }

    /** Returns for how long, beyond four round trips, the gateway has owed an answer and sent nothing. */
    long getSilenceNanos() {
        return silenceNanos;
    }

    boolean isSilent() {
        return silenceNanos >= THRESHOLDS.minSilenceNanos();
    }

    private boolean isWaiting() {
        return !closed && (pingPending || getStreamCount() > 0);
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
        if (isSilent()) {
            getStreams().forEach(Exchange::onSilence);
        }
        if (silenceNanos > THRESHOLDS.closeAfterNanos()) {
            retire("no reply to a ping");
        } else if (!pingPending && quietNanos >= THRESHOLDS.pingAfterNanos() && expectsResponseWithin(quietNanos)) {
            sendPing();
        }
        return true;
    }

    /** Without this condition, a caller with few calls to each gateway would send several pings per call. */
    private boolean expectsResponseWithin(long quietNanos) {
        double expectedCount = 0;
        for (Exchange exchange : getStreams()) {
            expectedCount += exchange.estimateResponseChance(quietNanos);
            if (expectedCount >= 1) {
                return true;
            }
        }
        return false;
    }

    /** Lets the responses that have waited for buffers go on. */
    void resumeResponses() {
        if (!largeResponsePending) {
            return;
        }
        largeResponsePending = false;
        for (Exchange exchange : getStreams()) {
            largeResponsePending |= exchange.hasLargeResponse();
            if (exchange.tryReserveResponse() && exchange.getReceiveWindowBytes() <= STREAM_WINDOW_BYTES / 2) {
                getContext().executor().execute(() -> openWindow(exchange));
            }
        }
    }

    /** Lets the large response of {@code exchange} go on, now or as soon as it has its buffers. */
    void continueResponse(Exchange exchange) {
        largeResponsePending = true;
        if (exchange.tryReserveResponse()) {
            openWindow(exchange);
        }
    }

    private void openWindow(Exchange exchange) {
        refillWindow(exchange, STREAM_WINDOW_BYTES);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (closed) {
            context.close();
        } else {
            super.channelActive(context);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Http2Exception {
        quietSinceNanos = clock.getNanos();
        silenceNanos = 0;
        super.channelRead(context, message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeConnection("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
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
        List.copyOf(getStreams()).forEach(exchange -> loseExchange(exchange, cause, true));
        closeStreams();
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
        if (retired && !hasChannel()) {
            closed = true;
        } else if (retired && getStreamCount() == 0) {
            getContext().executor().execute(() -> closeConnection("retired"));
        }
    }

    /** Sends a request; {@code body} stays the caller's. Unless it is {@code complete}, {@link #writeData} sends the rest. */
    void startExchange(
            Exchange exchange, Http2Headers headers, List<String> varyingFields, ByteBuf body, boolean complete) {
        startWaiting();
        exchange.setConnection(this);
        openStream(exchange, headers, varyingFields, !body.isReadable());
        if (body.isReadable()) {
            writeData(exchange, body.retainedDuplicate(), complete);
        }
        if (exchange.getId() > MAX_STREAM_ID) {
            retire("stream ids exhausted");
        }
    }

    /** Does nothing after the exchange's callback. */
    void cancelExchange(Exchange exchange) {
        if (!exchange.isClosed()) {
            resetStream(exchange, Http2Error.CANCEL);
            closeStream(exchange);
            exchange.discardResponse();
        }
    }

    /** Does nothing while the previous ping is unanswered. */
    void sendPing() {
        if (established && !closed && !pingPending) {
            // Silence before the ping counts only as far as it would on a busy connection.
            quietSinceNanos = isWaiting()
                    ? Math.max(quietSinceNanos, clock.getNanos() - THRESHOLDS.pingAfterNanos())
                    : clock.getNanos();
            pingPending = true;
            writePing(false, clock.getNanos());
        }
    }

    private void loseExchange(Exchange exchange, String cause, boolean reachedGateway) {
        if (!exchange.isClosed()) {
            closeStream(exchange);
            exchange.discardResponse();
            exchange.onLost(cause, reachedGateway);
        }
    }

    /** The whole response of {@code exchange} has been read. */
    void endExchange(Exchange exchange) {
        if (!exchange.isOutputComplete()) {
            // Refused before the whole request was sent.
            resetStream(exchange, Http2Error.CANCEL);
        }
        closeStream(exchange);
    }

    @Override
    protected void onSettingsRead() {
        if (!established) {
            established = true;
            sendPing();
            listener.onEstablished();
        }
    }

    /** Follows a falling round trip at once and a rising one slowly, because a pause is not the network. */
    @Override
    protected void onPingAcknowledged(long sentNanos) {
        pingPending = false;
        long sampleNanos = clock.getNanos() - sentNanos;
        roundTripNanos = roundTripNanos == 0 ? sampleNanos : Math.min(sampleNanos, roundTripNanos + roundTripNanos / 4);
    }

    @Override
    protected void onStreamError(Exchange exchange, Http2Exception error) {
        resetStream(exchange, error.error());
        loseExchange(exchange, "invalid response: " + error.getMessage(), true);
    }

    @Override
    protected void onReset(Exchange exchange, long errorCode) {
        loseExchange(exchange, "stream reset with code " + errorCode, errorCode != Http2Error.REFUSED_STREAM.code());
    }

    @Override
    protected void onGoAway(int lastAcceptedStreamId) {
        retire("the gateway sent GOAWAY");
        for (Exchange exchange : List.copyOf(getStreams())) {
            if (exchange.getId() > lastAcceptedStreamId) {
                loseExchange(exchange, "GOAWAY", false);
            }
        }
    }

    @Override
    protected void onStreamClosed(Exchange exchange) {
        closeIfUnused();
    }
}
