package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.InferenceStream;
import com.dinvale.modelpool.transport.http.ServerExchange;

/** The gateway's side of one {@code ModelStreamInfer} stream, which holds a permit of its client key until it closes. */
record GrpcStream(ClientConnection client, RequestHeaders headers, Compression encoding, KeyPermits.Share share)
        implements InferenceStream.Server {
    static void startStream(
            ClientConnection client, Http2Exchange exchange, RequestHeaders headers, Compression encoding) {
        FrontendState state = client.state;
        KeyPermits.Share share =
                state.streamPermits.tryAcquire(client.findKeyName(headers.clientKey()), client.getNanos());
        if (share == null) {
            state.bufferRefusalCount.increment();
            client.recordRefusalRead(true);
            Failure refusal = state.createFailure(
                    Reason.NO_CAPACITY,
                    "",
                    "this gateway's limit on open ModelStreamInfer streams of one client key is reached");
            client.getLoop().grpcHeaders.writeFailure(exchange, refusal, RequestTrace.NONE);
            return;
        }
        exchange.setCloseTask(share::releasePermit);
        InferenceStream.startStream(exchange, new GrpcStream(client, headers.removeTimeout(), encoding, share));
    }

    @Override
    public void startCall(ServerExchange message) {
        message.setListener(new GrpcCall(client, message, headers, encoding));
    }

    @Override
    public boolean isDraining() {
        return client.state.draining;
    }

    @Override
    public boolean isStreamShortage(long nowNanos) {
        return client.state.isStreamShortage(share, nowNanos);
    }

    @Override
    public long getTransferTimeoutNanos() {
        return client.state.tuning.transferTimeoutNanos();
    }
}
