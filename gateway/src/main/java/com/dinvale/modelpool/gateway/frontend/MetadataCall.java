package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.gateway.frontend.MetadataLimit.Kind;
import com.dinvale.modelpool.transport.http.RequestListener;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call other than inference, on either protocol. From {@link #start} to {@link #close} it holds a permit of its client key,
 * and a reservation for its texts and its reply. It reaches the routing loop only through a {@link QueryQueue}. Confined
 * to the connection's loop.
 */
abstract class MetadataCall implements RequestListener {
    /** A connection may have this many calls without a permit, so that a flood refuses no health check of another client. */
    static final int GUARANTEED_CALLS = 2;

    final ClientConnection client;
    final @Nullable String clientKey;
    private final ServerExchange exchange;
    private final Kind kind;
    private final MetadataReservation reservation;
    private final Set<QueryQueue.Query<?>> pendingQueries = new HashSet<>(2);
    private KeyPermits.@Nullable Share share;
    private long transferStartNanos;
    private boolean ended;

    MetadataCall(ClientConnection client, ServerExchange exchange, Kind kind, @Nullable String clientKey) {
        this.client = client;
        this.exchange = exchange;
        this.kind = kind;
        this.clientKey = kind == Kind.HEALTH ? null : clientKey;
        reservation = new MetadataReservation(client);
        transferStartNanos = client.getNanos();
    }

    abstract void writeFailure(Failure failure);

    /** Becomes the listener of the exchange. Returns false if the call is beyond its limits, and has been refused. */
    final boolean start() {
        exchange.setListener(this);
        if (++client.metadataCallCount > GUARANTEED_CALLS || kind == Kind.LISTING) {
            client.recordRefusalRead(true);
            share = client.state
                    .getMetadataLimit(kind)
                    .permits()
                    .tryAcquire(client.findKeyName(clientKey), transferStartNanos);
            if (share == null) {
                refuseForCapacity("this gateway's limit on open " + kind.name().toLowerCase(Locale.ROOT)
                        + " calls of one client key is reached");
                return false;
            }
        }
        return reserveOrEnd(clientKey == null ? 0 : clientKey.length());
    }

    /** {@code consumer} gets the answer of {@code source}, unless the call ends first. */
    final <T> void submitQuery(QueryQueue.Source<T> source, Consumer<T> consumer) {
        QueryQueue queries = client.state.getMetadataLimit(kind).queries();
        pendingQueries.add(queries.submitQuery(
                client,
                source,
                (query, answer) -> {
                    if (pendingQueries.remove(query)) {
                        restartTransferTimeout();
                        consumer.accept(answer);
                    }
                },
                error -> endCall(client.state.createFailure(
                        Reason.MODEL_FAILED, "", "this gateway could not compute the answer: " + error))));
    }

    final boolean hasPendingQuery() {
        return !pendingQueries.isEmpty();
    }

    final void restartTransferTimeout() {
        transferStartNanos = client.getNanos();
    }

    /** Adds {@code byteCount} to the reservation; if that does not fit, ends the call and returns false. */
    final boolean reserveOrEnd(int byteCount) {
        Failure refusal = reservation.addBytes(byteCount);
        if (refusal != null) {
            endCall(refusal);
        }
        return refusal == null;
    }

    /** Returns a buffer with {@code reply}. One that is reserved in the large pool is direct, because that pool exceeds the heap. */
    final ByteBuf wrapReply(byte[] reply) {
        return reservation.isLarge()
                ? client.channel.alloc().directBuffer(reply.length).writeBytes(reply)
                : Unpooled.wrappedBuffer(reply);
    }

    final boolean isEnded() {
        return ended;
    }

    /** Cancels the pending queries. Returns false if the call has its last reply already. */
    final boolean markEnded() {
        if (ended) {
            return false;
        }
        ended = true;
        pendingQueries.forEach(QueryQueue.Query::cancel);
        pendingQueries.clear();
        restartTransferTimeout();
        return true;
    }

    /** Ends the call with {@code failure}, unless it has its last reply already. */
    final void endCall(Failure failure) {
        if (markEnded()) {
            writeFailure(failure);
        }
    }

    final void refuseForCapacity(String detail) {
        client.state.bufferRefusalCount.increment();
        endCall(client.state.createFailure(Reason.NO_CAPACITY, "", detail));
    }

    /** Whether a call that has been silent for the transfer timeout holds what another caller needs. */
    final boolean isReclaimable(long nowNanos) {
        return isTransferOverdue(nowNanos) && client.state.isStreamShortage(share, nowNanos);
    }

    private boolean isTransferOverdue(long nowNanos) {
        return nowNanos - transferStartNanos > client.state.tuning.transferTimeoutNanos();
    }

    /** The timeout applies only to the client's sending and reading. A wait for a load has a timeout of its own. */
    @Override
    public void checkTimeout(long nowNanos) {
        if (hasPendingQuery() || !isTransferOverdue(nowNanos)) {
            return;
        }
        if (ended) {
            exchange.abort();
        } else {
            refuseForCapacity("the request did not arrive in time");
        }
    }

    @Override
    public final void refuseBody(Failure failure) {
        client.state.invalidRequestCount.increment();
        endCall(failure);
    }

    @Override
    public final void failForShutdown() {
        endCall(client.state.createDrainingFailure(""));
    }

    @Override
    public final void close() {
        client.metadataCallCount--;
        reservation.release();
        if (share != null) {
            share.releasePermit();
        }
        markEnded();
    }
}
