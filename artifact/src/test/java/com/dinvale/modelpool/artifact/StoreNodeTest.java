package com.dinvale.modelpool.artifact;

import static org.assertj.core.api.Assertions.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.*;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.artifact.store.StoreNode;
import com.dinvale.modelpool.artifact.store.StoreSettings;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.*;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.*;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.*;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StoreNodeTest {
    private static final int SIZE = 1_000_000;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private TransferFleet fleet;
    private ApprovedArtifact artifact;
    private String path;

    @BeforeEach
    void startFleet(@TempDir Path directory) throws IOException {
        fleet = new TransferFleet(directory, 10 * SIZE);
        artifact = fleet.pushArtifact(SIZE, 1);
        path = "/v1/artifacts/" + artifact.getDigest();
    }

    @AfterEach
    void closeFleet() {
        http.shutdownNow();
        fleet.close();
    }

    private HttpRequest.Builder createRequest(String target) {
        return HttpRequest.newBuilder(URI.create(fleet.location.urls().getFirst() + target));
    }

    private HttpResponse<byte[]> sendRequest(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
    }

    @Test
    void digestIsTheSha256OfTheFileAndSurvivesARestart() throws IOException {
        byte[] content = Files.readAllBytes(fleet.directory.resolve("input-1"));
        assertThat(artifact.getDigest())
                .isEqualTo(Digests.formatDigest(Digests.createSha256().digest(content)));
        fleet.stopStore();
        assertThatThrownBy(() -> fleet.client.findArtifact(artifact.getDigest()))
                .hasMessageContaining("no reply from the store");
        fleet.startStore();
        assertThat(fleet.client.findArtifact(artifact.getDigest())).contains(artifact);
        assertThat(fleet.client.findArtifact("sha256:" + "0".repeat(64))).isEmpty();
        assertThat(sendRequest(createRequest(path)).body()).isEqualTo(content);
    }

    @Test
    void servesRangesAndCountsBytesPerDigest() throws IOException {
        byte[] content = Files.readAllBytes(fleet.directory.resolve("input-1"));
        assertThat(sendRequest(createRequest(path).header("Range", "bytes=10-19"))
                        .body())
                .isEqualTo(Arrays.copyOfRange(content, 10, 20));
        assertThat(sendRequest(createRequest(path).header("Range", "bytes=999995-"))
                        .body())
                .hasSize(5);
        for (String range : List.of("bytes=1000000-", "bytes=9-3", "lines=1-2")) {
            assertThat(sendRequest(createRequest(path).header("Range", range)).statusCode())
                    .isEqualTo(416);
        }
        assertThat(sendRequest(createRequest("/v1/artifacts/latest")).statusCode())
                .isEqualTo(400);
        assertThat(sendRequest(createRequest("/metrics")).body())
                .asString(StandardCharsets.UTF_8)
                .contains("modelpool_store_sent_bytes_total{digest=\"" + artifact.getDigest() + "\"} 15.0");
    }

    @Test
    void capCoversAllConnectionsTogether() {
        long startNanos = System.nanoTime();
        Collections.nCopies(4, path).stream()
                .map(target -> http.sendAsync(createRequest(target).build(), HttpResponse.BodyHandlers.discarding()))
                .toList()
                .forEach(response -> assertThat(response.join().statusCode()).isEqualTo(200));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(375));
    }

    @Test
    void looksUpMoreDigestsThanFitOneRequest() {
        List<String> digests = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            digests.add("sha256:%064x".formatted(index));
        }
        digests.add(artifact.getDigest());
        assertThat(fleet.client.findArtifacts(digests)).isEqualTo(Map.of(artifact.getDigest(), artifact));
    }

    @Test
    void writesNeedTheToken() throws IOException {
        Path file = fleet.writeFile(8 * SIZE, 2);
        for (String token : Arrays.asList(null, "wrong")) {
            try (ArtifactStore store = ArtifactStores.open(fleet.location, Security.LOOPBACK, token)) {
                assertThatThrownBy(() -> store.pushFile(file)).hasMessageContaining("401");
                assertThatThrownBy(() -> store.deleteArtifact(artifact.getDigest(), Duration.ZERO))
                        .hasMessageContaining("401");
            }
        }
        assertThat(fleet.client.listArtifacts()).hasSize(1);
    }

    @Test
    void grantAllowsOnlyItsAccessUntilItExpires() throws IOException {
        Path file = fleet.writeFile(SIZE, 2);
        String read = fleet.client
                .requestGrant(TransferFleet.TOKEN, StoreGrant.Access.READ)
                .orElseThrow();
        String write = fleet.client
                .requestGrant(TransferFleet.TOKEN, StoreGrant.Access.WRITE)
                .orElseThrow();
        String expired = new StoreGrant(StoreGrant.Access.WRITE, Instant.now().getEpochSecond())
                .formatCredential(TransferFleet.TOKEN, "store");
        for (String credential : List.of(read, read.replace("READ", "WRITE"), expired)) {
            try (ArtifactStore store = ArtifactStores.open(fleet.location, Security.LOOPBACK, credential)) {
                assertThatThrownBy(() -> store.pushFile(file)).hasMessageContaining("401");
            }
        }
        assertThat(fleet.client.requestGrant(write, StoreGrant.Access.WRITE)).isEmpty();
        try (ArtifactStore store = ArtifactStores.open(fleet.location, Security.LOOPBACK, write)) {
            store.pushFile(file);
        }
        assertThat(fleet.client.listArtifacts()).hasSize(2);
    }

    @Test
    void wrongOrAbandonedUploadChangesNothing() throws IOException {
        HttpResponse<byte[]> response = sendRequest(createRequest(path)
                .header("Authorization", "Bearer " + TransferFleet.TOKEN)
                .PUT(HttpRequest.BodyPublishers.ofString("other")));
        assertThat(response.statusCode()).isEqualTo(400);
        Path uploads = fleet.directory.resolve("store/v1/uploads");
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                fleet.location.urls().getFirst().getPort())) {
            socket.getOutputStream()
                    .write(("PUT " + path + " HTTP/1.1\r\nAuthorization: Bearer " + TransferFleet.TOKEN
                                    + "\r\nContent-Length: 9\r\n\r\nhalf")
                            .getBytes(StandardCharsets.UTF_8));
            TransferFleet.waitUntil(() -> uploads.toFile().list().length > 0);
        }
        TransferFleet.waitUntil(() -> uploads.toFile().list().length == 0);
        fleet.client.verifyArtifact(artifact.getDigest());
    }

    @Test
    void verifyFindsDamageAndPushRepairsIt() {
        TransferFleet.corruptFile(fleet.getStoredFile(artifact), SIZE);
        assertThatThrownBy(() -> fleet.client.verifyArtifact(artifact.getDigest()))
                .hasMessageContaining("the stored content has digest");
        fleet.client.pushFile(fleet.directory.resolve("input-1"));
        fleet.client.verifyArtifact(artifact.getDigest());
    }

    @Test
    void lookupForApprovalBlocksADeletionThatWasAlreadyDecided() throws IOException {
        Path manifest = Path.of(fleet.getStoredFile(artifact) + ".manifest");
        FileTime longAgo = FileTime.from(Instant.now().minus(Duration.ofDays(2)));
        Files.setLastModifiedTime(manifest, longAgo);
        assertThat(fleet.client.listArtifacts().getFirst().idleSeconds()).isGreaterThan(86_400);
        fleet.client.findArtifact(artifact.getDigest());
        assertThat(deleteWithGrant(StoreGrant.Access.DELETE)).isFalse();

        Files.setLastModifiedTime(manifest, longAgo);
        assertThat(fleet.client.deleteArtifact(artifact.getDigest(), Duration.ZERO))
                .as("with the root token")
                .isFalse();
        assertThatThrownBy(() -> deleteWithGrant(StoreGrant.Access.WRITE)).hasMessageContaining("401");
        assertThat(deleteWithGrant(StoreGrant.Access.DELETE)).isTrue();
        assertThat(fleet.client.findArtifact(artifact.getDigest())).isEmpty();
    }

    private boolean deleteWithGrant(StoreGrant.Access access) {
        String grant = fleet.client.requestGrant(TransferFleet.TOKEN, access).orElseThrow();
        try (ArtifactStore store = ArtifactStores.open(fleet.location, Security.LOOPBACK, grant)) {
            return store.deleteArtifact(artifact.getDigest(), Duration.ofHours(1));
        }
    }

    @Test
    void refusesFilesThatCannotBeArtifacts() throws IOException {
        for (Path file : List.of(fleet.writeFile(0, 3), fleet.directory, fleet.directory.resolve("absent"))) {
            assertThatThrownBy(() -> fleet.client.pushFile(file))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining(file.toString());
        }
    }

    @Test
    void truncatedArtifactCannotBeApproved() throws IOException {
        Files.write(fleet.getStoredFile(artifact), new byte[0]);

        assertThatThrownBy(() -> fleet.client.findArtifact(artifact.getDigest()))
                .hasMessageContaining("must be pushed again");
    }

    /** A store of 0.3.0 wrote no checksum. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damagedManifestIsRebuiltBeforeItsApproval(boolean hasChecksum) throws IOException {
        fleet.stopStore();
        Path file = Path.of(fleet.getStoredFile(artifact) + ".manifest");
        byte[] manifest = Files.readAllBytes(file);
        manifest[manifest.length - 1] ^= 1;
        Files.write(file, manifest);
        if (!hasChecksum) {
            Files.delete(Path.of(fleet.getStoredFile(artifact) + ".checksum"));
        }
        fleet.startStore();

        assertThat(fleet.client.findArtifact(artifact.getDigest())).contains(artifact);
        assertThat(fleet.addWorker(TransferScheme.STORE, 0)
                        .load(artifact)
                        .getFile()
                        .join())
                .hasSameBinaryContentAs(fleet.directory.resolve("input-1"));
    }

    @Test
    void damagedContentCannotBeApprovedAndIsListedWithoutACopy() {
        TransferFleet.corruptFile(fleet.getStoredFile(artifact), SIZE);

        TransferFleet.waitUntil(() -> fleet.client.listArtifacts().getFirst().copyCount() == 0);
        assertThatThrownBy(() -> fleet.client.findArtifact(artifact.getDigest()))
                .hasMessageContaining("must be pushed again");
    }

    @Test
    void repairFromAWorkerKeepsItsBandwidthCap() throws IOException {
        ApprovedArtifact large = fleet.pushArtifact(4 << 20, 2);
        TransferFleet.Worker worker = fleet.addWorker(TransferScheme.CHAIN, 4 << 20);
        worker.load(large);
        Files.move(fleet.directory.resolve("store/v1"), fleet.directory.resolve("lost"));
        long startNanos = System.nanoTime();

        worker.repairStore(large);

        TransferFleet.waitUntil(() -> Files.exists(fleet.getStoredFile(large)));
        // The cap is paid after each MiB, so the last one does not count.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(700));
        assertThat(fleet.client.verifyArtifact(large.getDigest())).isEmpty();
    }

    /** The CPU budget meters the transfer loop, and whatever that sends is counted. */
    @Test
    void repairFromAFullyReservedWorkerRunsOnTheTransferLoop() throws IOException {
        TransferFleet.Worker worker = fleet.addWorker(TransferScheme.CHAIN, 0);
        worker.load(artifact);
        worker.setSpareCpus(0);
        Files.move(fleet.directory.resolve("store/v1"), fleet.directory.resolve("lost"));

        worker.repairStore(artifact);

        TransferFleet.waitUntil(() -> Files.exists(fleet.getStoredFile(artifact)));
        TransferFleet.waitUntil(() -> worker.readCounter("sent.bytes") == SIZE);
    }

    @Test
    void nodeClientStopsTrustingARemovedAuthority() throws IOException {
        CertificateAuthority authority = new CertificateAuthority(fleet.directory.resolve("old"));
        Path storeTls = fleet.directory.resolve("store-tls");
        Path clientTls = fleet.directory.resolve("client-tls");
        authority.issueCertificate(NodeRole.STORE, List.of("127.0.0.1"), Duration.ofDays(1), storeTls);
        authority.issueCertificate(NodeRole.CONTROLLER, List.of(), Duration.ofDays(1), clientTls);
        StoreNode store = new StoreNode(
                fleet.createNode("tls-store", 0, new Security(storeTls, false)),
                StoreSettings.createSingle(fleet.directory.resolve("token"), 0));
        Security security = new Security(clientTls, false);
        try (ArtifactStore client = ArtifactStores.open("https://127.0.0.1:" + store.getPort(), security, null)) {
            assertThat(client.listArtifacts()).isEmpty();

            Files.copy(
                    new CertificateAuthority(fleet.directory.resolve("new")).getCertificateFile(),
                    clientTls.resolve("ca.crt"),
                    StandardCopyOption.REPLACE_EXISTING);
            security.getCredentials().reloadChangedFiles();

            assertThatThrownBy(client::listArtifacts).hasMessageContaining("the TLS handshake failed");
        } finally {
            store.drainAndStop();
        }
    }

    @Test
    void runningStoreAcceptsUploadsAfterLosingItsFiles() throws IOException {
        Files.move(fleet.directory.resolve("store/v1"), fleet.directory.resolve("lost"));

        assertThat(fleet.client.listArtifacts()).isEmpty();
        assertThat(fleet.pushArtifact(SIZE, 1)).isEqualTo(artifact);
        assertThat(fleet.client.listArtifacts()).hasSize(1);
    }

    /** A dangling link fails the creation of the directory, as a full disk does. */
    @Test
    void storeThatCannotCreateADirectoryStillRegistersClusters() throws IOException {
        Files.createSymbolicLink(
                fleet.directory.resolve("store/v1/clusters"), fleet.directory.resolve("absent/clusters"));

        fleet.client.registerCluster("first");

        assertThat(fleet.client.findDeletionConflict("first")).isEmpty();
        fleet.stopStore();
        Files.delete(fleet.directory.resolve("store/v1/clusters"));
        fleet.startStore();
        fleet.client.registerCluster("second");
        assertThat(fleet.client.findDeletionConflict("second").orElseThrow()).contains("cluster-first");
    }

    @Test
    void strayFilesAreIgnored() throws IOException {
        fleet.client.registerCluster("first");
        fleet.stopStore();
        Path layout = fleet.directory.resolve("store/v1");
        String hex = Digests.getHex(artifact.getDigest());
        for (String name : List.of("sha256", "uploads", "clusters")) {
            Files.createDirectories(layout.resolve(name).resolve("lost+found/entry"));
        }
        for (String name :
                List.of("sha256/._" + hex, "sha256/._" + hex + ".manifest", "clusters/._first", "clusters/.DS_Store")) {
            Files.write(layout.resolve(name), new byte[4]);
        }

        fleet.startStore();

        assertThat(fleet.client.listArtifacts())
                .extracting(StoredArtifact::digest)
                .containsExactly(artifact.getDigest());
        assertThat(fleet.client.findDeletionConflict("first")).isEmpty();
    }

    @Test
    void restartNeedsNoDiskSpaceForRegistrations() throws IOException {
        Path clusters = fleet.directory.resolve("store/v1/clusters");
        fleet.stopStore();
        Files.deleteIfExists(clusters);

        fleet.startStore();

        assertThat(clusters).doesNotExist();
        assertThat(fleet.client.findDeletionConflict("first")).isPresent();
        fleet.client.registerCluster("first");
        assertThat(fleet.client.findDeletionConflict("first")).isEmpty();
    }
}
