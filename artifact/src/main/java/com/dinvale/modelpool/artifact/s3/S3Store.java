package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.api.format.FormatDetector;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.*;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.StoreErrors;
import com.dinvale.modelpool.artifact.StoreLocation;
import com.dinvale.modelpool.artifact.StoredArtifact;
import com.dinvale.modelpool.artifact.UploadSource;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.*;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Artifacts in an S3 bucket, which must have read-after-write consistency. S3 has no lock, so an approval and a deletion
 * each write a marker and then look for the other's: whatever their timing, at least one sees the other and aborts.
 */
public final class S3Store implements ArtifactStore {
    /** The requests of an older deletion marker have expired, even if the collector's clock was as far ahead as S3 accepts. */
    private static final Duration DELETION_EXPIRY =
            S3Deletion.VALIDITY.multipliedBy(2).plusMinutes(1);

    /** A request outlasts about 15 s of throttling, and fails about 2 s after the server has become unreachable. */
    private static final RetryStrategy RETRIES = AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(10)
            .circuitBreakerEnabled(false)
            .backoffStrategy(BackoffStrategy.exponentialDelay(Duration.ofMillis(50), Duration.ofMillis(500)))
            .throttlingBackoffStrategy(BackoffStrategy.exponentialDelay(Duration.ofMillis(250), Duration.ofSeconds(5)))
            .retryOnException(failure -> failure instanceof AwsServiceException reply
                    && StoreErrors.isTransient(reply.statusCode(), findErrorCode(reply)))
            .build();

    private final StoreLocation location;
    private final S3Layout layout;
    private final S3Client client;
    private final S3Uploader uploader;

    /** An object, and its age by the server's clock. */
    private record ListedObject(long sizeBytes, Duration age) {}

