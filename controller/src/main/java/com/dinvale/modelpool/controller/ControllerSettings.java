package com.dinvale.modelpool.controller;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.transport.NodeSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a controller.
 *
 * @param peers the Raft address of every controller, this one included, by id
 * @param storeLocation the body of {@code GET /v1/store}, by which client commands find the store; no credentials
 * @param artifactFinder looks digests up in the store; it blocks, and throws if the store is down
 * @param store null for a controller without one, as in a training run
 */
public record ControllerSettings(
        NodeSettings node,
        int linkPort,
        int raftPort,
        Map<String, Address> peers,
        Path adminTokenFile,
        Map<String, String> storeLocation,
        Function<List<String>, Map<String, ApprovedArtifact>> artifactFinder,
        @Nullable ArtifactStore store) {
    public ControllerSettings {
        // Ratis splits its list of directories at commas.
        Path directory = node.dataDirectory().toAbsolutePath();
        if (directory.toString().contains(",")) {
            throw new InvalidInputException(
                    "--data-dir " + directory + " has a comma; a controller needs a path without one");
        }
    }
}
