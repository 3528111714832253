package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.launcher.ClusterNode;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Clients that use the pool as a counter, which they increment with conditional writes at random controllers, and that
 * check every reply as it arrives. The counter also selects the only approved digest, so that increments revoke digests.
 */
final class CounterClients implements AutoCloseable {
    private static final int INCREMENTS_PER_DIGEST = 200;
    /** Makes the log entries large enough for segments to close and be purged. */
    private static final int COUNTER_MODEL_COUNT = 30;

    private final ControllerFixture fixture;
    private final List<String> digests;
    private final List<CompletableFuture<Void>> clients;
    private final AtomicLong attemptedValue = new AtomicLong();
    private final AtomicLong acknowledgedValue = new AtomicLong();
    private final AtomicLong observedRevision = new AtomicLong();
    private final Set<Long> acknowledgedValues = ConcurrentHashMap.newKeySet();
    private final NavigableMap<Long, Long> valuesByRevision = new TreeMap<>();
    private final Set<String> revokedTokenNames = ConcurrentHashMap.newKeySet();
    private final AtomicLong readCount = new AtomicLong();
    private final AtomicLong resultCount = new AtomicLong();
    private volatile boolean stopped;

    CounterClients(ControllerFixture fixture, long seed) {
        this.fixture = fixture;
        digests = IntStream.range(0, 4)
                .mapToObj(index -> fixture.cluster.pushModel("version-" + index, 1, 0))
                .toList();
        ControllerFixture.retryRequest(
                () -> fixture.cluster.getAdminClient().sendRequest("PUT", "/v1/pool", formatPool(0)));
        Random seeds = new Random(seed);
        clients = Stream.<Consumer<Random>>of(
                        this::incrementCounter,
                        this::incrementCounter,
                        this::readCounter,
                        this::revokeToken,
                        this::checkInference)
                .map(step -> startClient(step, new Random(seeds.nextLong())))
                .toList();
    }

    private CompletableFuture<Void> startClient(Consumer<Random> step, Random random) {
        return CompletableFuture.runAsync(
                () -> {
                    while (!stopped) {
                        step.accept(random);
                        LockSupport.parkNanos(random.nextLong(20_000_000));
                    }
                },
                Thread::startVirtualThread);
    }

    /** Throws the first violation that a client has found. */
    void checkClients() {
        for (CompletableFuture<Void> client : clients) {
            if (client.isCompletedExceptionally()) {
                throw new AssertionError("a client has found a violation", client.exceptionNow());
            }
        }
    }

    void waitForWrites(int writeCount) {
        for (int count = 0; count < writeCount; count++) {
            int expectedCount = acknowledgedValues.size() + 1;
            TestCluster.waitUntil("an acknowledged write", () -> {
                checkClients();
                return acknowledgedValues.size() >= expectedCount;
            });
            count += acknowledgedValues.size() - expectedCount;
        }
    }

    void waitForResult() {
        long previousCount = resultCount.get();
        TestCluster.waitUntil("a result", () -> {
            checkClients();
            return resultCount.get() > previousCount;
        });
    }

    private String selectDigest(long value) {
        return digests.get((int) (value / INCREMENTS_PER_DIGEST % digests.size()));
    }

    private String formatPool(long value) {
        String model =
                "{\"name\": \"%s\", \"approved_digests\": [%s], \"quota\": {\"rate\": %d}, \"fallback\": \"%s\"}";
        return IntStream.range(0, COUNTER_MODEL_COUNT)
                .mapToObj(index -> model.formatted("counter-" + index, "", value, "x".repeat(200)))
                .collect(Collectors.joining(
                        ",",
                        "{\"models\": [",
                        "," + model.formatted("triage", '"' + selectDigest(value) + '"', 1000, "review") + "]}"));
    }

    /** Returns status 503 if there is no reply. */
    private AdminReply sendRequest(
            Random random, String method, String path, String body, Map<String, String> headers) {
        List<String> ids = fixture.getIds().stream().filter(fixture::isRunning).toList();
        try {
            return ids.isEmpty()
                    ? new AdminReply(503, "")
                    : fixture.getClient(ids.get(random.nextInt(ids.size())))
                            .sendRequest(
                                    method, path, body, headers, Duration.ofSeconds(path.equals("/v1/pool") ? 2 : 10));
        } catch (OperationFailedException e) {
            return new AdminReply(503, "");
        }
    }

    private Optional<JsonNode> readCounter(Random random) {
        long minimumRevision = observedRevision.get();
        long minimumValue = acknowledgedValue.get();
        AdminReply reply = sendRequest(random, "GET", "/v1/pool", null, Map.of());
        if (reply.status() == 503) {
            return Optional.empty();
        }
        JsonNode pool = reply.requireSuccess();
        assertThat(pool.path("revision").asLong()).as("revision of a read").isGreaterThanOrEqualTo(minimumRevision);
        assertThat(ControllerFixture.parseValue(pool))
                .as("value of a read")
                .isBetween(minimumValue, attemptedValue.get());
        recordValue(pool.path("revision").asLong(), ControllerFixture.parseValue(pool));
        readCount.incrementAndGet();
        return Optional.of(pool);
    }

