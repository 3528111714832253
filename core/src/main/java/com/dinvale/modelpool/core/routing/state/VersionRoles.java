package com.dinvale.modelpool.core.routing.state;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which versions of one model may get which requests.
 *
 * @param routing follows from the record of {@code policy}, or is the leader's, which may be of another revision
 */
public record VersionRoles(ModelPolicy policy, ModelRouting routing) {
    /** A version that a replica reports may lack its runtime. */
    public enum Role {
        /** It may get any request. */
        SERVING,
        /** It gets a share of the requests, for a rollout. */
        CANARY,
        /** It gets the held canary's percentage. */
        HELD,
        /** It gets only the requests that name its digest. */
        NONE
    }

    public Role getRole(ReplicaVersion version) {
        boolean held = version.getDigest().equals(policy.getCanaryDigest());
        if (listServing().stream().anyMatch(serving -> RolloutRecords.matchesVersion(version, serving))) {
            return Role.SERVING;
        }
        if (held && RolloutRecords.matchesVersion(version, routing.getCanary())) {
            return Role.HELD;
        }
        boolean current = version.getDigest().equals(policy.getActiveDigest())
                || version.getDigest().equals(policy.getRollout().getReference().getDigest());
        return isCandidate(version) && current ? Role.CANARY : Role.NONE;
    }

    /** Returns whether the rollout of {@code version} has halted, and the version has left service. */
    public boolean isHalted(ReplicaVersion version) {
        VersionProgress active = policy.getRollout().getActive();
        return active.getStage() == VersionProgress.Stage.HALTED
                && version.equals(active.getVersion())
                && getRole(version) == Role.NONE;
    }

    /** Returns whether a rollout has yet to prove {@code version}, which may be serving already. */
    public boolean isCandidate(ReplicaVersion version) {
        return RolloutRecords.matchesVersion(version, routing.getCandidate());
    }

    /** Returns the serving versions, the stable one first. The active one takes over if the policy has revoked them all. */
    public List<ReplicaVersion> listServing() {
        List<String> digests = ModelSchema.listDigests(policy);
        List<ReplicaVersion> serving = routing.getServingList().stream()
                .filter(version -> digests.contains(version.getDigest()))
                .toList();
        return serving.isEmpty() ? List.of(RolloutRecords.getActiveVersion(policy)) : serving;
    }

    /** Returns why the leader will load no replica of {@code digest} for a request that names it, or null if it may. */
    public @Nullable String findLoadRefusalReason(String digest) {
        if (digest.equals(listServing().getFirst().getDigest())) {
            return null;
        }
        if (!digest.equals(policy.getActiveDigest())) {
            return "only the active digest " + policy.getActiveDigest()
                    + " is loaded, so a retry will not help; omit the version, or load it with 'modelpool rollout start --percent 0'";
        }
        return digest.equals(routing.getStoppedDigest()) ? "its rollout is halted or blocked" : null;
    }
}
