package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.ModelChanges;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.Revocation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
        Map<Long, String> pathsById = new HashMap<>();
        for (ModelPolicy model : models) {
            for (String digest : EnvironmentApprovals.listAllDigests(model)) {
                if (!EnvironmentApprovals.isApproved(current, model.getName(), digest)) {
                    pathsById.putIfAbsent(
                            computeId(current.findArtifact(digest) == null ? "" : model.getName(), digest),
                            EnvironmentApprovals.describeReference(model, digest));
                }
            }
        }
        current.findRevokedId(pathsById.keySet()).ifPresent(id -> {
            throw new ChangeRefusedException(pathsById.get(id)
                    + ", which was revoked before a forced restore; approving it again needs reapprove");
        });
    }

    /** Returns the approvals of {@code current} that {@code next} lacks, as revocations at the revision of {@code next}. */
    public static List<Revocation> listRevocations(PolicySnapshot current, PolicySnapshot next) {
        ModelChanges reversed = current.compareModels(next);
        return reversed.changed().stream()
                .flatMap(model -> EnvironmentApprovals.listAllDigests(model).stream()
                        .filter(digest -> !EnvironmentApprovals.isApproved(next, model.getName(), digest))
                        .map(digest -> Revocation.newBuilder()
                                .setModel(model.getName())
                                .setDigest(digest)
                                .addAllLabels(ModelVersions.listLabels(model, digest))
                                .setRevision(next.getRevision())
                                .build()))
                .toList();
    }

    /** Returns the hashes that stand for {@code revocations} in a policy. */
    public static List<Long> listIds(List<Revocation> revocations) {
        return revocations.stream()
                .flatMap(revocation -> computeIds(revocation.getModel(), revocation.getDigest()))
                .toList();
    }

    /**
     * Returns the update after which the policy has a hash of each revocation of {@code state}, or null if it already has.
     * It lacks those that come from a backup or from an earlier release.
     */
    public static @Nullable PolicyUpdate createCompletion(ReplicatedState state) {
        List<Long> ids = listIds(state.message().getRevocationsList());
        if (state.policy()
                .streamRevokedIds()
                .boxed()
                .collect(Collectors.toSet())
                .containsAll(ids)) {
            return null;
        }
        PolicyUpdate.Builder update = state.policy().createEmptyUpdate().toBuilder();
        update.getPolicyBuilder().addAllRevokedDigestIds(ids);
        return update.build();
    }

    private static Stream<Long> computeIds(String model, String digest) {
        return Stream.of(computeId(model, digest), computeId("", digest));
    }

    private static long computeId(String model, String digest) {
        return ByteBuffer.wrap(Digests.createSha256().digest((model + " " + digest).getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }
}
