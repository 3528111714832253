package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the keys of inference clients. */
@Command(
        name = "keys",
        description = "Create, list or revoke the keys of inference clients.",
        subcommands = {KeysCommand.Create.class, KeysCommand.ListAll.class, KeysCommand.Revoke.class})
public final class KeysCommand {
    @Command(name = "create", description = "Create a key and print it. It cannot be shown again.")
    static final class Create extends CreateSecretCommand {
        @Parameters(paramLabel = "NAME")
        String name = "";

        @Option(
                names = "--models",
                required = true,
                split = ",",
                paramLabel = "MODEL",
                description = "Models that the key may call; '*' is every model.")
        List<String> models = new ArrayList<>();

        @Override
        protected void runCommand(AdminClient client) {
            createSecret(client, "/v1/keys", Map.of("name", name, "models", models), "key");
        }
    }

    @Command(name = "list", description = "List the keys.")
    static final class ListAll extends AdminCommand {
        @Override
        protected void runCommand(AdminClient client) {
            printTable(client.getJson("/v1/keys"), "keys", "name", "models");
        }
    }

    @Command(name = "revoke", description = "Revoke a key. Once this succeeds, no gateway accepts it.")
    static final class Revoke extends AdminCommand {
        @Parameters(paramLabel = "NAME")
        String name = "";

        @Override
        protected void runCommand(AdminClient client) {
            printResult(
                    client.sendRequest("DELETE", "/v1/keys/" + encodeUriPart(name), null)
                            .requireSuccess(),
                    "Revoked key " + name + ".");
        }
    }
}
