package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.*;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.NodeSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Sends a small artifact from one scratch cache to another when a worker starts. Otherwise each worker of a chain loads and
 * links the transfer code only when its first chunk arrives, one after the other. It also puts that code into the
 * ahead-of-time cache.
 */
public final class TransferWarmUp {
    private static final int ARTIFACT_BYTES = 384 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(TransferWarmUp.class);

    private final NodeLoop loop;
    private final NodeSettings node;
    private final Path directory;
    private final List<TransferEngine> engines = new ArrayList<>();
    private final CompletableFuture<Path> lease = new CompletableFuture<>();

    public TransferWarmUp(NodeLoop loop, NodeSettings node) {
        this.loop = loop;
        this.node = node;
        directory = node.dataDirectory().resolve("artifacts").resolve("warm-up");
    }

    /** Runs on the transfer loop. A failure only costs the warm-up. */
    public void startTransfer() {
        lease.whenCompleteAsync((file, cause) -> close(), loop);
        try {
            deleteFiles();
            byte[] content = new byte[ARTIFACT_BYTES];
            ChunkManifest manifest = ManifestBuilder.computeManifest(new ByteArrayInputStream(content), content.length);
            ApprovedArtifact artifact = manifest.getArtifact();
            Path file = Files.createDirectories(ArtifactCache.getDirectory(directory.resolve("seed")))
                    .resolve(Digests.getHex(artifact.getDigest()));
            Files.write(file, content);
            Files.write(Path.of(file + CacheEntry.MANIFEST_SUFFIX), manifest.copyEncoded());

            // Neither engine reads its store: the seed fetches nothing, and the first failed peer ends the warm-up.
            String seedAddress = createEngine("seed", "127.0.0.1:0", request -> {})
                    .getAdvertisedAddress()
                    .toString();
            TransferEngine fetcher = createEngine("fetcher", seedAddress, request -> {
                if (request.getFetchesList().stream().anyMatch(fetch -> fetch.getFailedPeersCount() > 0)) {
                    lease.cancel(false);
                }
            });
            fetcher.onLeaderSession();
            fetcher.acquireArtifact(artifact, Priority.STANDARD, lease);
            fetcher.onTrackerReply(TrackerReply.newBuilder()
                    .setDigest(artifact.getDigest())
                    .addPeers(seedAddress)
                    .build());
        } catch (IOException | OperationFailedException e) {
            LOG.debug("cannot warm up the artifact transfer", e);
            lease.cancel(false);
        }
    }

    private TransferEngine createEngine(String name, String storeAddress, Consumer<TrackerRequest> tracker) {
        TransferEngine engine = new TransferEngine(
                loop,
                new NodeSettings(node.id(), directory.resolve(name), "127.0.0.1", "127.0.0.1", 0, node.security()),
                new TransferSettings(
                        StoreLocation.parseLocation("http://" + storeAddress),
                        0,
                        0,
                        TransferScheme.CHAIN,
                        ARTIFACT_BYTES,
                        true,
                        true,
                        true,
                        true),
                tracker,
                () -> {},
                NOPLogger.NOP_LOGGER);
        engines.add(engine);
        return engine;
    }

    /** Runs on the transfer loop, and may be repeated. */
    public void close() {
        engines.forEach(TransferEngine::close);
        engines.clear();
        try {
            deleteFiles();
        } catch (IOException e) {
            LOG.warn("cannot delete {}: {}", directory, e.toString());
        }
    }

    private void deleteFiles() throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
    }
}
