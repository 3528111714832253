package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.api.format.FormatDetector;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.RetainedArtifacts;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The operations on this store's own disk. The caller has checked the credentials. */
record LocalStore(String id, StoreDirectory directory, ClusterRegistry clusters) implements StoreOperations {
    @Override
    public List<StoredArtifact> listArtifacts(@Nullable String digest) throws IOException {
        return directory.listEntries(digest == null ? directory.listDigests() : List.of(digest));
    }

    @Override
    public RetainedArtifacts retainArtifacts(List<String> digests) throws IOException {
        RetainedArtifacts.Builder reply = RetainedArtifacts.newBuilder();
        for (String digest : digests) {
            try {
                reply.addArtifacts(directory.retainArtifact(digest));
            } catch (NoSuchFileException e) {
                // An absent artifact is left out of the reply.
            } catch (OperationFailedException e) {
                reply.putDamageByDigest(digest, String.valueOf(e.getMessage()));
            }
        }
        // After all resets, so that they share one commit of the file system's journal.
        for (ApprovedArtifact artifact : reply.getArtifactsList()) {
            directory.syncIdleTime(artifact.getDigest());
        }
        return reply.build();
    }

    @Override
    public Map<String, Inspection> inspectArtifacts(List<String> digests) throws IOException {
        Map<String, Inspection> inspections = new HashMap<>();
        for (String digest : digests) {
            try {
                inspections.put(
                        digest, FormatDetector.inspectStored(ByteSource.ofFile(directory.getContentFile(digest))));
            } catch (NoSuchFileException e) {
                // An absent artifact is left out of the reply.
            }
        }
        return inspections;
    }

    @Override
    public boolean deleteArtifact(String digest, Duration minimumIdleTime, @Nullable String grant) throws IOException {
        return directory.deleteArtifact(digest, minimumIdleTime.toSeconds());
    }

    @Override
    public void registerCluster(String clusterId) throws IOException {
        clusters.registerCluster(clusterId);
    }

    @Override
    public Map<String, String> listClusters() throws IOException {
        Map<String, String> locations = clusters.listFiles();
        locations.replaceAll((_, file) -> "the file " + file + " of " + id);
        return locations;
    }

    @Override
    public Optional<String> requestGrant(String rootToken, StoreGrant.Access access) {
        return Optional.of(
                new StoreGrant(access, Instant.now().plus(StoreGrant.LIFETIME).getEpochSecond())
                        .formatCredential(rootToken, id));
    }
}
