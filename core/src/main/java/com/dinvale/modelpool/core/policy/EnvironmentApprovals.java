package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.Environments;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a {@link PoolChange} that concerns environments. Each is approved together with a model's digest. */
public final class EnvironmentApprovals {
    private EnvironmentApprovals() {}

    /** Returns the environments that {@code models} approve anew, and that the store must therefore have. */
    public static List<String> listNewDigests(List<ModelPolicy> models, PolicySnapshot current) {
        return models.stream()
                .flatMap(model -> Environments.listDigests(model).stream()
                        .filter(digest -> findEnvironment(current, model.getName(), digest) == null))
                .distinct()
                .toList();
    }

    /** Returns the digests of the artifacts and of the environments of {@code model}. */
    static List<String> listAllDigests(ModelPolicy model) {
        return PolicySnapshot.listArtifacts(model).stream()
                .map(ApprovedArtifact::getDigest)
                .toList();
    }

    /** Returns whether the model has {@code digest} as an artifact or as an environment. */
    static boolean isApproved(PolicySnapshot policy, String modelName, String digest) {
        return PolicySnapshot.findArtifact(policy.findModel(modelName), digest) != null;
    }

    /** Names the key of {@code model} that has {@code digest}, for an error message. */
    static String describeReference(ModelPolicy model, String digest) {
        return "models[" + model.getName() + "]."
                + (Environments.listDigests(model).contains(digest) ? "environment" : "approved_digests") + " has "
                + digest;
    }

    private static @Nullable ApprovedArtifact findEnvironment(PolicySnapshot policy, String modelName, String digest) {
        ModelPolicy model = policy.findModel(modelName);
        return model == null
                ? null
                : model.getApprovedList().stream()
                        .map(ApprovedArtifact::getEnvironment)
                        .filter(environment -> environment.getDigest().equals(digest))
                        .findFirst()
                        .orElse(null);
    }

    /** Throws if an approved digest gets another environment, which ends all of its replicas at once. */
    static void checkUnchanged(ModelPolicy model, PolicySnapshot current) {
        for (ApprovedArtifact artifact : model.getApprovedList()) {
            ApprovedArtifact before = current.findApproval(model.getName(), artifact.getDigest());
            if (before != null && !describeEnvironment(before).equals(describeEnvironment(artifact))) {
                throw new ChangeRefusedException("models[" + model.getName() + "].environment gives "
                        + artifact.getDigest() + " " + describeEnvironment(artifact) + ", but it is approved with "
                        + describeEnvironment(before) + "; roll out a new digest with 'modelpool deploy --environment',"
                        + " or restart all of its replicas at once with reapprove");
            }
        }
    }

    private static String describeEnvironment(ApprovedArtifact artifact) {
        return artifact.hasEnvironment()
                ? "the environment " + artifact.getEnvironment().getDigest()
                : "no environment";
    }

    /** Returns the approval at {@code index} of {@code model}, with the sizes and hashes that {@code artifacts} has. */
    static ApprovedArtifact resolveEnvironment(
            ModelPolicy model, int index, PolicySnapshot current, Map<String, ApprovedArtifact> artifacts) {
        ApprovedArtifact requested = model.getApproved(index);
        ApprovedArtifact.Builder resolved = Objects.requireNonNull(artifacts.get(requested.getDigest())).toBuilder()
                .clearEnvironment();
        if (!requested.hasEnvironment()) {
            return resolved.build();
        }
        String digest = requested.getEnvironment().getDigest();
        ApprovedArtifact environment =
                artifacts.getOrDefault(digest, findEnvironment(current, model.getName(), digest));
        if (environment == null) {
            throw new ChangeRefusedException("models[" + model.getName() + "].environment has " + digest
                    + ", which is not in the store; upload it with 'modelpool push'");
        }
        return resolved.setEnvironment(environment.toBuilder().clearEnvironment())
                .build();
    }
}
