package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.ImpairmentThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Ejection;
import com.dinvale.modelpool.api.proto.LinkProbeReport;
import com.dinvale.modelpool.api.proto.ProbedWorkers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers that send heartbeats but do not serve, and marks them as impaired.
 *
 * <p>An ejection only makes a worker a suspect, because a bad gateway, a bad model and an overload cause ejections too. All
 * gateways then probe the suspects and a sample of the pool. Only gateways for which at least half of the sample works are
 * trusted. A suspect is impaired if its links to most of those stall, or if gateways keep ejecting its replica and leave
 * most others of that model alone. At most half of the workers are impaired, and none that a reserve without any
 * replica needs. One returns after a probation, which doubles
 * with each relapse. The gateways repeat the verdicts in their reports, which passes them on to the next leader.
 */
public final class ImpairmentTracker {
    /** The ejections of one replica that have followed each other without a gap. */
    private static final class EjectionStreak {
        final Set<String> gatewayIds = new HashSet<>();
        long firstNanos;
        long lastNanos;
    }

    /** A worker that is probed, or has been impaired lately. */
    private static final class Examination {
        final StallScore stalls;
        final Map<String, EjectionStreak> streaksByModel = new HashMap<>();
        long suspectedUntilNanos;
        /** Of the current or the last impairment; 0 if there has been none. */
        long probationNanos;

        long changedNanos;

        Examination(long nowNanos) {
            stalls = new StallScore(nowNanos);
            suspectedUntilNanos = nowNanos;
        }
    }

    private final ClusterState state;
    private final EventLog events;
    private final OverdueLoads overdueLoads;
    private final FailingModels failingModels = new FailingModels();
    private final Map<WorkerState, Examination> examinations = new LinkedHashMap<>();
    /** The workers that an earlier leader has found impaired, and this one has yet to judge, with the time of the last report. */
    private final Map<String, Long> inheritedNanosById = new HashMap<>();

    private List<WorkerState> sample = List.of();
    private ProbedWorkers probedWorkers = ProbedWorkers.getDefaultInstance();
    private ProbedWorkers publishedWorkers = probedWorkers;
    private long publishedNanos;

    ImpairmentTracker(ClusterState state, EventLog events) {
        this.state = state;
        this.events = events;
        overdueLoads = new OverdueLoads(state, events);
    }

    /** Returns the workers that the gateways are to probe, if the list has changed or must be repeated. */
    public Optional<ProbedWorkers> takeProbedWorkers() {
        boolean repeat = probedWorkers.getWorkerIdsCount() > 0
                && state.getNanos() - publishedNanos >= PlacementThresholds.SECOND;
        if (!repeat && probedWorkers.equals(publishedWorkers)) {
            return Optional.empty();
        }
        publishedWorkers = probedWorkers;
        publishedNanos = state.getNanos();
        return Optional.of(probedWorkers);
    }

    /** Returns the names of the models whose admitted requests end in fallbacks. */
    public List<String> listFailingModels() {
        return failingModels.listNames(state.getNanos());
    }

    void applyDemand(String gatewayId, DemandReport report) {
        report.getModelsList().forEach(demand -> failingModels.recordDemand(demand, state.getNanos()));
        report.getEjectionsList().forEach(ejection -> recordEjection(gatewayId, ejection));
    }

    private void recordEjection(String gatewayId, Ejection ejection) {
        WorkerState worker = findWorker(ejection.getWorkerId());
        if (worker == null) {
            return;
        }
        long nowNanos = state.getNanos();
        EjectionStreak streak = suspectWorker(worker).streaksByModel.computeIfAbsent(ejection.getModel(), _ -> {
            EjectionStreak first = new EjectionStreak();
            first.firstNanos = nowNanos;
            return first;
        });
        streak.lastNanos = nowNanos;
        streak.gatewayIds.add(gatewayId);
    }

    public void applyReport(String gatewayId, LinkProbeReport report) {
        for (String workerId : report.getImpairedWorkerIdsList()) {
            Examination examination = examinations.get(findWorker(workerId));
            if (examination == null || examination.probationNanos == 0) {
                inheritedNanosById.put(workerId, state.getNanos());
            }
        }
        report.getStalledNanosByWorkerIdMap().forEach((workerId, stalledNanos) -> {
            WorkerState worker = findWorker(workerId);
            Examination examination = examinations.get(worker);
            if (worker != null && examination != null) {
                examination.stalls.recordProbes(
                        gatewayId,
                        stalledNanos,
                        report.getIntervalNanos(),
                        examination.probationNanos,
                        state.getNanos());
            }
        });
    }

