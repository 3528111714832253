package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Ends a drain. */
@Command(name = "uncordon", description = "Let a drained worker take replicas again.")
public final class UncordonCommand extends AdminCommand {
    @Parameters(paramLabel = "WORKER")
    String id = "";

    @Override
    protected void runCommand(AdminClient client) {
        JsonNode reply = client.sendRequest("POST", "/v1/workers/" + encodeUriPart(id) + "/uncordon", "{}")
                .requireSuccess();
        printResult(
                reply,
                id + " takes replicas again at revision "
                        + reply.path("revision").asLong());
    }
}
