package com.dinvale.modelpool.system;

import static com.dinvale.modelpool.system.RegisterHistory.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.system.RegisterHistory.Operation;
import com.dinvale.modelpool.system.RegisterHistory.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent reads, writes and conditional writes of the pool, sent to all controllers while they fail. */
class AdminLinearizabilityTest {
    private static final int ROUND_COUNT = Integer.getInteger("modelpool.rounds", 1);

    @TempDir
    Path directory;

    private final Queue<Operation> history = new ConcurrentLinkedQueue<>();
    private final AtomicLong values = new AtomicLong();
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private volatile boolean stopped;

    private interface Faults {
        void injectFaults(ControllerFixture fixture) throws IOException;
    }

    @Test
    void fiveControllersUnderKillsPausesAndLostDisks() throws IOException {
        checkHistory(ClusterSpec.createSmall(1, 1, 5), fixture -> {
            String leader = fixture.findLeader();
            List<String> pair = List.of(leader, fixture.getOtherIds(leader).getFirst());
            fixture.saveDisk(leader, directory.resolve("old"));
            pair.forEach(fixture.cluster::pauseNode);
            waitForWrites();
            pair.forEach(fixture.cluster.getProcesses()::resumeNode);
            waitForWrites();

            fixture.killNodes(fixture.getIds());
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory(leader));
            fixture.getIds().forEach(id -> fixture.cluster.getProcesses().startNode(id, id.equals(pair.getLast())));
            fixture.getIds().forEach(fixture.cluster.getCluster()::waitUntilReady);
            waitForWrites();

            String nextLeader = fixture.findLeader();
            fixture.killNodes(List.of(nextLeader));
            fixture.cluster.restartNode(nextLeader, true);
        });
    }

    @Test
    void threeControllersUnderPartitions() throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "network namespaces need root");
        checkHistory(ClusterSpec.createSmall(1, 1, 3).withNetwork(true, false), fixture -> {
            for (int count = 0; count < 2; count++) {
                String leader = fixture.findLeader();
                fixture.cluster.getCluster().setPartitioned(List.of(leader), true);
                waitForWrites();
                fixture.cluster.getCluster().setPartitioned(List.of(leader), false);
                long revision = fixture.readPool(fixture.getOtherIds(leader).getFirst())
                        .path("revision")
                        .asLong();
                TestCluster.waitUntil(
                        leader + " to catch up",
                        () -> fixture.describeMember(leader).path("revision").asLong() >= revision);
            }
        });
    }

    private void checkHistory(ClusterSpec spec, Faults faults) throws IOException {
        try (ControllerFixture fixture = new ControllerFixture(directory.resolve("cluster"), spec)) {
            history.add(
                    new Operation(Outcome.WRITTEN, System.nanoTime(), Long.MAX_VALUE, 0, fixture.writeValue(0), NONE));
            List<CompletableFuture<Void>> clients = IntStream.range(0, 2 * spec.controllers())
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> runClient(fixture, fixture.getIds().get(index / 2), new Random(index)),
                            Thread::startVirtualThread))
                    .toList();
            try {
                for (int round = 0; round < ROUND_COUNT; round++) {
                    waitForWrites();
                    faults.injectFaults(fixture);
                }
                waitForWrites();
            } finally {
                stopped = true;
            }
            clients.forEach(CompletableFuture::join);
        }
        assertThat(history).extracting(Operation::outcome).contains(Outcome.READ, Outcome.WRITTEN, Outcome.REFUSED);
        assertThat(RegisterHistory.findViolations(List.copyOf(history))).isEmpty();
        System.out.println(history.size() + " operations, of which " + acknowledgedCount + " acknowledged writes");
    }

    private void waitForWrites() {
        long expectedCount = acknowledgedCount.get() + 30;
        TestCluster.waitUntil("further acknowledged writes", () -> acknowledgedCount.get() >= expectedCount);
    }

    private void runClient(ControllerFixture fixture, String id, Random random) {
        long knownRevision = NONE;
        while (!stopped) {
            LockSupport.parkNanos(random.nextLong(40_000_000));
            boolean read = random.nextBoolean();
            long value = values.incrementAndGet();
            long expectedRevision = !read && random.nextBoolean() ? knownRevision : NONE;
            long startNanos = System.nanoTime();
            AdminReply reply;
            try {
                reply = fixture.getClient(id)
                        .sendRequest(
                                read ? "GET" : "PUT",
                                "/v1/pool",
                                read ? null : ControllerFixture.formatPool(value),
                                expectedRevision == NONE
                                        ? Map.of()
                                        : Map.of("If-Match", Long.toString(expectedRevision)),
                                Duration.ofSeconds(15));
            } catch (OperationFailedException e) {
                reply = new AdminReply(503, "");
            }
            long endNanos = System.nanoTime();
            assertThat(reply.status()).as(reply.body()).isIn(200, 412, 503);
            if (reply.status() == 200) {
                knownRevision = reply.parseJson().path("revision").asLong();
                acknowledgedCount.addAndGet(read ? 0 : 1);
                history.add(new Operation(
                        read ? Outcome.READ : Outcome.WRITTEN,
                        startNanos,
                        endNanos,
                        read ? ControllerFixture.parseValue(reply.parseJson()) : value,
                        knownRevision,
                        expectedRevision));
            } else if (!read) {
                history.add(new Operation(
                        reply.status() == 412 ? Outcome.REFUSED : Outcome.UNKNOWN,
                        startNanos,
                        endNanos,
                        value,
                        NONE,
                        expectedRevision));
            }
        }
    }

    @Test
    void checkerFindsEachKindOfViolation() {
        Operation first = new Operation(Outcome.WRITTEN, 0, 1, 10, 1, NONE);
        Operation second = new Operation(Outcome.WRITTEN, 2, 5, 20, 2, 1);
        assertThat(RegisterHistory.findViolations(
                        List.of(first, second, new Operation(Outcome.READ, 3, 4, 10, 1, NONE))))
                .isEmpty();
        Map.of(
                        new Operation(Outcome.READ, 6, 7, 10, 1, NONE), "is older than",
                        new Operation(Outcome.WRITTEN, 6, 7, 30, 2, NONE), "do not correspond",
                        new Operation(Outcome.READ, 6, 7, 40, 3, NONE), "no write explains",
                        new Operation(Outcome.WRITTEN, 6, 7, 30, 3, 1), "If-Match was ignored",
                        new Operation(Outcome.REFUSED, 6, 7, 30, NONE, 2), "no newer write explains")
                .forEach((operation, expected) -> assertThat(
                                RegisterHistory.findViolations(List.of(first, second, operation)))
                        .singleElement()
                        .asString()
                        .contains(expected));
    }
}
