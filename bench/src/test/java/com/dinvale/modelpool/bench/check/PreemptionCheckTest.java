package com.dinvale.modelpool.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.scenario.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers with one slot, a critical model that reserves one, and three small models that reserve half of one each. */
class PreemptionCheckTest {
    private static final String SCENARIO = """
            {"name": "full", "seed": 1, "duration_s": 30,
             "pool": {"workers": 4, "gateways": 1, "worker_slots": 1, "worker_memory_mib": 1024, "worker_max_models": 3},
             "models": [
               {"name": "receipt-triage", "priority": "critical", "size_mib": 1, "compute_ms": 10, "load_ms": 3000,
                "deadline_ms": 180, "quota_rps": 20, "reserve_slots": 1, "min_replicas": 1},
               {"name": "victim", "size_mib": 1, "compute_ms": 10, "load_ms": 3000,
                "deadline_ms": 1000, "quota_rps": 50, "reserve_slots": 0.5, "min_replicas": 1},
               {"name": "left", "size_mib": 1, "compute_ms": 10, "load_ms": 3000,
                "deadline_ms": 1000, "quota_rps": 50, "reserve_slots": 0.5, "min_replicas": 1},
               {"name": "right", "size_mib": 1, "compute_ms": 10, "load_ms": 3000,
                "deadline_ms": 1000, "quota_rps": 50, "reserve_slots": 0.5, "min_replicas": 1}],
             "traffic": [{"model": "victim", "rate": [[0, 10]], "payload_bytes": 512}],
             "events": []}
            """;

    private HistoryBuilder history;

    @BeforeEach
    void createHistory(@TempDir Path directory) throws IOException {
        history = new HistoryBuilder(
                directory,
                "test",
                Files.writeString(directory.resolve("full.json"), SCENARIO).toString());
    }

    /** Each of {@code workers} lists replicas as MODEL[:STATE[:CLASS]]; the defaults are ready and pinned. */
    private void addStatus(double seconds, String... workers) {
        history.addStatus(
                seconds,
                1,
                Stream.of(workers)
                        .map(worker -> Stream.of(worker.split(" ", -1))
                                .filter(replica -> !replica.isEmpty())
                                .map(PreemptionCheckTest::parseReplica)
                                .toList())
                        .toList());
    }

    private static ReplicaStatus parseReplica(String text) {
        String[] parts = text.split(":", -1);
        return new ReplicaStatus(
                parts[0],
                parts[0].equals("victim") ? "invoice" : "old",
                parts.length > 1 ? parts[1] : "ready",
                parts.length > 2 ? parts[2] : "pinned");
    }

    private boolean violatesP6() {
        return Checker.checkPromises(history.finishHistory()).stream()
                .anyMatch(verdict -> verdict.promise().equals("P6") && verdict.status() == Verdict.Status.VIOLATED);
    }

    /** The samples of release 0.4.0 while it drained the first worker during a move (journal/bugs/drain-during-move-preempts-reserve.md). */
    @Test
    void preemptionWithoutALostWorkerViolatesP6() {
        addStatus(0.01, "left", "victim", "right");
        addStatus(3.63, "left", "victim receipt-triage:loading", "right victim:loading");
        addStatus(4.45, "left", "victim:ready:elastic receipt-triage:loading", "right victim:loading left:loading");
        addStatus(6.54, "left", "receipt-triage", "right victim left:loading");
        addStatus(7.05, "left", "receipt-triage", "right victim left");

        assertThat(violatesP6()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "receipt-triage:loading, left right, '', false",
        "victim:ready:elastic, left right, '', false",
        "receipt-triage:loading, left, right, true",
        "victim:ready:elastic receipt-triage:loading, left, right, true"
    })
    void preemptionAfterALossViolatesP6IfTheVictimCouldHaveMoved(
            String preempted, String second, String third, boolean violated) {
        String[] others = third.isEmpty() ? new String[] {second} : new String[] {second, third};
        addStatus(
                1,
                Stream.concat(Stream.of("receipt-triage", "victim"), Stream.of(others))
                        .toArray(String[]::new));
        history.addFault(Action.KILL, NodeRole.WORKER, 0, 1.2, 20);
        addStatus(2, Stream.concat(Stream.of("", preempted), Stream.of(others)).toArray(String[]::new));

        assertThat(violatesP6()).isEqualTo(violated);
    }
}
