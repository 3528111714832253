package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.reserve.ReserveAdmission;
import com.dinvale.modelpool.core.placement.rules.PrefetchPlan;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Rollout;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the planner's state into immutable values for operators. */
public final class ClusterInspector {
    /** A worker with the replicas that it has reported or has been assigned; a lost worker has none. */
    public record WorkerView(
            String id,
            WorkerSpec spec,
            boolean live,
            boolean impaired,
            boolean cordoned,
            boolean terminating,
            long revision,
            List<ReplicaStatus> replicas) {}

    /** What is placed on a worker. {@code state} is a key of {@link Summary#workersByState}. */
    public record WorkerLoad(
            String id, WorkerSpec spec, String state, int replicaCount, double reservedSlots, long memoryBytes) {}

    /** Where a replica runs. */
    public record ReplicaView(
            String model,
            String worker,
            String zone,
            String digest,
            String replicaClass,
            String state,
            double reservedSlots) {}

    /** The prefetches of all models. {@code fetchedBytes} counts from this leader's election. */
    public record PrefetchView(
            int pendingCopies,
            long pendingBytes,
            long fetchedBytes,
            @Nullable Long remainingSeconds) {}

    /** A replica class and a replica state, as keywords. */
    public record ReplicaKind(String replicaClass, String state) {}

    /** Counts for metrics. {@code models} are those that are critical, lack part of their reserve, or have stopped. */
    public record Summary(
            Map<String, Integer> workersByState,
            Map<ReplicaKind, Integer> replicasByKind,
            List<ModelView> models,
            long pendingPrefetchBytes,
            double neededSlots,
            int liveSlots) {
        public static final Summary EMPTY = new Summary(Map.of(), Map.of(), List.of(), 0, 0, 0);
    }

    private final ClusterState state;
    private final PrefetchPlan prefetchPlan;
    private final ReserveAdmission admission;

    ClusterInspector(ClusterState state, PrefetchPlan prefetchPlan, ReserveAdmission admission) {
        this.admission = admission;
        this.state = state;
        this.prefetchPlan = prefetchPlan;
    }

    /** Omits a worker between its hello and its first report, when its replicas are unknown. */
    public List<WorkerView> listWorkers() {
        return state.getOccupancies().stream()
                .filter(occupancy -> occupancy.getWorker().isLost()
                        || occupancy.getWorker().findReportedReplicas() != null
                        || !occupancy.getReplicas().isEmpty())
                .map(ClusterInspector::describeWorker)
                .toList();
    }

    public @Nullable WorkerView findWorker(String id) {
        Occupancy occupancy = state.findOccupancy(id);
        return occupancy == null ? null : describeWorker(occupancy);
    }

    /** Describes those of {@code names} that the policy has. */
    public List<ModelView> listModels(Stream<String> names) {
        return names.map(state.getPolicy()::findModel)
                .filter(Objects::nonNull)
                .map(model -> describeModel(state.describeModel(model), false))
                .toList();
    }

    /** Returns the models that are in use, are critical, or have had a canary or a failure. */
    public Stream<String> streamNotableNames() {
        return state.streamNotableModels().map(ModelState::getName);
    }

    public @Nullable ModelView findModel(String name) {
        ModelPolicy model = state.getPolicy().findModel(name);
        return model == null ? null : describeModel(state.describeModel(model), true);
    }

    /** Returns the ids of the live workers that have the whole artifact on disk. */
    public List<String> listHolders(String digest) {
        return state.getArtifacts().getHolders(digest).stream()
                .filter(WorkerState::isResponsive)
                .map(WorkerState::getId)
                .toList();
    }

    public List<ZoneRisk> listZoneRisks() {
        return ZoneRisk.listRisks(state);
    }

    public PrefetchView describePrefetches() {
        return new PrefetchView(
                prefetchPlan.pendingCopies(),
                prefetchPlan.pendingBytes(),
                state.getArtifacts().getPrefetchedBytes(),
                estimatePrefetchSeconds(prefetchPlan.pendingBytes()));
    }

