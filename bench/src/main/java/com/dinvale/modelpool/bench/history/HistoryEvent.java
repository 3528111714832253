package com.dinvale.modelpool.bench.history;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.ChurnPlan;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** Everything in a history but the attempts. Times are microseconds on the {@link RunClock}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface HistoryEvent {
    /** The warm-up ends at {@code atMicros}, which is the Unix time {@code unixMs}. The other fields are durations. */
    record Started(
            long atMicros, long unixMs, double clusterStartS, double pinnedReadyS, double warmUpS, boolean settled)
            implements HistoryEvent {}

    /** The last event of a complete history. */
    record Finished(long atMicros) implements HistoryEvent {}

    /** The scenario could not be carried out as written. */
    record RunError(long atMicros, String message) implements HistoryEvent {}

    /** This history's clock was within {@code errorMicros} of the first host's. */
    record ClockCompared(long atMicros, long errorMicros) implements HistoryEvent {}

    record ArtifactPushed(int model, int generation, String digest, long sizeBytes) implements HistoryEvent {}

    /** Results that named {@code digest} had the answer of the model's artifact {@code generation}. */
    record DigestSeen(int model, int index, String digest, int generation) implements HistoryEvent {}

    record StreamEnded(int stream, long requestCount) implements HistoryEvent {}

    /** Recorded just before the fault takes effect. */
    record FaultBegan(long atMicros, Action action, NodeRole role, String node) implements HistoryEvent {}

    /** Nodes that had used {@code usedCpus} together were left {@code leftCpus}. */
    record CpuWithheld(
            long fromMicros,
            long untilMicros,
            NodeRole role,
            int nodeCount,
            ScenarioEvent.CpuLimit limit,
            double usedCpus,
            double leftCpus)
            implements HistoryEvent {}

    /** The node is resumed, reachable, or restarted and ready. */
    record FaultEnded(long atMicros, String node) implements HistoryEvent {}

    /**
     * A replacement of the pool, repeated until it was acknowledged.
     *
     * @param acknowledgedMicros {@link RunClock#NEVER} if it never was
     * @param fingerprint of every model's quota, reserve and approved digests
     * @param models the models that changed
     */
    record PoolChanged(
            long sentMicros,
            long acknowledgedMicros,
            String description,
            long revision,
            String fingerprint,
            List<ModelPolicy> models)
            implements HistoryEvent {}

    /**
     * A change of one model, repeated until it was acknowledged. Those of different models overlap.
     *
     * @param acknowledgedMicros {@link RunClock#NEVER} if it never was
     * @param policy without a digest after a deletion
     */
    record ModelChanged(
            long scheduledMicros, long sentMicros, long acknowledgedMicros, ChurnPlan.Kind kind, ModelPolicy policy)
            implements HistoryEvent {}

    /** The models of the {@link ChurnPlan} as a read of the pool showed them; a missing one has no digest. */
    record ModelsRead(long requestedMicros, List<ModelPolicy> models) implements HistoryEvent {}

    /** Totals since the start of the cluster, by the keys of {@code ZoneSampler}. */
    record ZoneBytesCounted(long atMicros, Map<String, Long> bytes) implements HistoryEvent {}

    record ModelPolicy(int model, double quotaRps, List<String> approvedDigests) {}

    record PoolRead(long requestedMicros, long receivedMicros, long revision, String fingerprint)
            implements HistoryEvent {}

    /** A reply of {@code /v1/status}, as its difference from the previous one. */
    record StatusSampled(
            long requestedMicros,
            long receivedMicros,
            long revision,
            String leader,
            boolean settled,
            long prefetchPendingBytes,
            long prefetchedBytes,
            List<WorkerStatus> changedWorkers,
            List<String> removedWorkers)
            implements HistoryEvent {
        /** Whether no load, eviction or prefetch is planned or under way. */
        public boolean hasNoPendingWork() {
            return settled && prefetchPendingBytes == 0;
        }
    }

    record WorkerStatus(String id, boolean live, long revision, List<ReplicaStatus> replicas) {}

    record ReplicaStatus(String model, String digest, String state, String replicaClass) {
        public boolean hasReadyState() {
            return state.equals("ready");
        }
    }

    /**
     * CPU time since the previous sample.
     *
     * @param cpuMillisByNode by node id; {@code worker} is all of the host's workers, {@code model} their children, living or exited, and {@code generator} this process
     * @param contentionMillis {@code machine} is the time used by all processes, and {@code stolen} the time that a
     *     hypervisor withheld; {@code busy:ROLE} is the mean use of the CPUs on which a role may run;
     *     a gateway's id or {@code generator} is the longest that one of its threads was runnable but waited for a CPU
     */
    record CpuSampled(long atMicros, Map<String, Long> cpuMillisByNode, Map<String, Long> contentionMillis)
            implements HistoryEvent {}

    /**
     * Memory, threads and file descriptors.
     *
     * @param complete whether every worker was measured, and not a fixed subset
     */
    record ResourcesSampled(long atMicros, boolean complete, Map<String, RoleResources> byRole)
            implements HistoryEvent {}

    /** Means over the role's measured nodes. The role {@code model} holds each worker's model processes together. */
    record RoleResources(int nodeCount, double pssMib, double threadCount, double descriptorCount) {}

    /** The increase of one proxy's counters during the measured time, by the names of their metrics. */
    record ProxyCounted(Map<String, Long> counts) implements HistoryEvent {}

    /** Bytes that the store sent after the warm-up. */
    record StoreRead(long totalBytes, Map<String, Long> bytesByDigest) implements HistoryEvent {}
}
