package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.RetainedArtifacts;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import com.dinvale.modelpool.artifact.UploadSource;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The client of the bundled store. */
public final class StoreClient implements ArtifactStore {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration BULK_REPLY_TIMEOUT = Duration.ofSeconds(60);
    /** An upload may take {@link #BULK_REPLY_TIMEOUT} plus the time that it needs at this rate. */
    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

    private final URI url;
    private final Supplier<Optional<SSLContext>> tlsContexts;
    private final Supplier<@Nullable String> credentials;
    private @Nullable HttpClient http;

    /** Both suppliers are called for every request. Another TLS context replaces the open connections. */
    public StoreClient(URI url, Supplier<Optional<SSLContext>> tlsContexts, Supplier<@Nullable String> credentials) {
        this.url = url;
        this.tlsContexts = tlsContexts;
        this.credentials = credentials;
    }

    /** Opens the store for a node, which presents its current certificate if it has one. */
    public static StoreClient openAsNode(URI url, Security security, @Nullable String token) {
        return new StoreClient(
                url,
                () -> Optional.ofNullable(security.getCredentials()).map(TlsCredentials::getJdkClientContext),
                () -> token);
    }

    @Override
    public ApprovedArtifact pushFile(Path file) {
        return uploadFile(file, UploadSource.inspectFile(file).manifest().getArtifact());
    }

