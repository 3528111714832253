package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.List;
import java.util.stream.Stream;

/** Which process a {@link GatewayMember} stands for, and which members vote. */
public final class GatewayMembers {
    /** Tells apart the entries of two processes that have used one id. */
    record Key(String id, String linkAddress, long socketId) {}

    private GatewayMembers() {}

    static Key getKey(GatewayMember member) {
        return new Key(member.getId(), member.getLinkAddress(), member.getSocketId());
    }

    /**
     * Returns whether a process with the id of {@code member} is the registered one or its successor: two processes can share
     * neither a data directory nor a listening socket. Any other one may run beside it, also under the same address. Without
     * a socket id, the address stands for it. An empty address, as of a peer that has sent nothing yet, matches.
     */
    private static boolean matchesProcess(GatewayMember member, String linkAddress, long storageId, long socketId) {
        boolean sameSocket = (socketId != 0 && member.getSocketId() != 0)
                ? member.getSocketId() == socketId
                : member.getLinkAddress().equals(linkAddress);
        return sameSocket
                || (storageId != 0 && member.getStorageId() == storageId)
                || member.getLinkAddress().isEmpty()
                || linkAddress.isEmpty();
    }

    static boolean matchesSender(GatewayMember member, PeerMessage message) {
        return matchesProcess(member, message.getLinkAddress(), message.getStorageId(), message.getSocketId());
    }

    static boolean matchesSender(GatewayMember member, LeaseRequestMessage report) {
        // A member in a policy that release 0.3.0 has stored has no id by which to recognize its successor.
        return (member.getStorageId() == 0 && member.getSocketId() == 0 && report.getStorageId() != 0)
                || matchesProcess(member, report.getLinkAddress(), report.getStorageId(), report.getSocketId());
    }

    /** Returns whether {@code member} lets {@code process} serve without another registration. */
    static boolean isRegistrationOf(GatewayMember member, GatewayMember process) {
        return isSameGateway(member, process) && member.getLinkAddress().equals(process.getLinkAddress());
    }

    static boolean isSameGateway(GatewayMember first, GatewayMember second) {
        return first.getId().equals(second.getId())
                && matchesProcess(first, second.getLinkAddress(), second.getStorageId(), second.getSocketId());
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
