package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
                description =
                        "Models that the key may call; 'team-*' matches every name that begins with team-, and '*' all.")
        List<String> models = new ArrayList<>();

        @Option(
                names = "--tenant",
                paramLabel = "TENANT",
                description = "The tenant of its requests. Default: the key's name.")
        @Nullable
        String tenant;

        @Option(
                names = "--any-tenant",
                description =
                        "Let each request name its tenant in the header modelpool-tenant, as a backend service does.")
        boolean anyTenant;

        @Override
        protected void runCommand(AdminClient client) {
            Map<String, Object> body = new HashMap<>(Map.of("name", name, "models", models));
            if (tenant != null) {
                body.put("tenant", tenant);
            }
            if (anyTenant) {
                body.put("any_tenant", true);
            }
            createSecret(client, "/v1/keys", body, "key");
        }
    }

    @Override
    public String getKind() {
        return "key";
    }

    @Override
    public String[] listColumns() {
        return new String[] {"name", "models", "tenant", "any_tenant"};
    }
}
