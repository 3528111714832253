package com.dinvale.modelpool.core.routing.state;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which versions of one model may get which requests, by the policy and the leader's routing. Either may be the newer.
 *
 * @param routing null until one has arrived, which is no later than the first replica of a second version
 */
public record VersionRoles(ModelPolicy policy, @Nullable ModelRouting routing) {
    /** A version that a replica reports may lack its runtime. */
    public enum Role {
        /** It may get any request. */
        SERVING,
        /** It gets a share of the requests, for a rollout. */
        TRIAL,
        /** It gets the held canary's percentage. */
        HELD,
        /** It gets only the requests that name its digest. */
        NONE
    }

    public Role getRole(ReplicaVersion version) {
        boolean held = version.getDigest().equals(policy.getCanaryDigest());
        if (routing == null) {
            return held ? Role.HELD : Role.SERVING;
        }
        if (routing.getSuspended()) {
            return Role.NONE;
        }
        if (listServing().stream().anyMatch(serving -> RolloutRecords.matchesVersion(version, serving))) {
            return Role.SERVING;
        }
        if (held && RolloutRecords.matchesVersion(version, routing.getCanary())) {
            return Role.HELD;
        }
        return isCandidate(version) && version.getDigest().equals(policy.getActiveDigest()) ? Role.TRIAL : Role.NONE;
    }

    /** Returns whether a rollout has yet to prove {@code version}, which may be serving already. */
    public boolean isCandidate(ReplicaVersion version) {
        return routing != null && RolloutRecords.matchesVersion(version, routing.getCandidate());
    }

    /** Returns the serving versions, the proven one first. The active one takes over if the policy has revoked them all. */
    public List<ReplicaVersion> listServing() {
        List<String> digests = ModelSchema.listDigests(policy);
        List<ReplicaVersion> serving = routing == null
                ? List.of()
                : routing.getServingList().stream()
                        .filter(version -> digests.contains(version.getDigest()))
                        .toList();
        return serving.isEmpty() ? List.of(RolloutRecords.createVersion(policy, policy.getActiveDigest())) : serving;
    }

    /** Returns why the leader will load no replica of {@code digest} for a request that names it, or null if it may. */
    public @Nullable String findLoadObstacle(String digest) {
        if (routing != null && digest.equals(listServing().getFirst().getDigest())) {
            return null;
        }
        if (!digest.equals(policy.getActiveDigest())) {
            return "only the active digest " + policy.getActiveDigest() + " is loaded";
        }
        return routing != null && digest.equals(routing.getStoppedDigest()) ? "its rollout is halted or blocked" : null;
    }
}
