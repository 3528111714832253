package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Explains the state of one model. */
@Command(
        name = "describe",
        description =
                "Show which limit refuses a model's requests, its heaviest tenants, its replicas, its rollout and its last load error.")
public final class DescribeCommand extends AdminCommand {
    private static final int TENANT_COUNT = 3;

    @Parameters(paramLabel = "MODEL")
    String name = "";

    @Override
    protected void runCommand(AdminClient client) {
        JsonNode model = client.getJson("/v1/models/" + encodeUriPart(name));
        List<String> lines = new ArrayList<>();
        lines.add(formatLine("Model", "%s (%s)", model, "name", "priority"));
        lines.add(formatLine("Limit", "%s: %s", model, "limit", "explanation"));
        lines.add(formatLine(
                "Replicas",
                "%s desired, %s ready (%s pinned, %s elastic, %s standby), %s loading",
                model.path("replicas"),
                "desired",
                "ready",
                "pinned",
                "elastic",
                "standby",
                "loading"));
        lines.add(formatLine(
                "Reserve",
                "%s of %s replicas and %s of %s slots ready",
                model.path("reserve"),
                "ready_replicas",
                "replicas",
                "ready_slots",
                "slots"));
        JsonNode traffic = model.path("traffic");
        lines.add(formatLine(
                "Traffic",
                "%s/s offered, quota %s/s, service time %s ms",
                traffic,
                "offered_rate",
                "quota_rate",
                "service_millis"));
        lines.add(formatLine(
                "No result",
                "%s/s quota, %s/s capacity, %s/s loading, %s/s fallback",
                traffic,
                "quota_refusal_rate",
                "capacity_refusal_rate",
                "loading_refusal_rate",
                "fallback_rate"));
        lines.add(formatLine("Slots", "%s required, %s supplied", traffic, "required_slots", "supplied_slots"));
        // A scoped token may not read usage, and a leader of release 0.4.0 has none.
        AdminReply usage = client.sendRequest(
                "GET",
                "/v1/usage?by=tenant&window=minute&limit=" + TENANT_COUNT + "&model=" + encodeUriPart(name),
                null);
        JsonNode tenants = usage.status() == 200 ? usage.parseJson().path("rows") : MissingNode.getInstance();
        if (tenants.valueStream().anyMatch(row -> !row.path("tenant").asString().isEmpty())) {
            tenants.forEach(row -> lines.add(formatLine(
                    "Tenant",
                    "'%s': %s requests, %s refused, %s slot seconds in the last minute",
                    row,
                    "tenant",
                    "requests",
                    "refusals",
                    "slot_seconds")));
        }
        if (tenants.isArray() && model instanceof ObjectNode object) {
            object.set("tenants", tenants);
        }
        JsonNode execution = model.path("execution");
        if (execution.isObject()) {
            lines.add(formatLine(
                    "Execution",
                    "threads %s (%s replicas await a reload), max_batch_size %s, mean batch size %s",
                    execution,
                    "threads",
                    "outdated_replicas",
                    "max_batch_size",
                    "mean_batch_size"));
        }
        JsonNode service = model.path("service_time");
        if (service.isObject()) {
            lines.add(formatLine(
                    "Service",
                    "p50 %s, p90 %s, p99 %s, maximum %s ms",
                    service,
                    "p50_millis",
                    "p90_millis",
                    "p99_millis",
                    "max_millis"));
        }
        long peakBytes = model.path("peak_memory_bytes").asLong(0);
        if (peakBytes > 0) {
            lines.add(formatLine("Memory", "peak " + Math.ceilDiv(peakBytes, 1 << 20) + " MiB", model));
        }
        lines.add(formatSurge(model.path("surge")));
        JsonNode rollout = model.path("rollout");
        lines.add(formatLine(
                "Rollout", rollout.path("reason").asString().isEmpty() ? "%s" : "%s: %s", rollout, "phase", "reason"));
        JsonNode canary = model.path("canary");
        if (canary.isObject()) {
            String format = canary.path("reason").asString().isEmpty() ? "%s at %s%%, %s" : "%s at %s%%, %s: %s";
            lines.add(formatLine("Canary", format, canary, "phase", "percent", "digest", "reason"));
        }
        for (JsonNode digest : model.path("digests")) {
            boolean active = digest.path("digest").equals(rollout.path("active_digest"));
            lines.add(formatLine(
                            active ? "Active" : "Approved",
                            "%s, %s ready, %s loading",
                            digest,
                            "digest",
                            "ready",
                            "loading")
                    + (digest.path("labels").isEmpty() ? "" : ", version " + formatCell(digest.path("labels"))));
        }
        JsonNode failure = model.path("last_failure");
        lines.add(formatLine(
                "Last error",
                failure.isObject() ? "%s on %s, %s s ago: %s" : "none",
                failure,
                "cause",
                "worker",
                "age_seconds",
                "message"));
        printResult(model, String.join("\n", lines));
    }

    private static String formatSurge(JsonNode surge) {
        String line = formatLine(
                "Surge",
                "on the disks of %s of the %s workers that it could need",
                surge,
                "cached_copies",
                "required_copies");
        if (surge.path("pending_bytes").asLong(0) > 0) {
            return line + "; " + StatusCommand.formatPending(surge);
        }
        if (!surge.path("prefetch").asBoolean(true)) {
            return line + "; prefetch is off";
        }
        return surge.path("cached_copies").asInt(0)
                        < surge.path("required_copies").asInt(0)
                ? line + "; the other caches are full, or their prefetch has failed"
                : line;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String formatLine(String label, String format, JsonNode object, String... keys) {
        Object[] values = Stream.of(keys)
                .map(object::path)
                .map(value -> value.isFloatingPointNumber()
                        ? String.format(Locale.ROOT, "%.2f", value.asDouble()).replaceFirst("\\.?0+$", "")
                        : EventsCommand.removeControls(value.asString("")))
                .toArray();
        return "%-12s".formatted(label + ":") + format.formatted(values);
    }
}
