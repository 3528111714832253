package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.transport.NodeLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An event loop with the state that its client connections share. That state is confined to it. */
final class ConnectionLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLoop.class);

    final NodeLoop loop;
    final ClientKeys clientKeys;
    final ReadScheduler readScheduler;
    final RestReplies restReplies = new RestReplies();
    final GrpcHeaders grpcHeaders = new GrpcHeaders();
    final Set<ClientConnection> connections = new HashSet<>();

    private final NodeLoop routingLoop;
    private final Runnable flushTask = this::flushRoutingTasks;
    private List<Runnable> routingTasks = new ArrayList<>();

    ConnectionLoop(NodeLoop loop, NodeLoop routingLoop, KeyMode keyMode, LongAdder throttleCount) {
        this.routingLoop = routingLoop;
        this.loop = loop;
        clientKeys = new ClientKeys(keyMode);
        readScheduler = new ReadScheduler(loop, throttleCount);
    }

    boolean isCurrentThread() {
        return loop.getEventLoop().inEventLoop();
    }

    /** Runs {@code task} on the routing loop. The tasks of one iteration share a wake-up of that loop. */
    void addRoutingTask(Runnable task) {
        if (routingTasks.isEmpty()) {
            loop.execute(flushTask);
        }
        routingTasks.add(task);
    }

    void flushRoutingTasks() {
        if (!routingTasks.isEmpty()) {
            List<Runnable> tasks = routingTasks;
            routingTasks = new ArrayList<>();
            routingLoop.execute(() -> tasks.forEach(ConnectionLoop::runRoutingTask));
        }
    }

    private static void runRoutingTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.error("a call failed on the routing loop", e);
        }
    }

    /** Applies the timeouts of this loop's connections. May be called from any thread. */
    void startSweep() {
        loop.execute(() -> {
            long nowNanos = loop.getNanos();
            List.copyOf(connections).forEach(connection -> connection.sweep(nowNanos));
        });
    }
}
