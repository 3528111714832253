package com.dinvale.modelpool.client.routing;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * A gRPC or REST request that any gateway can answer, and that may be sent more than once.
 *
 * @param modelName the model of an inference request; empty for any other request
 * @param fields header names and values in turn, without pseudo-headers and {@code grpc-timeout}
 * @param body released when the call ends
 * @param startNanos the {@link System#nanoTime} from which the timeout counts
 * @param timeoutNanos {@link #NO_TIMEOUT} if the caller set none
 */
public record GatewayRequest(
        String modelName,
        AsciiString method,
        AsciiString path,
        List<AsciiString> fields,
        ByteBuf body,
        long startNanos,
        long timeoutNanos) {
    public static final long NO_TIMEOUT = Long.MAX_VALUE;

    boolean isInference() {
        return !modelName.isEmpty();
    }
}
