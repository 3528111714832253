package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the running gateways have told a controller during a forced restore.
 *
 * @param policiesByCluster the newest policy among them, by cluster id
 */
public record GatewayPoll(Map<String, Policy> policiesByCluster, List<Answer> answers) {
    /** The answer of a gateway that knows every fenced revision that it has helped to fence. */
    public record Answer(String clusterId, String gatewayId, long revision) {}

    /** Returns the gateways of {@code policy} that have not confirmed that they know no newer revision. */
    public List<String> listMissingIds(Policy policy) {
        Set<String> confirmedIds = answers.stream()
                .filter(answer ->
                        answer.clusterId().equals(policy.getClusterId()) && answer.revision() <= policy.getRevision())
                .map(Answer::gatewayId)
                .collect(Collectors.toSet());
        return policy.getGatewaysList().stream()
                .map(GatewayMember::getId)
                .filter(id -> !confirmedIds.contains(id))
                .toList();
    }

    /**
     * Returns whether no revocation after {@code policy} can have been acknowledged. Its fence, or that of the change of
     * gateways before it, would have reached a blocking set of these gateways, and so one of every majority.
     */
    public boolean provesNewest(Policy policy) {
        return 2 * listMissingIds(policy).size() < policy.getGatewaysCount();
    }
}
