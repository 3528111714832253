package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.ReplyCode;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** An attempt in flight. Confined to its service's event loop. */
final class Call extends Attempt {
    final ClientService service;
    String modelName = "";
    String requestId = "";
    /** Counts the attempts that were retries; a failover is not one. */
    int retryCount;

    /** The index of the client's zone. */
    int zone;

    boolean failedOver;
    boolean done;
    /** Abandons the attempt at its transport. */
    @Nullable
    Runnable canceller;

    Call(ClientService service) {
        this.service = service;
    }

    String formatTenant() {
        return "tenant-" + tenant;
    }

    /** Keeps the times of a result, which {@code parameters} returns by their names. */
    void recordTimes(ToLongFunction<String> parameters) {
        gatewayMicros = parameters.applyAsLong(RequestTrace.GATEWAY_MICROS);
        queueMicros = parameters.applyAsLong(RequestTrace.QUEUE_MICROS);
        modelMicros = parameters.applyAsLong(RequestTrace.MODEL_MICROS);
    }

    void complete(ReplyCode replyCode) {
        service.completeCall(this, replyCode);
    }
}