    private @Nullable Long estimatePrefetchSeconds(long byteCount) {
        double rate = state.getArtifacts().getPrefetchBytesPerSecond() * prefetchPlan.parallelism();
        return byteCount == 0 ? Long.valueOf(0) : rate == 0 ? null : Long.valueOf((long) Math.ceil(byteCount / rate));
    }

    /** Returns the reserve that emptying the workers {@code workerIds} would break, or null if there is none. */
    public @Nullable String findBrokenReserve(Set<String> workerIds) {
        return admission.findBrokenReserve(workerIds);
    }

    /**
     * Returns whether the pool does not rely on the worker: it has reported that it is empty, or it is lost and the
     * replicas of its last report have been replaced.
     */
    public boolean isVacated(String workerId) {
        Occupancy occupancy = Objects.requireNonNull(state.findOccupancy(workerId));
        ReplicaListing report = occupancy.getWorker().findReportedReplicas();
        if (!occupancy.getWorker().isLost()) {
            return report != null
                    && report.getModels().isEmpty()
                    && occupancy.getReplicas().isEmpty();
        }
        return state.getModels().stream()
                .filter(model -> report == null || report.getModels().contains(model.getName()))
                .allMatch(model -> state.isReserveSatisfied(model, replica -> replica.isEstablished(state.getNanos()))
                        && (model.getSlots().getBusySlots() == 0
                                || state.countReplicas(model, Replica::isServing) > 0));
    }

    /** Returns the reserve that a change to {@code models} would raise beyond what can be placed, or null. */
    public @Nullable String findUnplaceableReserve(List<ModelPolicy> models) {
        return admission.findUnplaceableReserve(models);
    }

    /** Returns the ids of the workers that are lost and have sent nothing for {@code nanos}. */
    public List<String> listLostWorkers(long nanos) {
        return state.getOccupancies().stream()
                .map(Occupancy::getWorker)
                .filter(worker -> worker.isLost() && worker.getSilentNanos() >= nanos)
                .map(WorkerState::getId)
                .toList();
    }

    public Summary createSummary() {
        Map<String, Integer> workers =
                new HashMap<>(Map.of("live", 0, "suspect", 0, "lost", 0, "cordoned", 0, "impaired", 0));
        Map<ReplicaKind, Integer> replicas = new HashMap<>();
        int liveSlots = 0;
        for (Occupancy occupancy : state.getOccupancies()) {
            WorkerState worker = occupancy.getWorker();
            String workerState = formatState(worker);
            liveSlots += workerState.equals("live") ? worker.getSpec().getSlotCount() : 0;
            workers.merge(workerState, 1, Integer::sum);
            for (Replica replica : occupancy.getReplicas()) {
                ReplicaKind kind = new ReplicaKind(
                        EventLog.formatKeyword(replica.getReplicaClass()), EventLog.formatKeyword(replica.getState()));
                replicas.merge(kind, 1, Integer::sum);
            }
        }
        List<ModelView> models = state.streamNotableModels()
                .filter(model -> !model.isHeldCanary() && (model.isCritical() || needsAttention(model)))
                .map(model -> describeModel(model, false))
                .toList();
        double neededSlots = state.getActiveModels().stream()
                .filter(model -> !model.isHeldCanary())
                .mapToDouble(model ->
                        Math.max(model.getReserveSlots(), model.getSlots().getBusySlots()))
                .sum();
        return new Summary(workers, replicas, models, prefetchPlan.pendingBytes(), neededSlots, liveSlots);
    }

    private static String formatState(WorkerState worker) {
        return worker.isResponsive()
                ? (worker.isDraining() ? "cordoned" : worker.isImpaired() ? "impaired" : "live")
                : (worker.isLost() ? "lost" : "suspect");
    }

    public List<WorkerLoad> listWorkerLoads() {
        List<WorkerLoad> loads = new ArrayList<>();
        for (Occupancy occupancy : state.getOccupancies()) {
            WorkerState worker = occupancy.getWorker();
            double reservedSlots = 0;
            long memoryBytes = 0;
            for (Replica replica : occupancy.getReplicas()) {
                reservedSlots += replica.isPinned() ? replica.getReservedSlots() : 0;
                memoryBytes += replica.getMemoryBytes();
            }
            loads.add(new WorkerLoad(
                    worker.getId(),
                    worker.getSpec(),
                    formatState(worker),
                    occupancy.getReplicas().size(),
                    reservedSlots,
                    memoryBytes));
        }
        return loads;
    }

