package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The service time of a model by its number of threads, and the number that is worth its slots. A replica's threads are
 * fixed at its load, so each number is measured on a temporary copy of the model, which leaves the model itself alone.
 *
 * @param threadCount the advice; 0 for none
 */
record ThreadMeasurement(NavigableMap<Integer, Double> millisByThreadCount, int threadCount, String explanation) {
    /** Waking a thread takes a large part of a shorter request. */
    private static final double MIN_DIVISIBLE_MILLIS = 2;

    /** A larger number is advised only if it lowers the service time by this factor. */
    private static final double MIN_GAIN = 1.25;

    private static final int COPY_RATE = 100_000;

    /** Advises from the service time alone. */
    static ThreadMeasurement estimateThreads(double serviceMillis) {
        return serviceMillis < MIN_DIVISIBLE_MILLIS
                ? new ThreadMeasurement(new TreeMap<>(), 1, "a request is too short to divide")
                : new ThreadMeasurement(
                        new TreeMap<>(), 0, "more may shorten a request; measure that with --try-threads 2,4");
    }

    /** {@code entry} is the model's entry of the pool file. */
    static ThreadMeasurement measureThreads(
            AdminClient admin,
            RequestTimer timer,
            JsonNode entry,
            InferenceRequest request,
            List<Integer> threadCounts,
            Duration duration)
            throws InterruptedException {
        NavigableMap<Integer, Double> millis = new TreeMap<>();
        Set<Integer> counts = new TreeSet<>(threadCounts);
        counts.add(1);
        for (int count : counts) {
            // The random part keeps it from replacing a user's model, and its digest from counting as revoked.
            String name = "measure-threads-" + count + "-" + Long.toHexString(new Random().nextLong());
            String path = "/v1/pool/models/" + name;
            InferenceRequest copied = new InferenceRequest(
                    name, "", "", request.inputs(), request.outputNames(), request.timeout(), request.parameters());
            admin.sendRequest("PUT", path, createCopy(entry, count).toString()).requireSuccess();
            try {
                timer.measureMillis(copied, duration.dividedBy(2));
                millis.put(count, timer.measureMillis(copied, duration));
            } finally {
                admin.sendRequest("DELETE", path, null).requireSuccess();
            }
        }
        return selectThreads(millis);
    }

    static ObjectNode createCopy(JsonNode entry, int threadCount) {
        ObjectNode copy = ((ObjectNode) entry.deepCopy()).retain("runtime", "memory", "worker_selector");
        copy.putArray("approved_digests").add(entry.path("active_digest").asString(""));
        // The key has one digest or a mapping, whose entries for other digests are ignored.
        if (entry.has("environment")) {
            copy.set("environment", entry.get("environment"));
        }
        copy.putObject("quota").put("rate", COPY_RATE);
        return copy.put("threads", threadCount).put("max_replicas", 1).put("prefetch", false);
    }

    static ThreadMeasurement selectThreads(NavigableMap<Integer, Double> millis) {
        Map.Entry<Integer, Double> best = millis.firstEntry();
        for (Map.Entry<Integer, Double> entry : millis.entrySet()) {
            best = MIN_GAIN * entry.getValue() < best.getValue() ? entry : best;
        }
        double speedup = millis.firstEntry().getValue() / best.getValue();
        return new ThreadMeasurement(
                millis,
                best.getKey(),
                best.getKey() == 1
                        ? "more do not shorten a request enough"
                        : String.format(
                                Locale.ROOT,
                                "a request takes %.2f ms, %.1f times less than with one, and %.1f times the slot time",
                                best.getValue(),
                                speedup,
                                best.getKey() / speedup));
    }
}
