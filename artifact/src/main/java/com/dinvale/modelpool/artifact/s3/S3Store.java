package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.*;
import com.dinvale.modelpool.artifact.StoreErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.*;
import java.util.Objects;
import java.util.function.Supplier;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Artifacts in an S3 bucket, which must have read-after-write consistency. S3 has no lock, so an approval and a deletion
 * each write a marker and then look for the other's: whatever their timing, at least one sees the other and gives way.
 */
public final class S3Store implements ArtifactStore {
    /** An older deletion marker is that of a crashed collector. A live one gives up long before. */
    private static final Duration DELETION_EXPIRY = Duration.ofMinutes(15);

    private static final Duration DELETION_TIMEOUT = Duration.ofMinutes(1);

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
                .overrideConfiguration(configuration -> configuration.retryStrategy(RETRIES))
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .build();
        uploader = new S3Uploader(client, layout.bucket());
    }

    /** Returns the interface, so that verifying a caller does not load this class or the SDK. */
    public static ArtifactStore open(StoreLocation location) {
        return new S3Store(location);
    }

    @Override
    public ApprovedArtifact pushFile(Path file) {
        UploadSource source = UploadSource.inspectFile(file);
        String digest = source.manifest().getArtifact().getDigest();
        callServer(() -> {
            retainArtifact(digest);
            // The manifest goes first and is deleted last, so an interrupted operation leaves at most small objects.
            uploader.putObject(
                    layout.getKey(digest, S3Layout.MANIFEST), source.manifest().copyEncoded());
            uploader.uploadFile(source, layout.getKey(digest, ""));
            return digest;
        });
        return findArtifact(digest)
                .orElseThrow(
                        () -> new OperationFailedException(digest + " was deleted during its push; push it again"));
    }

    @Override
    public Optional<ApprovedArtifact> findArtifact(String digest) {
        return callServer(() -> isStored(listSuffixes(digest)) && isStored(retainArtifact(digest))
                ? Optional.of(readManifest(digest).getArtifact())
                : Optional.empty());
    }

    private Map<String, ListedObject> retainArtifact(String digest) {
        uploader.putObject(layout.getKey(digest, S3Layout.RETAINED), new byte[0]);
        Map<String, ListedObject> objects = listSuffixes(digest);
        objects.forEach((suffix, object) -> {
            if (suffix.startsWith(S3Layout.DELETING) && object.age().compareTo(DELETION_EXPIRY) < 0) {
                throw new OperationFailedException("'artifacts gc' is deleting " + digest + "; try again");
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
                artifacts.add(new StoredArtifact(digest, content.sizeBytes(), computeIdleSeconds(objects)));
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
            Instant now = page.sdkHttpResponse()
                    .firstMatchingHeader("Date")
                    .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
                    .orElseGet(Instant::now);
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

    @Override
    public boolean deleteArtifact(String digest, Duration minimumIdleTime) {
        String marker = layout.getKey(digest, S3Layout.DELETING + UUID.randomUUID());
        long startNanos = System.nanoTime();
        return callServer(() -> {
            uploader.putObject(marker, new byte[0]);
            Map<String, ListedObject> objects = listSuffixes(digest);
            boolean deletable = isStored(objects) && computeIdleSeconds(objects) >= minimumIdleTime.toSeconds();
            for (String suffix : deletable ? List.of("", S3Layout.MANIFEST, S3Layout.RETAINED) : List.<String>of()) {
                if (System.nanoTime() - startNanos > DELETION_TIMEOUT.toNanos()) {
                    throw new OperationFailedException(
                            "deleting " + digest + " took over " + DELETION_TIMEOUT.toSeconds() + " s");
                }
                deleteObject(layout.getKey(digest, suffix));
            }
            // After a failure the marker stays until it expires, because the failed request may still take effect.
            deleteObject(marker);
            return deletable;
        });
    }

    @Override
    public ChunkManifest readManifest(String digest) {
        try (InputStream input = openObject(layout.getKey(digest, S3Layout.MANIFEST))) {
            return ChunkManifest.decodeStored(input.readNBytes(ChunkManifest.MAX_ENCODED_BYTES + 1), digest);
        } catch (IOException e) {
            throw new OperationFailedException("cannot read the chunk manifest of " + digest + ": " + e, e);
        }
    }

    @Override
    public InputStream openContent(String digest) {
        return openObject(layout.getKey(digest, ""));
    }

    private InputStream openObject(String key) {
        return callServer(() ->
                client.getObject(request -> request.bucket(layout.bucket()).key(key)));
    }

    private void deleteObject(String key) {
        client.deleteObject(request -> request.bucket(layout.bucket()).key(key));
    }

    private <T> T callServer(Supplier<T> operation) {
        try {
            return operation.get();
        } catch (SdkException e) {
            String code = findErrorCode(e);
            throw new OperationFailedException(
                    "a request to the store at " + location.url() + " failed: " + (code.isEmpty() ? "" : code + ": ")
                            + e.getMessage(),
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
        client.close();
    }
}
