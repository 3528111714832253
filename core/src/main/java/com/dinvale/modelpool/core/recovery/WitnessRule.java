package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.lease.GatewayMembers;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides whether the gateways prove that a state has every acknowledged change.
 *
 * <p>A change is acknowledged only once half of the voting gateways have stored it, and a change of the voters only once
 * half of the previous ones have. So if any change after a policy was acknowledged, every majority of that policy's voters
 * has a member that has had a later revision.
 *
 * <p>A block-level snapshot of its disk can take that revision away unnoticed. So only a process to which a leader has granted
 * a lease is a witness, unless a majority of the controllers is running and thereby proves its own log.
 */
public final class WitnessRule {
    private WitnessRule() {}

    /** Returns whether the sender of {@code hello} is {@code voter}, and has kept the disk on which it confirmed changes. */
    public static boolean hasOwnDisk(NodeHello hello, GatewayMember voter) {
        return hello.getNodeId().equals(voter.getId())
                && hello.getResumed()
                && voter.getStorageId() != 0
                && voter.getStorageId() == hello.getGateway().getStorageId()
                // No acknowledgement waits for it any more.
                && !voter.getDeclaredStopped();
    }

    /** Returns the hellos of the voters of {@code state} that are witnesses and show nothing that it lacks. */
    static List<NodeHello> listWitnesses(ControllerState state, List<NodeHello> hellos, boolean majorityRunning) {
        Policy policy = state.getPolicy();
        List<GatewayMember> voters =
                listVoterSets(state).stream().flatMap(List::stream).toList();
        return hellos.stream()
                .filter(hello -> hello.hasPromise()
                        && (majorityRunning || hello.getConfirmedByLeader())
                        && isOfCluster(hello, policy)
                        && PolicyLineage.includesVersion(policy, hello.getPolicyVersion())
                        && voters.stream().anyMatch(voter -> hasOwnDisk(hello, voter)))
                .toList();
    }

    /** Returns why the witnesses that pass {@code filter} do not prove {@code state} to be current; empty if they do. */
    static Optional<String> findObjection(
            ControllerState state, List<NodeHello> hellos, boolean majorityRunning, Predicate<NodeHello> filter) {
        Policy policy = state.getPolicy();
        // One node suffices, because its revision was committed: some controller's disk must be old.
        for (NodeHello hello : hellos) {
            if (isOfCluster(hello, policy) && !PolicyLineage.includesVersion(policy, hello.getPolicyVersion())) {
                return Optional.of(hello.getNodeId() + " has revision "
                        + hello.getPolicyVersion().getRevision() + ", which no log that answers has");
            }
        }
        List<NodeHello> witnesses = listWitnesses(state, hellos, majorityRunning).stream()
                .filter(filter)
                .toList();
        for (List<GatewayMember> voters : listVoterSets(state)) {
            List<String> missingIds = voters.stream()
                    .filter(voter -> witnesses.stream().noneMatch(hello -> hasOwnDisk(hello, voter)))
                    .map(GatewayMember::getId)
                    .toList();
            if (voters.isEmpty()) {
                return Optional.of("no gateway is registered that could confirm the log");
            }
            if (2 * missingIds.size() >= voters.size()) {
                return Optional.of("a majority of the " + voters.size() + " gateways could confirm the log"
                        + (majorityRunning ? "" : " if they had kept running") + ", but " + missingIds + " have not");
            }
        }
        return Optional.empty();
    }

    /** An unfenced change of the voters may never have been committed, and another leader then kept the previous ones. */
    private static List<List<GatewayMember>> listVoterSets(ControllerState state) {
        Policy policy = state.getPolicy();
        List<GatewayMember> voters = GatewayMembers.listVoters(policy.getGatewaysList());
        return policy.getPreviousGatewaysRevision() != 0
                        && state.getFencedRevision() <= policy.getPreviousGatewaysRevision()
                ? List.of(voters, GatewayMembers.listVoters(policy.getPreviousGatewaysList()))
                : List.of(voters);
    }

    private static boolean isOfCluster(NodeHello hello, Policy policy) {
        return hello.getPolicyVersion().getClusterId().equals(policy.getClusterId());
    }
}
