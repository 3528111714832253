package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A model of Raft under the production state machine: one durable log, to which only the newest term can append, and
 * only while its leader reaches a majority. A deposed leader keeps running until an operation of its own fails.
 */
final class ReplicatedLog {
    private static final long ELECTION_CHECK_NANOS = 300 * World.MILLISECOND;
    private static final long TIMEOUT_NANOS = 800 * World.MILLISECOND;

    private final World world;
    private ReplicatedState state =
            ReplicatedState.parseState(ReplicatedState.createInitial("simulated", HistoryEntry.getDefaultInstance()));
    private long term;
    private @Nullable Leader leader;

    ReplicatedLog(World world) {
        this.world = world;
    }

    ReplicatedState getState() {
        return state;
    }

    @Nullable
    Leader getLeader() {
        return leader;
    }

    void startElections() {
        electLeader();
        world.time.scheduleRepeating(ELECTION_CHECK_NANOS, this::electLeader);
    }

    private void electLeader() {
        if (leader == null || leader.isClosed() || !hasQuorum(leader.process.node)) {
            List<ControllerNode> candidates =
                    world.controllers.stream().filter(this::hasQuorum).toList();
            if (!candidates.isEmpty()) {
                leader = world.selectRandom(candidates).beginTerm(++term);
            }
        }
    }

    private boolean hasQuorum(Node node) {
        for (ControllerNode other : world.controllers) {
            if (!other.equals(node) && node.isRunning() && other.isRunning() && world.network.canConnect(node, other)) {
                return true;
            }
        }
        return false;
    }

    /** Commits {@code command}, or only confirms the leadership if it is null. A failure gives the callback null. */
    void submitCommand(Leader submitter, @Nullable StateCommand command, Consumer<@Nullable ReplicatedState> callback) {
        world.time.schedule(world.random.nextLong(5 * World.MILLISECOND), () -> {
            boolean succeeds = submitter.getTerm() == term && hasQuorum(submitter.process.node);
            if (succeeds && command != null) {
                state = state.applyCommand(command);
                world.traceEvent(() -> "committed "
                        + (command.hasPolicyUpdate()
                                ? "revision " + state.policy().getRevision() + " ("
                                        + command.getHistory().getSummary() + ")"
                                : "fenced revision " + command.getFencedRevision()));
                world.checker.checkInvariants();
            }
            ReplicatedState result = succeeds ? state : null;
            submitter.process.schedule(
                    succeeds ? world.random.nextLong(5 * World.MILLISECOND) : TIMEOUT_NANOS,
                    () -> callback.accept(result));
        });
    }
}
