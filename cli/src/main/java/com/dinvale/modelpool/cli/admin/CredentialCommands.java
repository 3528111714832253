package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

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
            ObjectNode all = JsonNodeFactory.instance.objectNode();
            ArrayNode entries = all.putArray(collection);
            for (String after = ""; after != null; ) {
                JsonNode page = client.getJson("/v1/" + collection + "?limit=20000&after=" + encodeUriPart(after));
                page.path(collection).forEach(entries::add);
                after = page.path("next").stringValue(null);
            }
            printTable(
                    all,
                    collection,
                    Stream.of(parent.listColumns())
                            .filter(column -> entries.isEmpty() || entries.findValue(column) != null)
                            .toArray(String[]::new));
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
