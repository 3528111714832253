package com.dinvale.modelpool.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Where a request ran, and how its time at the pool divides. A result has these as parameters; another reply to a
 * request that was admitted has them as headers, with the prefix {@code modelpool-} and hyphens.
 *
 * @param worker the worker whose reply ended the request, else that of its last attempt; empty without attempts
 * @param attemptCount dispatches to workers, refused ones included
 * @param gatewayMicros the time that is in neither of the others: the upload, decoding, and the links to workers
 * @param queueMicros time waiting for a replica at the gateway, and queued or preempted on that worker
 * @param modelMicros time in the model on that worker; 0 if it did not finish there
 */
public record RequestTrace(String worker, int attemptCount, long gatewayMicros, long queueMicros, long modelMicros) {
    /** Stands for a reply without a trace. */
    public static final RequestTrace NONE = new RequestTrace("", 0, 0, 0, 0);

    public static final String WORKER = "worker";
    public static final String ATTEMPTS = "attempts";
    public static final String GATEWAY_MICROS = "gateway_us";
    public static final String QUEUE_MICROS = "queue_us";
    public static final String MODEL_MICROS = "model_us";

    /** Passes the name and value of each field but the worker to {@code consumer}. */
    public void forEachNumber(ObjLongConsumer<String> consumer) {
        consumer.accept(ATTEMPTS, attemptCount);
        consumer.accept(GATEWAY_MICROS, gatewayMicros);
        consumer.accept(QUEUE_MICROS, queueMicros);
        consumer.accept(MODEL_MICROS, modelMicros);
    }

    /** Returns the headers, in which names and values alternate; none for {@link #NONE}. */
    public List<String> listHeaders() {
        if (equals(NONE)) {
            return List.of();
        }
        List<String> headers = new ArrayList<>(List.of("modelpool-" + WORKER, HeaderValues.encodeText(worker)));
        forEachNumber(
                (name, value) -> headers.addAll(List.of("modelpool-" + name.replace('_', '-'), Long.toString(value))));
        return headers;
    }
}
