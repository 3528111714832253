package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.http2.Http2Endpoint;
import com.dinvale.modelpool.transport.ArrivalTimes;
import com.dinvale.modelpool.transport.http.Http1ServerConnection;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.Http2ServerConnection;
import com.dinvale.modelpool.transport.http.HttpChannels;
import com.dinvale.modelpool.transport.http.HttpHead;
import com.dinvale.modelpool.transport.http.HttpService;
import com.dinvale.modelpool.transport.http.InferenceStream;
import com.dinvale.modelpool.transport.http.ServerConnection;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A caller's connection. It moves to the thread of its calls' shard, so that a call changes no thread, and so that the thread
 * of critical models reads no other caller's bodies.
 */
final class CallerChannel implements HttpService {
    /** The buffer budget bounds memory, so a stream's window only has to cover the bandwidth-delay product. */
    private static final Http2Endpoint.Settings HTTP2_SETTINGS = new Http2Endpoint.Settings(
            Http2ServerConnection.MAX_STREAMS, 8 << 20, 16 << 10, /* validatesHeaders= */ true);

    /** The first window while large calls are being refused. It holds the head that a gateway needs for its verdict. */
    private static final int OVERLOAD_FIRST_WINDOW_BYTES = 8 << 10;

    private static final long REFUSAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Beyond this many on all connections, each still gets {@link #GUARANTEED_STREAMS}. Unread replies count too. */
    private static final int MAX_TOTAL_STREAMS = 32768;

    private static final int GUARANTEED_STREAMS = 16;

    /** A connection with calls of both shards stays with the critical one. */
    private static final long CRITICAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the heap of an idle connection, and that of its only stream, which needs no reservation up to this size. */
    private static final int MAX_KEPT_HEADER_BYTES = 768;

    /** Each kind of stream has the share of one model in the {@link RequestHeapBudget}, under a name that no model can have. */
    private static final String INFERENCE_STREAM_ACCOUNT = "(inference streams)";

    private static final String METADATA_STREAM_ACCOUNT = "(metadata streams)";

    final ProxyContext context;
    final Channel channel;
    final ServerConnection connection;
    final ArrivalTimes arrivalTimes;

    /** The calls of this loop iteration that still upload. Most have their whole body at its end, and need no timer. */
    private final SequencedSet<RelayedCall> newCalls = new LinkedHashSet<>();

    private final Runnable uploadCheckTask = this::checkUploads;
    private @Nullable CallHeaders lastHeaders;
    private EventLoop targetLoop;
    private long criticalUntilNanos = System.nanoTime();
    private long refusingUntilNanos = System.nanoTime();
    private boolean refusingUploads;
    private boolean uploadCheckScheduled;
    private volatile boolean moving;

    CallerChannel(ProxyContext context, Channel channel, boolean http2) {
        this.context = context;
        this.channel = channel;
        targetLoop = channel.eventLoop();
        arrivalTimes = ArrivalTimes.start(channel);
        connection = http2
                ? new Http2ServerConnection(channel, this, HTTP2_SETTINGS, context.streamCount())
                : new Http1ServerConnection(channel, this, Http1ServerConnection.MAX_LINE_BYTES);
    }

    @Override
    public void startRequest(ServerExchange exchange, HttpHead head) {
        CallHeaders headers = readHeaders(head.toHttp2Headers());
        if (!(exchange instanceof Http2Exchange stream)) {
            new OpenRequest(this, exchange).start(headers);
            return;
        }
        Http2ServerConnection http2 = stream.getConnection();
        if (http2.countHeldStreams() > GUARANTEED_STREAMS && http2.countServerStreams() > MAX_TOTAL_STREAMS) {
            refuseStream(stream, headers);
            stream.closeIfReplied();
            return;
        }
        boolean inferenceStream = headers.grpc && headers.path.equals(InferenceStream.PATH);
        // A single call refuses invalid headers at once.
        boolean single = headers.grpcInference
                || !headers.grpc
                || (inferenceStream && RelayedCall.checkHeaders(context, headers) != null);
        boolean reserves = !single && (http2.getStreamCount() > 1 || headers.headerBytes > MAX_KEPT_HEADER_BYTES);
        if (reserves && !reserveStreamHeap(stream, headers, inferenceStream)) {
            return;
        }
        if (inferenceStream && !single) {
            CallerStream.startStream(this, stream, headers, reserves);
            return;
        }
        OpenRequest request = single ? new OpenRequest(this, stream) : new MessageStream(this, stream, headers);
        request.start(headers);
        if (http2.needsIdleConnection()) {
            request.failForShutdown();
        }
    }

    /**
     * Reserves the heap of a stream that keeps its {@code headers} between its messages, until it closes. Refuses the stream and
     * returns false if that does not fit.
     */
    private boolean reserveStreamHeap(Http2Exchange stream, CallHeaders headers, boolean inferenceStream) {
        RequestHeapBudget budget = context.heapBudget();
        String account = inferenceStream ? INFERENCE_STREAM_ACCOUNT : METADATA_STREAM_ACCOUNT;
        long heapBytes = RequestHeapBudget.estimateHeapBytes(headers);
        if (budget.tryReserve(account, /* critical= */ false, heapBytes)) {
            stream.setCloseTask(() -> budget.release(account, heapBytes));
            return true;
        }
        if (inferenceStream) {
            budget.streamRefusedNanos = System.nanoTime();
        }
        refuseStream(stream, headers);
        return false;
    }

    /** The reply has no body, which could wait for a window. */
    private void refuseStream(Http2Exchange stream, CallHeaders headers) {
        GatewayResponse refusal = LocalReplies.encodeFailure(
                context.router()
                        .createFailure(
                                Reason.NO_CAPACITY,
                                headers.restModelName,
                                "this proxy's limit on open streams is reached"),
                headers.grpc);
        refusal.body().release();
        refusal.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
        stream.writeReply(refusal.headers(), Unpooled.EMPTY_BUFFER, null);
    }

    @SuppressWarnings("ReferenceEquality") // The connection passes the same object for a repeated header block.
    private CallHeaders readHeaders(Http2Headers source) {
        CallHeaders previous = lastHeaders;
        CallHeaders headers =
                previous != null && previous.source == source ? previous : new CallHeaders(source, previous);
        lastHeaders = headers.headerBytes <= MAX_KEPT_HEADER_BYTES ? headers : null;
        return headers;
    }

    @Override
    public void refuseMalformed(ServerExchange exchange, int status, Failure failure) {
        GatewayResponse response = LocalReplies.encodeFailure(failure, /* grpc= */ false);
        exchange.writeReply(response.headers().status(Integer.toString(status)), response.body(), null);
    }

    @Override
    public void setBlocked(boolean blocked) {
        HttpChannels.setReading(channel, !blocked);
    }

    @Override
    public void execute(Runnable task) {
        channel.eventLoop().execute(() -> runOnChannel(task));
    }

    @Override
    public void runAfterCancellations(Runnable task) {
        context.router().runAfterCancellations(() -> execute(task));
    }

    boolean isAccessible() {
        return !moving && channel.eventLoop().inEventLoop();
    }

    /** Runs {@code task} on the channel's thread, at once if that is the present one. */
    void runOnChannel(Runnable task) {
        if (isAccessible()) {
            task.run();
        } else {
            execute(task);
        }
    }

    /** Calls {@link RelayedCall#checkUpload} at the end of this loop iteration. */
    void watchUpload(RelayedCall call) {
        newCalls.add(call);
        if (!uploadCheckScheduled) {
            uploadCheckScheduled = true;
            execute(uploadCheckTask);
        }
    }

    /** One iteration can start any number of calls, so one that has ended must not stay until the check. */
    void forgetUpload(RelayedCall call) {
        newCalls.remove(call);
    }

    private void checkUploads() {
        uploadCheckScheduled = false;
        while (!newCalls.isEmpty()) {
            newCalls.removeFirst().checkUpload();
        }
        moveIfNeeded();
    }

    /** Called when the shard of a call that arrived at {@code arrivalNanos} is known. */
    void followShard(boolean critical, long arrivalNanos) {
        if (critical) {
            criticalUntilNanos = arrivalNanos + CRITICAL_MEMORY_NANOS;
        }
        targetLoop = context.router().getLoop(arrivalNanos - criticalUntilNanos < 0);
    }

    void recordUploadRefusal() {
        refusingUntilNanos = System.nanoTime() + REFUSAL_MEMORY_NANOS;
    }

    /** Whether the first window is reduced, so that a large body can wait in its caller for a gateway's verdict. */
    boolean isRefusingUploads() {
        return refusingUploads;
    }

    @Override
    public void onReadComplete() {
        long nowNanos = arrivalTimes.getReadStartNanos();
        boolean refusing = nowNanos - refusingUntilNanos < 0 && nowNanos - criticalUntilNanos >= 0;
        if (refusing != refusingUploads && connection instanceof Http2ServerConnection http2) {
            refusingUploads = refusing;
            http2.setFirstWindow(refusing ? OVERLOAD_FIRST_WINDOW_BYTES : HTTP2_SETTINGS.streamWindowBytes());
        }
    }

    @Override
    public void onWritten() {
        moveIfNeeded();
    }

    private void moveIfNeeded() {
        EventLoop target = targetLoop;
        if (target.inEventLoop() || moving || !canMove()) {
            return;
        }
        moving = true;
        channel.deregister().addListener(left -> {
            // Netty deregisters in a later task, before which the channel may have read or written.
            EventLoop next = canMove() ? target : channel.eventLoop();
            next.register(channel).addListener(arrived -> moving = false);
        });
    }

    private boolean canMove() {
        return !connection.hasPendingWrites()
                && !connection.isClosing()
                && !((DuplexChannel) channel).isInputShutdown();
    }
}
