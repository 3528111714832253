package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The subcommands that {@code keys} and {@code tokens} share. */
final class CredentialCommands {
    private CredentialCommands() {}

    /** The parent command. */
    interface Parent {
        /** Returns {@code key} or {@code token}, from which the paths and the fields of the admin API derive. */
        String getKind();

        /** Returns the fields that {@code list} shows. */
        String[] listColumns();
    }

    @Command(name = "list", description = "List the ${PARENT-COMMAND-NAME}.")
    @SuppressWarnings("NullAway.Init") // picocli sets the parent.
    static final class ListAll extends AdminCommand {
        @ParentCommand
        Parent parent;

        @Override
        protected void runCommand(AdminClient client) {
            String collection = parent.getKind() + "s";
            printTable(client.getJson("/v1/" + collection), collection, parent.listColumns());
        }
    }

    @Command(
            name = "revoke",
            description =
                    "Revoke one of the ${PARENT-COMMAND-NAME}. Once this succeeds, no gateway or leader accepts it.")
    @SuppressWarnings("NullAway.Init") // picocli sets the parent.
    static final class Revoke extends AdminCommand {
        @ParentCommand
        Parent parent;

        @Parameters(paramLabel = "NAME")
        String name = "";

        @Override
        protected void runCommand(AdminClient client) {
            printResult(
                    client.sendRequest("DELETE", "/v1/" + parent.getKind() + "s/" + encodeUriPart(name), null)
                            .requireSuccess(),
                    "Revoked " + parent.getKind() + " " + name + ".");
        }
    }
}
