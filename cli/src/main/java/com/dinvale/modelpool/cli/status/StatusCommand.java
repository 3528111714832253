package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Shows the cluster. */
@Command(name = "status", description = "Show the leader, the workers and each model's replicas, traffic and latency.")
public final class StatusCommand extends AdminCommand {
    private static final int MAX_ROW_COUNT = 30;
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Option(names = "--watch", description = "Print the status every second, until interrupted.")
    boolean watch;

    @Option(names = "--all", description = "List every model, not only the " + MAX_ROW_COUNT + " most notable.")
    boolean all;

    @Override
    protected void runCommand(AdminClient client) {
        if (!watch) {
            printStatus(client);
            return;
        }
        // The loop ends when the reader of the output has gone.
        while (!System.out.checkError()) {
            try {
                printStatus(client);
            } catch (OperationFailedException e) {
                System.err.println("modelpool: " + e.getMessage());
            }
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
        }
    }

    private void printStatus(AdminClient client) {
        if (json) {
            printResult(client.getJson("/v1/status"), "");
            return;
        }
        JsonNode status = client.getJson("/v1/status?omit_replicas");
        int rowLimit = all ? PoolFile.MAX_MODELS : MAX_ROW_COUNT;
        AdminReply modelsReply = client.sendRequest("GET", "/v1/models?notable=" + rowLimit, null);
        if (modelsReply.status() == 503) {
            // A leader with an unverified log shows its nodes, but no models.
            System.out.println(formatSummary(status, "unknown"));
        }
        JsonNode reply = modelsReply.requireSuccess();
        JsonNode models = reply.path("models");
        int modelCount = reply.path("model_count").asInt(models.size());
        if (watch && Ansi.AUTO.enabled()) {
            System.out.print(CLEAR_SCREEN);
        }
        System.out.println(formatSummary(status, String.valueOf(modelCount)));
        printZones(client, status);
        Map<String, ObjectNode> trafficCells = fetchTrafficCells(client, models);
        ArrayNode rows = JsonNodeFactory.instance.arrayNode();
        models.valueStream()
                .limit(rowLimit)
                .forEach(model -> rows.addObject()
                        .put("model", model.path("name").asString())
                        .put("priority", model.path("priority").asString())
                        .put("ready", model.at("/replicas/ready").asInt())
                        .put("desired", model.at("/replicas/desired").asInt())
                        .put("loading", model.at("/replicas/loading").asInt())
                        .put(
                                "pinned",
                                model.at("/reserve/ready_replicas").asInt() + "/"
                                        + model.at("/reserve/replicas").asInt())
                        .put(
                                "offered/s",
                                Math.round(model.at("/traffic/offered_rate").asDouble()))
                        .put(
                                "on_disk",
                                model.at("/surge/cached_copies").asInt(0) + "/"
                                        + model.at("/surge/required_copies").asInt(0))
                        .put("limit", model.path("limit").asString())
                        .put(
                                "rollout",
                                model.at("/rollout/blocked").asBoolean()
                                        ? "blocked"
                                        : model.at("/rollout/phase").asString()
                                                + (model.path("canary").isObject() ? "+canary" : ""))
                        .setAll(trafficCells.getOrDefault(model.path("name").asString(), rows.objectNode())));
        if (!rows.isEmpty()) {
            System.out.println();
            printTable(
                    rows.objectNode().set("rows", rows),
                    "rows",
                    "model",
                    "priority",
                    "ready",
                    "desired",
                    "loading",
                    "pinned",
                    "offered/s",
                    "errors/s",
                    "p50_ms",
                    "p99_ms",
                    "on_disk",
                    "limit",
                    "rollout");
        }
        if (rows.size() < modelCount) {
            System.out.println("and " + (modelCount - rows.size()) + " more models; --all lists them");
        }
    }

    /** Returns the latency and error cells of {@code models}, by name. */
    private Map<String, ObjectNode> fetchTrafficCells(AdminClient client, JsonNode models) {
        String query = all
                ? "limit=" + PoolFile.MAX_MODELS
                : models.valueStream()
                        .map(model -> encodeUriPart(model.path("name").asString()))
                        .collect(Collectors.joining(",", "names=", ""));
        Map<String, ObjectNode> cells = new TreeMap<>();
        for (JsonNode model : fetchIfAvailable(client, "/v1/traffic?" + query).path("models")) {
            JsonNode recent = model.path("recent");
            double errorRate = recent.path("failure_rates")
                    .valueStream()
                    .mapToDouble(JsonNode::asDouble)
                    .sum();
            cells.put(
                    model.path("name").asString(),
                    JsonNodeFactory.instance
                            .objectNode()
                            .put("errors/s", (long) Math.ceil(errorRate))
                            .put("p50_ms", formatMillis(recent.path("p50_millis")))
                            .put("p99_ms", formatMillis(recent.path("p99_millis"))));
        }
        return cells;
    }

