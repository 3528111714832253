package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** The part of the {@link BufferBudget} that one stream holds for health, metadata or a failure's body. */
final class MetadataReservation {
    /** Up to this size a call needs no reservation, so that health checks pass under any load. */
    private static final int UNRESERVED_BYTES = 256;

    private final ClientConnection connection;
    private final FrontendState state;
    private int heldBytes;
    private int reservedBytes;

    MetadataReservation(ClientConnection connection) {
        this.connection = connection;
        state = connection.state;
    }

    /**
     * Writes a failure that has no reservation. On a busy HTTP/2 connection its body waits if a reservation fits. It is left
     * out if the client gives the stream no window.
     */
    static void writeFailure(ClientConnection client, ServerExchange exchange, RestReply reply) {
        int bodyBytes = reply.body.length;
        if (exchange instanceof Http2Exchange stream && !stream.isAborted() && !stream.canWriteAtOnce(bodyBytes)) {
            MetadataReservation reservation = new MetadataReservation(client);
            if (bodyBytes > stream.getSendWindowBytes()
                    || reservation.addBytes(bodyBytes + CallMemory.CALL_OVERHEAD_BYTES) != null) {
                exchange.writeReply(reply.headers, Unpooled.EMPTY_BUFFER, null);
                return;
            }
            stream.setCloseTask(reservation::release);
        }
        reply.writeTo(exchange);
    }

    /** Returns the refusal if {@code byteCount} more bytes do not fit. */
    @Nullable
    Failure addBytes(int byteCount) {
        heldBytes += byteCount;
        if (byteCount > 0 && heldBytes > UNRESERVED_BYTES) {
            release();
            if (!state.budget.tryReserve(state.metadataUsage, connection.usage, heldBytes, false)) {
                return state.createFailure(
                        Reason.NO_CAPACITY, "", "this gateway's buffer limit for metadata calls is reached");
            }
            reservedBytes = heldBytes;
        }
        return null;
    }

    boolean isLarge() {
        return reservedBytes > BufferBudget.MAX_SMALL_CALL_BYTES;
    }

    void release() {
        if (reservedBytes > 0) {
            state.budget.release(state.metadataUsage, connection.usage, reservedBytes);
            reservedBytes = 0;
        }
    }
}
