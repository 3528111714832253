package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** Creates a new cluster's policy. */
@Command(
        name = "bootstrap",
        description = "Create the empty policy of a new cluster. Every controller must be running with an empty disk.")
public final class BootstrapCommand extends AdminCommand {
    @Override
    protected void runCommand(AdminClient client) {
        JsonNode result = client.sendRequest("POST", "/v1/bootstrap", "{}").requireSuccess();
        printResult(
                result,
                "Bootstrapped cluster " + result.path("cluster_id").asString() + " on "
                        + formatCell(result.path("members")) + ".");
    }
}
