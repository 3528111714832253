package com.dinvale.modelpool.cli.artifact;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoreLocation;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.cli.options.ClusterOptions;
import com.dinvale.modelpool.launcher.ClusterManifest;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The options that locate the artifact store. */
public class StoreOptions {
    @Option(
            names = "--store",
            paramLabel = "URL",
            description =
                    "The artifact stores: http(s)://HOST:PORT of each, separated by commas, or s3://BUCKET/PREFIX.")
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

    /** Returns the options that a client needs to reach the same store, without credentials. */
    public Map<String, String> describeLocation() {
        StoreLocation location = createLocation();
        Map<String, String> fields = new TreeMap<>(Map.of("url", location.formatUrls()));
        if (location.isS3()) {
            fields.put("s3_region", s3Region);
            if (s3Endpoint != null) {
                fields.put("s3_endpoint", s3Endpoint);
            }
        }
        return fields;
    }

    /** Opens the store for a client command; without {@code --store}, the local cluster's or the leader's. */
    public ArtifactStore openStore(ClusterOptions cluster, StoreGrant.Access access) {
        ClusterManifest manifest = cluster.findManifest();
        if (url == null && manifest != null) {
            url = manifest.requireLocalAddresses().store();
        } else if (url == null) {
            JsonNode fields = cluster.createAdminClient().getJson("/v1/store");
            url = fields.path("url").stringValue();
            s3Region = fields.path("s3_region").stringValue(s3Region);
            if (s3Endpoint == null && fields.has("s3_endpoint")) {
                s3Endpoint = fields.path("s3_endpoint").stringValue();
            }
        }
        StoreLocation location = createLocation();
        if (location.isS3()) {
            return ArtifactStores.openAsClient(location, null, null);
        }
        ArtifactStore store = ArtifactStores.openAsClient(location, cluster.findAuthorityFile(), cluster.readToken());
        // The root token needs no controller. The store does not know named tokens, so the leader vouches for those.
        if (!cluster.hasControllers()
                || store.requestGrant(cluster.readToken(), access).isPresent()) {
            return store;
        }
        store.close();
        return ArtifactStores.openWithCredentials(
                location, cluster.findAuthorityFile(), new LeaderGrants(cluster.createAdminClient(), access));
    }
}