    private void incrementCounter(Random random) {
        readCounter(random).ifPresent(pool -> {
            long revision = pool.path("revision").asLong();
            long value = ControllerFixture.parseValue(pool) + 1;
            attemptedValue.accumulateAndGet(value, Math::max);
            long minimumRevision = observedRevision.get();
            AdminReply reply = sendRequest(
                    random,
                    "PUT",
                    "/v1/pool?reapprove",
                    formatPool(value),
                    Map.of("If-Match", Long.toString(revision)));
            assertThat(reply.status()).as(reply.body()).isIn(200, 412, 503);
            if (reply.status() == 200) {
                assertThat(reply.parseJson().path("revision").asLong())
                        .as("revision of a write")
                        .isEqualTo(revision + 1)
                        .isGreaterThan(minimumRevision);
                assertThat(acknowledgedValues.add(value))
                        .as("first acknowledgement of %d", value)
                        .isTrue();
                recordValue(revision + 1, value);
                acknowledgedValue.accumulateAndGet(value, Math::max);
            }
        });
    }

    /** A forced epoch may drop a write that was read but never acknowledged, so values are ordered within an epoch. */
    private synchronized void recordValue(long revision, long value) {
        long epochStart = revision >> ReplicatedState.EPOCH_SHIFT << ReplicatedState.EPOCH_SHIFT;
        NavigableMap<Long, Long> epoch =
                valuesByRevision.subMap(epochStart, true, epochStart + (1L << ReplicatedState.EPOCH_SHIFT), false);
        assertThat(value)
                .as("value at revision %d", revision)
                .isBetween(
                        Optional.ofNullable(epoch.floorEntry(revision))
                                .map(Map.Entry::getValue)
                                .orElse(0L),
                        Optional.ofNullable(epoch.ceilingEntry(revision))
                                .map(Map.Entry::getValue)
                                .orElse(Long.MAX_VALUE));
        epoch.put(revision, value);
        observedRevision.accumulateAndGet(revision, Math::max);
    }

    /** Creates a token, revokes it, and checks that no revoked one has returned. */
    private void revokeToken(Random random) {
        String name = "token-" + Long.toHexString(random.nextLong());
        if (sendRequest(random, "POST", "/v1/tokens", "{\"name\": \"" + name + "\", \"role\": \"view\"}", Map.of())
                        .status()
                != 200) {
            return;
        }
        LockSupport.parkNanos(random.nextLong(4_000_000_000L));
        while (!stopped && !revokedTokenNames.contains(name)) {
            int status = sendRequest(random, "DELETE", "/v1/tokens/" + name, null, Map.of())
                    .status();
            assertThat(status).isIn(200, 404, 503);
            if (status != 503) {
                revokedTokenNames.add(name);
            }
            LockSupport.parkNanos(20_000_000);
        }
        AdminReply reply = sendRequest(random, "GET", "/v1/tokens", null, Map.of());
        if (reply.status() != 503) {
            assertThat(reply.requireSuccess().findValuesAsString("name"))
                    .as("tokens")
                    .noneMatch(revokedTokenNames::contains);
        }
    }

    private void checkInference(Random random) {
        List<ClusterNode> gateways = fixture.cluster.getNodes(NodeRole.GATEWAY);
        long firstValue = acknowledgedValue.get();
        HttpResponse<String> reply;
        try {
            reply = fixture.cluster.sendInference(
                    gateways.get(random.nextInt(gateways.size())).id(), "triage", "x");
        } catch (UncheckedIOException e) {
            return;
        }
        if (reply.statusCode() == 200) {
            assertThat(LongStream.rangeClosed(firstValue, attemptedValue.get())
                            .mapToObj(this::selectDigest)
                            .distinct())
                    .as("digests that were approved during %s", reply.body())
                    .anyMatch(digest -> reply.body().contains(fixture.cluster.computeExpectedOutput(digest, "x")));
            resultCount.incrementAndGet();
        }
    }

    String describeCounts() {
        return "%d acknowledged writes, %d reads, %d revoked digests, %d revoked tokens, %d results"
                .formatted(
                        acknowledgedValues.size(),
                        readCount.get(),
                        acknowledgedValue.get() / INCREMENTS_PER_DIGEST,
                        revokedTokenNames.size(),
                        resultCount.get());
    }

    @Override
    public void close() {
        stopped = true;
        clients.forEach(client -> client.exceptionally(_ -> null).join());
        checkClients();
    }
}
