package com.dinvale.modelpool.controller.placement;

import static com.dinvale.modelpool.core.placement.state.EventLog.formatKeyword;

import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.core.placement.ClusterInspector.WorkerView;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.time.Instant;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON of workers and events. */
final class PlacementJson {
    private PlacementJson() {}

    static ObjectNode createObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Lists the replicas of the models that pass {@code modelFilter}; with null, omits that list. */
    static ObjectNode createWorker(WorkerView worker, @Nullable Predicate<String> modelFilter) {
        ObjectNode json = createObject()
                .put("id", worker.id())
                .put("live", worker.live())
                .put("impaired", worker.impaired())
                .put("revision", worker.revision())
                .put("cordoned", worker.cordoned())
                .put("terminating", worker.terminating())
                .put("zone", worker.spec().getZone())
                .put("slots", worker.spec().getSlotCount())
                .put("memory_bytes", worker.spec().getMemoryBytes())
                .put("max_models", worker.spec().getMaxModels());
        new TreeMap<>(worker.spec().getLabelsMap()).forEach(json.putObject("labels")::put);
        if (modelFilter == null) {
            return json;
        }
        ArrayNode replicas = json.putArray("replicas");
        for (ReplicaStatus replica : worker.replicas()) {
            if (!modelFilter.test(replica.getModel())) {
                continue;
            }
            replicas.addObject()
                    .put("model", replica.getModel())
                    .put("digest", replica.getDigest())
                    .put("state", formatKeyword(replica.getState()))
                    .put("class", formatKeyword(replica.getReplicaClass()))
                    .put("exclusive_slots", replica.getExclusiveSlots())
                    .put("reserved_share", replica.getReservedShare())
                    .put("memory_bytes", replica.getMemoryBytes())
                    .put(
                            "isolation",
                            replica.getShared() ? "shared" : replica.getQuarantined() ? "quarantined" : "process");
        }
        return json;
    }

    static String formatCursor(long term, long sequence) {
        return term + "-" + sequence;
    }

    /** {@code origin} is the wall-clock time at which the scheduler's clock was 0. */
    static ObjectNode createEvent(PlacementEvent event, long term, Instant origin) {
        long unixMillis = origin.plusNanos(event.nanos()).toEpochMilli();
        return createObject()
                .put("cursor", formatCursor(term, event.sequence()))
                .put("time", Instant.ofEpochMilli(unixMillis).toString())
                .put("unix_ms", unixMillis)
                .put("kind", formatKeyword(event.kind()))
                .put("worker", event.worker())
                .put("model", event.model())
                .put("digest", event.digest())
                .put("class", event.replicaClass())
                .put("cause", event.cause())
                .put("message", event.message());
    }
}