    /** Returns the first {@code limit} replicas of a model and of its held canary. */
    public List<ReplicaView> listReplicasOfModel(String name, int limit) {
        return describeReplicas(
                Stream.of(state.findHeldCanary(name), state.findModel(name))
                        .filter(Objects::nonNull)
                        .flatMap(model -> state.getReplicas(model).stream()),
                limit);
    }

    /** Returns the first {@code limit} replicas of a worker, pinned ones first. */
    public List<ReplicaView> listReplicasOfWorker(String id, int limit) {
        Occupancy occupancy = state.findOccupancy(id);
        return occupancy == null
                ? List.of()
                : describeReplicas(
                        occupancy.getReplicas().stream().sorted(Comparator.comparing(replica -> !replica.isPinned())),
                        limit);
    }

    private static List<ReplicaView> describeReplicas(Stream<Replica> replicas, int limit) {
        return replicas.limit(limit)
                .map(replica -> new ReplicaView(
                        replica.getModel().getName(),
                        replica.getWorker().getId(),
                        replica.getWorker().getSpec().getZone(),
                        replica.getDigest(),
                        EventLog.formatKeyword(replica.getReplicaClass()),
                        EventLog.formatKeyword(replica.getState()),
                        replica.isPinned() ? replica.getReservedSlots() : 0))
                .toList();
    }

    private boolean needsAttention(ModelState model) {
        return model.getPendingCause(Purpose.ROLLOUT) == PendingCause.NO_CAPACITY
                || model.getRollout().getPhase() == Rollout.Phase.HALTED
                || model.isFailingToLoad(state.getNanos())
                || state.findHeldCanary(model.getName()) != null
                || !state.isReserveSatisfied(model, Replica::isServing);
    }

    private ModelView describeModel(ModelState model, boolean withSamples) {
        PrefetchPlan.Readiness readiness =
                prefetchPlan.readinessByModel().getOrDefault(model, PrefetchPlan.Readiness.NONE);
        return new ModelDescriber(state, model)
                .describeModel(
                        new ModelView.Surge(
                                !model.getPolicy().getPrefetchDisabled(),
                                readiness.requiredCopies(),
                                readiness.cachedCopies(),
                                readiness.pendingBytes(),
                                estimatePrefetchSeconds(readiness.queuedBytes())),
                        withSamples);
    }

    private static WorkerView describeWorker(Occupancy occupancy) {
        WorkerState worker = occupancy.getWorker();
        List<ReplicaStatus> replicas = new ArrayList<>();
        for (Replica replica : occupancy.getReplicas()) {
            replicas.add(ReplicaStatus.newBuilder()
                    .setModel(replica.getModel().getName())
                    .setDigest(replica.getDigest())
                    .setState(replica.getState())
                    .setReplicaClass(replica.getReplicaClass())
                    .setExclusiveSlots(replica.getExclusiveSlots())
                    .setReservedShare(replica.getReservedShare())
                    .setMemoryBytes(replica.getMemoryBytes())
                    .setShared(replica.isShared())
                    .setQuarantined(replica.getModel().isQuarantined(replica.getDigest()))
                    .build());
        }
        // Until its first report, a worker's replicas are unknown rather than absent.
        ReplicaListing report = worker.isLost() ? null : worker.findReportedReplicas();
        for (ReplicaStatus status : report == null ? List.<ReplicaStatus>of() : report.listAllReplicas()) {
            if (occupancy.findByVersion(status.getModel(), RolloutRecords.getVersion(status)) == null) {
                replicas.add(status.toBuilder().setState(ReplicaState.DRAINING).build());
            }
        }
        return new WorkerView(
                worker.getId(),
                worker.getSpec(),
                report != null,
                worker.isImpaired(),
                worker.isCordoned(),
                worker.isTerminating(),
                worker.getPolicyRevision(),
                replicas);
    }
}