    /** Runs in every round. */
    void updateImpairments() {
        long nowNanos = state.getNanos();
        overdueLoads.markOverdueReplicas();
        failingModels.removeRecoveredModels(nowNanos);
        examinations.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
        inheritedNanosById.values().removeIf(nanos -> nowNanos - nanos > THRESHOLDS.probationNanos());
        inheritedNanosById.keySet().stream()
                .flatMap(id -> Stream.ofNullable(findWorker(id)))
                .forEach(this::suspectWorker);
        List<WorkerState> suspects = new ArrayList<>();
        examinations.forEach((worker, examination) -> {
            examination.stalls.updateLiveness(worker.isResponsive(), nowNanos);
            examination
                    .streaksByModel
                    .values()
                    .removeIf(streak -> nowNanos - streak.lastNanos > THRESHOLDS.evidenceNanos());
            if (!worker.isLost() && isSuspected(worker, examination)) {
                suspects.add(worker);
            }
        });
        if (suspects.isEmpty()) {
            sample = List.of();
        } else {
            judgeSuspects(suspects);
        }
        probedWorkers = ProbedWorkers.newBuilder()
                .addAllWorkerIds(Stream.concat(suspects.stream(), sample.stream())
                        .map(WorkerState::getId)
                        .distinct()
                        .toList())
                .addAllImpairedWorkerIds(suspects.stream()
                        .filter(WorkerState::isImpaired)
                        .map(WorkerState::getId)
                        .toList())
                .build();
    }

    private void judgeSuspects(List<WorkerState> suspects) {
        List<WorkerState> live = state.getOccupancies().stream()
                .map(Occupancy::getWorker)
                .filter(worker -> !worker.isLost())
                .toList();
        updateSample(live);
        Set<String> trustedIds = listTrustedGateways();
        long spareCount = live.size() / 2
                - suspects.stream().filter(WorkerState::isImpaired).count();
        List<ModelState> unplacedModels = state.getDirtyModels().stream()
                .filter(model -> model.getPendingCause(Purpose.RESERVE) == PendingCause.NO_CAPACITY
                        && state.getReplicas(model).isEmpty())
                .toList();
        for (WorkerState worker : suspects) {
            Examination examination = getExamination(worker);
            ModelState unplaced = unplacedModels.stream()
                    .filter(model -> canHoldModel(model, worker))
                    .findFirst()
                    .orElse(null);
            if (!worker.isImpaired()) {
                String cause = spareCount > 0 && unplaced == null
                        ? findImpairmentCause(worker, examination, trustedIds)
                        : null;
                if (cause != null) {
                    spareCount--;
                    impairWorker(worker, examination, cause, live);
                }
            } else if (examination.stalls.getWorkingNanos(trustedIds) >= examination.probationNanos) {
                spareCount++;
                examination.stalls.clearScores();
                setImpaired(worker, false, "it has answered the gateways' probes in time");
            } else if (spareCount < 0) {
                spareCount++;
                setImpaired(worker, false, "too few other workers are left");
            } else if (unplaced != null) {
                spareCount++;
                setImpaired(worker, false, unplaced.getName() + " has no replica, and fits on no other worker");
            }
        }
    }

    private boolean canHoldModel(ModelState model, WorkerState worker) {
        return worker.isAssignable()
                && !worker.isDraining()
                && worker.isSelectedBy(model)
                && state.getOccupancy(worker).canFit(model, Replica::isPinned);
    }

