package com.dinvale.modelpool.artifact.client;

import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreLocation;
import com.dinvale.modelpool.artifact.s3.S3Store;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.transport.Security;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Opens the kind of {@link ArtifactStore} that a location names. */
public final class ArtifactStores {
    private ArtifactStores() {}

    public static ArtifactStore open(String url, Security security, @Nullable String token) {
        return open(StoreLocation.parseLocation(url), security, token);
    }

    /** Opens the store for a node, which presents its certificate if it has one. */
    public static ArtifactStore open(StoreLocation location, Security security, @Nullable String token) {
        return location.isS3() ? S3Store.open(location) : StoreClient.openAsNode(location.urls(), security, token);
    }

    /** Opens the store for a caller that has no certificate. */
    public static ArtifactStore openAsClient(
            StoreLocation location, @Nullable Path authorityFile, @Nullable String token) {
        return openWithCredentials(location, authorityFile, () -> token);
    }

    /** Opens the store for a caller that has no certificate; {@code credentials} is called for every request. */
    public static ArtifactStore openWithCredentials(
            StoreLocation location, @Nullable Path authorityFile, Supplier<@Nullable String> credentials) {
        SSLContext context = authorityFile == null ? null : TrustedAuthorities.createClientContext(authorityFile);
        return location.isS3()
                ? S3Store.open(location)
                : new StoreClient(location.urls(), () -> Optional.ofNullable(context), credentials);
    }
}
