package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies the planner's state into immutable values for operators. */
public final class ClusterInspector {
    /** A worker with the replicas that it has reported or has been assigned; a lost worker has none. */
    public record WorkerView(
            String id,
            WorkerSpec spec,
            boolean live,
            boolean cordoned,
            boolean terminating,
            long revision,
            List<ReplicaStatus> replicas) {}

    /** A replica class and a replica state, as keywords. */
    public record ReplicaKind(String replicaClass, String state) {}

    /** Counts for metrics. {@code notableModels} are critical, lack part of their reserve, or have a stopped rollout. */
    public record Summary(
            Map<String, Integer> workersByState,
            Map<ReplicaKind, Integer> replicasByKind,
            List<ModelView> notableModels) {
        public static final Summary EMPTY = new Summary(Map.of(), Map.of(), List.of());
    }

    private final ClusterState cluster;

    ClusterInspector(ClusterState cluster) {
        this.cluster = cluster;
    }

    /** Omits a worker between its hello and its first report, when its replicas are unknown. */
    public List<WorkerView> listWorkers() {
        return cluster.workers.stream()
                .filter(worker -> worker.lost || worker.lastReport != null || !worker.replicas.isEmpty())
                .map(ClusterInspector::createView)
                .toList();
    }

    public @Nullable WorkerView findWorker(String id) {
        WorkerState worker = cluster.workersById.get(id);
        return worker == null ? null : createView(worker);
    }

    public List<ModelView> listModels() {
        return cluster.modelsByName.values().stream().map(this::describeModel).toList();
    }

    public @Nullable ModelView findModel(String name) {
        ModelState model = cluster.modelsByName.get(name);
        return model == null ? null : describeModel(model);
    }

    /** Returns the reserve that emptying the workers {@code workerIds} would break, or null if there is none. */
    public @Nullable String findBrokenReserve(Set<String> workerIds) {
        return DrainCheck.findBrokenReserve(cluster, workerIds);
    }

    /** Returns the ids of the workers that are lost and have sent nothing for {@code nanos}. */
    public List<String> listLostWorkers(long nanos) {
        return cluster.workers.stream()
                .filter(worker -> worker.lost && cluster.getNanos() - worker.lastMessageNanos >= nanos)
                .map(worker -> worker.id)
                .toList();
    }

    public Summary createSummary() {
        Map<String, Integer> workers = new HashMap<>(Map.of("live", 0, "suspect", 0, "lost", 0, "cordoned", 0));
        Map<ReplicaKind, Integer> replicas = new HashMap<>();
        for (WorkerState worker : cluster.workers) {
            String state = worker.isResponsive()
                    ? (worker.isLeaving() ? "cordoned" : "live")
                    : (worker.lost ? "lost" : "suspect");
            workers.merge(state, 1, Integer::sum);
            for (Replica replica : worker.replicas) {
                replicas.merge(
                        new ReplicaKind(
                                EventLog.formatKeyword(replica.replicaClass), EventLog.formatKeyword(replica.state)),
                        1,
                        Integer::sum);
            }
        }
        return new Summary(
                workers,
                replicas,
                cluster.models.stream()
                        .filter(ClusterInspector::isNotable)
                        .map(this::describeModel)
                        .toList());
    }

    private static boolean isNotable(ModelState model) {
        return model.isCritical()
                || model.rollout.blocked
                || model.rollout.getPhase() == Rollout.Phase.HALTED
                || !ReservePlanner.isWhole(
                        model, model.selectReplicas(replica -> replica.isPinned() && replica.isServing()));
    }

    private ModelView describeModel(ModelState model) {
        return ModelDescriber.describeModel(model, cluster.getNanos());
    }

    private static WorkerView createView(WorkerState worker) {
        List<ReplicaStatus> replicas = new ArrayList<>();
        for (Replica replica : worker.replicas) {
            replicas.add(ReplicaStatus.newBuilder()
                    .setModel(replica.model.name)
                    .setDigest(replica.digest)
                    .setState(replica.state)
                    .setReplicaClass(replica.replicaClass)
                    .setExclusiveSlots(replica.getExclusiveSlots())
                    .setReservedShare(replica.getReservedShare())
                    .setMemoryBytes(replica.memoryBytes)
                    .build());
        }
        if (!worker.lost && worker.lastReport != null) {
            for (ReplicaStatus status : worker.lastReport.getReplicasList()) {
                if (worker.findReplica(status.getModel(), status.getDigest()) == null) {
                    replicas.add(
                            status.toBuilder().setState(ReplicaState.DRAINING).build());
                }
            }
        }
        return new WorkerView(
                worker.id,
                worker.spec,
                // Until its first report, a worker's replicas are unknown rather than absent.
                !worker.lost && worker.lastReport != null,
                worker.cordoned,
                worker.terminating,
                worker.policyRevision,
                replicas);
    }
}
