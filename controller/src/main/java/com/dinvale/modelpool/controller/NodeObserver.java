package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.controller.raft.Nodes;
import com.dinvale.modelpool.core.recovery.HandoverRule;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Records the hellos that this controller gets, and asks gateways for a promise. It is confined to the event loop, except
 * for the methods of {@link Nodes}, which read the snapshot of the last tick.
 */
final class NodeObserver implements Nodes {
    /** A node that calls for longer than this has not merely been redirected. */
    private static final long SEARCH_NANOS = 1_000_000_000;

    private final Scheduler clock;
    private final Map<String, Caller> callers = new HashMap<>();
    private volatile List<Contact> contacts = List.of();
    private volatile PromiseRequest request =
            new PromiseRequest(EpochPromise.getDefaultInstance(), _ -> false, _ -> {});

    /** {@code firstNanos} is the time of the first hello since the node last had a session or was forgotten. */
    private record Caller(NodeConnection connection, long firstNanos) {}

    private record Contact(NodeHello hello, long silenceNanos, boolean searching) {}

    private record PromiseRequest(
            EpochPromise promise, Predicate<NodeHello> filter, Consumer<NodeHello> answerReceiver) {
        boolean isPending(NodeHello hello) {
            return hello.hasPromise() && filter.test(hello);
        }
    }

    NodeObserver(Scheduler clock) {
        this.clock = clock;
    }

    /** Records the hello of {@code connection}. Returns true if it has requested a promise, which another hello answers. */
    boolean claimConnection(NodeConnection connection) {
        String id = connection.getHello().getNodeId();
        Caller previous = callers.get(id);
        // A refused duplicate of a running node must not hide that node's session.
        if (previous == null || !previous.connection().isSession()) {
            callers.put(id, new Caller(connection, previous == null ? clock.getNanos() : previous.firstNanos()));
        } else if (!previous.connection().isOpen()
                || clock.getNanos() - previous.connection().getLastMessageNanos()
                        >= SESSIONS.duplicateIdWindow().toNanos()
                || previous.connection().getHello().getIncarnation()
                        == connection.getHello().getIncarnation()) {
            callers.put(id, new Caller(connection, clock.getNanos()));
        }
        PromiseRequest current = request;
        return current.isPending(connection.getHello())
                && connection.requestPromise(current.promise(), current.answerReceiver());
    }

    void onTick() {
        long nowNanos = clock.getNanos();
        Predicate<Caller> recent = caller -> nowNanos - caller.connection().getLastMessageNanos()
                <= SESSIONS.policyCollectionTimeout().toNanos();
        // A paused node resumes its session without another hello.
        callers.values()
                .removeIf(caller -> !recent.test(caller) && !caller.connection().isOpen());
        contacts = callers.values().stream()
                .filter(recent)
                .map(caller -> {
                    NodeConnection connection = caller.connection();
                    long heardNanos = connection.getLastMessageNanos();
                    return new Contact(
                            connection.getUpdatedHello(),
                            nowNanos - heardNanos,
                            !connection.isSession() && heardNanos - caller.firstNanos() > SEARCH_NANOS);
                })
                .toList();
        PromiseRequest current = request;
        for (Caller caller : List.copyOf(callers.values())) {
            // A gateway in a session is asked at its next hello.
            if (current.isPending(caller.connection().getHello())
                    && caller.connection().isSession()
                    && !caller.connection().hasRequestedPromise()) {
                caller.connection().close();
            }
        }
    }

    @Override
    public List<NodeHello> listHellos() {
        return contacts.stream().map(Contact::hello).toList();
    }

    @Override
    public void requestPromises(EpochPromise promise, List<String> gatewayIds) {
        request = new PromiseRequest(
                promise,
                hello -> gatewayIds.contains(hello.getNodeId())
                        && !hello.getPromise().equals(promise),
                _ -> {});
    }

    @Override
    public Collection<NodeHello> repeatPromiseRequest(EpochPromise promise) {
        Map<String, NodeHello> answers = new ConcurrentHashMap<>();
        request = new PromiseRequest(promise, _ -> true, answer -> answers.put(answer.getNodeId(), answer));
        return answers.values();
    }

    @Override
    public HandoverRule.Contacts listContacts() {
        return selectContacts(_ -> true);
    }

    @Override
    public HandoverRule.Contacts listSearchingContacts() {
        return selectContacts(Contact::searching);
    }

    private HandoverRule.Contacts selectContacts(Predicate<Contact> filter) {
        Map<Boolean, Set<String>> idsByIsGateway = contacts.stream()
                .filter(contact -> contact.silenceNanos() < HandoverRule.CONTACT_NANOS && filter.test(contact))
                .map(Contact::hello)
                .collect(Collectors.partitioningBy(
                        NodeHello::hasGateway, Collectors.mapping(NodeHello::getNodeId, Collectors.toSet())));
        return new HandoverRule.Contacts(
                idsByIsGateway.getOrDefault(true, Set.of()), idsByIsGateway.getOrDefault(false, Set.of()));
    }
}
