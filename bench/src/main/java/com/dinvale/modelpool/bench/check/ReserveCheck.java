package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P6. A replica on a healthy worker is unpinned or evicted only if its model keeps its warm set, or if workers are lost and
 * a critical reserve that no move could place takes its capacity; no worker holds more than it has capacity for; and a model
 * that stays within its reserved slots is served, whatever the others do.
 */
final class ReserveCheck extends PromiseCheck {
    /** Random arrivals queue without bound near full utilization, so the reserve is checked up to this. */
    private static final double MAX_UTILIZATION = 0.8;

    private final PolicyTimeline policies;
    private final Map<Integer, Demand> demandByModel = new HashMap<>();
    private @Nullable StatusView previous;
    private long pinnedObservationCount;

    /** A model's requests by second, and the seconds in which a sample showed its warm set satisfied or short. */
    @SuppressWarnings("ArrayRecordComponent") // Counters that are never compared.
    private record Demand(
            int[] attemptCounts,
            int[] requestCounts,
            int[] failureCounts,
            BitSet satisfiedSeconds,
            BitSet shortSeconds) {}

    ReserveCheck(History history, FaultTimeline faults, PolicyTimeline policies) {
        super(history, faults);
        this.policies = policies;
        int seconds = history.countSeconds();
        workload.getModels().stream()
                .filter(model -> model.group().reserveSlots() > 0)
                .forEach(model -> demandByModel.put(
                        model.index(),
                        new Demand(new int[seconds], new int[seconds], new int[seconds], new BitSet(), new BitSet())));
    }

    @Override
    void observeStatus(StatusView status) {
        status.sample().changedWorkers().forEach(this::checkCapacity);
        StatusView before = previous;
        previous = status;
        if (before == null) {
            return;
        }
        long fromMicros = before.sample().requestedMicros();
        long toMicros = status.sample().receivedMicros();
        Set<String> healthy = new HashSet<>();
        before.workers().forEach((id, worker) -> {
            WorkerStatus now = status.workers().get(id);
            if (worker.live() && now != null && now.live() && !faults.isFaulted(id, fromMicros, toMicros)) {
                healthy.add(id);
            }
        });
        int[] keptCounts = status.countReplicas(workload, healthy::contains, ReserveCheck::isReadyAndPinned);
        int[] lostCounts = before.countReplicas(workload, id -> !healthy.contains(id), ReserveCheck::isReadyAndPinned);
        int[] joinedCounts =
                status.countReplicas(workload, id -> !healthy.contains(id), ReserveCheck::isReadyAndPinned);
        int[] formerCounts = before.countReplicas(workload, healthy::contains, ReserveCheck::isReadyAndPinned);
        // A new leader does not list a worker that was lost before its election.
        boolean workersLost = healthy.size() < before.workers().size()
                || faults.getFaults().stream()
                        .anyMatch(fault -> fault.role() == NodeRole.WORKER
                                && fault.interval().overlaps(fromMicros, toMicros));
        for (String id : healthy) {
            for (ReplicaStatus replica :
                    Objects.requireNonNull(before.workers().get(id)).replicas()) {
                int model = workload.findModelIndex(replica.model());
                if (model < 0 || !isReadyAndPinned(replica)) {
                    continue;
                }
                pinnedObservationCount++;
                int minimum = workload.getModels().get(model).group().minReplicas();
                // The replacement of a moved replica may be on a worker that failed or came back between the samples.
                boolean warmSetKept = keptCounts[model] >= formerCounts[model]
                        || keptCounts[model] + Math.max(lostCounts[model], joinedCounts[model]) >= minimum;

                if (!warmSetKept
                        && !isRetained(status, id, replica)
                        && !(workersLost
                                && new PreemptionCheck(workload, before, status, healthy)
                                        .isNecessary(model, id, formerCounts))
                        && policies.isApprovedByNewest(model, replica.digest(), toMicros)) {
                    addViolation(() -> formatText(
                            "%s lost its pinned replica of %s at %.3f s without a fault, which left %d of %d",
                            id, replica.model(), history.convertToSeconds(toMicros), keptCounts[model], minimum));
                }
            }
        }
        int fromSecond = Math.max(0, history.findSecond(fromMicros));
        int toSecond = Math.max(fromSecond, history.findSecond(toMicros) + 1);
        int[] readyCounts = status.countReadyReplicas(workload, healthy::contains);
        int[] formerReadyCounts = before.countReadyReplicas(workload, healthy::contains);
        demandByModel.forEach((model, demand) -> {
            boolean satisfied = Math.min(readyCounts[model], formerReadyCounts[model])
                    >= Math.max(1, workload.getModels().get(model).group().minReplicas());
            (satisfied ? demand.satisfiedSeconds : demand.shortSeconds).set(fromSecond, toSecond);
        });
    }

