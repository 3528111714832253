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
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
    private static final Duration POLL_PERIOD = Duration.ofMillis(250);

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
        long startNanos = System.nanoTime();
        String path = "/v1/models/" + encodeUriPart(name);
        JsonNode model = client.getJson(path);
        while (wait
                && !isServing(model)
                && findFailure(model) == null
                && System.nanoTime() - startNanos < timeout.toNanos()) {
            if (model.at("/rollout/phase").asString().equals("unloaded")) {
                client.sendRequest("POST", path + "/load", "{}").requireSuccess();
            }
            LockSupport.parkNanos(POLL_PERIOD.toNanos());
            model = client.getJson(path);
        }
        printProgress(model, countReplicas(client));
        String failure = findFailure(model);
        if (failure != null) {
            throw new OperationFailedException(failure);
        }
        if (wait && !isServing(model)) {
            throw new OperationFailedException("the rollout is not complete after " + timeout.toSeconds()
                    + " s; see 'modelpool describe " + name + "'");
        }
    }

    private static boolean isServing(JsonNode model) {
        JsonNode canary = model.path("canary");
        return model.at("/rollout/phase").asString().equals("complete")
                && (!canary.isObject()
                        || model.path("digests")
                                .valueStream()
                                .anyMatch(digest -> digest.path("digest").equals(canary.path("digest"))
                                        && digest.path("ready").asInt() > 0));
    }

    private @Nullable String findFailure(JsonNode model) {
        String reason = getText(model, "/rollout/reason");
        return switch (getText(model, "/rollout/phase")) {
            case "failed" -> "the model does not serve: " + reason;
            case "halted" ->
                "the rollout has halted, and the previous version serves: " + reason
                        + "; take the change back with 'modelpool rollout undo'";
            // The stable version has yet to load, so --wait goes on until the rollout has halted or recovered.
            case "rolling_back" -> wait ? null : "the rollout is rolling back: " + reason;
            default ->
                getText(model, "/canary/phase").equals("halted")
                        ? "the canary has halted, and gets no requests: " + getText(model, "/canary/reason")
                                + "; see 'modelpool rollout abort'"
                        : null;
        };
    }

    /** A reason quotes a model's error message, which must not control the terminal. */
    private static String getText(JsonNode model, String pointer) {
        return model.at(pointer).asString("").replaceAll("\\p{Cc}", " ");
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

    private void printProgress(JsonNode model, Map<String, Map<String, Integer>> replicaCounts) {
        List<String> lines = new ArrayList<>();
        lines.add(name + ": " + getText(model, "/rollout/phase") + ", active digest "
                + getText(model, "/rollout/active_digest") + formatBlock(model, "/rollout"));
        if (model.path("canary").isObject()) {
            lines.add("canary: " + getText(model, "/canary/phase") + " at "
                    + ModelSchema.formatNumber(model.at("/canary/percent").asDouble()) + "%, digest "
                    + getText(model, "/canary/digest") + formatBlock(model, "/canary"));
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

    private static String formatBlock(JsonNode model, String pointer) {
        String reason = getText(model, pointer + "/reason");
        if (model.at(pointer + "/blocked").asBoolean()) {
            return "; blocked: " + reason;
        }
        return reason.isEmpty() || List.of("halted", "failed").contains(getText(model, pointer + "/phase"))
                ? ""
                : "; waiting: " + reason;
    }
}
