package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows and removes the registered gateways. */
@Command(
        name = "gateways",
        description = "Show the registered gateways, or force the removal of a dead one.",
        subcommands = {GatewaysCommand.ListAll.class, GatewaysCommand.Remove.class})
public final class GatewaysCommand extends AdminCommand {
    @Override
    protected void runCommand(AdminClient client) {
        printGateways(this, client);
    }

    private static void printGateways(AdminCommand command, AdminClient client) {
        command.printTable(
                client.getJson("/v1/gateways"),
                "gateways",
                "id",
                "link_address",
                "connected",
                "revision",
                "quota_suspended",
                "declared_stopped",
                "silent_ms");
    }

    @Command(name = "list", description = "Show the registered gateways.")
    static final class ListAll extends AdminCommand {
        @Override
        protected void runCommand(AdminClient client) {
            printGateways(this, client);
        }
    }

    @Command(name = "remove", description = "Remove a dead gateway when too few are left to do so automatically.")
    static final class Remove extends AdminCommand {
        @Parameters(paramLabel = "ID")
        String id = "";

        @Option(
                names = "--force",
                description =
                        "Declare that its process has stopped. It must stay stopped until it has left the list, which it does once the others have confirmed.")
        boolean force;

        @Override
        protected void runCommand(AdminClient client) {
            JsonNode result = client.sendRequest(
                            "DELETE", "/v1/gateways/" + encodeUriPart(id) + "?force=" + force, null)
                    .requireSuccess();
            printResult(
                    result,
                    "Revision " + result.path("revision").asLong() + " declares " + id
                            + " stopped. Keep it stopped until 'modelpool gateways' no longer lists it.");
        }
    }
}
