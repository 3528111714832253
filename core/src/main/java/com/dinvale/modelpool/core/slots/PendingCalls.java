package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.ChildCall;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls to other models for which one attempt waits. Its gateway makes them. */
final class PendingCalls<P> {
    /** Larger inputs wait for the gateway's admission, and then use a link on which they delay no small message. */
    private static final int MAX_INLINE_BYTES = 32 << 10;

    /** Sends a message to the gateway, and takes ownership of its payload. */
    interface Sender<P> {
        void sendMessage(WorkerMessage.Builder message, @Nullable P payload);
    }

    private final long attemptId;
    private final int firstId;
    private final Payloads<P> payloads;
    private final Consumer<List<RequestOutcome<P>>> receiver;

    /** An element is null once its inputs are sent or released. */
    private final List<ReplicaExecutor.@Nullable ModelCall<P>> unsentCalls;

    private final List<@Nullable RequestOutcome<P>> outcomes;
    private int remainingCount;

    /** The calls have consecutive ids from {@code firstId}. */
    PendingCalls(
            long attemptId,
            int firstId,
            List<ReplicaExecutor.ModelCall<P>> calls,
            Payloads<P> payloads,
            Consumer<List<RequestOutcome<P>>> receiver) {
        this.attemptId = attemptId;
        this.firstId = firstId;
        this.payloads = payloads;
        this.receiver = receiver;
        unsentCalls = new ArrayList<>(calls);
        outcomes = new ArrayList<>(Collections.nCopies(calls.size(), null));
        remainingCount = calls.size();
    }

    void sendCalls(Sender<P> sender) {
        for (int index = 0; index < unsentCalls.size(); index++) {
            ReplicaExecutor.ModelCall<P> call = Objects.requireNonNull(unsentCalls.get(index));
            if (payloads.getByteCount(call.inputs()) <= MAX_INLINE_BYTES) {
                sendInputs(firstId + index, sender);
            } else {
                sender.sendMessage(createMessage(firstId + index, call), null);
            }
        }
    }

    void sendInputs(int callId, Sender<P> sender) {
        ReplicaExecutor.ModelCall<P> call = isPending(callId) ? unsentCalls.set(callId - firstId, null) : null;
        if (call != null) {
            sender.sendMessage(createMessage(callId, call), call.inputs());
        }
    }

    private WorkerMessage.Builder createMessage(int callId, ReplicaExecutor.ModelCall<P> call) {
        return WorkerMessage.newBuilder()
                .setChildCall(ChildCall.newBuilder()
                        .setAttemptId(attemptId)
                        .setCallId(callId)
                        .setModel(call.model())
                        .setVersion(call.version())
                        .setInputBytes(payloads.getByteCount(call.inputs())));
    }

    boolean isPending(int callId) {
        return callId >= firstId && callId - firstId < outcomes.size() && outcomes.get(callId - firstId) == null;
    }

    /** The call must be pending. The last one passes all outcomes to the receiver. */
    void finishCall(int callId, RequestOutcome<P> outcome) {
        ReplicaExecutor.ModelCall<P> unsent = unsentCalls.set(callId - firstId, null);
        if (unsent != null) {
            payloads.release(unsent.inputs());
        }
        outcomes.set(callId - firstId, outcome);
        if (--remainingCount == 0) {
            receiver.accept(outcomes.stream()
                    .<RequestOutcome<P>>map(Objects::requireNonNull)
                    .toList());
        }
    }

    /** The attempt has had its reply, so no result is needed. */
    void failRemaining() {
        for (int callId = firstId; remainingCount > 0; callId++) {
            if (isPending(callId)) {
                finishCall(
                        callId,
                        RequestOutcome.ofError(Completed.Status.MODEL_FAILED, "DEADLINE: the request has ended"));
            }
        }
    }
}
