package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.WireHeaders;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.InferenceStream;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The proxy's side of one {@code ModelStreamInfer} stream. {@code headers} are those of each of its calls. */
record CallerStream(CallerChannel caller, CallHeaders headers, boolean reserved) implements InferenceStream.Server {
    private static final long SHORTAGE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Unless the stream has a reservation in the {@link RequestHeapBudget}, its end would free none for another. */
    static void startStream(CallerChannel caller, Http2Exchange stream, CallHeaders headers, boolean reserved) {
        Http2Headers fields = new DefaultHttp2Headers(false).add(headers.source).path(CallHeaders.GRPC_INFER_PATH);
        fields.remove(WireHeaders.TIMEOUT);
        InferenceStream.startStream(stream, new CallerStream(caller, new CallHeaders(fields, null), reserved));
    }

    @Override
    public void startCall(ServerExchange message) {
        new OpenRequest(caller, message).start(headers);
    }

    @Override
    public boolean isDraining() {
        return caller.context.draining().getAsBoolean();
    }

    @Override
    public boolean isStreamShortage(long nowNanos) {
        long refusedNanos = caller.context.heapBudget().streamRefusedNanos;
        return reserved && refusedNanos != 0 && nowNanos - refusedNanos < SHORTAGE_MEMORY_NANOS;
    }

    @Override
    public boolean tryOffloadReply(ByteBuf reply, Consumer<ByteBuf> receiver) {
        return reply.readableBytes() > BufferBudget.MAX_SMALL_BYTES
                && caller.context.budget().wasShortSince(System.nanoTime() - SHORTAGE_MEMORY_NANOS)
                && caller.context.spool().tryCopyReply(reply, copy -> caller.execute(() -> receiver.accept(copy)));
    }

    @Override
    public long getTransferTimeoutNanos() {
        return OpenRequest.TRANSFER_TIMEOUT.toNanos();
    }
}
