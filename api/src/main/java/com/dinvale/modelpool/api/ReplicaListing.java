package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ReplicaDelta;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One worker's replicas by model, as whole lists and deltas describe them. An update costs what it lists. */
public final class ReplicaListing {
    private final Map<String, List<ReplicaStatus>> replicasByModel = new LinkedHashMap<>();

    /** Returns the models whose replicas have changed. */
    public Set<String> applyReport(WorkerReport report) {
        return applyUpdate(report.getReplicasList(), report.hasDelta() ? report.getDelta() : null)
                .keySet();
    }

    /** Returns the previous replicas of each model that has changed. Without a {@code delta}, {@code replicas} are all. */
    public Map<String, List<ReplicaStatus>> applyUpdate(List<ReplicaStatus> replicas, @Nullable ReplicaDelta delta) {
        Map<String, List<ReplicaStatus>> listed = new LinkedHashMap<>();
        for (ReplicaStatus status : replicas) {
            listed.computeIfAbsent(status.getModel(), _ -> new ArrayList<>(1)).add(status);
        }
        (delta == null ? getModels() : delta.getModelsList()).forEach(model -> listed.putIfAbsent(model, List.of()));
        Map<String, List<ReplicaStatus>> previousByModel = new LinkedHashMap<>();
        listed.forEach((model, next) -> {
            List<ReplicaStatus> previous = getReplicas(model);
            if (!next.equals(previous)) {
                previousByModel.put(model, previous);
                replicasByModel.compute(model, (_, _) -> next.isEmpty() ? null : List.copyOf(next));
            }
        });
        return previousByModel;
    }

    /** Returns a live view of the models that have a replica. */
    public Set<String> getModels() {
        return Collections.unmodifiableSet(replicasByModel.keySet());
    }

    public List<ReplicaStatus> getReplicas(String model) {
        return replicasByModel.getOrDefault(model, List.of());
    }

    public List<ReplicaStatus> listReplicas(Collection<String> models) {
        return models.stream().flatMap(model -> getReplicas(model).stream()).toList();
    }

    public List<ReplicaStatus> listAllReplicas() {
        return replicasByModel.values().stream().flatMap(List::stream).toList();
    }
}
