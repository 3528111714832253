package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.transport.NodeLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** An event loop with the state that its client connections share. That state is confined to it. */
final class ConnectionLoop {
    final NodeLoop loop;
    final ClientKeys clientKeys;
    final ReadScheduler readScheduler;
    final RestReplies restReplies = new RestReplies();
    final GrpcHeaders grpcHeaders = new GrpcHeaders();
    final Set<ClientConnection> connections = new HashSet<>();

    ConnectionLoop(NodeLoop loop, KeyMode keyMode, LongAdder throttleCount) {
        this.loop = loop;
        clientKeys = new ClientKeys(keyMode);
        readScheduler = new ReadScheduler(loop, throttleCount);
    }

    boolean isCurrentThread() {
        return loop.getEventLoop().inEventLoop();
    }

    /** Applies the timeouts of this loop's connections. May be called from any thread. */
    void startSweep() {
        loop.execute(() -> {
            long nowNanos = loop.getNanos();
            List.copyOf(connections).forEach(connection -> connection.sweep(nowNanos));
        });
    }
}
