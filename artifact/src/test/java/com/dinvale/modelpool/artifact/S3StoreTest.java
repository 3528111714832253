package com.dinvale.modelpool.artifact;

import static com.dinvale.modelpool.testing.TestPorts.reservePort;
import static org.assertj.core.api.Assertions.*;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.transport.Security;
import java.io.File;
import java.io.IOException;
import java.net.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.junit.jupiter.api.*;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against SeaweedFS on loopback, if {@code weed} is on the PATH. */
@Timeout(180)
class S3StoreTest {
    @TempDir
    static Path serverDirectory;

    private static Process server;
    private static String endpoint;
    private static S3Client bucketClient;
    private TransferFleet fleet;
    private ArtifactStore store;
    private String prefix;

    @BeforeAll
    static void startServer() throws IOException {
        Assumptions.assumeTrue(
                Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed"))),
                "weed (SeaweedFS) is not on the PATH");
        Path configuration = Files.writeString(serverDirectory.resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                                 "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}""");
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "server",
                "-dir=" + serverDirectory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=20",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=" + configuration));

        for (String option : List.of(
                "master.port",
                "master.port.grpc",
                "volume.port",
                "volume.port.grpc",
                "filer.port",
                "filer.port.grpc",
                "s3.port.grpc")) {
            command.add("-" + option + "=" + reservePort());
        }
        int s3Port = reservePort();
        command.add("-s3.port=" + s3Port);
        endpoint = "http://127.0.0.1:" + s3Port;
        command.add("-filer.localSocket=" + serverDirectory.resolve("filer.sock"));
        command.add("-s3.localSocket=" + serverDirectory.resolve("s3.sock"));
        server = new ProcessBuilder(command)
                .directory(serverDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(serverDirectory.resolve("log").toFile())
                .start();
        bucketClient = S3Client.builder()
                .defaultsMode(DefaultsMode.STANDARD)
                .region(Region.US_EAST_1)
                .endpointOverride(URI.create(endpoint))
                .forcePathStyle(true)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create("test-key", "test-secret")))
                .build();
        TransferFleet.waitUntil(S3StoreTest::createBucket);
    }

    private static boolean createBucket() {
        try {
            bucketClient.createBucket(request -> request.bucket("models"));
            return true;
        } catch (SdkException e) {
            return false;
        }
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        if (server != null) {
            server.destroyForcibly().waitFor();
            bucketClient.close();
        }
    }

    @BeforeEach
    void openStore(@TempDir Path directory) throws IOException {
        fleet = new TransferFleet(directory, 0);
        prefix = "pool/" + UUID.randomUUID();
        fleet.location = createLocation(
                "\uFEFF[default]\r\nAWS_ACCESS_KEY_ID = test-key\r\naws_secret_access_key = test-secret\r\n");
        store = ArtifactStores.open(fleet.location, Security.LOOPBACK, null);
    }

    private StoreLocation createLocation(String credentials) throws IOException {
        Path file = Files.writeString(Files.createTempFile(fleet.directory, "credentials", ""), credentials);
        return StoreLocation.parseLocation("s3://models/" + prefix + "/", endpoint, StoreLocation.DEFAULT_REGION, file);
    }

    @AfterEach
    void closeStore() {
        store.close();
        fleet.close();
    }

    private void putObject(ApprovedArtifact artifact, String suffix, byte[] content) {
        bucketClient.putObject(
                request -> request.bucket("models")
                        .key(prefix + "/v1/sha256/" + artifact.getDigest().substring(7) + suffix),
                RequestBody.fromBytes(content));
    }

    @Test
    void workersLoadSingleAndMultipartUploads() throws IOException {
        List<Path> files = List.of(fleet.writeFile(1000, 1), fleet.writeFile((40 << 20) + 7, 2));
        List<ApprovedArtifact> artifacts = store.pushFiles(files);
        assertThat(artifacts).isEqualTo(fleet.client.pushFiles(files));
        fleet.stopStore();
        assertThat(store.listArtifacts())
                .extracting(StoredArtifact::sizeBytes)
                .containsExactlyInAnyOrder(1000L, (40L << 20) + 7);
        TransferFleet.Worker worker = fleet.addWorker(TransferScheme.CHAIN, 0);
        for (int index = 0; index < files.size(); index++) {
            store.verifyArtifact(artifacts.get(index).getDigest());
            assertThat(Files.mismatch(
                            worker.load(artifacts.get(index)).getFile().join(), files.get(index)))
                    .isEqualTo(-1);
        }
    }

    @Test
    void truncatedObjectIsNotApprovedUntilItIsPushedAgain() throws IOException {
        Path file = fleet.writeFile(1000, 1);
        ApprovedArtifact artifact = store.pushFile(file);
        putObject(artifact, "", new byte[3]);

        assertThatThrownBy(() -> store.findArtifact(artifact.getDigest()))
                .hasMessageContaining("3 bytes; expected 1000");
        assertThat(store.pushFile(file)).isEqualTo(artifact);
    }

    /** Before 0.5.0, the marker held no checksum. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damagedManifestIsRebuiltBeforeItsApproval(boolean hasChecksum) throws IOException {
        Path file = fleet.writeFile(1000, 1);
        ApprovedArtifact artifact = store.pushFile(file);
        byte[] manifest = UploadSource.inspectFile(file, _ -> {}).manifest().copyEncoded();
        manifest[manifest.length - 1] ^= 1;
        putObject(artifact, ".manifest", manifest);
        if (!hasChecksum) {
            putObject(artifact, ".retained", new byte[0]);
        }

        assertThat(store.findArtifact(artifact.getDigest())).contains(artifact);
        assertThat(fleet.addWorker(TransferScheme.CHAIN, 0)
                        .load(artifact)
                        .getFile()
                        .join())
                .hasSameBinaryContentAs(file);
    }

    @Test
    void corruptObjectFailsVerificationAndLoads() throws IOException {
        ApprovedArtifact artifact = store.pushFile(fleet.writeFile(1000, 1));
        putObject(artifact, "", new byte[1000]);
        assertThatThrownBy(() -> store.verifyArtifact(artifact.getDigest()))
                .hasMessageContaining("the stored content has digest");
        assertThatThrownBy(() -> fleet.addWorker(TransferScheme.CHAIN, 0).load(artifact))
                .hasMessageContaining("its copy is corrupt");
    }

    @Test
    void deletionSparesRecentArtifactsAndExcludesApprovals() throws IOException {
        ApprovedArtifact artifact = store.pushFile(fleet.writeFile(1000, 1));
        assertThat(store.deleteArtifact(artifact.getDigest(), Duration.ofMinutes(10)))
                .isFalse();
        assertThat(store.findArtifact(artifact.getDigest())).contains(artifact);

        putObject(artifact, ".deleting-other", new byte[0]);
        assertThatThrownBy(() -> store.findArtifact(artifact.getDigest())).hasMessageContaining("is deleting");
        assertThat(store.deleteArtifact(artifact.getDigest(), Duration.ZERO)).isTrue();
        assertThat(store.listArtifacts()).isEmpty();
        assertThat(store.findArtifact(artifact.getDigest())).isEmpty();
    }

    @Test
    void uploadOfADeadProcessIsAbortedOnceItIsIdle() {
        String key = prefix + "/v1/sha256/" + "a".repeat(64);
        String uploadId = bucketClient
                .createMultipartUpload(request -> request.bucket("models").key(key))
                .uploadId();
        bucketClient.uploadPart(
                request -> request.bucket("models").key(key).uploadId(uploadId).partNumber(1),
                RequestBody.fromBytes(new byte[1000]));

        assertThat(store.abortIdleUploads(Duration.ofMinutes(10))).isZero();
        assertThat(store.abortIdleUploads(Duration.ZERO)).isOne();
        assertThat(bucketClient
                        .listMultipartUploads(
                                request -> request.bucket("models").prefix(prefix))
                        .uploads())
                .isEmpty();
    }

    @Test
    void badCredentialsGiveClearErrors() throws IOException {
        StoreLocation incomplete = createLocation("[default]\naws_access_key_id = test-key\n");
        assertThatThrownBy(() -> ArtifactStores.open(incomplete, Security.LOOPBACK, null))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("aws_secret_access_key");
        StoreLocation wrong =
                createLocation("[default]\naws_access_key_id = test-key\naws_secret_access_key = wrong\n");
        try (ArtifactStore refused = ArtifactStores.open(wrong, Security.LOOPBACK, null)) {
            assertThatThrownBy(refused::listArtifacts)
                    .isInstanceOf(OperationFailedException.class)
                    .hasMessageContaining("403");
        }
    }
}
