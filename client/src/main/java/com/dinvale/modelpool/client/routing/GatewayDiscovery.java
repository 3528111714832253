package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.GatewayDirectory;
import com.dinvale.modelpool.client.routing.GatewayConnection.Verdict;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that one shard connects to: the configured ones, and those that gateways name. A named one gets calls only
 * on connections on which it has confirmed its identity, because its address may mean another server where the caller runs,
 * or pass to one. Confined to the
 * shard's event loop.
 */
final class GatewayDiscovery {
    private static final AsciiString PATH = AsciiString.cached("/v2/gateways");
    private static final int MAX_DIRECTORY_BYTES = 16 << 20;

    private static final GatewayDirectory ANONYMOUS_DIRECTORY =
            GatewayDirectory.newBuilder().setReady(true).build();

    private record Identity(String clusterId, String gatewayId) {}

    private static final class Member {
        final Gateway gateway;
        /** Null for a configured address. */
        final @Nullable Identity expected;

        @Nullable
        Identity reported;

        /** The gateways that it named last. */
        Map<String, String> addresses = Map.of();

        /** Cancels the last poll if it is still in progress. */
        @Nullable
        Runnable cancelPoll;

        /** Whether it has answered a poll. */
        boolean polled;

        Member(Gateway gateway, @Nullable Identity expected) {
            this.gateway = gateway;
            this.expected = expected;
        }
    }

    private final Gateway.Context context;
    private final GatewaySelector selector;
    private final Map<Address, Member> members = new LinkedHashMap<>();
    /** Former members whose calls are still in progress. */
    private final List<Gateway> removedGateways = new ArrayList<>();
    /** Apart from that of the calls, which must not be able to stop discovery. */
    private final BufferBudget budget = new BufferBudget(MAX_DIRECTORY_BYTES);

    /** Comparing the members with a directory takes quadratic time, so an unchanged one is compared once per round. */
    private boolean comparisonDue;

    GatewayDiscovery(Gateway.Context context, GatewaySelector selector) {
        this.context = context;
        this.selector = selector;
    }

    void addConfigured(Address address) {
        if (!members.containsKey(address)) {
            Gateway gateway = new Gateway(context, address, /* discovered= */ false);
            members.put(address, new Member(gateway, null));
            selector.addGateway(gateway);
        }
    }

    /** Returns whether any connection awaits an answer. */
    boolean checkSilence() {
        removedGateways.removeIf(gateway -> !gateway.checkSilence());
        boolean waiting = !removedGateways.isEmpty();
        for (Member member : members.values()) {
            waiting |= member.gateway.checkSilence();
        }
        return waiting;
    }

    /** Asks every connected gateway for its readiness and for the others; with {@code onlyNew}, those yet to say. */
    void pollGateways(boolean onlyNew) {
        comparisonDue = true;
        for (Member member : members.values()) {
            if (!onlyNew && member.cancelPoll != null) {
                member.cancelPoll.run();
                member.cancelPoll = null;
            }
            if (!onlyNew && member.gateway.isAbsent()) {
                // On its return it has a backlog or lacks links, so it gets calls only after it has answered a poll.
                member.gateway.setDegraded(true);
            }
            if (member.expected != null) {
                member.gateway
                        .listUnconfirmedConnections()
                        .forEach(connection ->
                                requestDirectory(member, connection, new IdentityCheck(member, connection)));
            }
            if (!onlyNew || !member.polled) {
                startPoll(member);
            }
        }
    }

    /** Asks {@code gateway} for its state at once, unless a poll is in progress. */
    void pollGateway(Gateway gateway) {
        Member member = members.get(gateway.getAddress());
        if (member != null) {
            startPoll(member);
        }
    }

    private void startPoll(Member member) {
        GatewayConnection connection = member.gateway.findConnection(0);
        if (member.cancelPoll == null && connection != null && !connection.isSilent()) {
            Poll poll = new Poll(member);
            member.cancelPoll = () -> connection.cancelExchange(poll);
            requestDirectory(member, connection, poll);
        }
    }

    private static void requestDirectory(Member member, GatewayConnection connection, Exchange exchange) {
        connection.startExchange(
                exchange,
                member.gateway.createHeaders(HttpMethod.GET.asciiName(), PATH, List.of()),
                List.of(),
                Unpooled.EMPTY_BUFFER,
                /* complete= */ true);
    }

