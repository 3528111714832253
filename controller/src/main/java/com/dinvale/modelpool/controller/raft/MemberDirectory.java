package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The addresses of the other controllers, and what they last said about themselves. Thread-safe. */
final class MemberDirectory {

    private final String selfId;
    private final Map<String, Address> configuredPeers;
    private final PeerNetwork network;
    private final Map<String, String> linkAddresses = new ConcurrentHashMap<>();
    private final Map<String, Answer> lastAnswers = new ConcurrentHashMap<>();
    private volatile Map<String, Address> addresses = Map.of();

    private record Answer(long incarnation, long pollNanos) {}

    MemberDirectory(String selfId, Map<String, Address> configuredPeers, PeerNetwork network) {
        this.selfId = selfId;
        this.configuredPeers = configuredPeers;
        this.network = network;
        setMembers(List.of());
    }

    /** Links to {@code members} and the configured peers. A configured address overrides the member's stored one. */
    void setMembers(List<ControllerMember> members) {
        Map<String, Address> next = new TreeMap<>(configuredPeers);
        members.forEach(member -> next.putIfAbsent(member.getId(), Address.parseAddress(member.getRaftAddress())));
        addresses = Map.copyOf(next);
        next.remove(selfId);
        network.setPeers(next);
    }

    /** Links to {@code members} too. A known id keeps its address. */
    void addMembers(List<ControllerMember> members) {
        setMembers(Stream.concat(describeMembers(addresses.keySet()).stream(), members.stream())
                .toList());
    }

    /** Returns {@code ids} as members, with the addresses in use. */
    List<ControllerMember> describeMembers(Collection<String> ids) {
        return new TreeMap<>(addresses)
                .entrySet().stream()
                        .filter(entry -> ids.contains(entry.getKey()))
                        .map(entry -> ControllerMember.newBuilder()
                                .setId(entry.getKey())
                                .setRaftAddress(entry.getValue().toString())
                                .build())
                        .toList();
    }

    Set<String> getConfiguredIds() {
        return configuredPeers.keySet();
    }

    List<ControllerMember> getConfiguredMembers() {
        return describeMembers(configuredPeers.keySet());
    }

    ControllerMember getSelf() {
        return describeMembers(List.of(selfId)).getFirst();
    }

    void recordLinkAddress(MemberStatus status) {
        linkAddresses.put(status.getId(), status.getLinkAddress());
    }

    /** Returns an empty string if the address is unknown. */
    String getLinkAddress(String id) {
        return linkAddresses.getOrDefault(id, "");
    }

    /** Returns the incarnation of each controller that has answered the last poll, if that was recent. */
    Map<String, Long> getIncarnations() {
        return lastAnswers.entrySet().stream()
                .filter(entry -> System.nanoTime() - entry.getValue().pollNanos()
                        < RAFT.callTimeout().toNanos())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().incarnation(), (_, later) -> later));
    }

    /**
     * Asks every other controller, which thereby learns of {@code ownGroup}, and returns the answers by id. Blocks for at
     * most {@code RAFT.pollTimeout()}.
     */
    Map<String, MemberStatus> pollStatuses(RaftGroupSpec ownGroup) {
        Map<String, MemberStatus> answers = new ConcurrentHashMap<>();
        long pollNanos = System.nanoTime();
        CompletableFuture<?>[] calls = addresses.keySet().stream()
                .filter(id -> !id.equals(selfId))
                .map(id -> network.sendCall(
                                id,
                                PeerRequest.newBuilder()
                                        .setKind(PeerRequest.Kind.GET_STATUS)
                                        .setBody(ownGroup.toByteString()),
                                RAFT.pollTimeout())
                        .thenAccept(body -> {
                            MemberStatus status = Futures.parseBody(MemberStatus.parser(), body);
                            if (status.getId().equals(id)) {
                                answers.put(id, status);
                                lastAnswers.put(id, new Answer(status.getIncarnation(), pollNanos));
                            }
                        }))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.allOf(calls).exceptionally(_ -> null).join();
        lastAnswers.keySet().retainAll(answers.keySet());
        return new HashMap<>(answers);
    }
}
