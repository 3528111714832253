package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Address;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The gateways of a pool and the calls in progress. Confined to the client's event loop. */
final class GatewayGroup {
    private static final int MAX_MODEL_STATES = 10_000;

    private final EventLoop loop;
    private final boolean retryOverloads;
    private final List<Gateway> gateways = new ArrayList<>();
    private final LinkedHashMap<String, ModelState> modelStates = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<ClientCall> calls = new HashSet<>();
    private final Set<ClientCall> waitingCalls = new LinkedHashSet<>();
    private final CompletableFuture<Void> connected = new CompletableFuture<>();
    private int nextIndex = ThreadLocalRandom.current().nextInt(1 << 20);
    private boolean closed;

    GatewayGroup(EventLoop loop, boolean retryOverloads) {
        this.loop = loop;
        this.retryOverloads = retryOverloads;
    }

    void connect(List<Address> addresses, @Nullable SslContext tlsContext, @Nullable String clientKey) {
        addresses.forEach(address -> gateways.add(new Gateway(this, address, tlsContext, clientKey)));
    }

    /** Completes when the first gateway has answered, or all have failed. May be called from any thread. */
    CompletableFuture<Void> getFirstConnection() {
        return connected;
    }

    EventLoop getLoop() {
        return loop;
    }

    boolean retriesOverloads() {
        return retryOverloads;
    }

    boolean isClosed() {
        return closed;
    }

    ModelState getModelState(String modelName) {
        if (modelStates.size() > MAX_MODEL_STATES) {
            modelStates.pollFirstEntry();
        }
        return modelStates.computeIfAbsent(modelName, name -> new ModelState());
    }

    void startCall(ClientCall call) {
        if (closed) {
            call.endWithoutResult("the client is closed");
        } else {
            calls.add(call);
            call.start();
        }
    }

    void removeCall(ClientCall call) {
        calls.remove(call);
        waitingCalls.remove(call);
    }

    /**
     * Selects the preferred gateways in turn, and otherwise another one. A silent one is the last resort of a call
     * that has no other attempt.
     */
    @Nullable
    GatewayConnection selectConnection(int messageBytes, List<Attempt> attempts) {
        GatewayConnection unpreferred = null;
        GatewayConnection lastResort = null;
        int startIndex = nextIndex;
        for (int count = 1; count <= gateways.size(); count++) {
            int index = (startIndex + count) % gateways.size();
            Gateway gateway = gateways.get(index);
            // The poll may take a stream, so it precedes the search for a free one.
            boolean preferred = gateway.pollPreference();
            GatewayConnection connection = gateway.findConnection(messageBytes);
            if (connection == null) {
                continue;
            }
            if (gateway.isSilent()) {
                lastResort = attempts.isEmpty() ? connection : null;
            } else if (preferred) {
                nextIndex = index;
                return connection;
            } else if (unpreferred == null) {
                nextIndex = index;
                unpreferred = connection;
            }
        }
        return unpreferred != null ? unpreferred : lastResort;
    }

    boolean hasResponsiveGateway() {
        return gateways.stream().anyMatch(gateway -> !gateway.isSilent() && gateway.findConnection(0) != null);
    }

    /** Returns false if no connection is being established; otherwise restarts {@code call} when one is done. */
    boolean awaitConnection(ClientCall call) {
        boolean connecting = gateways.stream().anyMatch(Gateway::isConnecting);
        if (connecting) {
            waitingCalls.add(call);
        }
        return connecting;
    }

    void resumeWaitingCalls() {
        if (hasResponsiveGateway() || gateways.stream().noneMatch(Gateway::isConnecting)) {
            connected.complete(null);
        }
        List<ClientCall> resumed = List.copyOf(waitingCalls);
        waitingCalls.clear();
        resumed.forEach(ClientCall::startAttempt);
    }

    String describeGateways() {
        return gateways.stream()
                .map(gateway -> gateway.getAddress() + ": " + gateway.getLastError())
                .collect(Collectors.joining("; "));
    }

    void close() {
        closed = true;
        List.copyOf(calls).forEach(call -> call.endWithoutResult("the client is closed"));
    }
}
