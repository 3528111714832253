package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows how far a rollout has come. */
@Command(
        name = "status",
        description = "Show the rollout's phase and the replicas of each digest. Exits with 1 if it has halted.")
final class RolloutStatusCommand extends AdminCommand {
    private static final Duration POLL_PERIOD = Duration.ofMillis(500);

    @Parameters(paramLabel = "MODEL")
    String name = "";

    @Option(names = "--wait", description = "Wait until the rollout is complete or has halted.")
    boolean wait;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Longest wait (default: 10m).")
    Duration timeout = Duration.ofMinutes(10);

    /** {@code replicaCounts} has the count of each state, by digest. */
    private record Progress(
            String phase, String reason, String activeDigest, Map<String, Map<String, Integer>> replicaCounts) {}

    @Override
    protected void runCommand(AdminClient client) {
        long startNanos = System.nanoTime();
        Progress progress = fetchProgress(client);
        while (wait
                && !List.of("complete", "halted").contains(progress.phase())
                && System.nanoTime() - startNanos < timeout.toNanos()) {
            LockSupport.parkNanos(POLL_PERIOD.toNanos());
            progress = fetchProgress(client);
        }
        printProgress(progress);
        if (progress.phase().equals("halted")) {
            throw new OperationFailedException("the rollout has halted, and the previous digest serves: "
                    + progress.reason() + "; see 'modelpool rollout undo'");
        }
        if (wait && !progress.phase().equals("complete")) {
            throw new OperationFailedException("the rollout is not complete after " + timeout.toSeconds()
                    + " s; see 'modelpool describe " + name + "'");
        }
    }

    private Progress fetchProgress(AdminClient client) {
        String activeDigest =
                RolloutCommand.fetchRollout(client, name).path("active_digest").asString();
        JsonNode rollout = client.getJson("/v1/models/" + encodeUriPart(name)).path("rollout");
        Map<String, Map<String, Integer>> counts = new TreeMap<>();
        JsonNode status = client.getJson("/v1/status");
        status.path("workers")
                .valueStream()
                .filter(worker -> worker.path("live").asBoolean())
                .flatMap(worker -> worker.path("replicas").valueStream())
                .filter(replica -> replica.path("model").asString().equals(name))
                .forEach(
                        replica -> counts.computeIfAbsent(replica.path("digest").asString(), _ -> new TreeMap<>())
                                .merge(replica.path("state").asString(), 1, Integer::sum));
        // A model that loads on demand may have nothing to replace.
        String phase = counts.isEmpty() && status.path("settled").asBoolean()
                ? "complete"
                : rollout.path("phase").asString();
        return new Progress(phase, rollout.path("reason").asString(""), activeDigest, counts);
    }

    private void printProgress(Progress progress) {
        List<String> lines =
                new ArrayList<>(List.of(name + ": " + progress.phase() + ", active digest " + progress.activeDigest()));
        progress.replicaCounts()
                .forEach((digest, counts) -> lines.add("  " + digest + "  "
                        + String.join(
                                ", ",
                                counts.entrySet().stream()
                                        .map(count -> count.getValue() + " " + count.getKey())
                                        .toList())));
        printResult(
                Map.of(
                        "model",
                        name,
                        "phase",
                        progress.phase(),
                        "reason",
                        progress.reason(),
                        "active_digest",
                        progress.activeDigest(),
                        "replicas",
                        progress.replicaCounts()),
                String.join("\n", lines));
    }
}
