package com.dinvale.modelpool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply.Fallback;
import com.dinvale.modelpool.client.InferenceReply.Overload;
import com.dinvale.modelpool.client.InferenceReply.Result;
import com.dinvale.modelpool.testing.ResponsiveClock;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.Security;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModelPoolClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final InferenceRequest REQUEST = createRequest(new byte[10], TIMEOUT);

    @AutoClose
    private final ResponsiveClock clock = new ResponsiveClock();

    @AutoClose
    private final ScriptedGateway first = new ScriptedGateway(clock, 0, Security.LOOPBACK);

    @AutoClose
    private final ScriptedGateway second = new ScriptedGateway(clock, 0, Security.LOOPBACK);

    private static InferenceRequest createRequest(byte[] element, Duration timeout) {
        return InferenceRequest.create("model", List.of(Tensor.createBytes("input", element)), timeout);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        for (long startNanos = System.nanoTime(); !condition.getAsBoolean(); Thread.sleep(2)) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
        }
    }

    private ModelPoolClient.Builder createBuilder(ScriptedGateway... gateways) {
        return ModelPoolClient.builder(
                        Stream.of(gateways).map(gateway -> gateway.address).toList())
                .setDetectorClock(clock::getNanos);
    }

    private ModelPoolClient connectToBoth() throws InterruptedException {
        ModelPoolClient client = createBuilder(first, second).build();
        waitUntil(() -> client.inferAsync(REQUEST).join() instanceof Result
                && !first.arrivalNanos.isEmpty()
                && !second.arrivalNanos.isEmpty());
        first.arrivalNanos.clear();
        return client;
    }

    private static List<CompletableFuture<InferenceReply>> startCalls(ModelPoolClient client, int callCount) {
        return IntStream.range(0, callCount)
                .mapToObj(index -> client.inferAsync(REQUEST))
                .toList();
    }

    private List<CompletableFuture<InferenceReply>> startCallsUntilFirstHolds(ModelPoolClient client, int heldCount)
            throws InterruptedException {
        first.holding = true;
        List<CompletableFuture<InferenceReply>> replies = new ArrayList<>();
        // With one call in transit at a time, the first gateway gets no more than the failover budget covers.
        waitUntil(() -> {
            if (replies.stream().filter(reply -> !reply.isDone()).count() <= first.heldCount.get()) {
                replies.add(client.inferAsync(REQUEST));
            }
            return first.heldCount.get() >= heldCount;
        });
        return replies;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callerMayReuseItsBuffersOnceTheMethodReturns(boolean blocking) throws InterruptedException {
        ByteBuffer contents = ByteBuffer.allocateDirect(20 << 20);
        int lastIndex = contents.capacity() - 1;
        List<Tensor> inputs = List.of(
                new Tensor("empty", DataType.UINT8, new long[] {0}, ByteBuffer.allocate(0)),
                new Tensor(
                        "large", DataType.UINT8, new long[] {contents.capacity()}, contents.put(lastIndex, (byte) 7)),
                Tensor.createBytes("small", new byte[] {1, 2}));
        InferenceRequest request = InferenceRequest.create("model", inputs, TIMEOUT);
        try (ModelPoolClient client = createBuilder(first).build()) {
            CompletableFuture<InferenceReply> reply =
                    blocking ? CompletableFuture.completedFuture(client.infer(request)) : client.inferAsync(request);
            contents.put(lastIndex, (byte) 0);
            List<Tensor> outputs = ((Result) reply.join()).outputs();
            assertThat(outputs).extracting(Tensor::getName).containsExactly("empty", "large", "small");
            assertThat(outputs.get(1).getData().get(lastIndex)).isEqualTo((byte) 7);
            assertThat(outputs.get(2).getData()).isEqualTo(inputs.get(2).getData());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 4 << 20, 40 << 20})
    void returnsOutputsAndSendsItsRemainingTime(int elementBytes) throws InterruptedException {
        byte[] element = new byte[elementBytes];
        new Random(1).nextBytes(element);
        InferenceRequest request = createRequest(element, TIMEOUT);
        try (ModelPoolClient client = createBuilder(first).build()) {
            Result result = (Result) client.infer(request);
            assertThat(result.digest()).isEqualTo(ScriptedGateway.DIGEST);
            assertThat(result.outputs().getFirst().getData())
                    .isEqualTo(request.inputs().getFirst().getData());
            assertThat(first.lastTimeoutNanos).isBetween(TIMEOUT.toNanos() / 2, TIMEOUT.toNanos());
        }
    }

    /** Sends ten calls, which must get results, and returns how many of them reached {@code gateway}. */
    private static int countArrivals(ModelPoolClient client, ScriptedGateway gateway) {
        gateway.arrivalNanos.clear();
        assertThat(startCalls(client, 10))
                .allSatisfy(reply -> assertThat(reply.join()).isInstanceOf(Result.class));
        return gateway.arrivalNanos.size();
    }

    @Test
    void avoidsAGatewayWhileItsResultsAreLate() throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            first.delayMillis = 200;
            AtomicInteger avoidedRoundCount = new AtomicInteger();
            // A gateway that is silent for a moment is avoided too, but not for so many rounds in succession.
            waitUntil(() -> {
                boolean avoided = countArrivals(client, first) == 0;
                return avoidedRoundCount.updateAndGet(count -> avoided ? count + 1 : 0) >= 100;
            });
            first.delayMillis = 0;
            waitUntil(() -> countArrivals(client, first) > 0);
        }
    }

    @Test
    void usesASlowGatewayIfThereIsNoOther() throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            first.delayMillis = 200;
            waitUntil(() -> countArrivals(client, first) == 0);
            second.close();
            assertThat(countArrivals(client, first)).isGreaterThanOrEqualTo(10);
        }
    }

    @ParameterizedTest
    @EnumSource(Reason.class)
    void mapsEveryReasonToItsOutcome(Reason reason) throws InterruptedException {
        Failure failure = new Failure(
                reason, reason + ": é + 100%", "manual review", reason.getOutcome() == Outcome.OVERLOAD ? 60_000 : 0);
        first.failure = failure;
        try (ModelPoolClient client = createBuilder(first).build()) {
            switch (reason.getOutcome()) {
                case OVERLOAD -> assertThat(client.infer(REQUEST)).isEqualTo(new Overload(failure));
                case FALLBACK -> assertThat(client.infer(REQUEST)).isEqualTo(new Fallback(failure));
                case INVALID ->
                    assertThatThrownBy(() -> client.infer(REQUEST))
                            .isInstanceOfSatisfying(
                                    InvalidRequestException.class,
                                    e -> assertThat(e.getFailure()).isEqualTo(failure));
            }
            assertThat(first.arrivalNanos).hasSize(1);
        }
    }

    @Test
    void warmUpReachesNoModelAndEndsIfTheGatewayPauses() {
        try (ModelPoolClient client = createBuilder(first).build()) {
            assertThat(client.warmUp(Duration.ofMinutes(2))).isTrue();
            assertThat(first.arrivalNanos).isEmpty();

            first.pause();
            assertThat(client.warmUp(Duration.ofMillis(50))).isFalse();
            first.resume();
            assertThat(client.inferAsync(REQUEST).join()).isInstanceOf(Result.class);
        }
    }

    @Test
    void ownTimerProducesTheFallbackWhenEveryGatewayIsPaused() throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            first.pause();
            second.pause();
            assertThat(client.infer(createRequest(new byte[1], Duration.ofMillis(200))))
                    .isInstanceOfSatisfying(
                            Fallback.class,
                            reply -> assertThat(reply.failure().reason()).isEqualTo(Reason.DEADLINE));
        }
    }

    @Test
    void failsOverFromAPausedGatewayAndReturnsToIt() throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            first.pause();
            assertThat(startCalls(client, 100))
                    .allMatch(reply -> reply.orTimeout(8, TimeUnit.SECONDS).join() instanceof Result);
            first.resume();
            second.close();
            assertThat(client.infer(REQUEST)).isInstanceOf(Result.class);
        }
    }

    @Test
    void failsOverFromADeadGatewayAndReconnects() throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            var replies = startCallsUntilFirstHolds(client, 20);
            first.close();
            assertThat(replies).allMatch(reply -> reply.join() instanceof Result);
            try (ScriptedGateway restarted = new ScriptedGateway(clock, first.address.port(), Security.LOOPBACK)) {
                waitUntil(
                        () -> client.inferAsync(REQUEST).join() instanceof Result && !restarted.arrivalNanos.isEmpty());
            }
        }
    }

    @Test
    void lostAttemptIsNeverReportedAsAnOverload() throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            second.failure = new Failure(Reason.QUOTA_EXCEEDED, "QUOTA_EXCEEDED", "manual-review", 60_000);
            var replies = startCallsUntilFirstHolds(client, 5);
            first.close();
            assertThat(replies.stream().map(CompletableFuture::join)).hasAtLeastOneElementOfType(Fallback.class);
        }
    }

    @Test
    void avoidsAGatewayDuringItsPushback() throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            first.failure = new Failure(Reason.POLICY_STALE, "POLICY_STALE", "", 60_000);
            for (int count = 0; count < 50; count++) {
                assertThat(client.infer(REQUEST)).isInstanceOf(Result.class);
            }
            // More than one only if a failover wins before the refusal arrives; 25 without the pushback.
            assertThat(first.arrivalNanos).hasSizeLessThan(10);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"QUOTA_EXCEEDED", "WORKER_LOST"})
    void avoidsAGatewayWhoseFailuresSayThatItIsDegraded(Reason reason) throws InterruptedException {
        try (ModelPoolClient client = connectToBoth()) {
            first.failure = new Failure(reason, reason.name(), "", 60_000, /* degraded= */ true);
            for (int count = 0; count < 50; count++) {
                assertThat(client.infer(REQUEST)).isInstanceOf(Result.class);
            }
            assertThat(first.arrivalNanos).hasSizeLessThan(10);
        }
    }

    @Test
    void retriesAnOverloadOnlyAfterItsPushbackAndWithinTheBudget() throws InterruptedException {
        first.failure = new Failure(Reason.QUOTA_EXCEEDED, "QUOTA_EXCEEDED", "", 50);
        try (ModelPoolClient client = createBuilder(first).build()) {
            assertThat(client.infer(REQUEST)).isInstanceOf(Overload.class);
            assertThat(first.arrivalNanos.get(1) - first.arrivalNanos.get(0)).isGreaterThan(50_000_000L);
            assertThat(startCalls(client, 1000)).allMatch(reply -> reply.join() instanceof Overload);
            assertThat(first.arrivalNanos.size()).isBetween(1004, 1001 + 10 + 100);

            first.arrivalNanos.clear();
            client.infer(InferenceRequest.create("another", REQUEST.inputs(), TIMEOUT));
            assertThat(first.arrivalNanos)
                    .as("attempts of a model with its own budget")
                    .hasSize(4);
        }
    }

    @Test
    void earlyRefusalsOfLargeRequestsLoseNoOtherAttempt() {
        first.failure = new Failure(Reason.QUOTA_EXCEEDED, "QUOTA_EXCEEDED", "", 60_000);
        InferenceRequest large = createRequest(new byte[256 << 10], TIMEOUT);
        try (ModelPoolClient client = createBuilder(first).build()) {
            for (int round = 0; round < 20; round++) {
                assertThat(IntStream.range(0, 30)
                                .mapToObj(index -> client.inferAsync(large))
                                .toList())
                        .allSatisfy(reply -> assertThat(reply.join()).isInstanceOf(Overload.class));
            }
        }
    }

    @Test
    void mediumRequestLeavesTheSmallOnesOnTheRoutingLoop() {
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        try (ScriptedGateway gateway = new ScriptedGateway(clock, 0, Security.LOOPBACK, /* ioLoopCount= */ 1);
                ModelPoolClient client = createBuilder(gateway).build()) {
            for (int index = 0; index < 100; index++) {
                assertThat(client.inferAsync(REQUEST).join()).isInstanceOf(Result.class);
            }
            assertThat(client.inferAsync(createRequest(new byte[40 << 10], TIMEOUT))
                            .join())
                    .isInstanceOf(Result.class);
            assertThat(client.inferAsync(REQUEST).join()).isInstanceOf(Result.class);

            gateway.ioLoops.getBulkLoops().getFirst().execute(resumed::join);
            try {
                assertThat(client.inferAsync(REQUEST).join()).isInstanceOf(Result.class);
            } finally {
                resumed.complete(null);
            }
        }
    }

    @Test
    void cancellationAndCloseEndTheCall() throws InterruptedException {
        first.holding = true;
        CompletableFuture<InferenceReply> pending;
        ModelPoolClient client = createBuilder(first).build();
        try (client) {
            CompletableFuture<InferenceReply> cancelled = client.inferAsync(REQUEST);
            pending = client.inferAsync(REQUEST);
            waitUntil(() -> first.arrivalNanos.size() == 2);
            cancelled.cancel(false);
            waitUntil(() -> first.cancelCount.get() == 1);
        }
        assertThat(pending).succeedsWithin(TIMEOUT).isInstanceOf(Fallback.class);
        assertThatThrownBy(() -> client.inferAsync(REQUEST)).hasMessageContaining("closed");
    }

    @Test
    void callbackMayCloseTheClientWhileAnotherThreadDoes() throws InterruptedException {
        first.holding = true;
        ModelPoolClient client =
                createBuilder(first).setCallbackExecutor(Runnable::run).build();
        var pending = client.inferAsync(REQUEST).whenComplete((_, _) -> client.close());
        waitUntil(() -> !first.arrivalNanos.isEmpty());
        assertThat(CompletableFuture.runAsync(client::close, Thread::startVirtualThread))
                .succeedsWithin(TIMEOUT);
        assertThat(pending).succeedsWithin(TIMEOUT).isInstanceOf(Fallback.class);
    }

    @Test
    void namesAnUnreachableGatewayInAnOverload() throws InterruptedException {
        first.close();
        try (ModelPoolClient client = createBuilder(first).build()) {
            assertThat(((Overload) client.infer(REQUEST)).failure().message())
                    .contains(first.address.toString(), "refused");
        }
    }

    @Test
    void usesTlsAndChecksTheCertificate(@TempDir Path directory) throws InterruptedException {
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        authority.issueCertificate(
                NodeRole.GATEWAY, List.of("127.0.0.1"), Duration.ofDays(1), directory.resolve("gateway"));
        Path otherAuthority = new CertificateAuthority(directory.resolve("other")).getCertificateFile();
        try (ScriptedGateway gateway =
                        new ScriptedGateway(clock, 0, new Security(directory.resolve("gateway"), false));
                ModelPoolClient trusting = createBuilder(gateway)
                        .useTls(authority.getCertificateFile())
                        .build();
                ModelPoolClient distrusting =
                        createBuilder(gateway).useTls(otherAuthority).build()) {
            assertThat(trusting.infer(createRequest(new byte[1 << 20], TIMEOUT)))
                    .isInstanceOf(Result.class);
            assertThat(((Overload) distrusting.infer(REQUEST)).failure().message())
                    .containsIgnoringCase("cert");
            assertThat(gateway.arrivalNanos).hasSize(1);
        }
    }

    /** Direct memory may be confined to the caller's thread. Netty bypasses that check under the tests' JVM options. */
    @Test
    void copiesADirectTensorOnTheCallersThread() throws Exception {
        ByteBuffer contents = ByteBuffer.allocateDirect(1 << 20);
        Tensor input = new Tensor("input", DataType.UINT8, new long[] {contents.capacity()}, contents);
        try (ModelPoolClient client = createBuilder(first).build()) {
            first.pause();
            FutureTask<InferenceReply> reply =
                    new FutureTask<>(() -> client.infer(InferenceRequest.create("model", List.of(input), TIMEOUT)));
            Thread caller = Thread.ofPlatform().start(reply);
            waitUntil(() -> caller.getState() == Thread.State.WAITING);
            contents.put(contents.capacity() - 1, (byte) 1);
            first.resume();
            assertThat(((Result) reply.get()).outputs().getFirst().getData().get(contents.capacity() - 1))
                    .isZero();
        }
    }

    @Test
    void failureWithALongMessageKeepsItsReason() {
        first.failure = Failure.createInvalid(Reason.BAD_REQUEST, "€".repeat(1000));
        try (ModelPoolClient client = createBuilder(first).build()) {
            assertThatThrownBy(() -> client.infer(REQUEST))
                    .isInstanceOf(InvalidRequestException.class)
                    .hasMessageEndingWith("€");
        }
    }
}
