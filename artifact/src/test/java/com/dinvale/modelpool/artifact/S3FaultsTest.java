package com.dinvale.modelpool.artifact;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.transport.Security;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.utils.Md5Utils;

/** Runs against a minimal S3 server on loopback that answers with scripted errors. */
@Timeout(120)
class S3FaultsTest {
    private static final String BUCKET_PATH = "/models.2027";

    private record ErrorReply(int status, String code) {}

    private final Map<String, byte[]> objects = new ConcurrentHashMap<>();
    private final Queue<ErrorReply> errors = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean corruptNextContent = new AtomicBoolean();
    private final Queue<Integer> deletionStatuses = new ConcurrentLinkedQueue<>();
    private final Queue<String> deletionDates = new ConcurrentLinkedQueue<>();
    private final Queue<String> ranges = new ConcurrentLinkedQueue<>();
    private volatile boolean agedUntilDeletion;
    private HttpServer server;
    private TransferFleet fleet;
    private ArtifactStore store;
    private Path file;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, BUCKET_PATH, this::handleRequest);
        server.start();
        fleet = new TransferFleet(directory, 0);
        fleet.location = StoreLocation.parseLocation(
                "s3:/" + BUCKET_PATH + "/p",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                StoreLocation.DEFAULT_REGION,
                Files.writeString(
                        directory.resolve("keys"), "[default]\naws_access_key_id = a\naws_secret_access_key = b\n"));
        store = ArtifactStores.open(fleet.location, Security.LOOPBACK, null);
        file = fleet.writeFile(1000, 1);
    }

    @AfterEach
    void stopServer() {
        store.close();
        fleet.close();
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"503, SlowDown", "307, TemporaryRedirect", "400, RequestTimeout"})
    void pushAndFetchOutlastTransientErrors(int status, String code) {
        errors.addAll(Collections.nCopies(4, new ErrorReply(status, code)));
        ApprovedArtifact artifact = store.pushFile(file);
        errors.addAll(Collections.nCopies(2, new ErrorReply(status, code)));
        assertThat(fleet.addWorker(TransferScheme.STORE, 0)
                        .load(artifact)
                        .getFile()
                        .join())
                .hasSameBinaryContentAs(file);
        assertThat(errors).isEmpty();
    }

    @Test
    void largeArtifactIsReadInRangesOfEightMebibytes() throws IOException {
        Path large = fleet.writeFile(64 << 20, 2);
        ChunkManifest manifest = UploadSource.inspectFile(large, _ -> {}).manifest();
        String key = "p/v1/sha256/" + manifest.getArtifact().getDigest().substring(7);
        objects.put(key, Files.readAllBytes(large));
        objects.put(key + ".manifest", manifest.copyEncoded());

        fleet.addWorker(TransferScheme.STORE, 0).load(manifest.getArtifact());

        assertThat(ranges).contains("bytes=0-" + ((8 << 20) - 1));
    }

    @Test
    void contentThatIsDamagedOnItsWayIsSentAgain() {
        corruptNextContent.set(true);
        store.verifyArtifact(store.pushFile(file).getDigest());
        assertThat(corruptNextContent).isFalse();
    }

    @Test
    void permanentErrorNamesItsCodeAndMessage() {
        ApprovedArtifact artifact = store.pushFile(file);
        errors.addAll(Collections.nCopies(2, new ErrorReply(403, "InvalidObjectState")));
        assertThatThrownBy(store::listArtifacts).hasMessageContainingAll("InvalidObjectState", "scripted");
        assertThatThrownBy(() -> fleet.addWorker(TransferScheme.STORE, 0).load(artifact))
                .hasMessageContaining("403 Forbidden: InvalidObjectState: scripted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://", "s3:///p", "s3://key:secret@models/p", "s3://models:9000/p", "s3://models/p#q"})
    void locationWithoutAPlainBucketNameIsRefused(String url) {
        assertThatThrownBy(() -> StoreLocation.parseLocation(url))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("s3://BUCKET/PREFIX")
                .hasMessageNotContaining("secret");
    }

    /** Status 0 stands for a connection that is closed without a reply. */
    @ParameterizedTest
    @ValueSource(ints = {504, 0})
    void pushIsRefusedWhileAFailedDeletionMayStillArrive(int status) {
        String digest = store.pushFile(file).getDigest();
        deletionStatuses.add(status);

        assertThat(store.deleteArtifact(digest, Duration.ZERO)).isTrue();

        assertThatThrownBy(() -> store.pushFile(file)).hasMessageContaining("is deleting");
    }

    @Test
    void slowDeletionKeepsItsSigningTimeAndBlocksNoLaterPush() {
        assertThat(store.deleteArtifact(store.pushFile(file).getDigest(), Duration.ZERO))
                .isTrue();

        assertThat(deletionDates).hasSize(3).containsOnly(deletionDates.peek());
        store.verifyArtifact(store.pushFile(file).getDigest());
    }

    @Test
    void deletionIsNotRepeatedAfterAnotherPush() {
        String digest = store.pushFile(file).getDigest();
        agedUntilDeletion = true;
        deletionStatuses.add(503);

        assertThatThrownBy(() -> store.deleteArtifact(digest, Duration.ofHours(1)))
                .hasMessageContaining("pushed or approved during its deletion");
        store.verifyArtifact(digest);
    }

    private void deleteObject(HttpExchange exchange, String key) throws IOException {
        if (!key.contains(".deleting-")) {
            deletionDates.add(exchange.getRequestHeaders().getFirst("X-Amz-Date"));
            long second = Instant.now().getEpochSecond();
            TransferFleet.waitUntil(() -> Instant.now().getEpochSecond() > second);
        }
        agedUntilDeletion = false;
        Integer status = deletionStatuses.poll();
        if (status == null) {
            objects.remove(key);
            sendReply(exchange, 204, new byte[0]);
        } else if (status == 0) {
            exchange.close();
        } else {
            sendReply(exchange, status, new byte[0]);
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        String key = exchange.getRequestURI()
                .getPath()
                .substring(BUCKET_PATH.length())
                .replaceFirst("^/", "");
        String range = exchange.getRequestHeaders().getFirst("Range");
        ErrorReply error = errors.poll();
        if (error != null) {
            sendError(exchange, error);
        } else if (exchange.getRequestMethod().equals("PUT")) {
            putObject(exchange, key, body);
        } else if (exchange.getRequestMethod().equals("DELETE")) {
            deleteObject(exchange, key);
        } else if (key.isEmpty()) {
            sendReply(exchange, 200, listObjects().getBytes(UTF_8));
        } else if (range == null) {
            sendReply(exchange, 200, objects.get(key));
        } else {
            ranges.add(range);
            String[] bounds = range.split("[=-]", -1);
            sendReply(
                    exchange,
                    206,
                    Arrays.copyOfRange(objects.get(key), Integer.parseInt(bounds[1]), Integer.parseInt(bounds[2]) + 1));
        }
    }

    private void putObject(HttpExchange exchange, String key, byte[] body) throws IOException {
        if (!key.contains(".") && corruptNextContent.getAndSet(false)) {
            body[0] ^= 1;
        }
        String checksum = exchange.getRequestHeaders().getFirst("Content-MD5");
        if (checksum != null && !checksum.equals(Md5Utils.md5AsBase64(body))) {
            sendError(exchange, new ErrorReply(400, "BadDigest"));
        } else {
            objects.put(key, body);
            sendReply(exchange, 200, new byte[0]);
        }
    }

    private String listObjects() {
        return objects.entrySet().stream()
                .map(object -> "<Contents><Key>" + object.getKey() + "</Key><Size>" + object.getValue().length
                        + "</Size><LastModified>" + (agedUntilDeletion ? Instant.EPOCH : Instant.now())
                        + "</LastModified></Contents>")
                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
    }

    private static void sendError(HttpExchange exchange, ErrorReply error) throws IOException {
        String document = "<Error><Code>" + error.code() + "</Code><Message>scripted</Message></Error>";
        sendReply(exchange, error.status(), document.getBytes(UTF_8));
    }

    private static void sendReply(HttpExchange exchange, int status, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
