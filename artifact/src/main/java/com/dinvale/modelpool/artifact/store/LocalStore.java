package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.format.FormatDetector;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.RetainedArtifacts;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import java.io.IOException;
import java.nio.file.Files;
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
                inspections.put(digest, inspectArtifact(digest));
            } catch (NoSuchFileException | OperationFailedException e) {
                // An absent or damaged artifact is left out of the reply.
            }
        }
        return inspections;
    }

    /** Throws {@link OperationFailedException} if the content is damaged, because the result decides a model's runtime. */
    private Inspection inspectArtifact(String digest) throws IOException {
        try {
            return inspectVerified(digest);
        } catch (IOException | OperationFailedException e) {
            // This rebuilds the manifest if only that is missing or damaged.
            directory.checkArtifact(digest);
            return inspectVerified(digest);
        }
    }

    private Inspection inspectVerified(String digest) throws IOException {
        VerifiedSource source = new VerifiedSource(
                directory.getContentFile(digest),
                ChunkManifest.decodeStored(Files.readAllBytes(directory.getManifestFile(digest)), digest));
        Inspection inspection = FormatDetector.inspectStored(source);
        if (source.hasFailed()) {
            throw new OperationFailedException("the content of " + digest + " does not match its manifest");
        }
        return inspection;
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
