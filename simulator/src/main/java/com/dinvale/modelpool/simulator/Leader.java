package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.LeaseReplyMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.leader.LeaderCore;
import com.dinvale.modelpool.core.leader.LeaderHost;
import com.dinvale.modelpool.core.lease.LeaseAuthority;
import com.dinvale.modelpool.core.lease.PolicyLog;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import java.util.*;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.*;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One term of one controller: the production lease authority and {@link LeaderCore}, on the modelled log. */
final class Leader implements PolicyLog, LeaderHost {
    private static final long HEARTBEAT_NANOS = 500 * World.MILLISECOND;

    final NodeProcess process;
    private final World world;
    private final long term;
    private final Map<String, ControlLink.Session> sessions = new LinkedHashMap<>();
    private final Queue<Runnable> writes = new ArrayDeque<>();
    private final List<Scheduler.Timer> timers = new ArrayList<>();
    private final PinnedReplicaChecker pinnedChecker = new PinnedReplicaChecker();
    private final LeaseAuthority authority;
    private final LeaderCore core;
    private ReplicatedState state;
    private boolean closed;

    Leader(World world, NodeProcess process, long term) {
        this.process = process;
        this.term = term;
        this.world = world;
        state = world.log.getState();
        authority = new LeaseAuthority(
                this, world.bug == PlantedBug.SKIPPED_LEASE_WAIT ? createFastClock() : process, this::sendLeaseReply);
        core = new LeaderCore(
                process, world.random, term, state.policy(), state.message().getWorkersList(), this);
        timers.add(process.scheduleRepeating(
                HEARTBEAT_NANOS, () -> broadcastMessage(ControllerMessage.getDefaultInstance())));
        // Raft's own heartbeats end the term of a leader that is deposed or has no majority.
        timers.add(process.scheduleRepeating(World.SECOND, () -> confirmLeadership(_ -> {})));
    }

    private Scheduler createFastClock() {
        return new Scheduler() {
            @Override
            public long getNanos() {
                return 10 * process.getNanos();
            }

            @Override
            public Timer schedule(long delayNanos, Runnable task) {
                return process.schedule(delayNanos, task);
            }
        };
    }

    LeaderCore getCore() {
        return core;
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        authority.close();
        core.close();
        timers.forEach(Scheduler.Timer::cancel);
    }

    /** Commits an operator's change, and passes its revision to {@code onAcknowledged} when the API would answer 200. */
    void applyChange(String summary, UnaryOperator<Policy> change, LongConsumer onAcknowledged) {
        updatePolicy(summary, change, committed -> {
            long revision = state.policy().getRevision();
            if (committed) {
                authority.awaitAcknowledgement(revision, () -> onAcknowledged.accept(revision));
            }
        });
    }

    Optional<String> findWaitCause() {
        return authority.findWaitCause();
    }

    List<LeaseAuthority.GatewayState> listGateways() {
        return authority.listGateways();
    }

    void forceRemoval(List<String> gatewayIds) {
        forceRemoval(gatewayIds, () -> true);
    }

    /** Forces the removal of {@code gatewayIds} if the API would allow it, and {@code precondition} holds just before the commit. */
    void forceRemoval(List<String> gatewayIds, BooleanSupplier precondition) {
        UnaryOperator<Policy> removal = authority.createForcedRemoval(gatewayIds);
        updatePolicy(
                "forced the removal of " + gatewayIds,
                policy -> precondition.getAsBoolean() ? removal.apply(policy) : policy,
                _ -> {});
    }

    void openSession(ControlLink.Session session) {
        if (closed) {
            return;
        }
        String id = session.node.id;
        ControlLink.Session replaced = sessions.get(id);
        if (replaced != null) {
            closeSession(replaced);
        }
        sessions.put(id, session);
        if (session.node instanceof GatewayNode
                && session.helloRevision < state.policy().getRevision()) {
            session.sendToNode(ControllerMessage.newBuilder()
                    .setPolicyUpdate(state.policy().createUpdate(PolicySnapshot.NONE))
                    .build());
        }
        NodeHello.Builder hello = NodeHello.newBuilder().setNodeId(id);
        if (session.node instanceof WorkerNode worker) {
            pinnedChecker.recordNewSession(id);
            hello.setWorker(worker.spec);
        }
        core.onSessionOpened(hello.build());
    }

    void closeSession(ControlLink.Session session) {
        if (!closed && sessions.remove(session.node.id, session)) {
            core.onSessionClosed(session.node.id);
        }
    }

    void onMessage(ControlLink.Session session, NodeMessage message) {
        String id = session.node.id;
        if (closed || !session.equals(sessions.get(id))) {
            return;
        }
        if (message.hasLease()) {
            authority.onReport(id, message.getLease());
        } else if (message.hasWorkerReport()) {
            pinnedChecker.recordReport(id, message.getWorkerReport(), term);
            session.excerpts.recordReport(message.getWorkerReport());
            sendExcerpt(session);
        }
        core.onMessage(id, message);
    }

    private void sendLeaseReply(String gatewayId, LeaseReplyMessage reply) {
        sendMessage(
                gatewayId,
                ControllerMessage.newBuilder()
                        .setLease(
                                world.bug == PlantedBug.EARLY_SHARE_RAISE
                                        ? reply.toBuilder()
                                                .setFencedRevision(Long.MAX_VALUE)
                                                .build()
                                        : reply)
                        .build());
    }

