package com.dinvale.modelpool.simulator;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A controller. Its durable state is in the {@link ReplicatedLog}. */
final class ControllerNode extends Node {
    final World world;
    private @Nullable Leader leader;

    ControllerNode(World world, String id) {
        super(world, id);
        this.world = world;
    }

    /** Returns the term that this controller believes it leads. */
    @Nullable
    Leader getLeader() {
        return leader == null || leader.isClosed() ? null : leader;
    }

    Leader beginTerm(long term) {
        if (leader != null) {
            leader.close();
        }
        world.traceEvent(() -> id + " leads term " + term);
        leader = new Leader(world, Objects.requireNonNull(getProcess()), term);
        return leader;
    }

    @Override
    void onStarted(NodeProcess started) {}

    @Override
    void onKilled() {
        if (leader != null) {
            leader.close();
        }
    }
}
