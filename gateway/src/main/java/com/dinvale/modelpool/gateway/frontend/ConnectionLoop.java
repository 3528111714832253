package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.TaskPipe;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** An event loop with the state that its client connections share. That state is confined to it. */
final class ConnectionLoop {
    final NodeLoop loop;
    final boolean routing;

    /** Unused on the routing loop itself. */
    final TaskPipe toRoutingLoop;

    final TaskPipe fromRoutingLoop;
    final ClientKeys clientKeys;
    final ReadScheduler readScheduler;
    final RestReplies restReplies = new RestReplies();
    final GrpcHeaders grpcHeaders = new GrpcHeaders();
    final Set<ClientConnection> connections = new HashSet<>();

    ConnectionLoop(NodeLoop loop, NodeLoop routingLoop, KeyMode keyMode, LongAdder throttleCount) {
        this.loop = loop;
        routing = loop.equals(routingLoop);
        toRoutingLoop = loop.getPipeTo(routingLoop);
        fromRoutingLoop = routingLoop.getPipeTo(loop);
        clientKeys = new ClientKeys(keyMode);
        readScheduler = new ReadScheduler(loop, toRoutingLoop, fromRoutingLoop, throttleCount);
    }

    boolean isCurrentThread() {
        return loop.isCurrentThread();
    }

    /** Applies the timeouts of this loop's connections. May be called from any thread. */
    void startSweep() {
        if (loop.getEventLoop().isShuttingDown()) {
            return;
        }
        loop.execute(() -> {
            long nowNanos = loop.getNanos();
            List.copyOf(connections).forEach(connection -> connection.runTask(() -> connection.sweep(nowNanos)));
        });
    }
}