    /** An unpinned canary is no loss, and a sample does not say which of a model's digests is the canary. */
    private static boolean isRetained(StatusView status, String id, ReplicaStatus former) {
        boolean hasOtherDigest = status.workers().values().stream()
                .flatMap(worker -> worker.replicas().stream())
                .anyMatch(replica -> replica.model().equals(former.model())
                        && !replica.digest().equals(former.digest()));
        return Objects.requireNonNull(status.workers().get(id)).replicas().stream()
                .anyMatch(replica -> replica.model().equals(former.model())
                        && (hasOtherDigest ? replica.hasReadyState() : isReadyAndPinned(replica)));
    }

    private static boolean isReadyAndPinned(ReplicaStatus replica) {
        return replica.hasReadyState() && replica.replicaClass().equals("pinned");
    }

    private void checkCapacity(WorkerStatus worker) {
        List<Workload.Model> models = worker.replicas().stream()
                .filter(replica -> replica.hasReadyState() || replica.state().equals("loading"))
                .map(replica -> workload.findModelIndex(replica.model()))
                .filter(index -> index >= 0)
                .map(workload.getModels()::get)
                .toList();
        long[] sizes = models.stream().mapToLong(workload::computeMemoryBytes).toArray();
        long processCount = models.stream()
                .filter(model -> !model.group().mayShareProcess())
                .count();
        if (processCount > workload.getScenario().pool().workerMaxModels()
                || Arrays.stream(sizes).sum() > workload.computeWorkerMemoryBytes()) {
            addViolation(() -> formatText(
                    "%s holds %d replicas with %d bytes, more than it has room for",
                    worker.id(), sizes.length, Arrays.stream(sizes).sum()));
        }
    }

    @Override
    void observeAttempt(Attempt attempt) {
        Demand demand = demandByModel.get(attempt.model);
        int second = history.findSecond(attempt.scheduledMicros);
        if (demand == null || second < 0 || second >= demand.requestCounts.length) {
            return;
        }
        demand.attemptCounts[second]++;
        if (attempt.last
                && attempt.code != ReplyCode.QUOTA_EXCEEDED
                && attempt.code != ReplyCode.POLICY_STALE
                && !faults.hasFailedGateway(attempt)) {
            demand.requestCounts[second]++;
            demand.failureCounts[second] += Checker.isSuccess(attempt, getModel(attempt)) ? 0 : 1;
        }
    }

    @Override
    Verdict finishCheck() {
        long coveredCount = 0;
        for (Model model : workload.getModels()) {
            Demand demand = demandByModel.get(model.index());
            if (demand != null) {
                coveredCount += checkDemand(model, demand);
            }
        }
        return createVerdict(
                "P6",
                "pinned replicas and reserves stay",
                pinnedObservationCount > 0 || coveredCount > 0,
                formatText(
                        "%d observations of pinned replicas; %d requests within a reserve",
                        pinnedObservationCount, coveredCount));
    }

    /** Returns how many requests the reserve covered. */
    private long checkDemand(Model model, Demand demand) {
        ModelGroup group = model.group();
        double maxCount = MAX_UTILIZATION * group.reserveSlots() * 1000 / Math.max(1, group.computeMs());
        int[] seconds = demand.satisfiedSeconds.stream()
                .filter(second -> second < demand.attemptCounts.length
                        && !demand.shortSeconds.get(second)
                        && demand.attemptCounts[second] <= maxCount
                        && (second == 0 || demand.attemptCounts[second - 1] <= maxCount))
                .toArray();
        long requestCount = Arrays.stream(seconds)
                .mapToLong(second -> demand.requestCounts[second])
                .sum();
        long failureCount = Arrays.stream(seconds)
                .mapToLong(second -> demand.failureCounts[second])
                .sum();
        if (failureCount > Math.ceilDiv(requestCount, 100)) {
            addViolation(() -> formatText(
                    "%d of %d requests for %s failed while it was within its %.1f reserved slots",
                    failureCount, requestCount, model.name(), group.reserveSlots()));
        }
        return requestCount;
    }
}
