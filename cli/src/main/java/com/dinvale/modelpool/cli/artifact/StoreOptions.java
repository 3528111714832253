package com.dinvale.modelpool.cli.artifact;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreLocation;
import com.dinvale.modelpool.cli.ClusterOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate the artifact store. */
public class StoreOptions {
    @Option(
            names = "--store",
            paramLabel = "URL",
            description = "The artifact store: http(s)://HOST:PORT or s3://BUCKET/PREFIX.")
    @Nullable
    String url;

    @Option(names = "--s3-endpoint", paramLabel = "URL", description = "An S3-compatible server (default: Amazon S3).")
    @Nullable
    String s3Endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            description = "The bucket's region (default: ${DEFAULT-VALUE}).")
    String s3Region = StoreLocation.DEFAULT_REGION;

    @Option(
            names = "--s3-credentials-file",
            paramLabel = "FILE",
            description =
                    "An AWS credentials file; its default profile is used (default: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY).")
    @Nullable
    Path s3CredentialsFile;

    public StoreLocation createLocation() {
        if (url == null) {
            throw new InvalidInputException("--store is required");
        }
        return StoreLocation.parseLocation(url, s3Endpoint, s3Region, s3CredentialsFile);
    }

    /** Opens the store for a client command; without {@code --store}, the one of the local cluster. */
    ArtifactStore openStore(ClusterOptions cluster) {
        if (url == null) {
            url = cluster.requireManifest("--store").store();
        }
        StoreLocation location = createLocation();
        return ArtifactStore.openAsClient(
                location, cluster.findAuthorityFile(), location.isS3() ? null : cluster.readToken());
    }
}
