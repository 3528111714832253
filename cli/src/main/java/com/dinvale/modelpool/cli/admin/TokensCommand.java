package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages named admin tokens. */
@Command(
        name = "tokens",
        description = "Create, list or revoke named admin tokens.",
        subcommands = {TokensCommand.Create.class, CredentialCommands.ListAll.class, CredentialCommands.Revoke.class})
public final class TokensCommand implements CredentialCommands.Parent {
    @Command(name = "create", description = "Create a token and print it. It cannot be shown again.")
    static final class Create extends CreateSecretCommand {
        @Parameters(paramLabel = "NAME", description = "Appears in the history as the author.")
        String name = "";

        @Option(
                names = "--role",
                paramLabel = "view|change",
                description = "What the token may do (default: ${DEFAULT-VALUE}).")
        String role = "view";

        @Override
        protected void runCommand(AdminClient client) {
            createSecret(client, "/v1/tokens", Map.of("name", name, "role", role.toLowerCase(Locale.ROOT)), "token");
        }
    }

    @Override
    public String getKind() {
        return "token";
    }

    @Override
    public String[] listColumns() {
        return new String[] {"name", "role"};
    }
}