    /** Returns a missing node if the token is limited to some models, or the leader is of release 0.4.0. */
    static JsonNode fetchIfAvailable(AdminClient client, String path) {
        AdminReply reply = client.sendRequest("GET", path, null);
        return reply.status() == 403 || reply.status() == 404
                ? JsonNodeFactory.instance.missingNode()
                : reply.requireSuccess();
    }

    private static String formatMillis(JsonNode millis) {
        return millis.isNumber() ? String.format(Locale.ROOT, "%.1f", millis.asDouble()) : "-";
    }

    /** Prints each zone's live workers, connected gateways and reachable controllers, if any worker has a zone. */
    private void printZones(AdminClient client, JsonNode status) {
        if (status.path("workers")
                .valueStream()
                .allMatch(worker -> worker.path("zone").asString("").isEmpty())) {
            return;
        }
        JsonNode gateways = fetchIfAvailable(client, "/v1/gateways");
        if (gateways.isMissingNode()) {
            return;
        }
        Map<String, ObjectNode> rows = new TreeMap<>();
        countByZone(
                rows,
                "workers",
                status.path("workers"),
                node -> node.path("live").asBoolean());
        countByZone(
                rows,
                "gateways",
                gateways.path("gateways"),
                node -> node.path("connected").asBoolean());
        countByZone(
                rows,
                "controllers",
                client.getJson("/v1/members").path("members"),
                node -> !node.path("state").asString().equals("unreachable"));
        ObjectNode table = JsonNodeFactory.instance.objectNode();
        table.putArray("rows").addAll(rows.values());
        System.out.println();
        printTable(table, "rows", "zone", "workers", "gateways", "controllers");
    }

    private static void countByZone(
            Map<String, ObjectNode> rows, String column, JsonNode nodes, Predicate<JsonNode> running) {
        nodes.valueStream().filter(running).forEach(node -> {
            ObjectNode row = rows.computeIfAbsent(
                    node.path("zone").asString(""),
                    zone -> JsonNodeFactory.instance
                            .objectNode()
                            .put("zone", zone)
                            .put("workers", 0)
                            .put("gateways", 0)
                            .put("controllers", 0));
            row.put(column, row.path(column).asInt() + 1);
        });
    }

    /** Formats the {@code pending_bytes} and {@code remaining_seconds} of {@code progress}. */
    static String formatPending(JsonNode progress) {
        JsonNode seconds = progress.path("remaining_seconds");
        return Math.ceilDiv(progress.path("pending_bytes").asLong(), 1 << 20) + " MiB to fetch"
                + (seconds.isNumber() ? ", about " + seconds.asLong() + " s" : "");
    }

    private static String formatSummary(JsonNode status, String modelCount) {
        long revision = status.path("revision").asLong();
        List<JsonNode> live = status.path("workers")
                .valueStream()
                .filter(worker -> worker.path("live").asBoolean())
                .toList();
        long leftCount = status.path("workers")
                .valueStream()
                .filter(worker -> !worker.path("live").asBoolean()
                        && worker.path("terminating").asBoolean())
                .count();
        return "Leader %s, revision %s, %s%nWorkers: %s live, %s lost%s, %s cordoned, %s behind the revision%nModels: %s%nPrefetch: %s"
                        .formatted(
                                status.path("leader").asString(),
                                revision,
                                status.path("settled").asBoolean() ? "settled" : "not settled",
                                live.size(),
                                status.path("workers").size() - live.size() - leftCount,
                                leftCount == 0 ? "" : ", " + leftCount + " left on SIGTERM",
                                live.stream()
                                        .filter(worker ->
                                                worker.path("cordoned").asBoolean())
                                        .count(),
                                live.stream()
                                        .filter(worker ->
                                                worker.path("revision").asLong() < revision)
                                        .count(),
                                modelCount,
                                status.at("/prefetch/pending_bytes").asLong(0) > 0
                                        ? formatPending(status.path("prefetch"))
                                        : "nothing pending")
                + formatNames(
                        "Impaired workers",
                        live.stream()
                                .filter(worker -> worker.path("impaired").asBoolean())
                                .map(worker -> worker.path("id")))
                + formatNames("Failing models", status.path("failing_models").valueStream())
                + formatNames(
                        "Reserves that would not survive the loss of a zone",
                        status.path("zone_risks")
                                .valueStream()
                                .map(risk -> JsonNodeFactory.instance.stringNode(
                                        risk.path("model").asString() + " ("
                                                + risk.path("zone").asString() + ")")))
                + (status.path("gateway_wait_cause").isString()
                        ? "\nWaiting: " + status.path("gateway_wait_cause").asString()
                        : "");
    }

    /** Returns a further line of the summary, unless there are no {@code names}. */
    private static String formatNames(String label, Stream<JsonNode> names) {
        List<String> all = names.map(JsonNode::asString).toList();
        return all.isEmpty()
                ? ""
                : "\n" + label + ": " + String.join(", ", all.subList(0, Math.min(all.size(), MAX_ROW_COUNT)))
                        + (all.size() > MAX_ROW_COUNT ? " and " + (all.size() - MAX_ROW_COUNT) + " more" : "");
    }
}
