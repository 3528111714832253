package com.dinvale.modelpool.artifact.store;

import static com.dinvale.modelpool.artifact.store.StoreHttpClient.readBody;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.RetainedArtifacts;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.ManifestBuilder;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import com.dinvale.modelpool.artifact.UploadSource;
import com.dinvale.modelpool.artifact.store.StoreHttpClient.RequestFailedException;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** The client of the bundled stores. Each of them runs a call on all, so a request goes to the first that succeeds. */
public final class StoreClient implements ArtifactStore, StoreOperations {
    private static final Duration BULK_REPLY_TIMEOUT = Duration.ofSeconds(60);
    /** An upload may take {@link #BULK_REPLY_TIMEOUT} plus the time that it needs at this rate. */
    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(StoreClient.class);

    private final List<URI> urls;
    /** Set if this is one store's client of another, whose calls concern only that store's disk. */
    private final @Nullable String peerId;

    private final StoreHttpClient http;
    private final Supplier<@Nullable String> credentials;
    /** Why each store that {@link #verifyArtifact} skips from now on could not be reached. */
    private final Map<URI, String> outagesByUrl = new ConcurrentHashMap<>();

    /** The index in {@code urls} of the store that last succeeded. */
    private volatile int preferredIndex;

    /** A request, which may be sent to several stores. {@code credentials} is called for each, because grants expire. */
    private record Request(
            String method,
            String target,
            HttpRequest.BodyPublisher body,
            Duration timeout,
            Supplier<@Nullable String> credentials,
            int otherStatus) {
        Request withBody(HttpRequest.BodyPublisher next, Duration nextTimeout) {
            return new Request(method, target, next, nextTimeout, credentials, otherStatus);
        }

        /** A reply with {@code status} is then no failure. */
        Request withCredential(@Nullable String credential, int status) {
            return new Request(method, target, body, timeout, () -> credential, status);
        }
    }

    /** Both suppliers are called for every request. Another TLS context replaces the open connections. */
    public StoreClient(
            List<URI> urls, Supplier<Optional<SSLContext>> tlsContexts, Supplier<@Nullable String> credentials) {
        this(urls, null, tlsContexts, credentials);
    }

    private StoreClient(
            List<URI> urls,
            @Nullable String peerId,
            Supplier<Optional<SSLContext>> tlsContexts,
            Supplier<@Nullable String> credentials) {
        this.urls = urls;
        this.peerId = peerId;
        http = new StoreHttpClient(tlsContexts);
        this.credentials = credentials;
    }

    /** Opens the stores for a node, which presents its current certificate if it has one. */
    public static StoreClient openAsNode(List<URI> urls, Security security, @Nullable String token) {
        return new StoreClient(urls, () -> findContext(security), () -> token);
    }

    static StoreClient openAsPeer(String id, Address address, Security security, Path tokenFile) {
        URI url = URI.create((security.getCredentials() == null ? "http://" : "https://") + address);
        return new StoreClient(List.of(url), id, () -> findContext(security), () -> SecretFiles.readToken(tokenFile));
    }

    private static Optional<SSLContext> findContext(Security security) {
        return Optional.ofNullable(security.getCredentials()).map(TlsCredentials::getJdkClientContext);
    }

    @Override
    public ApprovedArtifact pushSource(UploadSource source, LongConsumer progress) {
        return uploadFile(source.file(), source.manifest().getArtifact(), progress);
    }

