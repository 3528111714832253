package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The latest revocations of digests, as hashes in the policy. The gateways thus keep them if the controllers lose the
 * complete list. Each has one hash of the digest, and one of the digest and its model.
 */
public final class RecentRevocations {
    /** Every policy update repeats the hashes, so they are limited to 4 KiB. */
    public static final int MAX_COUNT = 256;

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
        SequencedSet<Long> nextIds = new LinkedHashSet<>(current.getRevokedDigestIdsList());
        for (ModelPolicy model : current.getModelsList()) {
            for (ApprovedArtifact artifact : model.getApprovedList()) {
                if (next.findApproval(model.getName(), artifact.getDigest()) == null) {
                    nextIds.addLast(computeId(model.getName(), artifact.getDigest()));
                    nextIds.addLast(computeId("", artifact.getDigest()));
                }
            }
        }
        return next.getPolicy().toBuilder()
                .clearRevokedDigestIds()
                .addAllRevokedDigestIds(nextIds.stream()
                        .skip(Math.max(0, nextIds.size() - 2 * MAX_COUNT))
                        .toList())
                .build();
    }

    private static long computeId(String model, String digest) {
        return ByteBuffer.wrap(Digests.createSha256().digest((model + " " + digest).getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }
}
