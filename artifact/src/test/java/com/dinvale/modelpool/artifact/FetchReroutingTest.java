package com.dinvale.modelpool.artifact;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.artifact.TransferFleet.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** At the slow rate, a fetch would outlast the timeout. */
@Timeout(60)
class FetchReroutingTest {
    private static final int SIZE = 8 << 20;
    private static final long SLOW_BYTES_PER_SECOND = 10_000;

    private ThrottledRelay relay;
    private TransferFleet fleet;
    private ApprovedArtifact artifact;

    @BeforeEach
    void startFleet(@TempDir Path directory) throws IOException {
        relay = new ThrottledRelay();
        fleet = new TransferFleet(directory, 0);
        artifact = fleet.pushArtifact(SIZE, 1);
    }

    @AfterEach
    void closeFleet() throws IOException {
        fleet.close();
        relay.close();
    }

    /** Adds a worker that reaches the store only through the relay. */
    private Worker addWorkerBehindRelay(String zone, TransferScheme scheme, long bytesPerSecond) {
        StoreLocation direct = fleet.location;
        relay.setTargetPort(direct.urls().getFirst().getPort());
        relay.setRate(bytesPerSecond);
        fleet.location = StoreLocation.parseLocation("http://127.0.0.1:" + relay.getPort());
        Worker worker = fleet.addWorkerInZone(zone, scheme);
        fleet.location = direct;
        return worker;
    }

    private void assertWorkersLoad(TransferScheme scheme, int workerCount) {
        List<ArtifactLease> leases = IntStream.range(0, workerCount)
                .mapToObj(_ -> fleet.addWorker(scheme, 0).acquire(artifact, Priority.STANDARD))
                .toList();
        leases.forEach(this::assertIntact);
    }

    private void assertIntact(ArtifactLease lease) {
        TransferFleet.waitUntil(() -> lease.getFile().isDone());
        assertThat(lease.getFile().join()).hasSameBinaryContentAs(fleet.directory.resolve("input-1"));
    }

    /** A rate of 0 stands for a link that loses large packets: the worker sends heartbeats, and receives nothing. */
    @ParameterizedTest
    @CsvSource({"CHAIN,10000", "SWARM,10000", "CHAIN,0", "SWARM,0"})
    void slowReaderOfTheStoreHoldsUpNoOtherWorker(TransferScheme scheme, long bytesPerSecond) {
        addWorkerBehindRelay("", scheme, bytesPerSecond).acquire(artifact, Priority.STANDARD);
        TransferFleet.waitUntil(() -> relay.countConnections() > 0);

        assertWorkersLoad(scheme, 4);

        assertThat(fleet.sumCounters("received.bytes", "source", "store")).isLessThan(2.5 * SIZE);
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void slowSeedIsReplaced(TransferScheme scheme) {
        Worker seed = fleet.addWorker(scheme, 0);
        seed.load(artifact);
        relay.setTargetPort(seed.getPort());
        relay.setRate(SLOW_BYTES_PER_SECOND);
        seed.advertisePort(relay.getPort());
        fleet.waitForHolders(artifact, 1);

        assertWorkersLoad(scheme, 2);

        assertThat(relay.getReplyBytes()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void zoneWithASlowPathToTheStoreFetchesFromAnotherZone(TransferScheme scheme) {
        fleet.addWorkerInZone("a", scheme).load(artifact);
        fleet.waitForHolders(artifact, 1);

        assertIntact(addWorkerBehindRelay("b", scheme, SLOW_BYTES_PER_SECOND).acquire(artifact, Priority.STANDARD));

        assertThat(relay.getReplyBytes()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void zoneThatCannotReachTheStoreFetchesFromAnotherZone(TransferScheme scheme) {
        fleet.addWorkerInZone("a", scheme).load(artifact);
        fleet.waitForHolders(artifact, 1);
        fleet.stopStore();

        IntStream.range(0, 3)
                .mapToObj(_ -> fleet.addWorkerInZone("b", scheme).acquire(artifact, Priority.STANDARD))
                .toList()
                .forEach(this::assertIntact);
    }

    @Test
    void smallArtifactsShareAConnectionToTheStore() throws IOException {
        Worker worker = addWorkerBehindRelay("", TransferScheme.STORE, ThrottledRelay.UNLIMITED);

        for (int seed = 2; seed < 22; seed++) {
            worker.load(fleet.pushArtifact(100_000, seed));
        }

        // A stall of a second makes the worker open another.
        assertThat(relay.countConnections()).isBetween(1, 10);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void lostIdleConnectionIsReplacedWithoutAFailure(boolean silent) throws IOException {
        Worker worker = addWorkerBehindRelay("", TransferScheme.STORE, ThrottledRelay.UNLIMITED);
        worker.load(fleet.pushArtifact(SIZE, 2));
        if (silent) {
            relay.silenceConnections();
        } else {
            fleet.stopStore();
            fleet.startStore();
        }

        assertIntact(worker.acquire(artifact, Priority.STANDARD));

        assertThat(fleet.sumCounters("source.failures")).isZero();
    }

    /** Ten workers have two readers of the store. */
    @Test
    void stripeOfASlowReaderIsReadByAnother() {
        addWorkerBehindRelay("", TransferScheme.SWARM, SLOW_BYTES_PER_SECOND).acquire(artifact, Priority.STANDARD);
        TransferFleet.waitUntil(() -> relay.countConnections() > 0);

        assertWorkersLoad(TransferScheme.SWARM, 9);
    }

    @Test
    void slowSeedIsReplacedWithoutALeader() {
        Worker seed = fleet.addWorker(TransferScheme.CHAIN, 0);
        seed.load(artifact);
        relay.setTargetPort(seed.getPort());
        relay.setRate(SLOW_BYTES_PER_SECOND);
        seed.advertisePort(relay.getPort());
        fleet.waitForHolders(artifact, 1);
        ArtifactLease lease = fleet.addWorker(TransferScheme.CHAIN, 0).acquire(artifact, Priority.STANDARD);
        TransferFleet.waitUntil(() -> relay.getReplyBytes() > 0);

        fleet.stopLeader();

        assertIntact(lease);
    }
}
