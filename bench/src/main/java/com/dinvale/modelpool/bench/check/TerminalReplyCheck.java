package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.StreamEnded;
import com.dinvale.modelpool.bench.history.ReplyCode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** P1. Only a gateway with an injected fault may lose an attempt, and one that drains must leave time to fail over. */
final class TerminalReplyCheck extends PromiseCheck {
    private final Map<Long, BitSet> endedByStream = new HashMap<>();
    private final Map<Integer, HistoryEvent.ModelChanged> changesByModel = new HashMap<>();
    private long requestCount;
    private long exemptCount;

    TerminalReplyCheck(History history, FaultTimeline faults) {
        super(history, faults);
        history.selectEvents(HistoryEvent.ModelChanged.class)
                .forEach(change -> changesByModel.put(change.policy().model(), change));
    }

    /** Whether the attempt's model may have been deleted already, or its creation may not have reached every gateway. */
    private boolean isPossiblyUnknown(Attempt attempt) {
        HistoryEvent.ModelChanged change = changesByModel.get(attempt.model);
        return change != null
                && switch (change.kind()) {
                    case CREATE -> attempt.sentMicros < change.acknowledgedMicros() + PolicyTimeline.PROPAGATION_MICROS;
                    case RETRAIN -> false;
                    case DELETE -> attempt.endMicros >= change.sentMicros();
                };
    }

    private BitSet getEndedRequests(int source, int stream) {
        return endedByStream.computeIfAbsent((long) source << 32 | stream, key -> new BitSet());
    }

    @Override
    void observeAttempt(Attempt attempt) {
        if (attempt.last) {
            BitSet ended = getEndedRequests(attempt.source, attempt.stream);
            if (ended.get((int) attempt.requestIndex)) {
                addViolation(attempt, "the request had already ended");
            }
            ended.set((int) attempt.requestIndex);
            requestCount++;
        }
        switch (attempt.code) {
            case WRONG_ANSWER -> addViolation(attempt, "the answer or id does not belong to the request");
            case MALFORMED_REPLY, INVALID -> {
                if (attempt.code != ReplyCode.INVALID || !isPossiblyUnknown(attempt)) {
                    addViolation(attempt, "the reply is not a result, or a documented overload or fallback");
                }
            }
            case DUPLICATE_REPLY -> addViolation(attempt, "its connection carried a second terminal reply");
            case TRANSPORT_ERROR, NO_REPLY -> {
                boolean failedOver = !attempt.last
                        && attempt.code == ReplyCode.TRANSPORT_ERROR
                        && faults.hasGatewayFault(attempt, action -> true);
                if (!failedOver && !faults.hasFailedGateway(attempt)) {
                    addViolation(
                            attempt, "no terminal reply, though the gateway was not killed, paused or partitioned");
                } else if (attempt.last) {
                    exemptCount++;
                }
            }
            default -> {}
        }
    }

    @Override
    Verdict finishCheck() {
        Map<Long, BitSet> unclaimed = new HashMap<>(endedByStream);
        for (int source : history.getSources()) {
            for (StreamEnded stream : history.selectEvents(source, StreamEnded.class)) {
                unclaimed.remove((long) source << 32 | stream.stream());
                long endedCount = getEndedRequests(source, stream.stream()).cardinality();
                if (endedCount != stream.requestCount()) {
                    addViolation(() -> formatText(
                            "stream %d offered %d requests, and %d ended",
                            stream.stream(), stream.requestCount(), endedCount));
                }
            }
        }
        if (!unclaimed.isEmpty()) {
            addViolation(() -> unclaimed.size() + " streams never finished, so their requests are not accounted for");
        }
        return createVerdict(
                "P1",
                "one terminal reply",
                requestCount > 0,
                formatText("%d requests; %d lost with a failed gateway", requestCount, exemptCount));
    }
}
