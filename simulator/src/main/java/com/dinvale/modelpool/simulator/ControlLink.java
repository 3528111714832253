package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.core.policy.ExcerptFeed;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A model of a worker's or gateway's link to the leader, with the heartbeats and timeouts of the real one. */
final class ControlLink {
    private static final long TICK_NANOS = 250 * World.MILLISECOND;
    private static final int SILENCE_TIMEOUT_TICKS = 7;

    /** The node's side of the link. */
    interface Listener {
        long getPolicyRevision();

        void onWelcome();

        void onLeaderMessage(ControllerMessage message);

        default void onLeaderLost() {}
    }

    private final World world;
    private final NodeProcess process;
    private final Listener listener;
    private @Nullable Session session;

    ControlLink(World world, NodeProcess process, Listener listener) {
        this.world = world;
        this.process = process;
        this.listener = listener;
        process.schedule(0, this::onTick);
        process.scheduleRepeating(TICK_NANOS, this::onTick);
    }

    boolean sendMessage(NodeMessage.Builder builder) {
        Session current = session;
        if (current != null) {
            NodeMessage message =
                    builder.setPolicyRevision(listener.getPolicyRevision()).build();
            current.upstream.sendMessage(() -> current.leader.onMessage(current, message));
        }
        return current != null;
    }

    private void onTick() {
        if (session == null) {
            int firstIndex = world.random.nextInt(world.controllers.size());
            for (int offset = 0; session == null && offset < world.controllers.size(); offset++) {
                ControllerNode controller = world.controllers.get((firstIndex + offset) % world.controllers.size());
                Leader leader = controller.getLeader();
                if (leader != null && controller.isRunning() && world.network.canConnect(process.node, controller)) {
                    Session opened = new Session(leader);
                    session = opened;
                    opened.upstream.sendMessage(() -> leader.openSession(opened));
                    listener.onWelcome();
                }
            }
        } else if (++session.silentTicks > SILENCE_TIMEOUT_TICKS
                || (session.leader.isClosed() && world.network.canConnect(process.node, session.leader.process.node))) {
            Session closed = session;
            session = null;
            closed.upstream.sendMessage(() -> closed.leader.closeSession(closed));
            listener.onLeaderLost();
        } else if (process.node instanceof WorkerNode) {
            sendMessage(NodeMessage.newBuilder());
        }
    }

    /** One connection, as both ends see it. */
    final class Session {
        final Node node = process.node;
        final long helloRevision = listener.getPolicyRevision();
        final ExcerptFeed excerpts = new ExcerptFeed(true);
        private final Leader leader;
        private final Network.Stream upstream;
        private final Network.Stream downstream;
        private int silentTicks;

        Session(Leader leader) {
            this.leader = leader;
            upstream = node.environment.network.new Stream(process, leader.process);
            downstream = node.environment.network.new Stream(leader.process, process);
        }

        /** The node notices at its next tick. */
        void closeFromLeader() {
            downstream.sendMessage(() -> silentTicks = SILENCE_TIMEOUT_TICKS);
        }

        void sendToNode(ControllerMessage message) {
            downstream.sendMessage(() -> {
                if (equals(session)) {
                    silentTicks = 0;
                    listener.onLeaderMessage(message);
                }
            });
        }
    }
}
