package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.VirtualPool.ModelProcess;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.core.routing.VirtualPool.Worker;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineTest {
    private final VirtualPool pool = new VirtualPool(1, true, 1);

    private ModelProcess addModel(Worker worker, String name, Priority priority, int exclusiveSlots, long millis) {
        if (!pool.policy.hasModel(name)) {
            pool.addModel(name, priority, priority == Priority.CRITICAL ? 180 : 2000);
        }
        return worker.addReplica(name, exclusiveSlots, 0, () -> millis * MILLISECOND);
    }

    private void addPipeline(Worker worker, Priority priority, String... calledModels) {
        addModel(worker, "pipeline", priority, priority == Priority.CRITICAL ? 1 : 0, 2).calledModels =
                List.of(calledModels);
        pool.clock.advanceBy(10 * MILLISECOND);
    }

    private Request runRequest() {
        Request request = pool.sendRequest(0, "pipeline");
        pool.clock.advanceBy(3 * SECOND);
        assertThat(request.replyCount).isOne();
        assertThat(pool.gateways.getFirst().router.getActiveCallCount()).isZero();
        assertThat(pool.workers).allMatch(worker -> worker.slots.countBusySlots() + worker.slots.getQueueLength() == 0);
        return request;
    }

    private static String getMessage(Request request) {
        return Objects.requireNonNull(request.failure).message();
    }

    @Test
    void resultOfACallKeepsItsBufferUntilTheLinkHasWrittenIt() {
        addModel(pool.addWorker(2), "child", Priority.STANDARD, 0, 5);
        addPipeline(pool.addWorker(1), Priority.STANDARD, "child", "child");
        pool.childResultBytes = 1 << 20;

        assertThat(runRequest().hasResult()).isTrue();

        assertThat(pool.claimedBytes).isEqualTo(2 << 20);
        pool.payloadReturns.forEach(Runnable::run);
        assertThat(pool.claimedBytes).isZero();
    }

    @Test
    void parentsWaitWithoutSlotsOrHedges() {
        ModelProcess child = addModel(pool.addWorker(16), "child", Priority.STANDARD, 0, 500);
        addPipeline(pool.addWorker(1), Priority.STANDARD, "child", "child");
        addPipeline(pool.addWorker(1), Priority.STANDARD, "child", "child");
        pool.nextCaller = new Caller("key", "owner", "tenant", false);

        List<Request> requests = IntStream.range(0, 8)
                .mapToObj(_ -> pool.sendRequest(0, "pipeline", "", SECOND))
                .toList();
        pool.gateways.getFirst().router.startDrain();
        pool.clock.advanceBy(530 * MILLISECOND);

        assertThat(requests).allMatch(Request::hasResult);
        assertThat(requests).allMatch(request -> request.trace.serviceNanos() < 3 * MILLISECOND);
        assertThat(pool.countAttempts("pipeline", AttemptEvent.HEDGED)).isZero();
        assertThat(child.dispatches).hasSize(16).allSatisfy(dispatch -> {
            assertThat(dispatch.getTenant()).isEqualTo("tenant");
            assertThat(dispatch.getStopNanos() - requests.getFirst().arrivalNanos)
                    .isLessThan(SECOND);
        });
    }

    @Test
    void fullReplicaRefusesAtOnceAndShowsItsNeedToTheLeader() {
        addModel(pool.addWorker(64), "child", Priority.STANDARD, 0, 400);
        addPipeline(pool.addWorker(2), Priority.STANDARD, "child");
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            requests.add(pool.sendRequest(0, "pipeline"));
            pool.clock.advanceBy(10 * MILLISECOND);
        }
        pool.clock.advanceBy(3 * SECOND);

        // 16 requests of 0.4 s at a time are 40 each second, and 100 are offered.
        List<Request> settled = requests.subList(1000, 2000);
        assertThat(settled.stream().filter(Request::hasResult)).hasSizeGreaterThan(380);
        assertThat(settled)
                .allMatch(request -> request.hasResult() || request.getStatus().equals("NO_CAPACITY"));
        // Two slots stand for 16 requests.
        assertThat(pool.gateways.getFirst().reports.stream()
                        .flatMap(report -> report.getModelsList().stream())
                        .filter(demand -> demand.getModel().equals("pipeline"))
                        .map(demand -> demand.getServiceNanos()))
                .last()
                .matches(nanos -> nanos >= 50 * MILLISECOND);
    }

    @Test
    void refusedChildEndsTheParentOnce() {
        Worker worker = pool.addWorker(1);
        ModelProcess child = addModel(worker, "child", Priority.STANDARD, 0, 5);
        addPipeline(worker, Priority.STANDARD, "child");
        assertThat(runRequest().getStatus()).isEqualTo("OK");
        pool.forbiddenModel = "child";

        Request request = runRequest();

        assertThat(getMessage(request)).startsWith("DEPENDENCY_FAILED").contains("FORBIDDEN");
        assertThat(request.trace.attemptCount()).isOne();
        assertThat(child.executionCount).isOne();
    }

    @Test
    void workerWithAnOlderPolicyServesNoReplacedEnvironment() {
        Worker worker = pool.addWorker(1);
        addPipeline(worker, Priority.STANDARD);
        worker.stalePolicy = pool.policy;
        worker.endpoint.setHasLeader(true);
        assertThat(runRequest().getStatus()).isEqualTo("OK");

        pool.changeModel(
                "pipeline",
                model -> model.getApprovedBuilder(0).getEnvironmentBuilder().setDigest("sha256:e"));

        assertThat(runRequest().hasResult()).isFalse();
        worker.stalePolicy = null;
        assertThat(runRequest().getStatus()).isEqualTo("OK");
    }

    @Test
    void depthIsLimited() {
        for (int depth = 1; depth <= 9; depth++) {
            addModel(pool.addWorker(1), "level-" + depth, Priority.STANDARD, 0, 1).calledModels =
                    List.of("level-" + (depth + 1));
        }
        addPipeline(pool.addWorker(1), Priority.STANDARD, "level-1");

        assertThat(getMessage(runRequest())).startsWith("DEPENDENCY_FAILED").contains("nested more than 8 deep");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pipeline", "middle"})
    void cycleFailsAtOnceInsteadOfFillingTheReplica(String calledModel) {
        addModel(pool.addWorker(8), "middle", Priority.STANDARD, 0, 1).calledModels = List.of("pipeline");
        addPipeline(pool.addWorker(1), Priority.STANDARD, calledModel);

        List<Request> requests = IntStream.range(0, 32)
                .mapToObj(_ -> pool.sendRequest(0, "pipeline"))
                .toList();
        pool.clock.advanceBy(500 * MILLISECOND);

        assertThat(requests).allMatch(request -> request.replyCount == 1);
        assertThat(getMessage(requests.getFirst()))
                .startsWith("DEPENDENCY_FAILED")
                .contains("model 'pipeline' is called while it waits");
    }

    @Test
    @ExpectedFailure(journal = "pipeline-calls-itself.md", message = "requests without a reply")
    void modelsThatCallEachOtherInDifferentRequestsDoNotWaitForEachOther() {
        int batchCount = VirtualPipeline.MAX_BATCH_COUNT;
        ModelProcess first = addModel(pool.addWorker(batchCount), "pipeline", Priority.STANDARD, 0, 20);
        ModelProcess second = addModel(pool.addWorker(batchCount), "other", Priority.STANDARD, 0, 20);
        first.calledModels = List.of("other");
        second.calledModels = List.of("pipeline");
        pool.clock.advanceBy(10 * MILLISECOND);
        List<Request> requests = IntStream.range(0, 2 * batchCount)
                .mapToObj(index -> pool.sendRequest(0, index % 2 == 0 ? "pipeline" : "other"))
                .toList();
        pool.clock.advanceBy(5 * MILLISECOND);
        assertThat(List.of(first.executionCount, second.executionCount)).containsOnly(batchCount);

        // The calls of those requests make no calls themselves.
        first.calledModels = List.of();
        second.calledModels = List.of();
        pool.clock.advanceBy(SECOND);

        assertThat(requests.stream().filter(request -> request.replyCount == 0).count())
                .as("requests without a reply")
                .isZero();
    }

    @Test
    void callToAnotherVersionClosesNoCycle() {
        CallOrigin origin = new CallOrigin(
                new CallOrigin(), ModelPolicy.newBuilder().setName("pipeline").build(), "new");

        assertThat(origin.closesCycle("pipeline", "old")).isFalse();
        assertThat(origin.closesCycle("pipeline", "new")).isTrue();
    }

    @Test
    void childrenShareOneBudgetOfAttempts() {
        ModelProcess child = addModel(pool.addWorker(64), "child", Priority.STANDARD, 0, 1);
        addModel(pool.addWorker(8), "middle", Priority.STANDARD, 0, 1).calledModels = Collections.nCopies(50, "child");
        addPipeline(
                pool.addWorker(1),
                Priority.STANDARD,
                Collections.nCopies(6, "middle").toArray(String[]::new));

        assertThat(getMessage(runRequest())).contains("has used its 256 attempts");
        assertThat(child.executionCount).isEqualTo(250);
    }

    @Test
    void cancellationAndALostParentStopTheChildren() {
        Worker childWorker = pool.addWorker(1);
        addModel(childWorker, "child", Priority.STANDARD, 0, 500);
        Worker parentWorker = pool.addWorker(1);
        addPipeline(parentWorker, Priority.STANDARD, "child");
        for (boolean lost : List.of(false, true)) {
            Request request = pool.sendRequest(0, "pipeline");
            pool.clock.advanceBy(50 * MILLISECOND);
            assertThat(childWorker.slots.countBusySlots()).isOne();

            if (lost) {
                parentWorker.kill();
            } else {
                Objects.requireNonNull(request.call).cancel();
            }
            pool.clock.advanceBy(10 * MILLISECOND);

            assertThat(childWorker.slots.countBusySlots()).isZero();
        }
    }

    @Test
    void parentOnAPausedWorkerIsHedgedAfterItsCalls() {
        addModel(pool.addWorker(2), "child", Priority.CRITICAL, 2, 20);
        List<Worker> workers = List.of(pool.addWorker(1), pool.addWorker(1));
        workers.forEach(worker -> addPipeline(worker, Priority.CRITICAL, "child"));
        IntStream.range(0, 20).forEach(_ -> runRequest());
        Request request = pool.sendRequest(0, "pipeline");
        pool.clock.advanceBy(MILLISECOND / 2);
        Worker used = workers.stream()
                .filter(worker -> worker.slots.countBusySlots() > 0)
                .findAny()
                .orElseThrow();
        pool.clock.advanceBy(10 * MILLISECOND);

        used.setPaused(true);
        pool.clock.advanceBy(SECOND);

        assertThat(request.getStatus()).isEqualTo("OK");
    }

    @Test
    void standardPipelineUsesNoCriticalReserveAndOutranksOnlyBulkWork() {
        Worker worker = pool.addWorker(2);
        ModelProcess child = addModel(worker, "child", Priority.CRITICAL, 1, 20);
        addModel(worker, "bulk", Priority.BULK, 0, 1000);
        addModel(worker, "other", Priority.CRITICAL, 0, 100);
        addPipeline(pool.addWorker(1), Priority.STANDARD, "child", "child");
        pool.sendRequest(0, "bulk");
        pool.clock.advanceBy(10 * MILLISECOND);
        Request pipeline = pool.sendRequest(0, "pipeline");
        pool.clock.advanceBy(5 * MILLISECOND);

        Request direct = pool.sendRequest(0, "child");
        Request other = pool.sendRequest(0, "other");
        pool.clock.advanceBy(300 * MILLISECOND);

        assertThat(direct.latencyNanos).isLessThan(21 * MILLISECOND);
        assertThat(other.latencyNanos).isLessThan(101 * MILLISECOND);
        assertThat(pipeline.getStatus()).isEqualTo("OK");
        assertThat(child.dispatches.stream().filter(Dispatch::hasLoweredPriority))
                .hasSize(child.sharedExecutionCount);
        assertThat(child.executionCount - child.sharedExecutionCount).isOne();
    }

    /** A replica's rank depends on its lowered work, and must not change when that or other work is preempted. */
    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void randomMixOfPrioritiesAndCancellationsEndsEveryRequest() {
        Worker worker = pool.addWorker(3);
        addModel(worker, "child", Priority.CRITICAL, 1, 7).ignoresCancellation = true;
        addModel(worker, "standard", Priority.STANDARD, 0, 11);
        addModel(worker, "other", Priority.CRITICAL, 0, 3);
        addModel(worker, "bulk", Priority.BULK, 0, 5).calledModels = List.of("child", "standard");
        addPipeline(worker, Priority.STANDARD, "child", "child", "bulk");
        List<String> models = List.of("child", "child", "other", "standard", "bulk", "pipeline");
        List<Request> requests = new ArrayList<>();

        for (int index = 0; index < 10_000; index++) {
            long timeoutNanos = pool.random.nextBoolean() ? SECOND : pool.random.nextLong(60 * MILLISECOND);
            requests.add(pool.sendRequest(0, models.get(pool.random.nextInt(models.size())), "", timeoutNanos));
            pool.clock.advanceBy(pool.random.nextLong(12 * MILLISECOND));
        }
        pool.clock.advanceBy(3 * SECOND);

        assertThat(requests).allMatch(request -> request.replyCount == 1);
        assertThat(runRequest().getStatus()).isEqualTo("OK");
    }

    @Test
    void criticalPipelineKeepsItsLatencyDuringASurgeAndAFailure() {
        for (int index = 0; index < 10; index++) {
            Worker worker = pool.addWorker(4);
            addModel(worker, "child", Priority.CRITICAL, 2, 30);
            addModel(worker, "invoices", Priority.BULK, 0, 80);
            addPipeline(worker, Priority.CRITICAL, "child", "child");
        }
        List<Request> requests = new ArrayList<>();
        for (int millis = 0; millis < 10_000; millis++) {
            if (pool.random.nextDouble() < 0.18) {
                requests.add(pool.sendRequest(0, "pipeline"));
            }
            if (millis > 2000) {
                pool.sendRequest(0, "invoices");
            }
            if (millis == 5000) {
                pool.workers.getFirst().setPaused(true);
            }
            pool.clock.advanceBy(MILLISECOND);
        }
        pool.clock.advanceBy(SECOND);

        assertThat(requests).allMatch(request -> request.replyCount == 1);
        assertThat(requests.stream().filter(request -> !request.hasResult())).hasSizeLessThan(requests.size() / 100);
    }
}
