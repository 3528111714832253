package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Revokes a digest. */
@Command(
        name = "revoke",
        customSynopsis = "modelpool revoke [OPTIONS] [MODEL] DIGEST",
        description = {
            "Revoke a digest for one model, or for all. Once this succeeds, no new request gets a result from it.",
            "If it was active, the last version that served before it takes over; if there is none, the last approved one."
        })
public final class RevokeCommand extends EditCommand {
    @Parameters(arity = "1..2", paramLabel = "[MODEL] DIGEST", hideParamSyntax = true, description = VERSION_HELP)
    List<String> arguments = new ArrayList<>();

    private String digest = "";
    private @Nullable String name;

    @Override
    protected void runCommand(AdminClient client) {
        name = arguments.size() == 2 ? arguments.getFirst() : null;
        digest = VersionLookup.resolveRevocation(client, name, arguments.getLast());
        editModels(
                client, name, "revoke " + String.join(" ", arguments), false, model -> removeApproval(client, model));
    }

    private ModelPolicy removeApproval(AdminClient client, ModelPolicy model) {
        List<ApprovedArtifact> remaining = model.getApprovedList().stream()
                .filter(artifact -> !artifact.getDigest().equals(digest)
                        && !artifact.getEnvironment().getDigest().equals(digest))
                .toList();
        ModelPolicy.Builder edited = model.toBuilder().clearApproved().addAllApproved(remaining);
        if (remaining.size() < model.getApprovedCount()
                && !ModelSchema.listDigests(edited.build()).contains(model.getActiveDigest())) {
            return RolloutState.fetchState(client, model.getName()).activateTakeover(edited.build());
        }
        return edited.build();
    }

    /** A mistyped digest must not look like a success. A repeated revocation is one, and waits for the fence again. */
    @Override
    void checkEdit(AdminClient client, List<ModelPolicy> before, List<ModelPolicy> after) {
        if (before.equals(after)
                && client.getJson("/v1/revocations?digest=" + digest)
                        .path("revocations")
                        .valueStream()
                        .noneMatch(revocation -> name == null
                                || revocation.path("model").asString().equals(name))) {
            throw new InvalidInputException(
                    digest + " is neither approved nor revoked for " + (name == null ? "any model" : name));
        }
    }
}