    /** Takes the sample at even distances from the workers in the order of their zones, so that one zone cannot dominate it. */
    private void updateSample(List<WorkerState> live) {
        int count = Math.min(live.size(), THRESHOLDS.sampleCount());
        if (sample.size() == count && sample.stream().noneMatch(worker -> worker.isLost())) {
            return;
        }
        List<WorkerState> ordered = live.stream()
                .sorted(Comparator.comparing(worker -> worker.getSpec().getZone()))
                .toList();
        sample = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            sample.add(ordered.get(index * ordered.size() / count));
        }
        sample.forEach(this::getExamination);
    }

    private Set<String> listTrustedGateways() {
        Map<String, Integer> workingCounts = new HashMap<>();
        sample.stream()
                .flatMap(worker -> getExamination(worker).stalls.streamSatisfiedGateways())
                .forEach(gatewayId -> workingCounts.merge(gatewayId, 1, Integer::sum));
        workingCounts.values().removeIf(count -> 2 * count < sample.size());
        return workingCounts.keySet();
    }

    private @Nullable String findImpairmentCause(WorkerState worker, Examination examination, Set<String> trustedIds) {
        if (inheritedNanosById.remove(worker.getId()) != null) {
            return "the previous leader has found it impaired";
        }
        if (trustedIds.isEmpty()) {
            return null;
        }
        if (examination.stalls.getScoreNanos(trustedIds) >= THRESHOLDS.impairedScoreNanos()) {
            return "its links to most gateways keep stalling";
        }
        int minGatewayCount = Math.min(2, state.getPolicy().getSettings().getGatewaysCount());
        for (Map.Entry<String, EjectionStreak> entry : examination.streaksByModel.entrySet()) {
            EjectionStreak streak = entry.getValue();
            if (streak.lastNanos - streak.firstNanos >= THRESHOLDS.ejectionStreakNanos()
                    && streak.gatewayIds.size() >= minGatewayCount
                    && areOtherReplicasWorking(entry.getKey(), worker)) {
                return "gateways keep ejecting its replica of " + entry.getKey() + ", which works elsewhere";
            }
        }
        return null;
    }

    /** An ejection names no version, so a model with several is left to its rollout. */
    private boolean areOtherReplicasWorking(String modelName, WorkerState suspect) {
        ModelState model = state.findModel(modelName);
        List<Replica> replicas = model == null ? List.of() : state.selectReplicas(model, Replica::isServing);
        long workingCount = replicas.stream()
                .map(replica -> examinations.get(replica.getWorker()))
                .filter(examination -> examination == null || !examination.streaksByModel.containsKey(modelName))
                .count();
        return 2 * workingCount > replicas.size() - 1
                && !failingModels.lacksResults(modelName, state.getNanos())
                && replicas.stream().anyMatch(replica -> replica.getWorker().equals(suspect))
                && replicas.stream().map(Replica::getVersion).distinct().count() == 1;
    }

    private void impairWorker(WorkerState worker, Examination examination, String cause, List<WorkerState> live) {
        examination.probationNanos =
                Math.clamp(2 * examination.probationNanos, THRESHOLDS.probationNanos(), THRESHOLDS.maxProbationNanos());
        examination.stalls.restartProbation();
        setImpaired(worker, true, cause);
        // A worker of the same zone may have the same fault and no traffic that shows it, and would get the replicas.
        String zone = worker.getSpec().getZone();
        live.stream()
                .filter(other -> !zone.isEmpty() && other.getSpec().getZone().equals(zone))
                .forEach(this::suspectWorker);
    }

    private void setImpaired(WorkerState worker, boolean impaired, String message) {
        getExamination(worker).changedNanos = state.getNanos();
        worker.setImpaired(impaired);
        events.addWorkerEvent(worker, impaired ? "impaired" : "recovered", message);
        state.markChanged(worker);
        state.getDirtyModels().forEach(ModelState::retrySearches);
    }

    private Examination suspectWorker(WorkerState worker) {
        Examination examination = getExamination(worker);
        examination.suspectedUntilNanos = state.getNanos() + THRESHOLDS.evidenceNanos();
        return examination;
    }

    private boolean isSuspected(WorkerState worker, Examination examination) {
        return worker.isImpaired()
                || examination.suspectedUntilNanos - state.getNanos() > 0
                || examination.stalls.hasStalled();
    }

    private boolean isObsolete(WorkerState worker, Examination examination) {
        boolean wasRecentlyImpaired = examination.probationNanos > 0
                && state.getNanos() - examination.changedNanos < THRESHOLDS.maxProbationNanos();
        return !Objects.equals(findWorker(worker.getId()), worker)
                || !(wasRecentlyImpaired || isSuspected(worker, examination) || sample.contains(worker));
    }

    private Examination getExamination(WorkerState worker) {
        return examinations.computeIfAbsent(worker, _ -> new Examination(state.getNanos()));
    }

    private @Nullable WorkerState findWorker(String id) {
        Occupancy occupancy = state.findOccupancy(id);
        return occupancy == null ? null : occupancy.getWorker();
    }
}
