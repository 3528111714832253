package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ResultCredit;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.core.routing.VirtualPool.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResultCreditTest {
    private final VirtualPool pool = new VirtualPool(1, true, 1);
    private Worker worker;

    @BeforeEach
    void addReplica() {
        pool.addModel("model", Priority.STANDARD, 5000);
        pool.addModel("other", Priority.STANDARD, 5000);
        worker = pool.addWorker(2);
        worker.addReplica("model", 0, 0, () -> 20 * MILLISECOND);
        worker.addReplica("other", 0, 0, () -> 20 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
    }

    private Request sendRequest(String model, int resultBytes) {
        Request request = pool.new Request(model, "", Long.MAX_VALUE);
        request.resultCreditBytes = 4096;
        request.resultBytes = resultBytes;
        pool.gateways.getFirst().router.startCall(request);
        pool.clock.advanceBy(100 * MILLISECOND);
        return request;
    }

    private Request holdResultAndAddWorker() {
        Request request = sendRequest("model", 1 << 20);
        assertThat(request.announcementCount).isEqualTo(1);
        pool.addWorker(2).addReplica("model", 0, 0, () -> 20 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        return request;
    }

    @Test
    void resultWithinItsCreditIsSentAtOnce() {
        Request request = sendRequest("model", 4096);
        assertThat(request.getStatus()).isEqualTo("OK");
        assertThat(request.announcementCount).isZero();
    }

    @Test
    void largerResultWaitsForASufficientCreditAndIsComputedOnce() {
        Request request = holdResultAndAddWorker();
        long replyTimeoutNanos = pool.gateways.getFirst().router.getReplyTimeoutNanos();
        request.call.grantResultCredit((1 << 20) - 1);
        pool.clock.advanceBy(3 * SECOND);
        assertThat(request.getStatus()).isEqualTo("NONE");
        request.call.grantResultCredit(1 << 20);
        pool.clock.advanceBy(MILLISECOND);
        assertThat(request.getStatus()).isEqualTo("OK");
        assertThat(request.executionCount).isEqualTo(1);
        assertThat(pool.gateways.getFirst().router.getReplyTimeoutNanos())
                .isLessThanOrEqualTo(replyTimeoutNanos + MILLISECOND);
    }

    @Test
    void workerThatStallsAfterItsAnnouncementIsHedged() {
        Request request = holdResultAndAddWorker();
        worker.setPaused(true);
        request.call.grantResultCredit(1 << 20);
        pool.clock.advanceBy(SECOND);
        assertThat(request.getStatus()).isEqualTo("OK");
        assertThat(request.announcementCount).isEqualTo(1);
    }

    @Test
    void lostResultIsComputedAgainIfTheInputsRemain() {
        Request request = holdResultAndAddWorker();
        worker.kill();
        pool.clock.advanceBy(SECOND);
        request.call.grantResultCredit(1 << 20);
        pool.clock.advanceBy(MILLISECOND);
        assertThat(request.getStatus()).isEqualTo("OK");
    }

    @Test
    void lostResultEndsItsCallAtOnceIfTheInputsWereReleased() {
        Request request = holdResultAndAddWorker();
        request.call.releaseInputs();
        worker.kill();
        pool.clock.advanceBy(MILLISECOND);
        assertThat(request.getStatus()).isEqualTo("WORKER_LOST");
        assertThat(request.releaseCount).isEqualTo(1);
    }

    @Test
    void workerFreesAResultAtItsCancellationOrWithoutAGatewayAtItsDeadline() {
        sendRequest("model", 1 << 20).call.cancel();
        sendRequest("model", 1 << 20);
        assertThat(worker.endpoint.getRefusalCount(Refused.Cause.CANCELLED)).isEqualTo(1);
        pool.gateways.getFirst().setPaused(true);
        pool.clock.advanceBy(5 * SECOND);
        assertThat(worker.endpoint.getRefusalCount(Refused.Cause.EXPIRED)).isEqualTo(1);
    }

    @Test
    void creditForAnAttemptThatTheWorkerHasLostIsRefused() {
        List<WorkerMessage> replies = new ArrayList<>();
        worker.endpoint
                .openSession((message, _) -> replies.add(message))
                .onMessage(
                        GatewayMessage.newBuilder()
                                .setResultCredit(ResultCredit.newBuilder().setAttemptId(7))
                                .build(),
                        null);
        assertThat(replies.getLast().getRefused().getAttemptId()).isEqualTo(7);
    }

    @Test
    void resultOfADigestThatTheWorkerHasSeenRevokedNeverLeavesIt() {
        Request request = sendRequest("model", 1 << 20);
        worker.stalePolicy = PolicySnapshot.NONE;
        request.call.grantResultCredit(1 << 20);
        pool.clock.advanceBy(10 * SECOND);
        assertThat(request.hasResult()).isFalse();
        assertThat(pool.messageCounts).doesNotContainKey("COMPLETED");
    }

    @Test
    void heldResultsStopOnlyTheirOwnModelAndOnlyUntilTheyAreTaken() {
        List<Request> requests =
                Stream.generate(() -> sendRequest("model", 50 << 20)).limit(4).toList();
        assertThat(requests).extracting(request -> request.executionCount).containsExactly(1, 1, 1, 0);
        assertThat(sendRequest("other", 1).getStatus()).isEqualTo("OK");
        for (Request request : requests) {
            request.call.grantResultCredit(50 << 20);
            pool.clock.advanceBy(200 * MILLISECOND);
        }
        assertThat(requests).extracting(Request::getStatus).containsOnly("OK");
    }
}