    /** Releases the body. A server without the path, such as a proxy, counts as ready and has no identity. */
    private static GatewayDirectory parseDirectory(GatewayResponse response) {
        try {
            return HttpResponseStatus.OK
                            .codeAsText()
                            .contentEquals(response.headers().status())
                    ? GatewayDirectory.parseFrom(ByteBufUtil.getBytes(response.body()))
                    : ANONYMOUS_DIRECTORY;
        } catch (InvalidProtocolBufferException e) {
            return ANONYMOUS_DIRECTORY;
        } finally {
            response.body().release();
        }
    }

    private void applyDirectory(Member member, GatewayDirectory directory) {
        member.gateway.zone = directory.getZone();
        member.gateway.setDegraded(directory.getDegraded());
        member.gateway.setReady(directory.getReady());
        if (directory.getClusterId().isEmpty()) {
            return;
        }
        member.reported = new Identity(directory.getClusterId(), directory.getGatewayId());
        if (member.expected != null && !member.expected.equals(member.reported)) {
            selector.removeGateway(member.gateway);
            return;
        }
        if (!selector.getGateways().contains(member.gateway)) {
            selector.addGateway(member.gateway);
        }
        if (comparisonDue || !member.addresses.equals(directory.getGrpcAddressesMap())) {
            comparisonDue = false;
            member.addresses = directory.getGrpcAddressesMap();
            updateMembers(directory);
        }
    }

    private void updateMembers(GatewayDirectory directory) {
        List.copyOf(members.values()).stream()
                .filter(other -> isObsolete(other, directory))
                .forEach(this::removeMember);
        directory.getGrpcAddressesMap().forEach((gatewayId, text) -> {
            Identity identity = new Identity(directory.getClusterId(), gatewayId);
            if (!text.isEmpty() && members.values().stream().noneMatch(other -> serves(other, identity))) {
                members.computeIfAbsent(
                        Address.parseAddress(text),
                        address -> new Member(new Gateway(context, address, /* discovered= */ true), identity));
            }
        });
    }

    private static boolean serves(Member member, Identity identity) {
        return identity.equals(member.reported)
                && (member.expected == null || member.expected.equals(identity))
                && member.gateway.findConnection(0) != null;
    }

    /** Whether a named gateway is also reached by a configured address, or is neither in use nor named any more. */
    private boolean isObsolete(Member member, GatewayDirectory directory) {
        Identity identity = member.expected;
        if (identity == null) {
            return false;
        }
        if (members.values().stream().anyMatch(other -> other.expected == null && serves(other, identity))) {
            return true;
        }
        String address = directory.getGrpcAddressesOrDefault(identity.gatewayId(), null);
        boolean named = identity.clusterId().equals(directory.getClusterId())
                && address != null
                && (address.isEmpty()
                        || address.equals(member.gateway.getAddress().toString()));
        return !named && !serves(member, identity);
    }

    private void removeMember(Member member) {
        members.remove(member.gateway.getAddress());
        selector.removeGateway(member.gateway);
        member.gateway.remove();
        removedGateways.add(member.gateway);
        if (member.cancelPoll != null) {
            member.cancelPoll.run();
        }
    }

    void close() {
        List.copyOf(members.values()).forEach(this::removeMember);
    }

    private final class IdentityCheck extends Exchange {
        private final Member member;
        private final GatewayConnection connection;

        IdentityCheck(Member member, GatewayConnection connection) {
            super(budget, /* modelName= */ "", true);
            this.member = member;
            this.connection = connection;
        }

        @Override
        void onResponse(GatewayResponse response) {
            GatewayDirectory directory = parseDirectory(response);
            if (new Identity(directory.getClusterId(), directory.getGatewayId()).equals(member.expected)) {
                connection.setVerdict(Verdict.CONFIRMED);
                member.gateway.setReady(directory.getReady());
                context.onChange().run();
            } else {
                connection.setVerdict(Verdict.REFUTED);
            }
        }

        /** The next round of polls asks again. */
        @Override
        void onLost(String cause, boolean reachedGateway) {
            connection.setVerdict(Verdict.REFUTED);
        }
    }

    private final class Poll extends Exchange {
        private final Member member;

        Poll(Member member) {
            super(budget, /* modelName= */ "", true);
            this.member = member;
        }

        @Override
        void onResponse(GatewayResponse response) {
            member.cancelPoll = null;
            member.polled = true;
            try {
                applyDirectory(member, parseDirectory(response));
            } catch (InvalidInputException e) {
                member.gateway.setReady(true);
            }
        }

        @Override
        void onLost(String cause, boolean reachedGateway) {
            member.cancelPoll = null;
        }
    }
}
