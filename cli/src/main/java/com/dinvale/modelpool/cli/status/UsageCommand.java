package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Shows who has used the pool. */
@Command(
        name = "usage",
        description = "Show requests, refusals and slot time by tenant, model or key, the most slot time first.")
public final class UsageCommand extends AdminCommand {
    private static final int DEFAULT_TABLE_ROWS = 50;

    @Option(
            names = "--by",
            split = ",",
            paramLabel = "tenant,model,key",
            defaultValue = "tenant",
            description = "What a row stands for. Default: tenant.")
    List<String> dimensions = new ArrayList<>();

    @Option(
            names = "--window",
            paramLabel = "minute|hour|total",
            description = "The last minute, the last hour, or the running totals. Default: hour.")
    String window = "hour";

    @Option(names = "--tenant", paramLabel = "NAME", description = "Count only this tenant's requests.")
    @Nullable
    String tenant;

    @Option(names = "--model", paramLabel = "NAME", description = "Count only this model's requests.")
    @Nullable
    String model;

    @Option(names = "--key", paramLabel = "NAME", description = "Count only this client key's requests.")
    @Nullable
    String key;

    @Option(
            names = "--limit",
            paramLabel = "ROWS",
            description = "Default: " + DEFAULT_TABLE_ROWS + ", and every row with --json.")
    @Nullable
    Long limit;

    @Override
    protected void runCommand(AdminClient client) {
        JsonNode reply = client.getJson("/v1/usage?by=" + encodeUriPart(String.join(",", dimensions))
                + formatParameter("window", window) + formatParameter("tenant", tenant)
                + formatParameter("model", model)
                + formatParameter("key", key)
                + formatParameter("limit", limit == null && !json ? Long.valueOf(DEFAULT_TABLE_ROWS) : limit));
        List<String> columns = new ArrayList<>(dimensions);
        columns.addAll(List.of("requests", "results", "refusals", "slot_seconds"));
        printTable(reply, "rows", columns.toArray(String[]::new));
        if (!json) {
            System.out.println(
                    reply.path("rows").size() + " of " + reply.path("row_count").asInt() + " rows, since "
                            + reply.path("since").asString() + ".");
        }
        List<String> missingIds = reply.path("missing_gateways")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        if (!missingIds.isEmpty()) {
            System.err.println(
                    "modelpool: the latest counts of these gateways are missing: " + String.join(", ", missingIds));
        }
        long gapCount = reply.path("gap_count").asLong(0);
        if (gapCount > 0 && !json && window.equals("total")) {
            System.out.println(
                    "Gateways that were killed or cut off may have left " + gapCount + " gaps in these totals.");
        }
    }

    private static String formatParameter(String name, @Nullable Object value) {
        return value == null ? "" : "&" + name + "=" + encodeUriPart(value.toString());
    }
}
