package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.Polling;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Cordons a worker and waits until it is empty. */
@Command(
        name = "drain",
        description = "Move a worker's replicas elsewhere, loading each replacement first. Refuses to break a reserve.")
public final class DrainCommand extends AdminCommand {
    @Parameters(paramLabel = "WORKER")
    String id = "";

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to wait for the worker to be empty (default: 5m).")
    Duration timeout = Duration.ofMinutes(5);

    @Option(names = "--no-wait", description = "Return once the worker is cordoned.")
    boolean noWait;

    private boolean live = true;

    @Override
    protected void runCommand(AdminClient client) {
        String path = "/v1/workers/" + encodeUriPart(id);
        JsonNode reply = client.sendRequest("POST", path + "/drain", "{}").requireSuccess();
        if (!noWait) {
            Polling.waitUntil(
                    timeout,
                    () -> id + " to be empty; it stays cordoned, and 'modelpool workers' shows what it still holds",
                    () -> isEmpty(client, path));
        }
        printResult(
                reply,
                id
                        + (noWait
                                ? " is cordoned"
                                : live
                                        ? " is cordoned and empty"
                                        : " is lost, its replicas are replaced, and it is cordoned")
                        + " at revision " + reply.path("revision").asLong());
    }

    /** A lost worker is listed without replicas, although it may hold the only ready ones. */
    private boolean isEmpty(AdminClient client, String path) {
        try {
            JsonNode worker = client.getJson(path);
            live = worker.path("live").asBoolean();
            return live
                    ? worker.path("replicas").isEmpty()
                    : worker.path("vacated").asBoolean(false);
        } catch (OperationFailedException e) {
            // The cordon is durable, so the next leader continues the drain.
            return false;
        }
    }
}