    private S3Store(StoreLocation location) {
        this.location = location;
        layout = new S3Layout(location);
        Apache5HttpClient.Builder httpClient = Apache5HttpClient.builder()
                // Each of the concurrent transfers may hold a connection for every part.
                .maxConnections(8 * CONCURRENT_TRANSFERS)
                .expectContinueEnabled(false);
        S3Proxy.findConfiguration(location, System.getenv()).ifPresent(httpClient::proxyConfiguration);
        client = S3Client.builder()
                // The mode AUTO, which the environment could select, calls an instance-metadata service.
                .defaultsMode(DefaultsMode.STANDARD)
                .region(Region.of(location.s3Region()))
                .credentialsProvider(new S3Credentials(location.s3CredentialsFile()))
                .endpointOverride(location.s3Endpoint())
                .forcePathStyle(location.s3Endpoint() != null)
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration ->
                        configuration.retryStrategy(RETRIES).addExecutionInterceptor(S3Deletion.INTERCEPTOR))
                .httpClientBuilder(httpClient)
                .build();
        uploader = new S3Uploader(client, layout.bucket());
    }

    /** Returns the interface, so that verifying a caller does not load this class or the SDK. */
    public static ArtifactStore open(StoreLocation location) {
        return new S3Store(location);
    }

    @Override
    public ApprovedArtifact pushSource(UploadSource source, LongConsumer progress) {
        String digest = source.manifest().getArtifact().getDigest();
        callServer(() -> {
            retainArtifact(source.manifest().getArtifact());
            // The manifest goes first and is deleted last, so an interrupted operation leaves at most small objects.
            uploader.putObject(
                    layout.getKey(digest, S3Layout.MANIFEST), source.manifest().copyEncoded());
            uploader.uploadFile(source, layout.getKey(digest, ""), progress);
            return digest;
        });
        return findArtifact(digest)
                .orElseThrow(
                        () -> new OperationFailedException(digest + " was deleted during its push; push it again"));
    }

    @Override
    public Optional<ApprovedArtifact> findArtifact(String digest) {
        return callServer(() -> {
            Map<String, ListedObject> objects = listSuffixes(digest);
            ListedObject content = objects.get("");
            if (content == null || !isStored(objects)) {
                return Optional.empty();
            }
            // An approval keeps the manifest's hash, so no later push could repair the approval of a damaged manifest.
            byte[] stored = readObject(digest, S3Layout.MANIFEST);
            boolean trusted = objects.containsKey(S3Layout.RETAINED)
                    && Arrays.equals(
                            readObject(digest, S3Layout.RETAINED),
                            Digests.createSha256().digest(stored));
            ChunkManifest manifest =
                    trusted ? ChunkManifest.decodeStored(stored, digest) : computeManifest(digest, content.sizeBytes());
            ApprovedArtifact artifact = manifest.getArtifact();
            if (content.sizeBytes() != artifact.getSizeBytes()) {
                throw new OperationFailedException("the store's copy of " + digest + " has " + content.sizeBytes()
                        + " bytes; expected " + artifact.getSizeBytes() + "; push it again");
            }
            if (!isStored(retainArtifact(artifact))) {
                return Optional.empty();
            }
            if (!Arrays.equals(stored, manifest.copyEncoded())) {
                replaceManifest(manifest);
            }
            return Optional.of(artifact);
        });
    }

    @Override
    public Map<String, Inspection> inspectArtifacts(List<String> digests) {
        return digests.stream()
                .gather(Gatherers.mapConcurrent(
                        CONCURRENT_TRANSFERS,
                        digest -> callServer(() -> inspectArtifact(digest))
                                .map(inspection -> Map.entry(digest, inspection))))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private Optional<Inspection> inspectArtifact(String digest) {
        ListedObject content = listSuffixes(digest).get("");
        if (content == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(FormatDetector.inspectStored(new ByteSource() {
                @Override
                public long getSize() {
                    return content.sizeBytes();
                }

                @Override
                public InputStream openRange(long offset, long length) {
                    return length == 0
                            ? InputStream.nullInputStream()
                            : client.getObject(request -> request.bucket(layout.bucket())
                                    .key(layout.getKey(digest, ""))
                                    .range("bytes=" + offset + "-" + (offset + length - 1)));
                }
            }));
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot read the store's copy of " + digest + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private ChunkManifest computeManifest(String digest, long sizeBytes) {
        try (InputStream content = openObject(digest, "")) {
            ChunkManifest manifest = ManifestBuilder.computeManifest(content, sizeBytes);
            if (!manifest.getArtifact().getDigest().equals(digest)) {
                throw new OperationFailedException("the store's copy of " + digest + " has digest "
                        + manifest.getArtifact().getDigest() + "; push it again");
            }
            return manifest;
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot read the store's copy of " + digest + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private void replaceManifest(ChunkManifest manifest) {
        String digest = manifest.getArtifact().getDigest();
        try {
            uploader.putObject(layout.getKey(digest, S3Layout.MANIFEST), manifest.copyEncoded());
        } catch (SdkException e) {
            throw new OperationFailedException(
                    "the chunk manifest of " + digest + " is damaged and cannot be replaced; push the artifact again: "
                            + e.getMessage(),
                    e);
        }
    }

    /** Writes the marker of a push or an approval, and returns the artifact's objects unless it is being deleted. */
    private Map<String, ListedObject> retainArtifact(ApprovedArtifact artifact) {
        String digest = artifact.getDigest();
        uploader.putObject(
                layout.getKey(digest, S3Layout.RETAINED),
                artifact.getManifestHash().toByteArray());
        Map<String, ListedObject> objects = listSuffixes(digest);
        objects.forEach((suffix, object) -> {
            if (suffix.startsWith(S3Layout.DELETING) && object.age().compareTo(DELETION_EXPIRY) < 0) {
                throw new OperationFailedException(
                        "'artifacts gc' is deleting " + digest + "; try again, after a failed deletion in "
                                + (DELETION_EXPIRY.minus(object.age()).toMinutes() + 1) + " minutes");
            }
        });
        return objects;
    }

    private static boolean isStored(Map<String, ListedObject> objects) {
        return objects.containsKey("") && objects.containsKey(S3Layout.MANIFEST);
    }

    private static long computeIdleSeconds(Map<String, ListedObject> objects) {
        return objects.entrySet().stream()
                .filter(object -> !object.getKey().startsWith(S3Layout.DELETING))
                .mapToLong(object -> Math.max(0, object.getValue().age().toSeconds()))
                .min()
                .orElse(0);
    }

    @Override
    public List<StoredArtifact> listArtifacts() {
        List<StoredArtifact> artifacts = new ArrayList<>();
        callServer(() -> listObjects(layout.keyPrefix())).forEach((digest, objects) -> {
            ListedObject content = objects.get("");
            if (content != null && isStored(objects)) {
                artifacts.add(new StoredArtifact(digest, content.sizeBytes(), computeIdleSeconds(objects), 1));
            }
        });
        return artifacts;
    }

    private Map<String, ListedObject> listSuffixes(String digest) {
        return listObjects(layout.getKey(digest, "")).getOrDefault(digest, Map.of());
    }

    /** Returns the objects by digest and then by suffix. */
    private SortedMap<String, Map<String, ListedObject>> listObjects(String prefix) {
        SortedMap<String, Map<String, ListedObject>> objects = new TreeMap<>();
        for (ListObjectsV2Response page : client.listObjectsV2Paginator(
                request -> request.bucket(layout.bucket()).prefix(prefix))) {
            Instant now = getServerTime(page);
            for (S3Object object : page.contents()) {
                String name = object.key().substring(layout.keyPrefix().length());
                if (name.matches("[0-9a-f]{64}(\\..*)?")) {
                    objects.computeIfAbsent(Digests.PREFIX + name.substring(0, 64), digest -> new HashMap<>())
                            .put(
                                    name.substring(64),
                                    new ListedObject(object.size(), Duration.between(object.lastModified(), now)));
                }
            }
        }
        return objects;
    }

    /** Ages are measured by the server's clock, which has also set the times of the objects. */
    static Instant getServerTime(SdkResponse response) {
        return response.sdkHttpResponse()
                .firstMatchingHeader("Date")
                .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
                .orElseGet(Instant::now);
    }

    @Override
    public boolean deleteArtifact(String digest, Duration minimumIdleTime) {
        String marker = layout.getKey(digest, S3Layout.DELETING + UUID.randomUUID());
        return callServer(() -> {
            // Created before the marker is written, so that they expire before it does.
            List<S3Deletion> deletions = Stream.of("", S3Layout.MANIFEST, S3Layout.RETAINED)
                    .map(suffix -> new S3Deletion(
                            layout.bucket(),
                            layout.getKey(digest, suffix),
                            () -> checkIdleTime(digest, minimumIdleTime)))
                    .toList();
            uploader.putObject(marker, new byte[0]);
            Map<String, ListedObject> objects = listSuffixes(digest);
            boolean deletable = isStored(objects) && computeIdleSeconds(objects) >= minimumIdleTime.toSeconds();
            boolean settled = true;
            for (S3Deletion deletion : deletable ? deletions : List.<S3Deletion>of()) {
                settled &= deletion.sendRequest(client);
            }
            // After a failed attempt the marker stays until it expires, because that attempt may still take effect.
            if (settled) {
                client.deleteObject(request -> request.bucket(layout.bucket()).key(marker));
            }
            return deletable;
        });
    }

    private void checkIdleTime(String digest, Duration minimumIdleTime) {
        Map<String, ListedObject> objects = new HashMap<>(listSuffixes(digest));
        objects.keySet().removeIf(suffix -> suffix.startsWith(S3Layout.DELETING));
        if (!objects.isEmpty() && computeIdleSeconds(objects) < minimumIdleTime.toSeconds()) {
            throw new OperationFailedException(digest + " was pushed or approved during its deletion");
        }
    }

    @Override
    public int abortIdleUploads(Duration minimumIdleTime) {
        return callServer(() -> uploader.abortIdleUploads(layout.keyPrefix(), minimumIdleTime));
    }

    @Override
    public void registerCluster(String clusterId) {
        callServer(() -> {
            uploader.putObject(layout.getClusterPrefix() + clusterId + S3Layout.RETAINED, new byte[0]);
            return clusterId;
        });
    }

    @Override
    public Map<String, String> listClusters() {
        String prefix = layout.getClusterPrefix();
        return callServer(() ->
                client
                        .listObjectsV2Paginator(
                                request -> request.bucket(layout.bucket()).prefix(prefix))
                        .contents()
                        .stream()
                        .map(S3Object::key)
                        .collect(Collectors.toMap(
                                key -> key.substring(prefix.length()).replace(S3Layout.RETAINED, ""),
                                key -> "s3://" + layout.bucket() + "/" + key)));
    }

    @Override
    public List<String> verifyArtifact(String digest) {
        ChunkManifest manifest = ChunkManifest.decodeStored(readObject(digest, S3Layout.MANIFEST), digest);
        ManifestBuilder.verifyContent(openObject(digest, ""), manifest.getArtifact());
        return List.of();
    }

    /** Reads an object that is at most as large as a manifest. */
    private byte[] readObject(String digest, String suffix) {
        try (InputStream input = openObject(digest, suffix)) {
            return input.readNBytes(ChunkManifest.MAX_ENCODED_BYTES + 1);
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot read " + layout.getKey(digest, suffix) + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private InputStream openObject(String digest, String suffix) {
        return callServer(() ->
                client.getObject(request -> request.bucket(layout.bucket()).key(layout.getKey(digest, suffix))));
    }

    private <T> T callServer(Supplier<T> operation) {
        try {
            return operation.get();
        } catch (SdkException e) {
            String code = findErrorCode(e);
            throw new OperationFailedException(
                    "a request to the store at " + location.getBucketUrl() + " failed: "
                            + (code.isEmpty() ? "" : code + ": ") + e.getMessage(),
                    e);
        }
    }

    private static String findErrorCode(SdkException failure) {
        return failure instanceof AwsServiceException reply && reply.awsErrorDetails() != null
                ? Objects.requireNonNullElse(reply.awsErrorDetails().errorCode(), "")
                : "";
    }

    @Override
    public void close() {
        uploader.close();
        client.close();
    }
}
