package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.check.StatusView;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the victims of a scenario's faults, in order, from the seed and a status sample alone. */
public final class VictimSelector {
    /** A restarted node is not chosen again for this long, unless there is no other. */
    private static final double RECOVERY_SECONDS = 3;

    private final Workload workload;
    private final SplittableRandom random;
    private final Map<String, Double> faultedUntilS = new HashMap<>();

    public VictimSelector(Workload workload) {
        this.workload = workload;
        random = new SplittableRandom(workload.getScenario().seed());
    }

    /** Returns up to {@code fault.count()} nodes that no earlier fault still affects. */
    public List<String> selectVictims(ScenarioEvent.Fault fault, StatusView status) {
        List<NodeRole> roles = fault.role() == null ? ScenarioFile.FAULT_ROLES : List.of(fault.role());
        List<String> candidates = new ArrayList<>();
        roles.forEach(role -> candidates.addAll(workload.listNodeIds(role)));
        if (fault.zone() != null) {
            String leader = status.sample().leader().isEmpty()
                    ? Workload.formatNodeId(NodeRole.CONTROLLER, 0)
                    : status.sample().leader();
            String zone =
                    fault.zone().equals(ScenarioEvent.Fault.LEADER_ZONE) ? workload.findZone(leader) : fault.zone();
            candidates.removeIf(id -> !Objects.equals(zone, workload.findZone(id)));
        }
        Collections.shuffle(candidates, random.split());
        if (fault.action() == Action.WITHHOLD_CPU) {
            // It can be combined with any fault.
            return candidates.subList(0, fault.count());
        }
        Set<String> held = fault.holding() == null
                ? Set.of()
                : workload.selectModels(fault.holding()).stream()
                        .map(Workload.Model::name)
                        .collect(Collectors.toSet());
        List<String> victims = candidates.stream()
                .filter(id -> getFaultEnd(id) <= fault.atS())
                .sorted(Comparator.<String, Boolean>comparing(id ->
                                !(fault.leader() && id.equals(status.sample().leader())))
                        .thenComparing(id -> getFaultEnd(id) + RECOVERY_SECONDS > fault.atS())
                        .thenComparingInt(id -> rankHolder(status.workers().get(id), held)))
                .limit(fault.count())
                .toList();
        double durationS = fault.action() == Action.RESTART
                ? 0
                : Objects.requireNonNullElse(fault.durationS(), Double.POSITIVE_INFINITY);
        victims.forEach(id -> faultedUntilS.put(id, fault.atS() + durationS));
        return victims;
    }

    private double getFaultEnd(String id) {
        return faultedUntilS.getOrDefault(id, Double.NEGATIVE_INFINITY);
    }

    /** Ranks a pinned ready replica first, then any ready one, then none. */
    private static int rankHolder(@Nullable WorkerStatus worker, Set<String> models) {
        return worker == null
                ? 2
                : worker.replicas().stream()
                        .filter(replica -> replica.hasReadyState() && models.contains(replica.model()))
                        .mapToInt(replica -> replica.replicaClass().equals("pinned") ? 0 : 1)
                        .min()
                        .orElse(2);
    }
}
