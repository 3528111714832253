package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Prints what a model's processes have printed. */
@Command(
        name = "logs",
        description =
                "Show the last output of a model's processes on all workers, also of those that failed, and its failures.")
public final class LogsCommand extends AdminCommand {
    private static final int FOLLOW_LIMIT = 10_000;

    @Parameters(paramLabel = "MODEL")
    String name = "";

    @Option(names = "--worker", paramLabel = "ID", description = "Only the lines from this worker.")
    @Nullable
    String worker;

    @Option(
            names = {"--limit", "--tail"},
            paramLabel = "N",
            description = "Number of lines, at most 10000 (default: ${DEFAULT-VALUE}).")
    int limit = 200;

    @Option(
            names = {"-f", "--follow"},
            description = "Keep printing new lines; with --json, one object per line.")
    boolean follow;

    private String lastWarning = "";

    @Override
    protected void runCommand(AdminClient client) {
        String cursor = printLines(client, null, limit);
        while (follow && !System.out.checkError()) {
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
            try {
                cursor = printLines(client, cursor, FOLLOW_LIMIT);
            } catch (OperationFailedException e) {
                printWarning(String.valueOf(e.getMessage()));
            }
        }
    }

    private String printLines(AdminClient client, @Nullable String cursor, int count) {
        JsonNode reply = client.getJson("/v1/models/" + encodeUriPart(name) + "/logs?limit=" + count
                + EventsCommand.formatParameter("after", cursor) + EventsCommand.formatParameter("worker", worker));
        if (cursor != null && reply.path("truncated").asBoolean()) {
            System.err.println("modelpool: lines are missing here, because the model prints faster than they are read");
        }
        if (json && !follow) {
            printResult(reply, "");
        } else {
            reply.path("lines").forEach(line -> System.out.println(json ? line.toString() : formatLine(line)));
        }
        JsonNode unreachable = reply.path("unreachable_workers");
        int skippedCount = reply.path("skipped_worker_count").asInt(0);
        if (!unreachable.isEmpty()) {
            printWarning("these workers did not answer: " + unreachable);
        } else if (skippedCount > 0) {
            printWarning(skippedCount + " further workers have replicas or failures; select one with --worker");
        } else if (reply.path("lines").isEmpty() && !follow) {
            printWarning("the processes of " + name + " have printed nothing");
        }
        return reply.path("cursor").asString();
    }

    private void printWarning(String text) {
        if (!text.equals(lastWarning)) {
            System.err.println("modelpool: " + text);
        }
        lastWarning = text;
    }

    private static String formatLine(JsonNode line) {
        return EventsCommand.removeControls("%-24s %s %s  %s"
                .formatted(
                        line.path("time").asString(),
                        line.path("worker").asString(),
                        EventsCommand.abbreviateDigest(line.path("digest").asString()),
                        line.path("text").asString()));
    }
}
