package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.ArrayList;
import java.util.List;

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

    private final ClusterState cluster;

    ClusterInspector(ClusterState cluster) {
        this.cluster = cluster;
    }

    public List<WorkerView> listWorkers() {
        return cluster.workers.stream().map(ClusterInspector::createView).toList();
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
                !worker.lost,
                worker.cordoned,
                worker.terminating,
                worker.policyRevision,
                replicas);
    }
}
