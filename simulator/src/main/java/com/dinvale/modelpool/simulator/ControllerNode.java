package com.dinvale.modelpool.simulator;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A controller. Its durable state is in the {@link ReplicatedLog}. */
final class ControllerNode extends Node {
    private @Nullable Leader leader;

    ControllerNode(World world, String id) {
        super(world, id);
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
        leader = new Leader(Objects.requireNonNull(getProcess()), term);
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
