package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ReplicaDelta;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replica table that a worker's gateways know. */
final class PublishedTable {
    private final long startNanos;
    private final ReplicaListing listing = new ReplicaListing();
    private final Map<String, ModelRouting> routingsByModel = new LinkedHashMap<>();

    /** The fields that belong to no model. */
    private ReplicaTable header = ReplicaTable.getDefaultInstance();

    /** {@code startNanos} is as in {@link ReplicaTable}. */
    PublishedTable(long startNanos) {
        this.startNanos = startNanos;
    }

    long getPolicyRevision() {
        return header.getPolicyRevision();
    }

    /** Returns the delta for the gateways; null if they would route exactly as before. {@code next} may be a delta too. */
    @Nullable
    ReplicaTable applyTable(ReplicaTable next) {
        Set<String> changedModels = new LinkedHashSet<>();
        listing.applyUpdate(next.getReplicasList(), next.hasDelta() ? next.getDelta() : null)
                .forEach((model, previous) -> {
                    if (!selectRoutingFields(previous).equals(selectRoutingFields(listing.getReplicas(model)))) {
                        changedModels.add(model);
                    }
                    if (listing.getReplicas(model).isEmpty()) {
                        routingsByModel.remove(model);
                    }
                });
        for (ModelRouting routing : next.getRoutingsList()) {
            if (!listing.getReplicas(routing.getModel()).isEmpty()
                    && !routing.equals(routingsByModel.put(routing.getModel(), routing))) {
                changedModels.add(routing.getModel());
            }
        }
        ReplicaTable previousHeader =
                header.toBuilder().setPolicyRevision(next.getPolicyRevision()).build();
        header = next.toBuilder()
                .clearReplicas()
                .clearRoutings()
                .clearDelta()
                .setStartNanos(startNanos)
                .build();
        return changedModels.isEmpty() && header.equals(previousHeader) ? null : createDelta(changedModels);
    }

    /** A gateway reads a replica's measurements only when it first sees it, and treats all phases of a load alike. */
    private static List<ReplicaStatus> selectRoutingFields(List<ReplicaStatus> replicas) {
        return replicas.stream()
                .filter(replica -> replica.getState() != ReplicaState.DRAINING)
                .map(replica -> replica.toBuilder()
                        .clearReplicaClass()
                        .clearServiceNanos()
                        .setState(
                                replica.getState() == ReplicaState.LOADING ? ReplicaState.FETCHING : replica.getState())
                        .build())
                .toList();
    }

    ReplicaTable createDelta(Set<String> models) {
        return header.toBuilder()
                .setDelta(ReplicaDelta.newBuilder().addAllModels(models))
                .addAllReplicas(listing.listReplicas(models))
                .addAllRoutings(models.stream()
                        .flatMap(model -> Stream.ofNullable(routingsByModel.get(model)))
                        .toList())
                .build();
    }

    ReplicaTable createFullTable() {
        return header.toBuilder()
                .addAllReplicas(listing.listAllReplicas())
                .addAllRoutings(routingsByModel.values())
                .build();
    }
}
