package com.dinvale.modelpool.artifact;

import static com.dinvale.modelpool.artifact.TransferFleet.TOKEN;
import static com.dinvale.modelpool.artifact.TransferFleet.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.artifact.store.StoreNode;
import com.dinvale.modelpool.artifact.store.StoreSettings;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Security;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three stores in three zones, each behind a relay that keeps its address across restarts. */
@Timeout(120)
class StoreGroupTest {
    private static final int STORE_COUNT = 3;
    private static final int SIZE = 2_000_000;
    private static final Duration MIN_IDLE_TIME = Duration.ofHours(1);

    private final List<ThrottledRelay> relays = new ArrayList<>();
    private final Map<String, Address> peers = new HashMap<>();
    private final Map<Integer, StoreNode> stores = new HashMap<>();
    private TransferFleet fleet;
    private StoreClient client;
    private Path file;

    @BeforeEach
    void startStores(@TempDir Path directory) throws IOException {
        fleet = new TransferFleet(directory, 0);
        for (int index = 0; index < STORE_COUNT; index++) {
            relays.add(new ThrottledRelay());
            peers.put(
                    "store-" + index, new Address("127.0.0.1", relays.getLast().getPort()));
        }
        IntStream.range(0, STORE_COUNT).forEach(this::startStore);
        fleet.location = StoreLocation.parseLocation(relays.stream()
                .map(relay -> "http://127.0.0.1:" + relay.getPort())
                .collect(Collectors.joining(",")));
        client = StoreClient.openAsNode(fleet.location.urls(), Security.LOOPBACK, TOKEN);
        file = fleet.writeFile(SIZE, 1);
    }

    @AfterEach
    void stopStores() throws IOException {
        client.close();
        fleet.close();
        for (ThrottledRelay relay : relays) {
            relay.close();
        }
        stores.values().forEach(StoreNode::drainAndStop);
    }

    private Path getDataDirectory(int index) {
        return fleet.directory.resolve("store-" + index);
    }

    private void startStore(int index) {
        StoreNode store = new StoreNode(
                new NodeSettings(
                        "store-" + index,
                        getDataDirectory(index),
                        "127.0.0.1",
                        "127.0.0.1",
                        0,
                        Security.LOOPBACK,
                        "zone " + index),
                new StoreSettings(fleet.directory.resolve("token"), 0, true, Map.copyOf(peers)));
        stores.put(index, store);
        relays.get(index).setTargetPort(store.getPort());
    }

    private void stopStore(int index) {
        relays.get(index).setTargetPort(0);
        stores.remove(index).drainAndStop();
    }

    private void replaceDisk(int index) throws IOException {
        stopStore(index);
        Files.move(
                getDataDirectory(index),
                Files.createTempDirectory(fleet.directory, "lost").resolve("disk"));
        startStore(index);
    }

    private Path getStoredFile(int index, ApprovedArtifact artifact, String suffix) {
        return getDataDirectory(index).resolve("v1/sha256").resolve(Digests.getHex(artifact.getDigest()) + suffix);
    }

    private long countCopies(ApprovedArtifact artifact) {
        return IntStream.range(0, STORE_COUNT)
                .filter(index -> Files.exists(getStoredFile(index, artifact, "")))
                .count();
    }

    private ApprovedArtifact pushToAll(Path pushed) {
        ApprovedArtifact artifact = client.pushFile(pushed);
        waitUntil(() -> countCopies(artifact) == STORE_COUNT);
        return artifact;
    }

    private void ageCopy(int index, ApprovedArtifact artifact) throws IOException {
        Files.setLastModifiedTime(
                getStoredFile(index, artifact, ".manifest"),
                FileTime.from(Instant.now().minus(Duration.ofDays(2))));
    }

    private ApprovedArtifact pushIdleArtifact(Path pushed) throws IOException {
        ApprovedArtifact artifact = pushToAll(pushed);
        for (int index = 0; index < STORE_COUNT; index++) {
            ageCopy(index, artifact);
        }
        return artifact;
    }

    private boolean deleteArtifact(ApprovedArtifact artifact) {
        return client.deleteArtifact(
                artifact.getDigest(),
                MIN_IDLE_TIME,
                client.requestGrant(TOKEN, StoreGrant.Access.DELETE).orElseThrow());
    }

