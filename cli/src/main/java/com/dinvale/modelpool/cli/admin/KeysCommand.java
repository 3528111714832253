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
        subcommands = {KeysCommand.Create.class, CredentialCommands.ListAll.class, CredentialCommands.Revoke.class})
public final class KeysCommand implements CredentialCommands.Parent {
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

    @Override
    public String getKind() {
        return "key";
    }

    @Override
    public String getScopeField() {
        return "models";
    }
}
