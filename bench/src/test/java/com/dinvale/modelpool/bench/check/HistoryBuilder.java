package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.AttemptBlock;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.ArtifactPushed;
import com.dinvale.modelpool.bench.history.HistoryEvent.DigestSeen;
import com.dinvale.modelpool.bench.history.HistoryEvent.FaultBegan;
import com.dinvale.modelpool.bench.history.HistoryEvent.FaultEnded;
import com.dinvale.modelpool.bench.history.HistoryEvent.Finished;
import com.dinvale.modelpool.bench.history.HistoryEvent.ModelPolicy;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolChanged;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.HistoryEvent.Started;
import com.dinvale.modelpool.bench.history.HistoryEvent.StatusSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.StreamEnded;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scaling;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes a history of the smoke scenario by hand. Times are seconds from its start. */
public final class HistoryBuilder {
    public static final int RECEIPTS = 0;
    public static final int INVOICES = 1;
    private static final double START_S = 100;

    private final Path file;
    private final HistoryWriter writer;
    private AttemptBlock block = new AttemptBlock(0);
    private long requestCount;

    public HistoryBuilder(Path directory, String name) {
        this(directory, name, "smoke");
    }

    /** The first two models of the scenario {@code scenarioPath} take the roles of the receipts and the invoices. */
    HistoryBuilder(Path directory, String name, String scenarioPath) {
        Scenario smoke = new Scaling(1, 1, 0, 0).applyTo(ScenarioFile.readScenario(scenarioPath));
        Scenario scenario = new Scenario(
                name,
                1,
                smoke.durationS(),
                null,
                false,
                smoke.pool(),
                smoke.models(),
                smoke.traffic(),
                smoke.events(),
                Map.of(
                        "receipt-triage",
                        new Scenario.Expectation(
                                40.0,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                List.of(new Scenario.GoodputGoal(0, 2, 50)),
                                List.of())));
        file = directory.resolve(HistoryWriter.FILE_NAME);
        writer = new HistoryWriter(
                file,
                new RunHeader(
                        scenario,
                        1,
                        1,
                        "wait",
                        Protocol.GRPC,
                        false,
                        "small",
                        "test",
                        "test",
                        "run",
                        0,
                        1,
                        false,
                        List.of()));
        addEvent(new Started(convertTime(0), 0, 1, 1, 20, true));
        addEvent(new ArtifactPushed(RECEIPTS, 0, "old", 1));
        addEvent(new ArtifactPushed(RECEIPTS, 1, "new", 1));
        addEvent(new ArtifactPushed(INVOICES, 0, "invoice", 1));
        addEvent(new DigestSeen(RECEIPTS, 0, "old", 0));
        addEvent(new DigestSeen(RECEIPTS, 1, "new", 1));
        addEvent(new DigestSeen(INVOICES, 0, "invoice", 0));
        addChange(
                -30,
                -29,
                1,
                new ModelPolicy(RECEIPTS, 90, List.of("old")),
                new ModelPolicy(INVOICES, 60, List.of("invoice")));
    }

    public static long convertTime(double seconds) {
        return Math.round((START_S + seconds) * RunClock.SECOND);
    }

    public void addEvent(HistoryEvent event) {
        writer.addEvent(event);
    }

    void addChange(double sentS, double acknowledgedS, long revision, ModelPolicy... models) {
        addEvent(new PoolChanged(
                convertTime(sentS),
                convertTime(acknowledgedS),
                "change",
                revision,
                "pool-" + revision,
                List.of(models)));
    }

    public void addFault(Action action, NodeRole role, int index, double fromS, double untilS) {
        addEvent(new FaultBegan(convertTime(fromS), action, role, Workload.formatNodeId(role, index)));
        addEvent(new FaultEnded(convertTime(untilS), Workload.formatNodeId(role, index)));
    }

    /** Adds a sample in which worker {@code i} has {@code revision} and the replicas {@code replicas.get(i)}. */
    void addStatus(double atS, long revision, List<List<ReplicaStatus>> replicas) {
        addEvent(new StatusSampled(
                convertTime(atS),
                convertTime(atS + 0.01),
                revision,
                "controller-0",
                true,
                0,
                0,
                IntStream.range(0, replicas.size())
                        .mapToObj(index -> new WorkerStatus("worker-" + index, true, revision, replicas.get(index)))
                        .toList(),
                List.of()));
    }

    /** Returns the only attempt of a new request to gateway 0, which is not yet recorded. */
    Attempt createRequest(int model, double sentS, double latencyS, ReplyCode code) {
        Attempt attempt = new Attempt();
        attempt.requestIndex = requestCount++;
        attempt.model = model;
        attempt.scheduledMicros = convertTime(sentS);
        attempt.sentMicros = convertTime(sentS);
        attempt.endMicros = convertTime(sentS + latencyS);
        attempt.code = code;
        attempt.last = true;
        return attempt;
    }

    void addAttempt(Attempt attempt) {
        if (block.addAttempt(attempt)) {
            writer.addBlock(block);
            block = new AttemptBlock(0);
        }
    }

    /** Adds {@code count} requests, evenly spaced over the interval. */
    public void addRequests(int model, int count, double fromS, double untilS, double latencyS, ReplyCode code) {
        for (int index = 0; index < count; index++) {
            addAttempt(createRequest(model, fromS + (untilS - fromS) * index / count, latencyS, code));
        }
    }

    public History finishHistory() {
        writer.addBlock(block);
        addEvent(new StreamEnded(0, requestCount));
        addEvent(new Finished(convertTime(31)));
        writer.close();
        return new History(List.of(file));
    }
}
