package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * A blocking, thread-safe client of the artifact store. Methods throw {@link OperationFailedException} if the store
 * cannot be reached or refuses.
 */
public interface ArtifactStore extends AutoCloseable {
    int CONCURRENT_TRANSFERS = 16;

    /** Returns once the file is durable in the store, or in a majority of several. Pushing it again replaces a damaged copy. */
    default ApprovedArtifact pushFile(Path file) {
        return pushSource(UploadSource.inspectFile(file, _ -> {}), _ -> {});
    }

    /** As {@link #pushFile}. {@code progress} gets the size of each part that has been sent, on any thread. */
    ApprovedArtifact pushSource(UploadSource source, LongConsumer progress);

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

    /** Returns the models in those of {@code digests} that the store has. A store of release 0.4.0 returns none. */
    Map<String, Inspection> inspectArtifacts(List<String> digests);

    /** Returns the artifacts in the order of their digests. */
    List<StoredArtifact> listArtifacts();

    /** Deletes an artifact and returns true, unless it is absent or was pushed or looked up within {@code minimumIdleTime}. */
    boolean deleteArtifact(String digest, Duration minimumIdleTime);

    /** Discards unfinished uploads that have received nothing within {@code minimumIdleTime}, and returns their number. */
    default int abortIdleUploads(Duration minimumIdleTime) {
        // The bundled store discards an upload when its connection ends.
        return 0;
    }

    /** Records durably that the cluster with this id relies on the store. */
    void registerCluster(String clusterId);

    /** Returns the location of each cluster's registration, by id. */
    Map<String, String> listClusters();

    /** Returns why {@code clusterId} may delete nothing; empty if it is the only registered cluster. */
    default Optional<String> findDeletionConflict(String clusterId) {
        Map<String, String> others = new TreeMap<>(listClusters());
        boolean registered = others.remove(clusterId) != null;
        if (!others.isEmpty()) {
            return Optional.of(
                    "another cluster uses this store, and may need any of its artifacts; give each cluster its own store or prefix. If that cluster is gone, or is this one before a restore, delete "
                            + String.join(", ", others.values()));
        }
        return registered
                ? Optional.empty()
                : Optional.of(
                        "the leader has not registered cluster " + clusterId
                                + " in this store; check that --store is the controllers' store, that they reach it, and that its disk has room for one more file");
    }

    /** Returns a {@link StoreGrant}; empty if the store does not accept {@code rootToken}, which S3 never does. */
    default Optional<String> requestGrant(String rootToken, StoreGrant.Access access) {
        return Optional.empty();
    }

    /**
     * Reads every copy of the artifact that can be reached, and throws if one is damaged or too few exist. Returns a warning
     * for each store that is unreachable or has yet to get its copy.
     */
    List<String> verifyArtifact(String digest);

    @Override
    void close();
}
