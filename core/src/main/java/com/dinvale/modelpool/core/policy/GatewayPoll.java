package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.core.lease.GatewayMembers;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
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
     * @param stateful the node is a gateway that knows every fenced revision that it has helped to fence, because it has
     *     caught up. Its own disk proves nothing, because that may be a snapshot
     */
    public record Answer(String nodeId, PolicyVersion version, boolean stateful) {}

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
    private List<String> listMissingIds(Policy policy) {
        Set<String> confirmedIds = streamAnswers(policy.getClusterId())
                .filter(answer -> answer.stateful() && PolicyLineage.hasAncestor(policy, answer.version()))
                .map(Answer::nodeId)
                .collect(Collectors.toSet());
        return GatewayMembers.listVoters(policy.getGatewaysList()).stream()
                .map(GatewayMember::getId)
                .filter(id -> !confirmedIds.contains(id))
                .toList();
    }

    /** Says, for the operator, why each of the gateways that do not confirm {@code policy} does not. */
    public String describeMissingGateways(Policy policy) {
        Set<String> answeringIds = answers.stream().map(Answer::nodeId).collect(Collectors.toSet());
        List<String> divergentIds = listDivergentIds(policy);
        return listMissingIds(policy).stream()
                .collect(Collectors.groupingBy(
                        id -> !answeringIds.contains(id)
                                ? "no answer from "
                                : divergentIds.contains(id)
                                        ? "other changes on "
                                        : "a restart, possibly with an old disk, of ",
                        TreeMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry -> entry.getKey() + entry.getValue())
                .collect(Collectors.joining("; "));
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
