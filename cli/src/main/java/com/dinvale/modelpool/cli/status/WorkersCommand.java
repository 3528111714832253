package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Lists workers and removes dead ones. */
@Command(
        name = "workers",
        description = "List the workers, or remove dead ones.",
        subcommands = {WorkersCommand.ListWorkers.class, WorkersCommand.Remove.class})
public final class WorkersCommand {
    private static JsonNode fetchWorkers(AdminClient client) {
        return client.getJson("/v1/status").path("workers");
    }

    @Command(name = "list", description = "List the workers with their utilization and replicas.")
    static final class ListWorkers extends AdminCommand {
        @Override
        protected void runCommand(AdminClient client) {
            JsonNode workers = fetchWorkers(client);
            Map<String, JsonNode> utilizations = StatusCommand.fetchIfAvailable(client, "/v1/utilization")
                    .path("workers")
                    .valueStream()
                    .collect(Collectors.toMap(worker -> worker.path("id").asString(), worker -> worker));
            for (JsonNode worker : workers) {
                JsonNode utilization = utilizations.get(worker.path("id").asString());
                if (utilization != null) {
                    ((ObjectNode) worker)
                            .set("busy_slots", utilization.path("busy_slots"))
                            .set("used_memory_bytes", utilization.path("used_memory_bytes"));
                }
            }
            if (json) {
                printResult(Map.of("workers", workers), "");
                return;
            }
            ArrayNode rows = JsonNodeFactory.instance.arrayNode();
            workers.forEach(worker -> rows.addObject()
                    .put("id", worker.path("id").asString())
                    .put("state", formatState(worker))
                    .put("zone", worker.path("zone").asString())
                    .put(
                            "labels",
                            worker.path("labels")
                                    .propertyStream()
                                    .map(label -> label.getKey() + "="
                                            + label.getValue().asString())
                                    .collect(Collectors.joining(",")))
                    .put("slots", worker.path("slots").asInt())
                    .put("busy", formatPercent(worker.path("busy_slots"), worker.path("slots")))
                    .put("memory", formatPercent(worker.path("used_memory_bytes"), worker.path("memory_bytes")))
                    .put("revision", worker.path("revision").asLong())
                    .put("replicas", formatReplicas(worker.path("replicas"))));
            printTable(
                    rows.objectNode().set("rows", rows),
                    "rows",
                    "id",
                    "state",
                    "zone",
                    "labels",
                    "slots",
                    "busy",
                    "memory",
                    "revision",
                    "replicas");
        }

        private static String formatPercent(JsonNode used, JsonNode total) {
            return used.isNumber() ? Math.round(100 * used.asDouble() / total.asDouble()) + "%" : "-";
        }

        private static String formatState(JsonNode worker) {
            boolean live = worker.path("live").asBoolean();
            boolean terminating = worker.path("terminating").asBoolean();
            return (live ? "live" : terminating ? "left" : "lost")
                    + (worker.path("impaired").asBoolean() ? ",impaired" : "")
                    + (worker.path("cordoned").asBoolean() ? ",cordoned" : "")
                    + (live && terminating ? ",terminating" : "");
        }

        /** Only counts the shared ones, which may be thousands. */
        private static String formatReplicas(JsonNode replicas) {
            List<String> parts = replicas.valueStream()
                    .filter(replica -> !replica.path("isolation").asString("").equals("shared"))
                    .map(ListWorkers::formatReplica)
                    .collect(Collectors.toCollection(ArrayList::new));
            if (parts.size() < replicas.size()) {
                parts.add((replicas.size() - parts.size()) + " shared");
            }
            return String.join(", ", parts);
        }

        private static String formatReplica(JsonNode replica) {
            String state = replica.path("state").asString();
            return replica.path("model").asString() + " ("
                    + replica.path("class").asString() + (state.equals("ready") ? "" : ", " + state) + ")";
        }
    }

    @Command(
            name = "remove",
            description = "Forget lost workers and their cordons. One that starts again joins as a new worker.")
    static final class Remove extends AdminCommand {
        @Parameters(paramLabel = "WORKER", arity = "0..*")
        List<String> ids = new ArrayList<>();

        @Option(names = "--lost", description = "Remove every lost worker.")
        boolean lost;

        @Override
        protected void runCommand(AdminClient client) {
            if (ids.isEmpty() != lost) {
                throw new InvalidInputException("give either worker ids or --lost");
            }
            List<String> removed = lost
                    ? fetchWorkers(client)
                            .valueStream()
                            .filter(worker -> !worker.path("live").asBoolean())
                            .map(worker -> worker.path("id").asString())
                            .toList()
                    : ids;
            removed.forEach(id -> client.sendRequest("DELETE", "/v1/workers/" + encodeUriPart(id), null)
                    .requireSuccess());
            printResult(
                    Map.of("removed", removed),
                    removed.isEmpty() ? "no worker is lost" : "removed " + String.join(", ", removed));
        }
    }
}
