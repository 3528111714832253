package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolChanged;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolRead;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.history.RunClock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** P4. Every read of the pool shows the last acknowledged change, and every worker without a fault has it within 5 s. */
final class PolicyCheck extends PromiseCheck {
    private final List<PoolChanged> changes;
    private final List<FaultTimeline.Interval> controllerFaults;
    private long sampleCount;

    PolicyCheck(History history, FaultTimeline faults) {
        super(history, faults);
        changes = history.selectEvents(PoolChanged.class);
        controllerFaults = faults.findOutages(NodeRole.CONTROLLER, 1);
    }

    /** Returns the index of the last change that was acknowledged by {@code micros}, or -1. */
    private int findAcknowledged(long micros) {
        int index = changes.size() - 1;
        while (index >= 0 && changes.get(index).acknowledgedMicros() > micros) {
            index--;
        }
        return index;
    }

    @Override
    void observeStatus(StatusView status) {
        long fromMicros = status.sample().requestedMicros() - PolicyTimeline.PROPAGATION_MICROS;
        long toMicros = status.sample().receivedMicros();
        int index = findAcknowledged(fromMicros);
        if (index < 0) {
            return;
        }
        sampleCount++;
        long revision = changes.get(index).revision();
        // A new leader lists workers as not live until they have reported to it.
        boolean leaderMayBeNew = FaultTimeline.overlapsAny(controllerFaults, fromMicros, toMicros);
        for (WorkerStatus worker : status.workers().values()) {
            if (worker.revision() < revision
                    && (worker.live() || !leaderMayBeNew)
                    && !faults.isFaulted(worker.id(), fromMicros, toMicros)) {
                addViolation(() -> formatText(
                        "%s had revision %d at %.3f s; revision %d was acknowledged at %.3f s",
                        worker.id(),
                        worker.revision(),
                        history.convertToSeconds(toMicros),
                        revision,
                        history.convertToSeconds(changes.get(index).acknowledgedMicros())));
            }
        }
    }

    @Override
    Verdict finishCheck() {
        List<PoolChanged> acknowledged = changes.stream()
                .filter(change -> change.acknowledgedMicros() != RunClock.NEVER)
                .toList();
        for (int index = 1; index < acknowledged.size(); index++) {
            PoolChanged previous = acknowledged.get(index - 1);
            PoolChanged change = acknowledged.get(index);
            if (change.revision() <= previous.revision()
                    && !change.fingerprint().equals(previous.fingerprint())) {
                addViolation(() -> formatText(
                        "'%s' got revision %d after revision %d",
                        change.description(), change.revision(), previous.revision()));
            }
        }
        List<PoolRead> reads = history.selectEvents(PoolRead.class);
        reads.forEach(this::checkRead);
        int modelChangeCount = checkModelChanges();
        return createVerdict(
                "P4",
                "changes are durable and arrive within 5 s",
                !reads.isEmpty() || sampleCount > 0,
                formatText(
                        "%d acknowledged changes, %d reads, %d status samples",
                        acknowledged.size() + modelChangeCount, reads.size(), sampleCount));
    }

    /** Checks the changes of single models, of which none has a successor. Returns how many were acknowledged. */
    private int checkModelChanges() {
        Map<Integer, HistoryEvent.ModelChanged> changesByModel =
                history.selectEvents(HistoryEvent.ModelChanged.class).stream()
                        .filter(change -> change.acknowledgedMicros() != RunClock.NEVER)
                        .collect(Collectors.toMap(change -> change.policy().model(), change -> change));
        for (HistoryEvent.ModelsRead read : history.selectEvents(HistoryEvent.ModelsRead.class)) {
            for (HistoryEvent.ModelPolicy actual : read.models()) {
                HistoryEvent.ModelChanged change = changesByModel.get(actual.model());
                if (change != null
                        && change.acknowledgedMicros() <= read.requestedMicros()
                        && !Set.copyOf(change.policy().approvedDigests())
                                .equals(Set.copyOf(actual.approvedDigests()))) {
                    addViolation(() -> formatText(
                            "the pool read at %.3f s lacks the acknowledged %s of %s",
                            history.convertToSeconds(read.requestedMicros()),
                            change.kind(),
                            workload.getModels().get(actual.model()).name()));
                }
            }
        }
        return changesByModel.size();
    }

    private void checkRead(PoolRead read) {
        int index = findAcknowledged(read.requestedMicros());
        if (index >= 0
                && (read.revision() < changes.get(index).revision()
                        || changes.subList(index, changes.size()).stream()
                                .noneMatch(change -> change.sentMicros() <= read.receivedMicros()
                                        && change.fingerprint().equals(read.fingerprint())))) {
            addViolation(() -> formatText(
                    "the pool read at %.3f s has revision %d and lacks '%s', acknowledged as revision %d",
                    history.convertToSeconds(read.requestedMicros()),
                    read.revision(),
                    changes.get(index).description(),
                    changes.get(index).revision()));
        }
    }
}
