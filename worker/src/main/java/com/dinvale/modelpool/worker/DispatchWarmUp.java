package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Cancel;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.core.slots.SlotScheduler;
import com.dinvale.modelpool.core.slots.TimedExecution;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import java.util.List;

/** Runs attempts through a throwaway dispatch endpoint, so that a worker's first request loads and links no class. */
final class DispatchWarmUp implements ReplicaExecutor<ByteBuf> {
    /** Compiling this code as well would delay the start (journal/start-permits.md). */
    private static final int ATTEMPT_COUNT = 4;

    private static final String NAME = "warm-up";

    private final VirtualScheduler clock = new VirtualScheduler();

    private DispatchWarmUp() {}

    static void runAttempts() {
        try {
            new DispatchWarmUp().sendAttempts();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("a serialized message parses", e);
        }
    }

    private void sendAttempts() throws InvalidProtocolBufferException {
        PolicySnapshot policy = new PolicySnapshot(Policy.newBuilder()
                .addModels(ModelPolicy.newBuilder()
                        .setName(NAME)
                        .addApproved(ApprovedArtifact.newBuilder().setDigest(NAME)))
                .build());
        SlotScheduler<ByteBuf> slots = new SlotScheduler<>(clock, 1);
        slots.startServing(slots.addReplica(NAME, NAME, Priority.STANDARD, this, () -> {}), 1);
        DispatchEndpoint<ByteBuf>.Session session = new DispatchEndpoint<>(
                        clock, slots, GatewaySession.PAYLOADS, () -> policy, update -> {})
                .openSession((message, payload) ->
                        Unpooled.wrappedBuffer(message.toByteArray()).release());
        // Of each four attempts, one starts, one is refused, one is queued and one is cancelled.
        for (int attemptId = 0; attemptId < ATTEMPT_COUNT; attemptId++) {
            GatewayMessage.Builder message = GatewayMessage.newBuilder()
                    .setDispatch(Dispatch.newBuilder()
                            .setAttemptId(attemptId)
                            .setModel(NAME)
                            .setDigest(NAME)
                            .setDeadlineNanos(Long.MAX_VALUE)
                            .setStopNanos(Long.MAX_VALUE)
                            .setMode(attemptId % 4 < 2 ? DispatchMode.START_ANY : DispatchMode.QUEUE));
            session.onMessage(GatewayMessage.parseFrom(message.build().toByteArray()), Unpooled.EMPTY_BUFFER);
            if (attemptId % 4 == 3) {
                message.setCancel(Cancel.newBuilder().setAttemptId(attemptId));
                session.onMessage(GatewayMessage.parseFrom(message.build().toByteArray()), null);
                message.setProbe(Probe.newBuilder().setModel(NAME).setDigest(NAME));
                session.onMessage(GatewayMessage.parseFrom(message.build().toByteArray()), null);
                clock.advanceBy(10_000_000);
            }
        }
    }

    @Override
    public Execution execute(BitSet slotIndexes, List<ByteBuf> inputs, Completion<ByteBuf> completion) {
        return new TimedExecution(
                clock,
                slotIndexes,
                1,
                time -> completion.complete(
                        inputs.stream().map(RequestOutcome::ofResult).toList(), time));
    }

    @Override
    public void probe(Runnable onReply) {
        clock.schedule(1, onReply);
    }
}
