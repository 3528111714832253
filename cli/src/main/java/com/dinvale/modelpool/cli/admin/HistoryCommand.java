package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Prints the history of changes. */
@Command(
        name = "history",
        description = "Show who changed what and when, oldest first. The newest 1,000 changes are kept.")
public final class HistoryCommand extends AdminCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Number of changes to show (default: ${DEFAULT-VALUE}).")
    int limit = 50;

    @Override
    protected void runCommand(AdminClient client) {
        JsonNode reply = client.getJson("/v1/history?limit=" + limit);
        List<String> lines = new ArrayList<>();
        for (JsonNode entry : reply.path("history")) {
            lines.add("revision " + entry.path("revision").asLong() + "  "
                    + entry.path("time").asString() + "  "
                    + entry.path("author").asString() + "  "
                    + entry.path("summary").asString());
            entry.path("changes").forEach(change -> lines.add("    " + change.asString()));
        }
        printResult(reply, String.join("\n", lines));
    }
}
