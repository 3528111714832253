package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.client.admin.AdminClient;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** Ends a drain. */
@Command(name = "uncordon", description = "Let a drained worker or zone take replicas again.")
public final class UncordonCommand extends CordonCommand {

    @Override
    protected void runCommand(AdminClient client) {
        JsonNode reply =
                client.sendRequest("POST", getTargetPath() + "/uncordon", "{}").requireSuccess();
        printResult(
                reply,
                getTargetName() + " takes replicas again at revision "
                        + reply.path("revision").asLong());
    }
}