    /** Uploads {@code file} without reading it first. The store refuses it unless it has the digest of {@code artifact}. */
    ApprovedArtifact uploadFile(Path file, ApprovedArtifact artifact, LongConsumer progress) {
        HttpRequest.BodyPublisher body = BodyPublishers.fromPublisher(
                BodyPublishers.ofInputStream(() -> {
                    try {
                        return UploadSource.openFile(file, progress);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }),
                artifact.getSizeBytes());
        Request request = createArtifactRequest("PUT", "/" + artifact.getDigest())
                .withBody(body, BULK_REPLY_TIMEOUT.plusSeconds(artifact.getSizeBytes() / MIN_UPLOAD_BYTES_PER_SECOND));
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
                .flatMap(reply -> reply.getArtifactsList().stream())
                .forEach(artifact -> found.put(artifact.getDigest(), artifact));
        return found;
    }

    @Override
    public Map<String, Inspection> inspectArtifacts(List<String> digests) {
        Map<String, Inspection> inspections = new HashMap<>();
        digests.stream()
                .gather(Gatherers.windowFixed(StoreRoutes.MAX_RETAIN_DIGESTS))
                .gather(Gatherers.mapConcurrent(CONCURRENT_TRANSFERS, this::inspectBatch))
                .forEach(inspections::putAll);
        return inspections;
    }

    private Map<String, Inspection> inspectBatch(List<String> digests) {
        HttpResponse<InputStream> response =
                sendRequest(createRequest("GET", StoreRoutes.FORMATS_PATH + "?digests=" + String.join(",", digests))
                        .withBody(BodyPublishers.noBody(), BULK_REPLY_TIMEOUT)
                        .withCredential(credentials.get(), 404));
        byte[] body = readBody(response);
        return response.statusCode() == 200
                ? JsonMapper.shared().readerForMapOf(Inspection.class).readValue(body)
                : Map.of();
    }

    @Override
    public RetainedArtifacts retainArtifacts(List<String> digests) {
        HttpResponse<InputStream> response =
                sendRequest(createArtifactRequest("POST", "?retain=" + String.join(",", digests)));
        try {
            return RetainedArtifacts.parseFrom(readBody(response));
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException(
                    "malformed reply from " + StoreHttpClient.describeStore(response.uri()) + ": " + e.getMessage(), e);
        }
    }

    @Override
    public List<StoredArtifact> listArtifacts() {
        return listArtifacts(null);
    }

    @Override
    public List<StoredArtifact> listArtifacts(@Nullable String digest) {
        Request request = createArtifactRequest("GET", digest == null ? "" : "?digest=" + digest)
                .withBody(BodyPublishers.noBody(), BULK_REPLY_TIMEOUT);
        return JsonMapper.shared()
                .readTree(readBody(sendRequest(request)))
                .valueStream()
                .map(entry -> new StoredArtifact(
                        entry.required("digest").asString(),
                        entry.required("sizeBytes").asLong(),
                        entry.required("idleSeconds").asLong(),
                        // A store of 0.4.0 does not send it.
                        entry.path("copyCount").asInt(1)))
                .toList();
    }

    @Override
    public boolean deleteArtifact(String digest, Duration minimumIdleTime) {
        return deleteArtifact(digest, minimumIdleTime, credentials.get());
    }

    /** {@code grant} must have the access {@link StoreGrant.Access#DELETE}. */
    @Override
    public boolean deleteArtifact(String digest, Duration minimumIdleTime, @Nullable String grant) {
        HttpResponse<InputStream> response = sendRequest(
                createArtifactRequest("DELETE", "/" + digest + "?min_idle_seconds=" + minimumIdleTime.toSeconds())
                        .withCredential(grant, 409));
        readBody(response);
        return response.statusCode() == 200;
    }

    @Override
    public void registerCluster(String clusterId) {
        readBody(sendRequest(createRequest(
                "POST", StoreRoutes.CLUSTERS_PATH + "?id=" + URLEncoder.encode(clusterId, StandardCharsets.UTF_8))));
    }

    @Override
    public Map<String, String> listClusters() {
        return JsonMapper.shared()
                .readerForMapOf(String.class)
                .readValue(readBody(sendRequest(createRequest("GET", StoreRoutes.CLUSTERS_PATH))));
    }

    @Override
    public Optional<String> requestGrant(String rootToken, StoreGrant.Access access) {
        HttpResponse<InputStream> response =
                sendRequest(createRequest("POST", StoreRoutes.GRANTS_PATH + "?access=" + access)
                        .withCredential(rootToken, 401));
        String body = new String(readBody(response), StandardCharsets.UTF_8);
        return response.statusCode() == 200 ? Optional.of(body) : Optional.empty();
    }

    /** Returns the stored bytes, unverified. */
    InputStream openContent(String digest) {
        return StoreHttpClient.openBody(sendRequest(createArtifactRequest("GET", "/" + digest)));
    }

    /** Asks every store to hash its copy, so that a damaged one is replaced. A store that misses this does it daily. */
    void reportDamage(String digest) {
        urls.forEach(url -> reportDamage(url, digest));
    }

    private void reportDamage(URI url, String digest) {
        try {
            readBody(sendToStore(url, createArtifactRequest("POST", "/" + digest + "/check"), List.of()));
        } catch (OperationFailedException e) {
            LOG.debug("cannot report the damage of {}", digest, e);
        }
    }

    @Override
    public List<String> verifyArtifact(String digest) {
        List<String> warnings = new ArrayList<>();
        List<String> damages = new ArrayList<>();
        int intactCount = 0;
        int absentCount = 0;
        for (URI url : urls) {
            String outage = outagesByUrl.get(url);
            if (outage != null) {
                warnings.add(outage);
                continue;
            }
            try {
                verifyCopy(url, digest);
                intactCount++;
            } catch (RequestFailedException e) {
                String message = String.valueOf(e.getMessage());
                if (e.getStatus() == RequestFailedException.NO_REPLY && outagesByUrl.size() + 1 < urls.size()) {
                    outagesByUrl.put(url, message);
                }
                absentCount += e.getStatus() == 404 ? 1 : 0;
                (e.getStatus() == 404 || e.getStatus() == RequestFailedException.NO_REPLY ? warnings : damages)
                        .add(message);
            } catch (OperationFailedException e) {
                damages.add(e.getMessage() + (urls.size() > 1 ? " in " + StoreHttpClient.describeStore(url) : ""));
                reportDamage(url, digest);
            }
        }
        // A push may have left out a minority, which refills by itself.
        int requiredCount = Math.clamp(intactCount + absentCount, 1, urls.size() / 2 + 1);
        if (!damages.isEmpty() || intactCount < requiredCount) {
            damages.addAll(warnings);
            throw new OperationFailedException(String.join("; ", damages));
        }
        return warnings;
    }

    private void verifyCopy(URI url, String digest) {
        List<URI> otherUrls = urls.stream().filter(other -> !other.equals(url)).toList();
        byte[] manifest =
                readBody(sendToStore(url, createArtifactRequest("GET", "/" + digest + "/manifest"), otherUrls));
        ApprovedArtifact recorded = ChunkManifest.decodeStored(manifest, digest).getArtifact();
        ManifestBuilder.verifyContent(
                StoreHttpClient.openBody(sendToStore(url, createArtifactRequest("GET", "/" + digest), otherUrls)),
                recorded);
    }

    private Request createArtifactRequest(String method, String suffix) {
        return createRequest(method, StoreRoutes.ARTIFACTS_PATH + suffix);
    }

    private Request createRequest(String method, String target) {
        String scope = peerId == null
                ? ""
                : (target.contains("?") ? "&" : "?") + StoreRoutes.STORE_PARAMETER + "="
                        + URLEncoder.encode(peerId, StandardCharsets.UTF_8);
        return new Request(
                method, target + scope, BodyPublishers.noBody(), StoreHttpClient.REPLY_TIMEOUT, credentials, 200);
    }

    private HttpResponse<InputStream> sendRequest(Request request) {
        List<URI> remainingUrls = new ArrayList<>(urls);
        Collections.rotate(remainingUrls, -preferredIndex);
        List<String> failures = new ArrayList<>();
        while (true) {
            URI url = remainingUrls.removeFirst();
            try {
                HttpResponse<InputStream> response = sendToStore(url, request, remainingUrls);
                preferredIndex = urls.indexOf(url);
                return response;
            } catch (RequestFailedException e) {
                failures.add(e.getMessage());
                if (remainingUrls.isEmpty()) {
                    throw new OperationFailedException(String.join("; ", failures), e);
                }
            }
        }
    }

    /**
     * A client gives a store up if that fails a probe and one of {@code otherUrls} passes it, so a machine that is slow as a
     * whole causes no failure. A store gives a peer up at once, because its own client may then try another.
     */
    private HttpResponse<InputStream> sendToStore(URI url, Request request, List<URI> otherUrls) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(url.resolve(request.target()))
                .method(request.method(), request.body())
                .timeout(request.timeout());
        String credential = request.credentials().get();
        if (credential != null) {
            builder.header("Authorization", "Bearer " + credential);
        }
        boolean upload = request.method().equals("PUT");
        return http.sendRequest(
                builder.build(),
                request.otherStatus(),
                () -> peerId != null
                        ? !http.probeStore(url, false)
                        : !otherUrls.isEmpty()
                                && !http.probeStore(url, upload)
                                && otherUrls.stream().anyMatch(other -> http.probeStore(other, upload)));
    }

    @Override
    public void close() {
        http.close();
    }
}
