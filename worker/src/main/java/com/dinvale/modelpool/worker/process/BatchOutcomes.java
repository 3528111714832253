package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the outcomes of a batch: the model process's replies, in their order, and the inputs that it never got. */
final class BatchOutcomes {
    private final int count;
    private final List<RequestOutcome<ByteBuf>> replies;
    private Map<Integer, RequestOutcome<ByteBuf>> rejectionsByIndex = Map.of();
    private long outputBytes;

    BatchOutcomes(int count) {
        this.count = count;
        replies = new ArrayList<>(count);
    }

    int getCount() {
        return count;
    }

    long getOutputBytes() {
        return outputBytes;
    }

    void rejectInput(int index, String errorMessage) {
        rejectionsByIndex = new TreeMap<>(rejectionsByIndex);
        rejectionsByIndex.put(index, RequestOutcome.ofError(Completed.Status.MODEL_FAILED, errorMessage));
    }

    /** Takes ownership of the output. */
    void addOutcome(RequestOutcome<ByteBuf> outcome) {
        replies.add(outcome);
        outputBytes += outcome.output() == null ? 0 : outcome.output().readableBytes();
    }

    void failRemaining(String errorMessage) {
        while (!isComplete()) {
            replies.add(RequestOutcome.ofError(Completed.Status.MODEL_FAILED, errorMessage));
        }
    }

    boolean isComplete() {
        return replies.size() + rejectionsByIndex.size() == count;
    }

    void discardReplies() {
        for (RequestOutcome<ByteBuf> reply : replies) {
            if (reply.output() != null) {
                reply.output().release();
            }
        }
        replies.clear();
        outputBytes = 0;
    }

    /** Returns an outcome for each input, with the ownership of their outputs. */
    List<RequestOutcome<ByteBuf>> takeOutcomes() {
        if (!rejectionsByIndex.isEmpty()) {
            rejectionsByIndex.forEach(replies::add);
        }
        return replies;
    }
}
