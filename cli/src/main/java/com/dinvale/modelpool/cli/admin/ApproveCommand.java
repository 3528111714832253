package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Approves a digest. */
@Command(
        name = "approve",
        description =
                "Approve a pushed digest for a model. It serves after 'rollout start', or at once if the model has no other.")
public final class ApproveCommand extends EditCommand {
    @Parameters(index = "0", paramLabel = "MODEL")
    String name = "";

    @Parameters(index = "1", paramLabel = "DIGEST", description = VERSION_HELP)
    String digestText = "";

    @Option(names = "--reapprove", description = "Allow a digest that was revoked.")
    boolean reapprove;

    @Option(
            names = "--label",
            paramLabel = "LABEL",
            description = "Name the digest, also one that is approved already.")
    @Nullable
    String label;

    @Override
    protected void runCommand(AdminClient client) {
        String digest = resolveDigest(client, name, digestText);
        editModels(client, name, "approve " + name, reapprove, model -> {
            ModelPolicy approving = addApproval(
                    model, digest, RolloutState.fetchState(client, name).getTargetDigest());
            return label == null
                    ? approving
                    : approving.toBuilder().putVersionLabels(label, digest).build();
        });
    }

    /** A new digest gets the environment of {@code targetDigest}. */
    static ModelPolicy addApproval(ModelPolicy model, String digest, String targetDigest) {
        if (ModelSchema.listDigests(model).contains(digest)) {
            return model;
        }
        ApprovedArtifact active = model.getApprovedList().stream()
                .filter(artifact -> artifact.getDigest().equals(targetDigest))
                .findFirst()
                .orElse(ApprovedArtifact.getDefaultInstance());
        return model.toBuilder()
                .addApproved(active.toBuilder().setDigest(digest))
                .build();
    }
}
