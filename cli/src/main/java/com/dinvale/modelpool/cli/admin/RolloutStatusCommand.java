package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Shows how far a rollout or a held canary has come. */
@Command(
        name = "status",
        description =
                "Show the rollout's phase, and the replicas, results, errors and latency of each digest. Exits with 1 if it has halted or failed.")
final class RolloutStatusCommand extends AdminCommand {
    @Parameters(paramLabel = "MODEL")
    String name = "";

    @Option(
            names = "--wait",
            description =
                    "Wait until the active digest, and a held canary, serve or have failed. A model that loads on demand is loaded once.")
    boolean wait;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Longest wait (default: 10m).")
    Duration timeout = Duration.ofMinutes(10);

    @Override
    protected void runCommand(AdminClient client) {
        RolloutProgress progress = RolloutProgress.pollProgress(
                client, name, timeout, state -> !wait || state.isServing() || state.findFailure(true) != null);
        printProgress(progress, countReplicas(client));
        String failure = progress.findFailure(wait);
        if (failure != null) {
            throw new OperationFailedException(failure);
        }
        if (wait && !progress.isServing()) {
            throw new OperationFailedException("the rollout is not complete after " + timeout.toSeconds()
                    + " s; see 'modelpool describe " + name + "'");
        }
    }

    /** Returns the count of each state, by digest. */
    private Map<String, Map<String, Integer>> countReplicas(AdminClient client) {
        Map<String, Map<String, Integer>> counts = new TreeMap<>();
        client.getJson("/v1/status")
                .path("workers")
                .valueStream()
                .filter(worker -> worker.path("live").asBoolean())
                .flatMap(worker -> worker.path("replicas").valueStream())
                .filter(replica -> replica.path("model").asString().equals(name))
                .forEach(
                        replica -> counts.computeIfAbsent(replica.path("digest").asString(), _ -> new TreeMap<>())
                                .merge(replica.path("state").asString(), 1, Integer::sum));
        return counts;
    }

    private void printProgress(RolloutProgress progress, Map<String, Map<String, Integer>> replicaCounts) {
        JsonNode model = progress.model();
        List<String> lines = new ArrayList<>();
        lines.add(name + ": " + progress.getText("/rollout/phase") + ", active digest "
                + progress.getText("/rollout/active_digest") + formatBlock(progress, "/rollout"));
        if (model.path("canary").isObject()) {
            lines.add("canary: " + progress.getText("/canary/phase") + " at "
                    + ModelSchema.formatNumber(model.at("/canary/percent").asDouble()) + "%, digest "
                    + progress.getText("/canary/digest") + formatBlock(progress, "/canary"));
        }
        for (JsonNode digest : model.path("digests")) {
            List<String> parts = new ArrayList<>();
            replicaCounts
                    .getOrDefault(digest.path("digest").asString(), Map.of())
                    .forEach((state, count) -> parts.add(count + " " + state));
            if (Stream.of("results", "failures", "invalid")
                    .anyMatch(key -> digest.path(key).asLong(0) > 0)) {
                Stream.of("results", "failures", "invalid")
                        .forEach(key -> parts.add(digest.path(key).asLong() + " " + key));
            }
            if (digest.path("p50_millis").isNumber()) {
                parts.add(String.format(
                        Locale.ROOT,
                        "p50 %.1f ms, p99 %.1f ms",
                        digest.path("p50_millis").asDouble(),
                        digest.path("p99_millis").asDouble()));
            }
            if (!parts.isEmpty()) {
                lines.add("  " + digest.path("digest").asString() + "  " + String.join(", ", parts));
            }
        }
        ObjectNode result = JsonNodeFactory.instance.objectNode().put("model", name);
        result.setAll((ObjectNode) model.path("rollout"));
        result.set("canary", model.get("canary"));
        result.set("digests", model.path("digests"));
        result.putPOJO("replicas", replicaCounts);
        printResult(result, String.join("\n", lines));
    }

    private static String formatBlock(RolloutProgress progress, String pointer) {
        String reason = progress.getText(pointer + "/reason");
        if (progress.model().at(pointer + "/blocked").asBoolean()) {
            return "; blocked: " + reason;
        }
        return reason.isEmpty() || List.of("halted", "failed").contains(progress.getText(pointer + "/phase"))
                ? ""
                : "; waiting: " + reason;
    }
}
