package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.transport.http.RequestListener;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A caller's request, from its headers until its reply is written. Confined to the thread of its channel. */
sealed class OpenRequest implements RequestListener permits MessageStream {
    /** The longest time to send a body or to read a reply, as at a gateway. */
    static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

    final CallerChannel caller;
    final ServerExchange exchange;

    /** Null once it has its reply. */
    private @Nullable RelayedCall call;

    /** The first check of the timeout that found no call; 0 if there was none since the last call. */
    private long transferStartNanos;

    OpenRequest(CallerChannel caller, ServerExchange exchange) {
        this.caller = caller;
        this.exchange = exchange;
    }

    final void start(CallHeaders headers) {
        caller.context.openCallCount().increment();
        exchange.setListener(this);
        readHeaders(headers);
    }

    void readHeaders(CallHeaders headers) {
        startCall(headers);
        if (call == null || !call.isHeadFirst()) {
            exchange.allowBody(/* critical= */ false);
        }
    }

    final void startCall(CallHeaders headers) {
        transferStartNanos = 0;
        call = new RelayedCall(this, headers);
        call.start();
    }

    /** Takes ownership of the body of {@code response}. */
    final void finishCall(GatewayResponse response) {
        call = null;
        writeReply(response);
    }

    void writeReply(GatewayResponse response) {
        exchange.writeReply(response.headers(), response.body(), response.trailers());
    }

    final boolean hasCall() {
        return call != null;
    }

    /** Does nothing after an early reply. */
    @Override
    public void readBody(ByteBuf data, boolean last) {
        if (call != null && data.isReadable()) {
            call.appendBody(data);
        }
        if (call != null && last) {
            call.finishBody();
        }
    }

    @Override
    public final void refuseBody(Failure failure) {
        if (call != null) {
            call.refuseUpload(failure);
        }
    }

    /** The router ends the calls whose bodies are complete. */
    @Override
    public final void failForShutdown() {
        if (call != null && call.isUploading()) {
            call.refuseCall(Reason.DRAINING, "this proxy is shutting down");
        }
    }

    @Override
    public final void checkTimeout(long nowNanos) {
        if (call == null && transferStartNanos == 0) {
            transferStartNanos = nowNanos;
        } else if (call == null && nowNanos - transferStartNanos > TRANSFER_TIMEOUT.toNanos()) {
            exchange.abort();
        }
    }

    @Override
    public final void close() {
        caller.context.openCallCount().decrement();
        if (call != null) {
            call.cancel();
        }
    }
}
