package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.RetainedArtifacts;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The calls without a streamed body, which go to this store's disk, to another store, or to all of them. They block. */
interface StoreOperations {
    /** Returns the entry of {@code digest}, or of every artifact if that is null, in the order of their digests. */
    List<StoredArtifact> listArtifacts(@Nullable String digest) throws IOException;

    /** Durably resets the idle time of those of {@code digests} that are stored, and describes them. */
    RetainedArtifacts retainArtifacts(List<String> digests) throws IOException;

    /** Returns false if the artifact is absent, or was pushed or retained within {@code minimumIdleTime}. */
    boolean deleteArtifact(String digest, Duration minimumIdleTime, @Nullable String grant) throws IOException;

    /** Returns the models in those of {@code digests} that are stored and not found damaged. */
    Map<String, Inspection> inspectArtifacts(List<String> digests) throws IOException;

    void registerCluster(String clusterId) throws IOException;

    /** Returns the location of each cluster's registration, by id. */
    Map<String, String> listClusters() throws IOException;

    /** Returns empty if the store does not accept {@code rootToken}. */
    Optional<String> requestGrant(String rootToken, StoreGrant.Access access) throws IOException;
}