    private void assertLoads(TransferFleet.Worker worker, ApprovedArtifact artifact) {
        assertThat(worker.load(artifact).getFile().join()).hasSameBinaryContentAs(file);
    }

    /** Waits until every store has finished a round of refills that began after this call. */
    private void waitForRefillRound(long seed) throws IOException {
        for (int index = 0; index < 2; index++) {
            ApprovedArtifact marker = fleet.pushArtifact(10, seed + index);
            for (String suffix : List.of(".manifest", "")) {
                Files.copy(Path.of(fleet.getStoredFile(marker) + suffix), getStoredFile(index, marker, suffix));
            }
            waitUntil(() -> countCopies(marker) == STORE_COUNT);
        }
    }

    @Test
    void confirmedPushSurvivesTheLossOfEachDiskInTurn() throws IOException {
        ApprovedArtifact artifact = client.pushFile(file);
        assertThat(countCopies(artifact)).isGreaterThanOrEqualTo(2);

        for (int index = 0; index < STORE_COUNT; index++) {
            replaceDisk(index);
            waitUntil(() -> countCopies(artifact) == STORE_COUNT);
        }

        assertThat(client.verifyArtifact(artifact.getDigest())).isEmpty();
        assertThat(client.listArtifacts()).singleElement().returns(STORE_COUNT, StoredArtifact::copyCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everythingButDeletionWorksWithoutOneStoreWhichThenCatchesUp(boolean paused) {
        if (paused) {
            relays.getFirst().setRate(0);
        } else {
            stopStore(0);
        }

        ApprovedArtifact artifact = client.pushFile(file);

        assertThat(getStoredFile(1, artifact, "")).hasSameBinaryContentAs(file);
        assertThat(getStoredFile(2, artifact, "")).hasSameBinaryContentAs(file);
        client.registerCluster("first");
        assertThat(client.findArtifact(artifact.getDigest())).contains(artifact);
        assertThat(client.listArtifacts()).hasSize(1);
        assertThat(client.verifyArtifact(artifact.getDigest()))
                .singleElement()
                .asString()
                .contains("no reply");
        assertLoads(fleet.addWorkerInZone("zone 0", TransferScheme.CHAIN), artifact);
        if (paused) {
            relays.getFirst().setRate(ThrottledRelay.UNLIMITED);
        } else {
            assertThatThrownBy(() -> deleteArtifact(artifact)).hasMessageContaining("needs 3 of the 3 stores");
            startStore(0);
        }
        waitUntil(() -> countCopies(artifact) == STORE_COUNT);
    }

    @Test
    void lastStoreRefusesPushesAndApprovalsAndStillServesReads() throws IOException {
        ApprovedArtifact artifact = pushToAll(file);
        Path other = fleet.writeFile(SIZE, 2);
        stopStore(0);
        stopStore(1);

        assertThatThrownBy(() -> client.pushFile(other)).hasMessageContaining("a push needs 2 of the 3 stores");
        assertThatThrownBy(() -> client.findArtifact(artifact.getDigest())).hasMessageContaining("needs 2 of the 3");
        assertLoads(fleet.addWorker(TransferScheme.CHAIN, 0), artifact);
    }

    @Test
    void approvalWaitsForASlowStoreThatHasTheOnlyCopy() throws IOException {
        ApprovedArtifact artifact = pushToAll(file);
        relays.get(2).setRate(200);
        Files.delete(getStoredFile(0, artifact, ""));
        Files.delete(getStoredFile(1, artifact, ""));

        assertThat(client.findArtifact(artifact.getDigest())).contains(artifact);
    }

    @Test
    void oneStoreNeverCountsTwice() {
        stopStore(1);
        stopStore(2);
        relays.get(1).setTargetPort(stores.get(0).getPort());

        assertThatThrownBy(() -> client.pushFile(file)).hasMessageContaining("gives its address for store-1");
    }

    @Test
    void singleStoreGrowsToThreeAndKeepsItsIdleTimes() throws IOException {
        ApprovedArtifact artifact = fleet.pushArtifact(SIZE, 1);
        fleet.stopStore();
        stopStore(0);
        Files.move(getDataDirectory(0), fleet.directory.resolve("unused"));
        Files.move(fleet.directory.resolve("store"), getDataDirectory(0));
        ageCopy(0, artifact);

        startStore(0);

        waitUntil(() -> countCopies(artifact) == STORE_COUNT);
        assertThat(deleteArtifact(artifact)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".manifest"})
    void damagedCopyIsReplacedWithoutARequest(String suffix) throws IOException {
        ApprovedArtifact artifact = pushToAll(file);
        Path damaged = getStoredFile(0, artifact, suffix);

        TransferFleet.corruptFile(damaged, 100);

        assertLoads(fleet.addWorkerInZone("zone 0", TransferScheme.CHAIN), artifact);
        waitUntil(() -> hasSameContent(damaged, getStoredFile(1, artifact, suffix)));
    }

    private static boolean hasSameContent(Path first, Path second) {
        try {
            return Files.mismatch(first, second) < 0;
        } catch (IOException e) {
            return false;
        }
    }

    @Test
    void verifyNamesASilentlyDamagedCopyAndHasItReplaced() throws IOException {
        ApprovedArtifact artifact = pushToAll(file);
        Path damaged = getStoredFile(2, artifact, "");
        Path replacement = Files.write(fleet.directory.resolve("replacement"), new byte[SIZE]);
        Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(damaged));
        assertThat(replacement.toFile().renameTo(damaged.toFile())).isTrue();

        assertThatThrownBy(() -> client.verifyArtifact(artifact.getDigest()))
                .hasMessageContainingAll(
                        "the stored content has digest", ":" + relays.get(2).getPort());
        waitUntil(() -> hasSameContent(damaged, file));
    }

    @Test
    void deletionIsNotUndoneByARefillThatIsUnderWay() throws IOException {
        ApprovedArtifact artifact = pushIdleArtifact(file);
        relays.subList(1, STORE_COUNT).forEach(relay -> relay.setRate(SIZE / 4));
        replaceDisk(0);
        File uploads = getDataDirectory(0).resolve("v1/uploads").toFile();
        waitUntil(() -> List.of(uploads.listFiles()).stream().anyMatch(upload -> upload.length() > 0));

        assertThat(deleteArtifact(artifact)).isTrue();

        relays.forEach(relay -> relay.setRate(ThrottledRelay.UNLIMITED));
        waitForRefillRound(10);
        assertThat(countCopies(artifact)).isZero();
        assertThat(pushToAll(file)).isEqualTo(artifact);
    }

    @Test
    void useThatOnlyOneStoreRemembersPreventsTheDeletion() throws IOException {
        ApprovedArtifact artifact = pushToAll(file);
        ageCopy(0, artifact);
        ageCopy(1, artifact);

        assertThat(deleteArtifact(artifact)).isFalse();
        assertThat(countCopies(artifact)).isEqualTo(STORE_COUNT);
    }

    @Test
    void deletionNeverRemovesAConcurrentPush() throws IOException {
        for (int round = 0; round < 20; round++) {
            Path pushed = fleet.writeFile(1000, 100 + round);
            ApprovedArtifact artifact = pushIdleArtifact(pushed);
            String grant = client.requestGrant(TOKEN, StoreGrant.Access.DELETE).orElseThrow();
            try (ArtifactStore pusher = StoreClient.openAsNode(
                    List.of(fleet.location.urls().get(round % STORE_COUNT)), Security.LOOPBACK, TOKEN)) {
                CompletableFuture<Boolean> deletion = CompletableFuture.supplyAsync(
                        () -> client.deleteArtifact(artifact.getDigest(), MIN_IDLE_TIME, grant));
                pusher.pushFile(pushed);
                deletion.join();
            }

            assertThat(countCopies(artifact)).isGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void clusterThatOnlyOneStoreRemembersPreventsDeletions() throws IOException {
        stopStore(0);
        client.registerCluster("other");
        startStore(0);
        replaceDisk(1);
        client.registerCluster("first");

        assertThat(client.findDeletionConflict("first").orElseThrow()).contains("clusters/other of store-2");
    }

    @Test
    void registrationSurvivesTheLossOfEachDiskInTurnAndCanStillBeDeleted() throws IOException {
        client.registerCluster("other");
        for (int index = 0; index < STORE_COUNT; index++) {
            replaceDisk(index);
            Path marker = getDataDirectory(index).resolve("v1/clusters.copied");
            waitUntil(() -> Files.exists(marker));
        }
        assertThat(client.listClusters()).containsOnlyKeys("other");

        Path registration = getDataDirectory(STORE_COUNT - 1).resolve("v1/clusters/other");
        Files.delete(registration);
        waitForRefillRound(10);

        assertThat(registration).doesNotExist();
    }

    @Test
    void silentlyDamagedCopyDoesNotDecideTheFormat() throws IOException {
        Path archive = fleet.directory.resolve("model.zip");
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
            output.putNextEntry(new ZipEntry("model.py"));
        }
        ApprovedArtifact artifact = pushToAll(archive);
        Path damaged = getStoredFile(0, artifact, "");
        Path replacement = Files.write(fleet.directory.resolve("replacement"), new byte[(int) Files.size(archive)]);
        Files.move(
                Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(damaged)),
                damaged,
                StandardCopyOption.ATOMIC_MOVE);

        assertThat(client.inspectArtifacts(List.of(artifact.getDigest()))
                        .get(artifact.getDigest())
                        .findRuntime())
                .isEqualTo("python");
        waitUntil(() -> hasSameContent(damaged, archive));
    }

    @Test
    void pushLeavesAStoreThatIsLiveButWhoseDiskCompletesNoWrite() throws IOException, InterruptedException {
        // A write to a named pipe without a reader blocks, as one to a stalled disk does.
        Path pipe = getDataDirectory(0).resolve("write.probe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        // This keeps the upload to that store from ending: its peers answer probes, and nothing else.
        HttpServer silentPeer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        silentPeer.createContext("/v1", _ -> {});
        silentPeer.createContext("/v2", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        silentPeer.start();
        stopStore(0);
        peers.replaceAll(
                (_, _) -> new Address("127.0.0.1", silentPeer.getAddress().getPort()));
        startStore(0);

        try {
            ApprovedArtifact artifact = client.pushFile(fleet.writeFile(32 << 20, 2));

            assertThat(getStoredFile(1, artifact, "")).exists();
        } finally {
            silentPeer.stop(0);
        }
    }

    @Test
    void grantOutlastsTheStoreThatWasAskedForIt() {
        String grant = client.requestGrant(TOKEN, StoreGrant.Access.WRITE).orElseThrow();
        stopStore(0);

        try (ArtifactStore pusher = ArtifactStores.open(fleet.location, Security.LOOPBACK, grant)) {
            assertThat(countCopies(pusher.pushFile(file))).isEqualTo(2);
        }
    }

    @Test
    void workersReadTheStoreOfTheirZoneAndNoOtherZone() {
        ApprovedArtifact artifact = pushToAll(file);

        for (int index = 0; index < STORE_COUNT; index++) {
            List<Long> previousBytes =
                    relays.stream().map(ThrottledRelay::getReplyBytes).toList();
            assertLoads(fleet.addWorkerInZone("zone " + index, TransferScheme.CHAIN), artifact);
            fleet.waitForHolders(artifact, 2 * index + 1);
            assertLoads(fleet.addWorkerInZone("zone " + index, TransferScheme.CHAIN), artifact);
            fleet.waitForHolders(artifact, 2 * index + 2);

            for (int other = 0; other < STORE_COUNT; other++) {
                assertThat((relays.get(other).getReplyBytes() - previousBytes.get(other) + SIZE / 2) / SIZE)
                        .as("copies that store-%d sent to zone %d", other, index)
                        .isEqualTo(other == index ? 1 : 0);
            }
        }
    }

    @Test
    void workerLeavesASlowStoreForAnother() throws IOException {
        ApprovedArtifact artifact = pushToAll(file);
        relays.getFirst().setRate(2000);
        TransferFleet.Worker worker = fleet.addWorkerInZone("zone 0", TransferScheme.CHAIN);

        assertLoads(worker, artifact);

        assertThat(relays.getFirst().getReplyBytes()).isLessThan(SIZE / 2);
    }
}
