package com.dinvale.modelpool.client.routing;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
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

    /** Creates the state of a connection whose streams take turns, a full frame each. */
    public static Http2Connection createConnection(boolean server) {
        Http2Connection connection = new DefaultHttp2Connection(server);
        UniformStreamByteDistributor distributor = new UniformStreamByteDistributor(connection);
        distributor.minAllocationChunk(16 << 10);
        connection.remote().flowController(new DefaultHttp2RemoteFlowController(connection, distributor));
        return connection;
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
}
