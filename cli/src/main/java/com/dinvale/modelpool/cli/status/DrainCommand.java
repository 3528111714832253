package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.Polling;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Cordons a worker or a zone and waits until it is empty. */
@Command(
        name = "drain",
        description =
                "Move the replicas of a worker or a zone elsewhere, loading each replacement first. Refuses to break a reserve.")
public final class DrainCommand extends CordonCommand {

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

        JsonNode reply =
                client.sendRequest("POST", getTargetPath() + "/drain", "{}").requireSuccess();
        Deque<String> remainingIds = new ArrayDeque<>(
                zone.isEmpty()
                        ? List.of(workerId)
                        : reply.path("workers")
                                .valueStream()
                                .map(JsonNode::asString)
                                .toList());
        if (!noWait) {
            Polling.waitUntil(
                    timeout,
                    () -> remainingIds.getFirst()
                            + " to be empty; it stays cordoned, and 'modelpool workers' shows what it still holds",
                    () -> {
                        while (!remainingIds.isEmpty() && isEmpty(client, remainingIds.getFirst())) {
                            remainingIds.removeFirst();
                        }
                        return remainingIds.isEmpty();
                    });
        }
        printResult(
                reply,
                getTargetName()
                        + (noWait
                                ? " is cordoned"
                                : live || !zone.isEmpty()
                                        ? " is cordoned and empty"
                                        : " is lost, its replicas are replaced, and it is cordoned")
                        + " at revision " + reply.path("revision").asLong());
    }

    /** A lost worker is listed without replicas, although it may hold the only ready ones. */
    private boolean isEmpty(AdminClient client, String id) {
        try {
            JsonNode worker = client.getJson("/v1/workers/" + encodeUriPart(id));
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
