package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent.FaultBegan;
import com.dinvale.modelpool.bench.history.HistoryEvent.FaultEnded;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** When each node was faulted. The intervals are widened by the bound on clock error. */
public final class FaultTimeline {
    private final List<Fault> faults = new ArrayList<>();
    private final Map<String, List<Fault>> faultsByNode = new HashMap<>();
    private final List<List<Fault>> faultsByGateway;

    public record Interval(long fromMicros, long toMicros) {
        public boolean overlaps(long otherFromMicros, long otherToMicros) {
            return fromMicros <= otherToMicros && otherFromMicros <= toMicros;
        }
    }

    public record Fault(String node, NodeRole role, Action action, Interval interval) {}

    public FaultTimeline(History history) {
        long error = history.computeClockErrorMicros();
        List<FaultEnded> ends = history.selectEvents(FaultEnded.class);
        List<FaultBegan> beginnings = history.selectEvents(FaultBegan.class);
        for (FaultBegan began : beginnings) {
            long end = ends.stream()
                    .filter(ended -> ended.node().equals(began.node()) && ended.atMicros() >= began.atMicros())
                    .mapToLong(FaultEnded::atMicros)
                    .min()
                    .orElse(RunClock.NEVER);
            // A later fault of the node takes over, so that the node never counts twice toward an outage.
            for (FaultBegan next : beginnings) {
                if (next.node().equals(began.node()) && next.atMicros() > began.atMicros()) {
                    end = Math.min(end, next.atMicros() - 2 * error);
                }
            }
            faults.add(new Fault(
                    began.node(), began.role(), began.action(), new Interval(began.atMicros() - error, end + error)));
            faultsByNode
                    .computeIfAbsent(began.node(), node -> new ArrayList<>())
                    .add(faults.getLast());
        }
        faults.sort(Comparator.comparingLong(fault -> fault.interval.fromMicros));
        Workload workload = history.getWorkload();
        faultsByGateway = Stream.concat(
                        Stream.of(faults.stream()
                                .filter(fault -> fault.role == NodeRole.GATEWAY)
                                .toList()),
                        workload.listNodeIds(NodeRole.GATEWAY).stream()
                                .map(id -> faultsByNode.getOrDefault(id, List.of())))
                .toList();
    }

    public List<Fault> getFaults() {
        return faults;
    }

    public boolean isFaulted(String node, long fromMicros, long toMicros) {
        return faultsByNode.getOrDefault(node, List.of()).stream()
                .anyMatch(fault -> fault.interval.overlaps(fromMicros, toMicros));
    }

    /** Whether the attempt's gateway, or any if it is unknown, had a matching fault while the attempt was in flight. */
    boolean hasGatewayFault(Attempt attempt, Predicate<Action> actions) {
        for (Fault fault : faultsByGateway.get(attempt.gateway + 1)) {
            if (fault.interval.overlaps(attempt.sentMicros, attempt.endMicros) && actions.test(fault.action)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the attempt is known to have gone to a gateway that was killed, paused or partitioned. */
    boolean hasFailedGateway(Attempt attempt) {
        return attempt.gateway != Attempt.UNKNOWN_GATEWAY
                && hasGatewayFault(attempt, action -> action != Action.RESTART);
    }

    /** Returns the intervals in which at least {@code minimumCount} nodes of {@code role} were faulted. */
    List<Interval> findOutages(NodeRole role, int minimumCount) {
        TreeMap<Long, Integer> changes = new TreeMap<>();
        faults.stream().filter(fault -> fault.role == role).forEach(fault -> {
            changes.merge(fault.interval.fromMicros, 1, Integer::sum);
            changes.merge(fault.interval.toMicros, -1, Integer::sum);
        });
        List<Interval> outages = new ArrayList<>();
        int count = 0;
        long fromMicros = 0;
        for (Map.Entry<Long, Integer> change : changes.entrySet()) {
            boolean inOutage = count >= minimumCount;
            count += change.getValue();
            if (!inOutage) {
                fromMicros = change.getKey();
            } else if (count < minimumCount) {
                outages.add(new Interval(fromMicros, change.getKey()));
            }
        }
        return outages;
    }

    static boolean overlapsAny(List<Interval> intervals, long fromMicros, long toMicros) {
        for (Interval interval : intervals) {
            if (interval.overlaps(fromMicros, toMicros)) {
                return true;
            }
        }
        return false;
    }
}
