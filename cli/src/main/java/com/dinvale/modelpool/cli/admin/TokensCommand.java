package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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

        @Option(
                names = "--models",
                split = ",",
                paramLabel = "PATTERN",
                description = "Limit the token to these models; 'team-*' matches every name that begins with team-.")
        @Nullable
        List<String> models;

        @Option(
                names = "--max-priority",
                paramLabel = "bulk|standard|critical",
                description = "With --models: the highest priority that it may set (default: standard).")
        @Nullable
        String maxPriority;

        @Option(
                names = "--max-reserve-slots",
                paramLabel = "N",
                description = "With --models: the slots that its models may reserve in all (default: 0).")
        @Nullable
        Double maxReserveSlots;

        @Option(
                names = "--max-reserve-replicas",
                paramLabel = "N",
                description = "With --models: the replicas that its models may pin in all (default: 0).")
        @Nullable
        Integer maxReserveReplicas;

        @Override
        protected void runCommand(AdminClient client) {
            Map<String, @Nullable Object> body =
                    new HashMap<>(Map.of("name", name, "role", role.toLowerCase(Locale.ROOT)));
            body.put("models", models);
            body.put("max_priority", maxPriority == null ? null : maxPriority.toLowerCase(Locale.ROOT));
            body.put("max_reserve_slots", maxReserveSlots);
            body.put("max_reserve_replicas", maxReserveReplicas);
            body.values().removeIf(Objects::isNull);
            if (models == null && body.size() > 2) {
                throw new InvalidInputException(
                        "--max-priority, --max-reserve-slots and --max-reserve-replicas need --models");
            }
            if (models != null
                    && client.sendRequest("GET", "/v1/pool/models?limit=1", null)
                                    .status()
                            == 404) {
                // It would ignore the limits, and create a token for every model.
                throw new OperationFailedException(
                        "the leader runs release 0.4.0, which cannot limit a token; upgrade every controller first");
            }
            createSecret(client, "/v1/tokens", body, "token");
        }
    }

    @Override
    public String getKind() {
        return "token";
    }

    @Override
    public String[] listColumns() {
        return new String[] {"name", "role", "models", "max_priority", "max_reserve_slots", "max_reserve_replicas"};
    }
}
