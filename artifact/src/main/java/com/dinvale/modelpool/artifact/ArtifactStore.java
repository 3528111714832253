package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.s3.S3Store;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.artifact.store.StoreGrant;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe client of the artifact store. Methods throw {@link OperationFailedException} if the store
 * cannot be reached or refuses.
 */
public interface ArtifactStore extends AutoCloseable {
    int CONCURRENT_TRANSFERS = 16;

    static ArtifactStore open(String url, Security security, @Nullable String token) {
        return open(StoreLocation.parseLocation(url), security, token);
    }

    /** Opens the store for a node, which presents its certificate if it has one. */
    static ArtifactStore open(StoreLocation location, Security security, @Nullable String token) {
        return location.isS3()
                ? S3Store.open(location)
                : new StoreClient(location.url(), () -> StoreClient.createNodeContext(security), () -> token);
    }

    /** Opens the store for a caller that has no certificate. */
    static ArtifactStore openAsClient(StoreLocation location, @Nullable Path authorityFile, @Nullable String token) {
        return openWithCredentials(location, authorityFile, () -> token);
    }

    /** Opens the store for a caller that has no certificate; {@code credentials} is called for every request. */
    static ArtifactStore openWithCredentials(
            StoreLocation location, @Nullable Path authorityFile, Supplier<@Nullable String> credentials) {
        SSLContext context = authorityFile == null ? null : TrustedAuthorities.createClientContext(authorityFile);
        return location.isS3()
                ? S3Store.open(location)
                : new StoreClient(location.url(), () -> Optional.ofNullable(context), credentials);
    }

    /** Returns once the file is durable in the store. Pushing it again replaces a damaged copy. */
    ApprovedArtifact pushFile(Path file);

    /** Pushes several files at a time, and returns their artifacts in the order of {@code files}. */
    default List<ApprovedArtifact> pushFiles(List<Path> files) {
        return files.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_TRANSFERS, this::pushFile))
                .toList();
    }

    /** Looks up a digest in order to approve it. This resets its idle time, so a concurrent deletion either fails or comes first. */
    Optional<ApprovedArtifact> findArtifact(String digest);

    /** Looks up many digests as {@link #findArtifact} does, and returns those that the store has. */
    default Map<String, ApprovedArtifact> findArtifacts(List<String> digests) {
        return digests.stream()
                .distinct()
                .gather(Gatherers.mapConcurrent(CONCURRENT_TRANSFERS, this::findArtifact))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(ApprovedArtifact::getDigest, artifact -> artifact));
    }

    /** Returns the artifacts in the order of their digests. */
    List<StoredArtifact> listArtifacts();

    /** Deletes an artifact and returns true, unless it is absent or was pushed or looked up within {@code minimumIdleTime}. */
    boolean deleteArtifact(String digest, Duration minimumIdleTime);

    /** Returns a {@link StoreGrant}; empty if the store does not accept {@code rootToken}, which S3 never does. */
    default Optional<String> requestGrant(String rootToken, StoreGrant.Access access) {
        return Optional.empty();
    }

    ChunkManifest readManifest(String digest);

    /** Returns the stored bytes, unverified. */
    InputStream openContent(String digest);

    /** Reads the whole artifact, and throws unless its content and its manifest both match {@code digest}. */
    default void verifyArtifact(String digest) {
        ApprovedArtifact recorded = readManifest(digest).getArtifact();
        try (InputStream content = openContent(digest)) {
            ApprovedArtifact actual = ManifestBuilder.computeManifest(content, recorded.getSizeBytes())
                    .getArtifact();
            if (!actual.getDigest().equals(digest)) {
                throw new OperationFailedException("the stored content has digest " + actual.getDigest());
            }
            if (!actual.equals(recorded)) {
                throw new OperationFailedException("the stored chunk manifest does not match the content");
            }
        } catch (IOException e) {
            throw new OperationFailedException("cannot read the stored content: " + e.getMessage(), e);
        }
    }

    @Override
    void close();
}
