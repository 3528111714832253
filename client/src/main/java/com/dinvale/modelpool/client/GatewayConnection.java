package com.dinvale.modelpool.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection to a gateway. Confined to the client's event loop. */
final class GatewayConnection extends Http2ConnectionHandler {
    private static final AsciiString GET = AsciiString.cached("GET");
    private static final AsciiString POST = AsciiString.cached("POST");
    private static final AsciiString TIMEOUT = AsciiString.cached("grpc-timeout");
    private static final AsciiString STATUS = AsciiString.cached("grpc-status");
    private static final int WINDOW_BYTES = 8 << 20;
    /** A connection is replaced before its stream ids run out. */
    private static final int MAX_STREAM_ID = Integer.MAX_VALUE - 16;

    private final Gateway gateway;
    private final IntObjectMap<Attempt> attempts = new IntObjectHashMap<>();
    private final PreferenceProbe probe = new PreferenceProbe();
    private final Runnable flushTask = this::flushWrites;
    private @Nullable ChannelHandlerContext context;
    private boolean established;
    private boolean retired;
    private boolean flushScheduled;
    private String closeCause = "connection closed";

    static GatewayConnection create(Gateway gateway) {
        return new Builder(gateway).build();
    }

    private GatewayConnection(
            Gateway gateway, Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings, /* decoupleCloseAndGoAway= */ true);
        this.gateway = gateway;
        FrameListener listener = new FrameListener();
        connection().addListener(listener);
        decoder.frameListener(listener);
    }

    Gateway getGateway() {
        return gateway;
    }

    /** Whether the gateway has not yet sent its settings. */
    boolean isConnecting() {
        return !established && !retired;
    }

    /** Whether the connection takes no more calls, so that it needs a successor. */
    boolean isRetired() {
        return retired;
    }

    boolean canSend() {
        return established && !retired && connection().local().canOpenStream();
    }

    boolean hasAttempts() {
        return !attempts.isEmpty();
    }

    List<Attempt> getAttempts() {
        return List.copyOf(attempts.values());
    }

    private ChannelHandlerContext getContext() {
        return Objects.requireNonNull(context);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        this.context = context;
        super.handlerAdded(context);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws Exception {
        super.channelActive(context);
        decoder().flowController().incrementWindowSize(connection().connectionStream(), WINDOW_BYTES);
        scheduleFlush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        gateway.recordRead();
        super.channelRead(context, message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        closeConnection(closeCause);
        super.channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeConnection(String.valueOf(cause.getMessage()));
    }

    @Override
    protected void onConnectionError(
            ChannelHandlerContext context, boolean outbound, Throwable cause, @Nullable Http2Exception http2Cause) {
        closeConnection(String.valueOf(cause.getMessage()));
    }

    /** Closes the connection and fails its attempts over. */
    void closeConnection(String cause) {
        closeCause = cause;
        retire(cause);
        if (context != null) {
            context.close();
        }
        getAttempts().forEach(attempt -> loseAttempt(attempt.streamId, cause, true));
    }

    private void retire(String cause) {
        if (!retired) {
            retired = true;
            gateway.onConnectionRetired(cause);
        }
    }

    /** Returns the gateway's last answer to the {@link PreferenceProbe}, and asks again if that is due. */
    boolean pollPreference() {
        if (probe.isDue() && canSend()) {
            int streamId = connection().local().incrementAndGetNextStreamId();
            probe.start(streamId);
            Http2Headers headers = ReadOnlyHttp2Headers.clientHeaders(
                    false, GET, PreferenceProbe.PATH, gateway.getScheme(), gateway.getAuthority());
            encoder()
                    .writeHeaders(
                            getContext(),
                            streamId,
                            headers,
                            0,
                            true,
                            getContext().newPromise());
            finishRequest(streamId);
        }
        return probe.isPreferred();
    }

    void sendAttempt(Attempt attempt) {
        ChannelHandlerContext context = getContext();
        int streamId = connection().local().incrementAndGetNextStreamId();
        attempt.streamId = streamId;
        attempts.put(streamId, attempt);
        gateway.startMonitoring();
        AsciiString[] fields = Arrays.copyOf(gateway.getFixedHeaders(), gateway.getFixedHeaders().length + 2);
        fields[fields.length - 2] = TIMEOUT;
        fields[fields.length - 1] = new AsciiString(WireFormat.formatTimeout(attempt.call.getRemainingNanos()));
        Http2Headers headers = ReadOnlyHttp2Headers.clientHeaders(
                false, POST, attempt.call.getPath(), gateway.getScheme(), gateway.getAuthority(), fields);
        encoder().writeHeaders(context, streamId, headers, 0, false, context.newPromise());
        encoder().writeData(context, streamId, attempt.call.duplicateMessage(), 0, true, context.newPromise());
        finishRequest(streamId);
    }

    private void finishRequest(int streamId) {
        if (streamId > MAX_STREAM_ID) {
            retire("stream ids exhausted");
        }
        scheduleFlush();
    }

    void cancelAttempt(Attempt attempt) {
        if (attempts.remove(attempt.streamId) != null) {
            resetAttempt(attempt.streamId);
        }
    }

    private void resetAttempt(int streamId) {
        resetStream(
                getContext(), streamId, Http2Error.CANCEL.code(), getContext().newPromise());
        scheduleFlush();
    }

    void sendPing() {
        if (established) {
            encoder()
                    .writePing(
                            getContext(), false, System.nanoTime(), getContext().newPromise());
            scheduleFlush();
        }
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            getContext().executor().execute(flushTask);
        }
    }

    private void flushWrites() {
        flushScheduled = false;
        flush(getContext());
    }

    private void loseAttempt(int streamId, String cause, boolean reachedGateway) {
        Attempt attempt = attempts.remove(streamId);
        if (attempt != null) {
            attempt.call.onAttemptLost(attempt, cause, reachedGateway);
        }
    }

    private final class FrameListener extends Http2EventAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            if (!established) {
                established = true;
                sendPing();
                gateway.onConnectionEstablished();
            }
        }

        @Override
        public void onPingAckRead(ChannelHandlerContext context, long sentNanos) {
            gateway.recordRoundTrip(System.nanoTime() - sentNanos);
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            int byteCount = data.readableBytes() + padding;
            Attempt attempt = attempts.get(streamId);
            try {
                if (attempt != null) {
                    attempt.readData(data);
                }
            } catch (IOException e) {
                loseAttempt(streamId, String.valueOf(e.getMessage()), true);
                resetAttempt(streamId);
            }
            return byteCount;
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
            probe.onHeaders(streamId, headers);
            Attempt attempt = endOfStream ? attempts.remove(streamId) : null;
            if (attempt == null) {
                return;
            }
            if (connection().stream(streamId).state() == Http2Stream.State.OPEN) {
                // Refused before the whole request was sent.
                context.executor().execute(() -> resetAttempt(streamId));
            }
            try {
                if (AsciiString.contentEquals("0", headers.get(STATUS))) {
                    attempt.call.onResult(attempt.decodeResult());
                } else {
                    attempt.call.onFailure(attempt, WireFormat.decodeFailure(headers));
                }
            } catch (IOException e) {
                attempt.call.onAttemptLost(attempt, String.valueOf(e.getMessage()), true);
            }
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            loseAttempt(streamId, "stream reset with code " + errorCode, errorCode != Http2Error.REFUSED_STREAM.code());
        }

        @Override
        public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
            retire("the gateway sent GOAWAY");
            getAttempts().stream()
                    .filter(attempt -> attempt.streamId > lastStreamId)
                    .forEach(attempt -> loseAttempt(attempt.streamId, "GOAWAY", false));
            closeIfUnused();
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            probe.onStreamClosed(stream.id());
            loseAttempt(stream.id(), "stream closed without trailers", true);
            closeIfUnused();
        }

        private void closeIfUnused() {
            if (retired && attempts.isEmpty()) {
                getContext().executor().execute(() -> getContext().close());
            }
        }
    }

    private static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<GatewayConnection, Builder> {
        private final Gateway gateway;

        Builder(Gateway gateway) {
            this.gateway = gateway;
        }

        @Override
        protected GatewayConnection build() {
            server(false);
            initialSettings(new Http2Settings().pushEnabled(false).initialWindowSize(WINDOW_BYTES));
            // The timeout differs in every request, so indexing it would evict the fields that repeat.
            headerSensitivityDetector((name, value) -> TIMEOUT.contentEquals(name));
            encoderEnforceMaxRstFramesPerWindow(0, 0);
            return super.build();
        }

        @Override
        protected GatewayConnection build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new GatewayConnection(gateway, decoder, encoder, settings);
        }
    }
}
