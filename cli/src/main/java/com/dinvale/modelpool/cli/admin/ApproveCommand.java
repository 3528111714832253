package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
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

    @Parameters(index = "1", paramLabel = "DIGEST")
    String digestText = "";

    @Option(names = "--reapprove", description = "Allow a digest that was revoked.")
    boolean reapprove;

    @Override
    protected void runCommand(AdminClient client) {
        String digest = Digests.parseDigest(digestText);
        editModels(client, name, "approve " + name, reapprove, model -> addApproval(model, digest));
    }

    static ModelPolicy addApproval(ModelPolicy model, String digest) {
        return ModelSchema.listDigests(model).contains(digest)
                ? model
                : model.toBuilder()
                        .addApproved(ApprovedArtifact.newBuilder().setDigest(digest))
                        .build();
    }
}
