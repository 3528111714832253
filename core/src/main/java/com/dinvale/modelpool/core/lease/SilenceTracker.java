package com.dinvale.modelpool.core.lease;

import static com.dinvale.modelpool.core.lease.LeaseThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseGrant;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Knows since which revision a gateway has not heard each of the others. One that restarts after it was declared stopped
 * can get a lease from gateways that lack the declaration, so a fence relies on the declaration only if none has heard it.
 */
final class SilenceTracker {
    /** The peer has been silent since a time at which no revision after {@code sinceRevision} was committed. */
    private record Silence(long lastHeardNanos, long sinceRevision) {
        Silence applyGrant(LeaseGrant grant) {
            return grant.getRenewalNanos() > lastHeardNanos && grant.getRevision() < sinceRevision
                    ? new Silence(lastHeardNanos, grant.getRevision())
                    : this;
        }
    }

    private final Map<GatewayMembers.Key, Silence> silences = new HashMap<>();
    /** For the peers that this incarnation has never heard; an earlier one may have. */
    private Silence initialSilence = new Silence(0, Long.MAX_VALUE);

    private List<GatewayMember> declaredMembers = List.of();

    /** When each listed gateway was last heard, or was first listed. Any process with the id counts. */
    private final Map<String, Long> contactNanosById = new HashMap<>();

    void recordContact(GatewayMembers.Key peer, long nowNanos) {
        contactNanosById.put(peer.id(), nowNanos);
        silences.put(peer, new Silence(nowNanos, Long.MAX_VALUE));
    }

    void onGrant(LeaseGrant grant) {
        initialSilence = initialSilence.applyGrant(grant);
        silences.replaceAll((_, silence) -> silence.applyGrant(grant));
    }

    void onPolicy(Policy policy, long nowNanos) {
        List<GatewayMember> members = GatewayMembers.listCurrentAndPrevious(policy);
        silences.keySet().retainAll(members.stream().map(GatewayMembers::getKey).collect(Collectors.toSet()));
        contactNanosById
                .keySet()
                .retainAll(members.stream().map(GatewayMember::getId).collect(Collectors.toSet()));
        members.forEach(member -> contactNanosById.putIfAbsent(member.getId(), nowNanos));
        declaredMembers =
                members.stream().filter(GatewayMember::getDeclaredStopped).toList();
    }

    /** Returns for how long each silent gateway other than {@code ownId} has not been heard. */
    Map<String, Long> measureSilences(String ownId, long nowNanos) {
        Map<String, Long> silenceNanosById = new TreeMap<>();
        contactNanosById.forEach((id, contactNanos) -> {
            if (nowNanos - contactNanos > THRESHOLDS.silenceNanos() && !id.equals(ownId)) {
                silenceNanosById.put(id, nowNanos - contactNanos);
            }
        });
        return silenceNanosById;
    }

    /** Returns the gateways that may have been heard after they were declared stopped. */
    List<String> listDisputedIds() {
        return declaredMembers.stream()
                .filter(member -> silences.getOrDefault(GatewayMembers.getKey(member), initialSilence)
                                .sinceRevision()
                        >= member.getDeclaredRevision())
                .map(GatewayMember::getId)
                .distinct()
                .toList();
    }
}
