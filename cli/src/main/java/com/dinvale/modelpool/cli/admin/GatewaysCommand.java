package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows and removes the registered gateways. */
@Command(
        name = "gateways",
        description = "Show the registered gateways, or force the removal of dead ones.",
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
                "zone",
                "link_address",
                "connected",
                "revision",
                "voting",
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

    @Command(name = "remove", description = "Remove dead gateways when too few are left to do so automatically.")
    static final class Remove extends AdminCommand {
        @Parameters(paramLabel = "ID", arity = "1..*", description = "Every dead gateway.")
        List<String> ids = new ArrayList<>();

        @Option(
                names = "--force",
                description =
                        "Declare that all their processes are stopped now. They leave the list once every other gateway has confirmed.")
        boolean force;

        @Override
        protected void runCommand(AdminClient client) {
            JsonNode result = client.sendRequest(
                            "DELETE", "/v1/gateways/" + encodeUriPart(String.join(",", ids)) + "?force=" + force, null)
                    .requireSuccess();
            printResult(
                    result,
                    "Revision " + result.path("revision").asLong() + " declares " + String.join(", ", ids)
                            + " stopped. If 'modelpool gateways' keeps listing dead gateways, name all of them in one command.");
        }
    }
}