    /** Uploads {@code file} without reading it first. The store refuses it unless it has the digest of {@code artifact}. */
    public ApprovedArtifact uploadFile(Path file, ApprovedArtifact artifact) {
        HttpRequest.Builder request;
        try {
            request = createRequest("/" + artifact.getDigest()).PUT(BodyPublishers.ofFile(file));
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + file + ": " + e, e);
        }
        request.timeout(BULK_REPLY_TIMEOUT.plusSeconds(artifact.getSizeBytes() / MIN_UPLOAD_BYTES_PER_SECOND));
        return ChunkManifest.decodeApproved(readBody(sendRequest(request)), artifact)
                .getArtifact();
    }

    @Override
    public Optional<ApprovedArtifact> findArtifact(String digest) {
        return Optional.ofNullable(findArtifacts(List.of(digest)).get(digest));
    }

    @Override
    public Map<String, ApprovedArtifact> findArtifacts(List<String> digests) {
        Map<String, ApprovedArtifact> found = new HashMap<>();
        digests.stream()
                .gather(Gatherers.windowFixed(StoreRoutes.MAX_RETAIN_DIGESTS))
                .gather(Gatherers.mapConcurrent(CONCURRENT_TRANSFERS, this::retainArtifacts))
                .flatMap(List::stream)
                .forEach(artifact -> found.put(artifact.getDigest(), artifact));
        return found;
    }

    private List<ApprovedArtifact> retainArtifacts(List<String> digests) {
        byte[] body = readBody(sendRequest(
                createRequest("?retain=" + String.join(",", digests)).POST(BodyPublishers.noBody())));
        try {
            return RetainedArtifacts.parseFrom(body).getArtifactsList();
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("malformed reply from the store at " + url + ": " + e.getMessage(), e);
        }
    }

    @Override
    public List<StoredArtifact> listArtifacts() {
        byte[] body = readBody(sendRequest(createRequest("").timeout(BULK_REPLY_TIMEOUT)));
        return List.of(JsonMapper.shared().readValue(body, StoredArtifact[].class));
    }

    @Override
    public boolean deleteArtifact(String digest, Duration minimumIdleTime) {
        return deleteArtifact(digest, minimumIdleTime, credentials.get());
    }

    /** {@code grant} must have the access {@link StoreGrant.Access#DELETE}. */
    public boolean deleteArtifact(String digest, Duration minimumIdleTime, @Nullable String grant) {
        HttpResponse<InputStream> response = sendRequest(
                createRequest(
                                StoreRoutes.ARTIFACTS_PATH + "/" + digest + "?min_idle_seconds="
                                        + minimumIdleTime.toSeconds(),
                                grant)
                        .DELETE(),
                409);
        readBody(response);
        return response.statusCode() == 200;
    }

    @Override
    public void registerCluster(String clusterId) {
        readBody(sendRequest(createRequest(
                        StoreRoutes.CLUSTERS_PATH + "?id=" + URLEncoder.encode(clusterId, StandardCharsets.UTF_8),
                        credentials.get())
                .POST(BodyPublishers.noBody())));
    }

    @Override
    public Map<String, String> listClusters() {
        return JsonMapper.shared()
                .readerForMapOf(String.class)
                .readValue(readBody(sendRequest(createRequest(StoreRoutes.CLUSTERS_PATH, credentials.get()))));
    }

    @Override
    public ChunkManifest readManifest(String digest) {
        return ChunkManifest.decodeStored(readBody(sendRequest(createRequest("/" + digest + "/manifest"))), digest);
    }

    @Override
    public InputStream openContent(String digest) {
        return new TimedInputStream(sendRequest(createRequest("/" + digest)).body(), REPLY_TIMEOUT);
    }

    @Override
    public Optional<String> requestGrant(String rootToken, StoreGrant.Access access) {
        HttpResponse<InputStream> response = sendRequest(
                createRequest(StoreRoutes.GRANTS_PATH + "?access=" + access, rootToken)
                        .POST(BodyPublishers.noBody()),
                401);
        String body = new String(readBody(response), StandardCharsets.UTF_8);
        return response.statusCode() == 200 ? Optional.of(body) : Optional.empty();
    }

    private HttpRequest.Builder createRequest(String suffix) {
        return createRequest(StoreRoutes.ARTIFACTS_PATH + suffix, credentials.get());
    }

    private HttpRequest.Builder createRequest(String target, @Nullable String token) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(url.resolve(target)).timeout(REPLY_TIMEOUT);
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }

    private HttpResponse<InputStream> sendRequest(HttpRequest.Builder request) {
        return sendRequest(request, 200);
    }

    /** Throws unless the reply has status 200 or {@code otherStatus}. */
    private HttpResponse<InputStream> sendRequest(HttpRequest.Builder request, int otherStatus) {
        try {
            HttpResponse<InputStream> response = exchangeRequest(request.build());
            if (response.statusCode() != 200 && response.statusCode() != otherStatus) {
                throw new OperationFailedException(
                        "the store at " + url + " answered " + response.statusCode() + readError(response));
            }
            return response;
        } catch (IOException e) {
            throw new OperationFailedException("no reply from the store at " + url + ": " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OperationFailedException("interrupted during a request to the store at " + url, e);
        }
    }

    /** Under TLS, repeats a failed request once with the current certificates. Every request is idempotent. */
    private HttpResponse<InputStream> exchangeRequest(HttpRequest request) throws IOException, InterruptedException {
        HttpClient client = getHttpClient();
        try {
            return client.send(request, HttpResponse.BodyHandlers.ofInputStream());
        } catch (IOException e) {
            if (!url.getScheme().equals("https") || e instanceof HttpTimeoutException) {
                throw e;
            }
            discardHttpClient(client);
            return getHttpClient().send(request, HttpResponse.BodyHandlers.ofInputStream());
        }
    }

    private String readError(HttpResponse<InputStream> response) {
        try {
            return ": "
                    + JsonMapper.shared()
                            .readTree(readBody(response))
                            .path("error")
                            .asString("");
        } catch (JacksonException e) {
            return ", without a JSON error message";
        }
    }

    private byte[] readBody(HttpResponse<InputStream> response) {
        try (InputStream body = new TimedInputStream(response.body(), REPLY_TIMEOUT)) {
            return body.readAllBytes();
        } catch (IOException e) {
            throw new OperationFailedException("incomplete reply from the store at " + url + ": " + e, e);
        }
    }

    private synchronized HttpClient getHttpClient() {
        Optional<SSLContext> context = tlsContexts.get();
        if (http != null && context.isPresent() && !context.get().equals(http.sslContext())) {
            discardHttpClient(http);
        }
        if (http == null) {
            HttpClient.Builder builder = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .connectTimeout(REPLY_TIMEOUT);
            context.ifPresent(builder::sslContext);
            http = builder.build();
        }
        return http;
    }

    private synchronized void discardHttpClient(HttpClient failed) {
        if (failed.equals(http)) {
            failed.shutdown();
            http = null;
        }
    }

    @Override
    public synchronized void close() {
        if (http != null) {
            http.shutdownNow();
        }
    }
}
