package com.dinvale.modelpool.controller.placement;

import static com.dinvale.modelpool.core.placement.EventLog.formatKeyword;

import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.controller.LeaderContext;
import com.dinvale.modelpool.core.placement.ClusterInspector.WorkerView;
import com.dinvale.modelpool.core.placement.Planner;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Creates the body of {@code GET /v1/status}. */
final class StatusJson {
    private StatusJson() {}

    static ObjectNode createStatus(LeaderContext context, Planner planner) {
        ObjectNode status = JsonNodeFactory.instance
                .objectNode()
                .put("revision", context.getPolicy().getRevision())
                .put("leader", context.getLeaderId())
                .put("settled", planner.isSettled());
        ArrayNode workers = status.putArray("workers");
        planner.createInspector().listWorkers().forEach(worker -> writeWorker(worker, workers.addObject()));
        return status;
    }

    static void writeWorker(WorkerView worker, ObjectNode json) {
        json.put("id", worker.id())
                .put("live", worker.live())
                .put("revision", worker.revision())
                .put("cordoned", worker.cordoned())
                .put("terminating", worker.terminating())
                .put("zone", worker.spec().getZone())
                .put("slots", worker.spec().getSlotCount())
                .put("memory_bytes", worker.spec().getMemoryBytes())
                .put("max_models", worker.spec().getMaxModels());
        ArrayNode replicas = json.putArray("replicas");
        for (ReplicaStatus replica : worker.replicas()) {
            replicas.addObject()
                    .put("model", replica.getModel())
                    .put("digest", replica.getDigest())
                    .put("state", formatKeyword(replica.getState()))
                    .put("class", formatKeyword(replica.getReplicaClass()))
                    .put("exclusive_slots", replica.getExclusiveSlots())
                    .put("reserved_share", replica.getReservedShare())
                    .put("memory_bytes", replica.getMemoryBytes());
        }
    }
}
