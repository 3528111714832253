package com.dinvale.modelpool.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeQueryQueueTest {
    private static final long MILLISECOND = 1_000_000;

    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final LargeQueryQueue queue = new LargeQueryQueue(scheduler, Runnable::run);
    private int queryCount;
    private int replyCount;

    /** Takes 50 ms, and its status is its number. */
    private CompletableFuture<ForwardedReply> runQuery(int bodyBytes) {
        ForwardedReply reply = ForwardedReply.newBuilder()
                .setStatus(++queryCount)
                .setBody(ByteString.copyFrom(new byte[bodyBytes]))
                .build();
        CompletableFuture<ForwardedReply> result = new CompletableFuture<>();
        scheduler.schedule(50 * MILLISECOND, () -> result.complete(reply));
        return result;
    }

    private void pollForever(Object key, int bodyBytes) {
        int startedCount = queryCount;
        queue.submitQuery(key, () -> runQuery(bodyBytes)).thenAccept(reply -> {
            if (reply.getStatus() > startedCount) {
                replyCount++;
                pollForever(key, bodyBytes);
            }
        });
    }

    @Test
    void callersShareCurrentRepliesInABoundedShareOfTheTime() {
        IntStream.range(0, 100).forEach(_ -> pollForever("status", 100));
        scheduler.advanceBy(10_000 * MILLISECOND);
        assertThat(queryCount).isBetween(35, 55);
        assertThat(replyCount).isGreaterThan(90 * (queryCount - 2));
    }

    @Test
    void largeRepliesAreBoundedInBytes() {
        IntStream.range(0, 100).forEach(_ -> pollForever("status", 1_000_000));
        scheduler.advanceBy(10_000 * MILLISECOND);
        assertThat(replyCount).isBetween(400, 525);
    }

    @Test
    void failedQueryDoesNotBlockTheNext() {
        CompletableFuture<ForwardedReply> failed = queue.submitQuery("first", () -> {
            throw new InvalidInputException("limit is not a number");
        });
        CompletableFuture<ForwardedReply> next = queue.submitQuery("second", () -> runQuery(1));
        scheduler.advanceBy(51 * MILLISECOND);
        assertThat(failed).isCompletedWithValueMatching(reply -> reply.getStatus() == 400);
        assertThat(next).isCompleted();
    }
}
