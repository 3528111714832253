package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.ArrayList;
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

    private static final AsciiString TENANT = AsciiString.cached(Caller.TENANT_HEADER);

    /** The limit on the varying fields of a header block. */
    private static final int MAX_VARYING_LENGTH = 126;

    /** Adds the tenant to {@code varyingFields}, and returns the other fields, which then repeat from call to call. */
    List<AsciiString> extractTenant(List<String> varyingFields) {
        int index = fields.indexOf(TENANT);
        if (index % 2 != 0
                || index != fields.lastIndexOf(TENANT)
                || fields.get(index + 1).length() > MAX_VARYING_LENGTH) {
            return fields;
        }
        varyingFields.add(Caller.TENANT_HEADER);
        varyingFields.add(fields.get(index + 1).toString());
        List<AsciiString> others = new ArrayList<>(fields);
        others.subList(index, index + 2).clear();
        return others;
    }

    /** Equal for requests with the same key, tenant and priority. */
    int hashSender() {
        int hash = 0;
        for (int index = 0; index < fields.size(); index += 2) {
            AsciiString name = fields.get(index);
            if (name.contentEquals("authorization")
                    || name.contentEquals(Caller.TENANT_HEADER)
                    || name.contentEquals(Caller.PRIORITY_HEADER)) {
                hash += fields.get(index + 1).toString().hashCode();
            }
        }
        return hash;
    }

    boolean isInference() {
        return !modelName.isEmpty();
    }
}
