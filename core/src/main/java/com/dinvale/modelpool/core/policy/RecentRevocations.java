package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.RevokedIds;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The revocations that the controllers remember, as hashes in the policy. The gateways thus keep them if every log is
 * lost. Each has one hash of the digest, and one of the digest and its model.
 */
public final class RecentRevocations {

    private RecentRevocations() {}

    /** Throws if {@code models} approves a digest again, by the rule of {@link PoolChange} for the complete list. */
    static void checkModels(PolicySnapshot current, List<ModelPolicy> models) {
        Set<Long> ids = Set.copyOf(current.getPolicy().getRevokedDigestIdsList());
        Set<String> approved = PoolChange.indexArtifacts(current.getPolicy()).keySet();
        for (ModelPolicy model : models) {
            for (String digest : ModelSchema.listDigests(model)) {
                if (current.findApproval(model.getName(), digest) == null
                        && ids.contains(computeId(approved.contains(digest) ? model.getName() : "", digest))) {
                    throw new ChangeRefusedException("models[" + model.getName() + "].approved_digests has " + digest
                            + ", which was revoked before a forced restore; approving it again needs reapprove");
                }
            }
        }
    }

    /** Returns {@code next} with the approvals of {@code current} that it lacks added to its hashes. */
    public static Policy recordRevocations(Policy current, PolicySnapshot next) {
        List<Long> addedIds = current.getModelsList().stream()
                .flatMap(model -> ModelSchema.listDigests(model).stream()
                        .filter(digest -> next.findApproval(model.getName(), digest) == null)
                        .flatMap(digest -> computeIds(model.getName(), digest)))
                .toList();
        return next.getPolicy().toBuilder()
                .clearRevokedDigestIds()
                .addAllRevokedDigestIds(RevokedIds.appendIds(current, addedIds))
                .build();
    }

    /**
     * Returns the update after which the policy has a hash of each revocation of {@code state}, or null if it already has.
     * It lacks those that come from a backup or from an earlier release.
     */
    public static @Nullable PolicyUpdate createCompletion(ReplicatedState state) {
        Policy policy = state.policy().getPolicy();
        List<Long> ids = state.message().getRevocationsList().stream()
                .flatMap(revocation -> computeIds(revocation.getModel(), revocation.getDigest()))
                .toList();
        return Set.copyOf(policy.getRevokedDigestIdsList()).containsAll(ids)
                ? null
                : new PolicySnapshot(policy.toBuilder()
                                .setRevision(policy.getRevision() + 1)
                                .clearRevokedDigestIds()
                                .addAllRevokedDigestIds(RevokedIds.appendIds(policy, ids))
                                .build())
                        .createUpdate(state.policy());
    }

    private static Stream<Long> computeIds(String model, String digest) {
        return Stream.of(computeId(model, digest), computeId("", digest));
    }

    private static long computeId(String model, String digest) {
        return ByteBuffer.wrap(Digests.createSha256().digest((model + " " + digest).getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }
}
