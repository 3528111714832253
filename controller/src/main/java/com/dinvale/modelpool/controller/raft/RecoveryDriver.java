package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import com.dinvale.modelpool.core.recovery.WitnessRecovery;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does the I/O of a {@link WitnessRecovery}. Needs the supervisor's lock. */
final class RecoveryDriver {
    private final String id;
    private final MemberSupervisor supervisor;
    private WitnessRecovery recovery = WitnessRecovery.INITIAL;
    private @Nullable CachedState cachedState;

    /** {@code owner} is the status of this member when {@code state} was read from its log. */
    private record CachedState(MemberStatus owner, ControllerState state) {}

    RecoveryDriver(String id, MemberSupervisor supervisor) {
        this.id = id;
        this.supervisor = supervisor;
    }

    /** Makes one transition, and may begin an epoch. Returns why the recovery waits; empty if none is under way. */
    String runStep(Map<String, MemberStatus> statuses) throws IOException {
        WitnessRecovery.Step step =
                advanceRecovery(statuses, supervisor.getNodes().listHellos());
        supervisor.getNodes().requestPromises(recovery.proposal(), step.gatewayIds());
        if (recovery.phase() != WitnessRecovery.Phase.ASKING_MEMBERS) {
            return step.cause();
        }
        supervisor.setRestoring(true);
        try {
            step = awaitWitnesses(collectPromises(recovery.proposal(), statuses));
            if (step.origin() != null) {
                supervisor.getEpochTracker().beginEpoch(step.origin(), true);
            }
            return step.cause();
        } finally {
            supervisor.setRestoring(false);
            pauseRecovery();
        }
    }

    /** Stops asking the gateways. A later step begins with the delay again. */
    void pauseRecovery() {
        recovery = new WitnessRecovery(WitnessRecovery.Phase.IDLE, recovery.proposal(), 0);
        supervisor.getNodes().requestPromises(recovery.proposal(), List.of());
    }

    /** Asks the gateways again after the members of {@code replies} have stopped. Blocks until the attempt ends or times out. */
    private WitnessRecovery.Step awaitWitnesses(Map<String, MemberStatus> replies) {
        Collection<NodeHello> answers = supervisor.getNodes().repeatPromiseRequest(recovery.proposal());
        long startNanos = System.nanoTime();
        while (true) {
            Stream<NodeHello> otherHellos =
                    supervisor.getNodes().listHellos().stream().filter(hello -> !hello.hasPromise());
            WitnessRecovery.Step step = advanceRecovery(
                    replies, Stream.concat(answers.stream(), otherHellos).toList());
            if (recovery.phase() != WitnessRecovery.Phase.ASKING_MEMBERS
                    || System.nanoTime() - startNanos > RAFT.transferTimeout().toNanos()) {
                return step;
            }
            LockSupport.parkNanos(RAFT.epochPollPeriod().toNanos());
        }
    }

    private WitnessRecovery.Step advanceRecovery(Map<String, MemberStatus> statuses, List<NodeHello> hellos) {
        WitnessRecovery.Step step = recovery.advanceRecovery(new WitnessRecovery.Observation(
                id,
                statuses,
                () -> readLogState(Objects.requireNonNull(statuses.get(id))),
                hellos,
                () -> UUID.randomUUID().toString(),
                System.nanoTime(),
                System.currentTimeMillis()));
        recovery = step.next();
        if (recovery.phase() == WitnessRecovery.Phase.IDLE) {
            cachedState = null;
        }
        return step;
    }

    private ControllerState readLogState(MemberStatus self) {
        RaftMember member = supervisor.findMember();
        if (member != null && member.getLeaderId().equals(id)) {
            return member.getState().toMessage();
        }
        if (cachedState == null
                || cachedState.owner().getStartToken() != self.getStartToken()
                || !RecoveryRule.holdsGroup(cachedState.owner(), self.getGroup())
                || RecoveryRule.LOG_ORDER.compare(cachedState.owner(), self) != 0) {
            cachedState = new CachedState(self, supervisor.requireStorage().readLastState());
        }
        return cachedState.state();
    }

    /** Returns the replies of the members that promise. Throws if this one does not. */
    private Map<String, MemberStatus> collectPromises(EpochPromise proposal, Map<String, MemberStatus> statuses) {
        Map<String, MemberStatus> replies = new ConcurrentHashMap<>(Map.of(id, supervisor.promiseEpoch(proposal)));
        PeerRequest request = PeerRequest.newBuilder()
                .setKind(PeerRequest.Kind.PROMISE_EPOCH)
                .setBody(proposal.toByteString())
                .build();
        CompletableFuture<?>[] calls = statuses.values().stream()
                .filter(status -> !status.getId().equals(id) && status.hasPromise())
                .map(status -> supervisor
                        .getNetwork()
                        .sendCall(status.getId(), request.toBuilder(), RAFT.callTimeout())
                        .thenApply(body -> Futures.parseBody(MemberStatus.parser(), body))
                        .thenAccept(reply -> replies.put(reply.getId(), reply)))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.allOf(calls).exceptionally(_ -> null).join();
        return replies;
    }
}
