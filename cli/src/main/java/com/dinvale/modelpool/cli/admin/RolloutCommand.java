package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.client.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Changes a model's active digest, and follows the replacement of its replicas. */
@Command(
        name = "rollout",
        description = "Start, follow or undo the change of a model's active digest.",
        subcommands = {RolloutCommand.Start.class, RolloutStatusCommand.class, RolloutCommand.Undo.class})
public final class RolloutCommand {
    static JsonNode fetchRollout(AdminClient client, String name) {
        return client.getJson("/v1/rollouts/" + AdminCommand.encodeUriPart(name));
    }

    @Command(
            name = "start",
            description = "Make a digest the active one. The old one serves until it is replaced, and stays approved.")
    static final class Start extends EditCommand {
        @Parameters(index = "0", paramLabel = "MODEL")
        String name = "";

        @Parameters(index = "1", paramLabel = "DIGEST")
        String digestText = "";

        @Option(names = "--approve", description = "Approve the digest in the same change.")
        boolean approve;

        @Override
        protected void runCommand(AdminClient client) {
            String digest = Digests.parseDigest(digestText);
            editModels(client, name, "rollout start " + name, false, model -> {
                if (!approve && !ModelSchema.listDigests(model).contains(digest)) {
                    throw new InvalidInputException(digest + " is not approved for " + name
                            + "; run 'modelpool approve' first, or add --approve");
                }
                return ApproveCommand.addApproval(model, digest).toBuilder()
                        .setActiveDigest(digest)
                        .build();
            });
        }
    }

    @Command(name = "undo", description = "Make the previously active digest the active one again.")
    static final class Undo extends EditCommand {
        @Parameters(paramLabel = "MODEL")
        String name = "";

        @Override
        protected void runCommand(AdminClient client) {
            // Read once, so that a concurrent undo is not undone in turn.
            JsonNode rollout = fetchRollout(client, name);
            String previous = rollout.path("previous_digest").asString();
            if (previous.isEmpty()) {
                throw new OperationFailedException(name + " has no previously active digest that is still approved");
            }
            editModels(client, name, "rollout undo " + name, false, model -> {
                if (!model.getActiveDigest()
                                .equals(rollout.path("active_digest").asString())
                        && !model.getActiveDigest().equals(previous)) {
                    throw new OperationFailedException("the active digest of " + name + " has just changed to "
                            + model.getActiveDigest() + "; nothing was undone");
                }
                return model.toBuilder().setActiveDigest(previous).build();
            });
        }
    }
}
