package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.MetadataLimit.Kind;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import io.netty.buffer.ByteBuf;
import java.util.Objects;

/** A gRPC inference call or stream whose key is denied at its headers. Only a policy under lease may confirm that. */
final class DeniedGrpcCall extends MetadataCall {
    private final Http2Exchange stream;

    private DeniedGrpcCall(ClientConnection client, Http2Exchange stream, RequestHeaders headers) {
        super(client, stream, Kind.DESCRIPTION, headers.clientKey());
        this.stream = stream;
    }

    /** Returns false if the key in {@code headers} is accepted. Otherwise ends the call. */
    static boolean denyIfUnauthorized(ClientConnection client, Http2Exchange stream, RequestHeaders headers) {
        FrontendState state = client.state;
        PolicySnapshot policy = state.backend.getPolicy();
        Failure denial = client.getLoop().clientKeys.checkCall(policy, headers, null);
        if (denial == null) {
            return false;
        }
        state.invalidRequestCount.increment();
        client.recordRefusalRead(true);
        long checkedRevision = policy.getRevision();
        DeniedGrpcCall call = new DeniedGrpcCall(client, stream, headers);
        if (call.start()) {
            call.submitQuery(
                    QueryQueue.Source.fromSupplier(
                            () -> Objects.requireNonNullElse(state.checkLease(checkedRevision, ""), denial)),
                    call::endCall);
        }
        return true;
    }

    @Override
    void writeFailure(Failure failure) {
        client.getLoop().grpcHeaders.writeFailure(stream, failure, RequestTrace.NONE);
    }

    @Override
    public void readBody(ByteBuf data, boolean last) {
        client.recordRefusalRead(data.isReadable());
    }
}