    @Override
    public void sendAssignment(String workerId, Assignment planned) {
        Assignment assignment = world.bug == PlantedBug.EVICTED_PINNED_REPLICA
                ? pinnedChecker.addPinnedEviction(workerId, planned)
                : planned;
        world.traceEvent(() -> "term " + term + " assigns " + workerId + " "
                + assignment.getReplicasList().stream()
                        .map(replica -> replica.getDigest() + " " + replica.getReplicaClass())
                        .toList()
                + ", evicts "
                + assignment.getEvictionsList().stream()
                        .map(eviction -> eviction.getDigest() + " " + eviction.getCause())
                        .toList());
        pinnedChecker.checkAssignment(workerId, assignment, state, core.getPlanner()::createInspector);
        ControlLink.Session session = sessions.get(workerId);
        if (session != null) {
            sendMessage(
                    workerId,
                    ControllerMessage.newBuilder()
                            .setAssignment(session.excerpts.attachExcerpt(assignment, state.policy()))
                            .build());
        }
    }

    private void sendExcerpt(ControlLink.Session session) {
        PolicyExcerpt excerpt = session.excerpts.takeExcerpt(state.policy(), session.helloRevision);
        if (excerpt != null) {
            session.sendToNode(
                    ControllerMessage.newBuilder().setPolicyExcerpt(excerpt).build());
        }
    }

    @Override
    public void closeSession(String nodeId) {
        ControlLink.Session session = sessions.get(nodeId);
        if (session != null) {
            session.closeFromLeader();
            closeSession(session);
        }
    }

    @Override
    public void commitWorkerChanges(WorkerDirectory changes) {
        queueWrite(() -> StateCommand.newBuilder().setWorkerChanges(changes).build(), _ -> {});
    }

    @Override
    public void commitRevision() {
        queueWrite(
                () -> StateCommand.newBuilder()
                        .setPolicyUpdate(state.policy().createEmptyUpdate())
                        .build(),
                _ -> {});
    }

    @Override
    public boolean hasUnmigratedRollouts() {
        return false;
    }

    @Override
    public void commitRollouts(List<RolloutProposal> proposals, Runnable onEnded) {
        queueWrite(
                () -> {
                    StateCommand.Builder command = state.createProgressCommand(proposals);
                    return command == null ? null : command.build();
                },
                _ -> onEnded.run());
    }

    @Override
    public void runRound(Runnable round) {
        if (!world.workers.isEmpty()) {
            round.run();
        }
    }

    @Override
    public void sendMessage(String nodeId, ControllerMessage message) {
        ControlLink.Session session = sessions.get(nodeId);
        if (session != null) {
            session.sendToNode(message);
        }
    }

    private void broadcastMessage(ControllerMessage message) {
        sessions.values().forEach(session -> session.sendToNode(message));
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public Policy getPolicy() {
        return state.policy().getSettings();
    }

    @Override
    public long getLastRevokingRevision() {
        return state.message().getLastRevokingRevision();
    }

    @Override
    public long getFencedRevision() {
        return state.message().getFencedRevision();
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
        submitCommand(null, callback);
    }

    @Override
    public void updatePolicy(String summary, UnaryOperator<Policy> change, Consumer<Boolean> callback) {
        queueWrite(
                () -> {
                    Policy current = state.policy().toPolicy();
                    Policy changed = change.apply(current);
                    return changed.equals(current)
                            ? null
                            : StateCommand.newBuilder()
                                    .setPolicyUpdate(new PolicySnapshot(changed.toBuilder()
                                                    .setRevision(changed.getRevision() + 1)
                                                    .build())
                                            .createUpdate(state.policy()))
                                    .setHistory(HistoryEntry.newBuilder().setSummary(summary))
                                    .build();
                },
                callback);
    }

    @Override
    public void commitFencedRevision(long revision, Consumer<Boolean> callback) {
        queueWrite(() -> StateCommand.newBuilder().setFencedRevision(revision).build(), callback);
    }

    private void queueWrite(Supplier<@Nullable StateCommand> decision, Consumer<Boolean> callback) {
        writes.add(() -> submitCommand(decision.get(), succeeded -> {
            callback.accept(succeeded);
            writes.remove();
            if (!writes.isEmpty()) {
                writes.element().run();
            }
        }));
        if (writes.size() == 1) {
            writes.element().run();
        }
    }

    private void submitCommand(@Nullable StateCommand command, Consumer<Boolean> callback) {
        if (closed) {
            return;
        }
        StateCommand completed = command == null
                ? null
                : state.completeCommand(command.toBuilder()).build();
        world.log.submitCommand(this, completed, committed -> {
            if (committed == null) {
                close();
            } else if (!closed) {
                adoptState(committed);
            }
            callback.accept(!closed);
        });
    }

    private void adoptState(ReplicatedState committed) {
        PolicySnapshot previous = state.policy();
        if (committed.policy().getRevision() >= previous.getRevision()
                && committed.message().getFencedRevision() >= getFencedRevision()) {
            state = committed;
        }
        if (state.policy().getRevision() != previous.getRevision()) {
            broadcastMessage(ControllerMessage.newBuilder()
                    .setPolicyUpdate(state.policy().createUpdate(previous))
                    .build());
            sessions.values().forEach(this::sendExcerpt);
            authority.onPolicy();
            core.applyPolicy(state.policy());
        }
    }
}
