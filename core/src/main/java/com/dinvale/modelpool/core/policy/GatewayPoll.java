package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.core.lease.GatewayMembers;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the gateways and workers without a leader have told a controller during a forced restore.
 *
 * @param policies those of the gateways' policies that no other one includes
 */
public record GatewayPoll(List<Policy> policies, List<Answer> answers) {
    /**
     * A version that a gateway or worker holds.
     *
     * @param caughtUp the node is a gateway that knows every fenced revision that it has helped to fence
     */
    public record Answer(String nodeId, PolicyVersion version, boolean caughtUp) {}

    /** Returns the policies of {@code clusterId}, the highest revision first. Several mean that its history has forked. */
    public List<Policy> listPolicies(String clusterId) {
        return policies.stream()
                .filter(policy -> policy.getClusterId().equals(clusterId))
                .sorted(Comparator.comparingLong(Policy::getRevision).reversed())
                .toList();
    }

    /** Returns the policies of the cluster of {@code policy} that have changes which it lacks, the highest revision first. */
    public List<Policy> listPoliciesOutside(Policy policy) {
        return listPolicies(policy.getClusterId()).stream()
                .filter(other -> !PolicyLineage.includesVersion(policy, PolicyLineage.getVersion(other)))
                .toList();
    }

    /** Returns the nodes of the cluster of {@code policy} that hold a change which it lacks, in alphabetical order. */
    public List<String> listDivergentIds(Policy policy) {
        return listNodeIds(policy.getClusterId(), version -> !PolicyLineage.hasAncestor(policy, version));
    }

    /** Returns the nodes that hold {@code policy}, in alphabetical order. */
    public List<String> listHolderIds(Policy policy) {
        return listNodeIds(
                policy.getClusterId(),
                version -> version.getRevision() == policy.getRevision() && PolicyLineage.hasAncestor(policy, version));
    }

    private List<String> listNodeIds(String clusterId, Predicate<PolicyVersion> filter) {
        return streamAnswers(clusterId)
                .filter(answer -> filter.test(answer.version()))
                .map(Answer::nodeId)
                .distinct()
                .sorted()
                .toList();
    }

    private Stream<Answer> streamAnswers(String clusterId) {
        return answers.stream().filter(answer -> answer.version().getClusterId().equals(clusterId));
    }

    /** Returns the voting gateways of {@code policy} that have not confirmed that they know nothing newer. */
    public List<String> listMissingIds(Policy policy) {
        Set<String> confirmedIds = streamAnswers(policy.getClusterId())
                .filter(answer -> answer.caughtUp() && PolicyLineage.hasAncestor(policy, answer.version()))
                .map(Answer::nodeId)
                .collect(Collectors.toSet());
        return GatewayMembers.listVoters(policy.getGatewaysList()).stream()
                .map(GatewayMember::getId)
                .filter(id -> !confirmedIds.contains(id))
                .toList();
    }

    /**
     * Returns whether no revocation after {@code policy} can have been acknowledged. Its fence, or that of the change of
     * gateways before it, would have reached a blocking set of these gateways, and so one of every majority.
     */
    public boolean provesNewest(Policy policy) {
        return 2 * listMissingIds(policy).size()
                < GatewayMembers.listVoters(policy.getGatewaysList()).size();
    }
}
