package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.Polling;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Creates a new cluster's policy. */
@Command(
        name = "bootstrap",
        description = "Create the empty policy of a new cluster. Every controller must be running with an empty disk.")
public final class BootstrapCommand extends AdminCommand {
    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Longest wait for controllers that are still starting (default: 30s).")
    Duration timeout = Duration.ofSeconds(30);

    @Override
    protected void runCommand(AdminClient client) {
        Polling.pollCondition(timeout, () -> areAllReachable(client));
        JsonNode result = client.sendRequest("POST", "/v1/bootstrap", "{}").requireSuccess();
        printResult(
                result,
                "Bootstrapped cluster " + result.path("cluster_id").asString() + " on "
                        + formatCell(result.path("members")) + ".");
    }

    /** Also returns true for a refusal, such as that of a wrong token, which the bootstrap then reports. */
    private static boolean areAllReachable(AdminClient client) {
        try {
            return client.sendRequest("GET", "/v1/members", null)
                    .parseJson()
                    .path("members")
                    .valueStream()
                    .noneMatch(member -> member.path("state").asString().equals("unreachable"));
        } catch (OperationFailedException e) {
            return false;
        }
    }
}
