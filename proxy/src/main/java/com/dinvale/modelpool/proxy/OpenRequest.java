package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http2.Http2Headers;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A caller's request, from its headers until its reply is written. Confined to the thread of its channel. */
abstract class OpenRequest {
    /** The longest time to send a body or to read a reply, as at a gateway. */
    static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

    static final String SHUTDOWN_DETAIL = "this proxy is shutting down";

    final CallerChannel caller;
    private @Nullable RelayedCall call;
    private long transferStartNanos = System.nanoTime();
    private boolean closed;

    OpenRequest(CallerChannel caller) {
        this.caller = caller;
        caller.context.openCallCount().incrementAndGet();
    }

    /** Takes ownership of the body of {@code response}. */
    abstract void writeReply(GatewayResponse response);

    /** Ends a request whose caller neither sends nor reads. */
    abstract void abort();

    final void startCall(Http2Headers headers) {
        call = new RelayedCall(caller, headers, response -> {
            call = null;
            transferStartNanos = System.nanoTime();
            writeReply(response);
        });
        call.start();
    }

    final boolean hasCall() {
        return call != null;
    }

    /** Does nothing after an early reply. */
    final void appendBody(ByteBuf data, boolean last) {
        if (call != null && data.isReadable()) {
            call.appendBody(data);
        }
        if (call != null && last) {
            call.finishBody();
        }
    }

    final void refuse(Reason reason, int httpStatus, String detail) {
        if (call != null) {
            call.refuse(reason, httpStatus, detail);
        }
    }

    /** Ends a request whose body is incomplete. */
    final void refuseForShutdown() {
        refuse(Reason.DRAINING, Reason.DRAINING.getHttpStatus(), SHUTDOWN_DETAIL);
    }

    final void trackWrite(ChannelFuture written) {
        caller.unwrittenCount++;
        written.addListener(done -> caller.unwrittenCount--);
    }

    final void checkTimeout(long nowNanos) {
        if (call == null && nowNanos - transferStartNanos > TRANSFER_TIMEOUT.toNanos()) {
            abort();
        }
    }

    /** The reply is written, or the caller has gone. */
    final void close() {
        if (!closed) {
            closed = true;
            caller.context.openCallCount().decrementAndGet();
            if (call != null) {
                call.cancel();
            }
        }
    }
}
