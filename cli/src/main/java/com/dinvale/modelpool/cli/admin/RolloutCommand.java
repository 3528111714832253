package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Changes a model's active digest, and follows the replacement of its replicas. */
@Command(
        name = "rollout",
        description = "Start, follow or undo the change of a model's active digest, or hold it as a canary.",
        subcommands = {
            RolloutCommand.Start.class,
            RolloutStatusCommand.class,
            RolloutCommand.Promote.class,
            RolloutCommand.Abort.class,
            RolloutCommand.Undo.class
        })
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

        @Parameters(index = "1", paramLabel = "DIGEST", description = VERSION_HELP)
        String digestText = "";

        @Option(names = "--approve", description = "Approve the digest in the same change.")
        boolean approve;

        @Option(names = "--reapprove", description = "Approve the digest in the same change, even if it was revoked.")
        boolean reapprove;

        @Option(
                names = "--percent",
                paramLabel = "PERCENT",
                description =
                        "Hold the digest as a canary with this share of the requests, until 'rollout promote' or 'rollout abort'. Repeat it to change the share.")
        @Nullable
        Double percent;

        @Override
        protected void runCommand(AdminClient client) {
            String digest = resolveDigest(client, name, digestText);
            if (percent != null && !(percent >= 0 && percent <= 100)) {
                throw new InvalidInputException("--percent is " + percent + "; expected a number from 0 to 100");
            }
            editModels(client, name, "rollout start " + name, reapprove, model -> {
                if (!approve && !reapprove && !ModelSchema.listDigests(model).contains(digest)) {
                    throw new InvalidInputException(digest + " is not approved for " + name
                            + "; run 'modelpool approve' first, or add --approve");
                }
                RolloutState rollout = RolloutState.fetchState(client, name);
                ModelPolicy.Builder edited =
                        ApproveCommand.addApproval(model, digest, rollout.getTargetDigest()).toBuilder();
                if (percent == null) {
                    // The leader detects the runtime of a digest that is neither held nor proven.
                    return rollout.activateDigest(edited.build(), digest)
                            .setRuntimeOmitted(
                                    !digest.equals(model.getActiveDigest()) && !rollout.hasDefinition(digest))
                            .build();
                }
                if (model.getActiveDigest().isEmpty() || model.getActiveDigest().equals(digest)) {
                    throw new InvalidInputException(
                            "a canary needs another digest that is active for " + name + "; omit --percent");
                }
                return edited.setCanaryDigest(digest).setCanaryPercent(percent).build();
            });
        }
    }

    /** Returns {@code model} with the digest and the settings of {@code version}, from {@link #fetchRollout}. */
    static ModelPolicy activateVersion(ModelPolicy model, JsonNode version) {
        return model.toBuilder()
                .setActiveDigest(version.path("digest").asString())
                .setRuntime(version.path("runtime").asString())
                .setMemoryBytes(version.path("memory_bytes").asLong())
                .setMemoryDerived(version.path("memory_derived").asBoolean())
                .setMaxBatchSize(version.path("max_batch_size").asInt(model.getMaxBatchSize()))
                .setThreads(version.path("threads").asInt(model.getThreads()))
                .build();
    }

    /** Ends a held canary. A repetition succeeds without a change, and waits for the acknowledgement again. */
    abstract static class CanaryCommand extends EditCommand {
        @Parameters(paramLabel = "MODEL")
        String name = "";

        final void endCanary(AdminClient client, String verb, UnaryOperator<ModelPolicy> edit) {
            String summary = "rollout " + verb + " " + name;
            editModels(client, name, summary, false, model -> {
                if (!model.getCanaryDigest().isEmpty()) {
                    return edit.apply(model);
                }
                if (!isLastChange(client, summary)) {
                    throw new OperationFailedException(name + " has no canary; see 'modelpool rollout status'");
                }
                return model;
            });
        }

        private boolean isLastChange(AdminClient client, String summary) {
            return client.getJson("/v1/history").path("history").valueStream().toList().reversed().stream()
                    .filter(entry -> entry.path("changes")
                            .valueStream()
                            .anyMatch(line -> Stream.of("canary.", "active_digest ")
                                    .anyMatch(key -> line.asString().startsWith("~ " + name + ": " + key))))
                    .limit(1)
                    .anyMatch(entry -> entry.path("summary").asString().equals(summary));
        }
    }

    @Command(name = "promote", description = "Make the held canary the active digest.")
    static final class Promote extends CanaryCommand {
        @Override
        protected void runCommand(AdminClient client) {
            endCanary(
                    client,
                    "promote",
                    model -> RolloutState.fetchState(client, name)
                            .activateDigest(model, model.getCanaryDigest())
                            .build());
        }
    }

    @Command(name = "abort", description = "End the held canary and unload its replicas. Its digest stays approved.")
    static final class Abort extends CanaryCommand {
        @Override
        protected void runCommand(AdminClient client) {
            endCanary(
                    client,
                    "abort",
                    model -> model.toBuilder().clearCanaryDigest().build());
        }
    }

    @Command(
            name = "undo",
            description = "Return to the version that served before the last rollout. Repeating it changes nothing.")
    static final class Undo extends EditCommand {
        @Parameters(paramLabel = "MODEL")
        String name = "";

        @Override
        protected void runCommand(AdminClient client) {
            // Read once, so that a concurrent rollout is not undone in place of the one that the operator saw.
            JsonNode rollout = fetchRollout(client, name);
            String previous = rollout.path("previous_digest").asString();
            if (previous.isEmpty()) {
                throw new OperationFailedException(
                        name + " has no previously active digest that is still approved and did not halt");
            }
            editModels(client, name, RolloutRecords.formatUndoSummary(name), false, model -> {
                if (!model.getActiveDigest()
                                .equals(rollout.path("active_digest").asString())
                        && !model.getActiveDigest().equals(previous)) {
                    throw new OperationFailedException("the active digest of " + name + " has just changed to "
                            + model.getActiveDigest() + "; nothing was undone");
                }
                if (!model.getCanaryDigest().isEmpty()
                        && !model.getCanaryDigest().equals(previous)
                        && !model.getActiveDigest().equals(previous)) {
                    throw new OperationFailedException(name + " holds the canary " + model.getCanaryDigest()
                            + ", which an undo would not end; run 'modelpool rollout abort " + name
                            + "' first. Nothing was undone");
                }
                return rollout.path("undo_version").isObject()
                        ? activateVersion(model, rollout.path("undo_version"))
                        : new RolloutState(rollout)
                                .activateDigest(model, previous)
                                .build();
            });
        }
    }
}
