package com.dinvale.modelpool.artifact;

import static org.assertj.core.api.Assertions.*;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.TransferFleet.Worker;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.artifact.store.StoreNode;
import com.dinvale.modelpool.artifact.store.StoreSettings;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.Security;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.*;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.*;

@Timeout(120)
class PeerTransferTest {
    private static final int SIZE = (2 << 20) + 1;
    private TransferFleet fleet;
    private ApprovedArtifact artifact;

    @BeforeEach
    void startFleet(@TempDir Path directory) throws IOException {
        fleet = new TransferFleet(directory, 0);
        artifact = fleet.pushArtifact(SIZE, 1);
    }

    @AfterEach
    void closeFleet() {
        fleet.close();
    }

    private List<ArtifactLease> startFetches(TransferScheme scheme, int workerCount, long bytesPerSecond) {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> fleet.addWorker(scheme, bytesPerSecond))
                .toList()
                .stream()
                .map(worker -> worker.acquire(artifact, Priority.BULK))
                .toList();
    }

    private void assertIntact(List<ArtifactLease> leases) {
        leases.forEach(
                lease -> assertThat(lease.getFile().join()).hasSameBinaryContentAs(fleet.directory.resolve("input-1")));
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void storeSendsAtMostTwoCopies(TransferScheme scheme) {
        assertIntact(startFetches(scheme, 10, SIZE));
        assertThat(fleet.sumCounters("received.bytes", "source", "store")).isBetween(1.0 * SIZE, 2.0 * SIZE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void protectedWorkersUploadNothingUnlessLeavesAreDisabled(boolean leavesEnabled) {
        assertIntact(startFetches(TransferScheme.SWARM, 4, 0));
        fleet.waitForHolders(artifact, 4);
        fleet.stopStore();
        TransferSettings settings = new TransferSettings(
                fleet.location, 0, SIZE, TransferScheme.SWARM, Long.MAX_VALUE, true, true, leavesEnabled);
        List<Worker> protectedWorkers = IntStream.range(0, 4)
                .mapToObj(index -> fleet.addWorker("protected-" + index, settings, Security.LOOPBACK))
                .toList();
        protectedWorkers.forEach(Worker::setProtected);
        // A new leader learns which workers are protected.
        fleet.stopLeader();
        fleet.startLeader();
        fleet.waitForHolders(artifact, 4);

        assertIntact(protectedWorkers.stream()
                .map(worker -> worker.acquire(artifact, Priority.BULK))
                .toList());
        assertThat(protectedWorkers.stream().allMatch(worker -> worker.readCounter("sent.bytes") == 0))
                .isEqualTo(leavesEnabled);
    }

    @Test
    void swarmCompletesWhenAMemberBecomesProtectedAndAnotherStops() {
        List<ArtifactLease> leases = startFetches(TransferScheme.SWARM, 8, SIZE);
        TransferFleet.waitUntil(() -> fleet.workers.get(7).readCounter("received.bytes") > SIZE / 8.0);
        fleet.workers.get(2).setProtected();
        fleet.workers.get(7).stop();
        assertIntact(leases.subList(0, 7));
    }

    @Test
    void forwardsChunksBeforeTheFileIsComplete() {
        List<ArtifactLease> leases = startFetches(TransferScheme.CHAIN, 3, SIZE / 16);
        // The workers reach the tracker in any order, so any of them may be the one that reads the store.
        TransferFleet.waitUntil(() -> fleet.workers.stream()
                        .filter(worker -> worker.readCounter("received.bytes", "source", "peer") > 0)
                        .count()
                >= 2);
        assertThat(leases).noneMatch(lease -> lease.getFile().isDone());
    }

    @ParameterizedTest
    @CsvSource({"CHAIN,die", "CHAIN,pause", "SWARM,die", "SWARM,pause"})
    void survivesTheLossOfTheFirstAndAMiddlePeer(TransferScheme scheme, String fault) {
        List<ArtifactLease> leases = startFetches(scheme, 6, SIZE);
        TransferFleet.waitUntil(() -> fleet.workers.get(5).readCounter("received.bytes") > SIZE / 8.0);
        Stream.of(0, 3).map(fleet.workers::get).forEach(fault.equals("die") ? Worker::stop : Worker::pause);
        assertIntact(Stream.of(1, 2, 4, 5).map(leases::get).toList());
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void corruptPeerCostsARefetchAndStopsServing(TransferScheme scheme) {
        Worker seed = fleet.addWorker(scheme, 0);
        Path file = seed.load(artifact).getFile().join();
        fleet.waitForHolders(artifact, 1);
        TransferFleet.corruptFile(file, SIZE / 3);

        assertIntact(startFetches(scheme, 3, 0));
        assertThat(fleet.sumCounters("corrupt.chunks")).isPositive();
        TransferFleet.waitUntil(() -> seed.readCounter("corrupt.files") > 0);
        assertThat(file).exists();
        assertIntact(List.of(seed.load(artifact)));
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void loadsFromPeersWhileTheStoreIsDown(TransferScheme scheme) {
        assertIntact(startFetches(scheme, 1, 0));
        fleet.waitForHolders(artifact, 1);
        fleet.stopStore();
        assertIntact(startFetches(scheme, 4, 0));
    }

    @Test
    void loadsWithoutALeaderAndAcrossAChangeOfLeader() {
        List<ArtifactLease> leases = startFetches(TransferScheme.CHAIN, 4, SIZE);
        TransferFleet.waitUntil(() -> fleet.workers.get(3).readCounter("received.bytes") > 0);
        fleet.stopLeader();
        fleet.workers.get(1).stop();
        assertIntact(startFetches(TransferScheme.CHAIN, 1, 0));
        fleet.startLeader();
        assertIntact(Stream.of(0, 2, 3).map(leases::get).toList());
        fleet.waitForHolders(artifact, 4);
    }

    @Test
    void resumesAfterTheStoreRestarts() {
        List<ArtifactLease> leases = startFetches(TransferScheme.CHAIN, 2, SIZE);
        TransferFleet.waitUntil(() -> fleet.sumCounters("received.bytes") > SIZE / 4.0);
        fleet.stopStore();
        fleet.startStore();
        assertIntact(leases);
    }

    @ParameterizedTest
    @EnumSource(names = {"STORE", "CHAIN", "SWARM"})
    void corruptArtifactInTheStoreFailsEveryFetch(TransferScheme scheme) {
        TransferFleet.corruptFile(fleet.getStoredFile(artifact), SIZE);
        for (ArtifactLease lease : startFetches(scheme, 4, 0)) {
            assertThatThrownBy(lease.getFile()::join)
                    .hasMessageContaining("the store failed: its copy is corrupt: chunk 0");
        }
    }

    @Test
    void selfConsistentForgeryInTheStoreIsRefused() throws IOException {
        Path other = fleet.getStoredFile(fleet.pushArtifact(SIZE, 2));
        for (String suffix : List.of("", ".manifest")) {
            Files.copy(
                    Path.of(other + suffix),
                    Path.of(fleet.getStoredFile(artifact) + suffix),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        assertThatThrownBy(() -> fleet.addWorker(TransferScheme.STORE, 0).load(artifact))
                .hasMessageContaining("does not match the approved manifest hash");
    }

    @Test
    void criticalFetchOvertakesABulkOneOnTheSameLink() throws IOException {
        ApprovedArtifact critical = fleet.pushArtifact(SIZE, 2);
        Worker worker = fleet.addWorker(TransferScheme.CHAIN, SIZE / 2);
        CompletableFuture<Boolean> bulkWasDone = fleet.loop.callAndWait(() -> {
            CompletableFuture<Path> bulk =
                    worker.acquire(artifact, Priority.BULK).getFile();
            return worker.acquire(critical, Priority.CRITICAL).getFile().thenApply(file -> bulk.isDone());
        });
        assertThat(bulkWasDone.join()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void neverExceedsTheCapInEitherDirection(boolean upload) {
        fleet.addWorker(TransferScheme.CHAIN, upload ? 4 * SIZE : 0).load(artifact);
        fleet.waitForHolders(artifact, 1);
        fleet.stopStore();
        Worker worker = fleet.addWorker(TransferScheme.CHAIN, upload ? 0 : 4 * SIZE);
        long startNanos = System.nanoTime();
        worker.load(artifact);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(220));
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void loadThatJoinsAPrefetchLeavesItsSlowSource(TransferScheme scheme) {
        Worker slow = fleet.addWorker(scheme, SIZE / 200);
        slow.prefetch(artifact);
        Worker worker = fleet.addWorker(scheme, 0);
        TransferFleet.waitUntil(() -> Files.exists(slow.getCachedFile(artifact, ".partial")));
        worker.prefetch(artifact);
        TransferFleet.waitUntil(() -> Files.exists(worker.getCachedFile(artifact, ".partial")));
        assertIntact(List.of(worker.load(artifact)));
        assertThat(slow.readCounter("fetches")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fullyReservedSeedServesWhenTheStoreIsDownOrCorrupt(boolean down) {
        Worker seed = fleet.addWorker(TransferScheme.SWARM, 0);
        seed.load(artifact);
        seed.setProtected();
        seed.setSpareCpus(0);
        fleet.waitForHolders(artifact, 1);
        if (down) {
            fleet.stopStore();
        } else {
            TransferFleet.corruptFile(fleet.getStoredFile(artifact), 1 << 16);
        }
        assertIntact(startFetches(TransferScheme.SWARM, 2, 0));
    }

    @Test
    void readerThatStopsHasAtMostOneWindowWaitingInTheKernel() throws Exception {
        String digest = fleet.pushArtifact(16 << 20, 2).getDigest();
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                fleet.location.urls().getFirst().getPort())) {
            socket.getOutputStream()
                    .write(("GET /v1/artifacts/" + digest + " HTTP/1.1\r\nHost: store\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            // Reading first lets the kernel grow a buffer that has no limit.
            socket.getInputStream().skipNBytes(4 << 20);
            TransferFleet.waitUntil(() -> readPeerSendQueueBytes(socket) > SendWindow.WINDOW_BYTES / 4);
            Thread.sleep(200);
            assertThat(readPeerSendQueueBytes(socket)).isLessThan(2L * SendWindow.WINDOW_BYTES);
        }
    }

    private static long readPeerSendQueueBytes(Socket socket) {
        Pattern row = Pattern.compile(":%04X \\w+:%04X 01 (\\w+):".formatted(socket.getPort(), socket.getLocalPort()));
        return Stream.of("tcp", "tcp6")
                .map(name -> new File("/proc/net/" + name))
                .filter(File::exists)
                .flatMap(table -> row.matcher(Assertions.contentOf(table)).results())
                .mapToLong(match -> Long.parseLong(match.group(1), 16))
                // The kernel repeats rows while other sockets are opened.
                .max()
                .orElse(0);
    }

    @Test
    void malformedConnectionIsClosedAndHarmsNoOther() throws IOException {
        Worker seed = fleet.addWorker(TransferScheme.CHAIN, 0);
        seed.load(artifact);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), seed.getPort())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        fleet.stopStore();
        assertIntact(startFetches(TransferScheme.CHAIN, 1, 0));
    }

    @Test
    void transfersLargeChunksUnderMutualTls() throws IOException {
        CertificateAuthority authority = new CertificateAuthority(fleet.directory.resolve("tls"));
        Map<NodeRole, Security> security = new EnumMap<>(NodeRole.class);
        for (NodeRole role : List.of(NodeRole.STORE, NodeRole.WORKER, NodeRole.MONITOR)) {
            Path directory = fleet.directory.resolve("tls-" + role);
            authority.issueCertificate(role, List.of("127.0.0.1"), Duration.ofDays(1), directory);
            security.put(role, new Security(directory, false));
        }
        StoreNode store = new StoreNode(
                fleet.createNode("tls-store", 0, security.get(NodeRole.STORE)),
                StoreSettings.createSingle(fleet.directory.resolve("token"), 0));
        fleet.location = StoreLocation.parseLocation("https://127.0.0.1:" + store.getPort());
        try (ArtifactStore admin = ArtifactStores.openAsClient(
                        fleet.location, authority.getCertificateFile(), TransferFleet.TOKEN);
                ArtifactStore anonymous =
                        ArtifactStores.openAsClient(fleet.location, authority.getCertificateFile(), null);
                ArtifactStore monitor = ArtifactStores.open(fleet.location, security.get(NodeRole.MONITOR), null);
                ArtifactStore node = ArtifactStores.open(fleet.location, security.get(NodeRole.WORKER), null)) {
            artifact = admin.pushFile(fleet.writeFile(33 << 20, 1));
            assertThat(node.findArtifact(artifact.getDigest())).contains(artifact);
            assertThatThrownBy(() -> anonymous.verifyArtifact(artifact.getDigest()))
                    .hasMessageContaining("401");
            String uploadGrant = admin.requestGrant(TransferFleet.TOKEN, StoreGrant.Access.UPLOAD)
                    .orElseThrow();
            try (ArtifactStore team =
                    ArtifactStores.openAsClient(fleet.location, authority.getCertificateFile(), uploadGrant)) {
                assertThat(team.findArtifact(
                                team.pushFile(fleet.writeFile(10, 2)).getDigest()))
                        .isPresent();
                assertThatThrownBy(team::listArtifacts).hasMessageContaining("401");
                assertThatThrownBy(() -> team.verifyArtifact(artifact.getDigest()))
                        .hasMessageContaining("401");
            }
            assertThatThrownBy(monitor::listArtifacts).hasMessageContaining("401");
            assertThatThrownBy(() -> node.deleteArtifact(artifact.getDigest(), Duration.ZERO))
                    .hasMessageContaining("401");

            for (int index = 0; index < 2; index++) {
                Worker worker = fleet.addWorker(
                        "worker-" + index,
                        fleet.createSettings(TransferScheme.CHAIN, 0, Long.MAX_VALUE),
                        security.get(NodeRole.WORKER));
                assertIntact(List.of(worker.load(artifact)));
                fleet.waitForHolders(artifact, index + 1);
                store.drainAndStop();
            }
            assertThat(fleet.workers.get(1).readCounter("received.bytes", "source", "peer"))
                    .isPositive();
        } finally {
            store.drainAndStop();
        }
    }
}
