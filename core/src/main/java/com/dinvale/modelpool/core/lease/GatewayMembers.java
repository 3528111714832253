package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.List;
import java.util.stream.Stream;

/** Which process a {@link GatewayMember} stands for, and which members vote. */
public final class GatewayMembers {
    /** Tells apart the entries of two processes that have used one id. */
    record Key(String id, String linkAddress) {}

    private GatewayMembers() {}

    static Key getKey(GatewayMember member) {
        return new Key(member.getId(), member.getLinkAddress());
    }

    /**
     * Returns whether a process with the id of {@code member} is the registered one or its successor: two processes can share
     * neither an address nor a data directory. Any other one may run beside it. An empty address is unknown, and matches.
     */
    static boolean matchesProcess(GatewayMember member, String linkAddress, long storageId) {
        return member.getLinkAddress().equals(linkAddress)
                || (storageId != 0 && member.getStorageId() == storageId)
                || member.getLinkAddress().isEmpty()
                || linkAddress.isEmpty();
    }

    static boolean isSameGateway(GatewayMember first, GatewayMember second) {
        return first.getId().equals(second.getId())
                && matchesProcess(first, second.getLinkAddress(), second.getStorageId());
    }

    /** Returns whether one declaration on which a fence may rely covers both members. */
    static boolean areDeclaredTogether(GatewayMember first, GatewayMember second) {
        return first.getDeclaredRevision() != 0 && first.getDeclaredRevision() == second.getDeclaredRevision();
    }

    static boolean containsGateway(List<GatewayMember> members, GatewayMember gateway) {
        return members.stream().anyMatch(member -> isSameGateway(member, gateway));
    }

    public static List<GatewayMember> listVoters(List<GatewayMember> members) {
        return members.stream().filter(member -> !member.getNonvoting()).toList();
    }

    /** Returns the gateways of {@code policy}, and then those before their last change. */
    static List<GatewayMember> listCurrentAndPrevious(Policy policy) {
        return Stream.concat(policy.getGatewaysList().stream(), policy.getPreviousGatewaysList().stream())
                .toList();
    }
}
