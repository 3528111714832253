package com.dinvale.modelpool.client.routing;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Either end of an HTTP/2 connection, whose writes of one loop iteration share a system call. */
public abstract class BatchingHttp2Handler extends Http2ConnectionHandler {
    /** The {@link BufferBudget} bounds memory, so the windows only have to cover the bandwidth-delay product. */
    public static final int WINDOW_BYTES = 8 << 20;

    private final Runnable flushTask = this::flushWrites;
    private @Nullable ChannelHandlerContext context;
    private boolean flushScheduled;

    protected BatchingHttp2Handler(
            Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings, /* decoupleCloseAndGoAway= */ true);
    }

    protected final boolean hasChannel() {
        return context != null;
    }

    protected final ChannelHandlerContext getContext() {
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

    /** Runs {@code task} on the channel's thread, after the present event. */
    protected void executeLater(Runnable task) {
        getContext().executor().execute(task);
    }

    protected final void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            executeLater(flushTask);
        }
    }

    private void flushWrites() {
        flushScheduled = false;
        flush(getContext());
    }

    /** Builds a handler whose streams take turns, a full frame each, and may be reset at any rate. */
    protected abstract static class AbstractBuilder<T extends BatchingHttp2Handler, B extends AbstractBuilder<T, B>>
            extends AbstractHttp2ConnectionHandlerBuilder<T, B> {
        /** {@code varyingHeader} differs in every message, so indexing it would evict the fields that repeat. */
        protected final T buildHandler(boolean server, Http2Settings settings, AsciiString varyingHeader) {
            Http2Connection connection = new DefaultHttp2Connection(server);
            UniformStreamByteDistributor distributor = new UniformStreamByteDistributor(connection);
            distributor.minAllocationChunk(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
            connection.remote().flowController(new DefaultHttp2RemoteFlowController(connection, distributor));
            // A stream that waits for buffers must not hold back the others.
            connection
                    .local()
                    .flowController(new DefaultHttp2LocalFlowController(
                            connection,
                            DefaultHttp2LocalFlowController.DEFAULT_WINDOW_UPDATE_RATIO,
                            /* autoRefillConnectionWindow= */ true));
            Long maxStreamCount = settings.maxConcurrentStreams();
            if (maxStreamCount != null) {
                connection.remote().maxActiveStreams(maxStreamCount.intValue());
            }
            connection(connection);
            initialSettings(settings);
            headerSensitivityDetector((name, value) -> varyingHeader.contentEquals(name));
            // A gateway resets every request that it refuses early, and a caller every one whose deadline expires.
            decoderEnforceMaxRstFramesPerWindow(0, 0);
            encoderEnforceMaxRstFramesPerWindow(0, 0);
            return build();
        }
    }
}
