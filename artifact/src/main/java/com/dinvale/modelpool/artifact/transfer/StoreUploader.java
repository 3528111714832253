package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.proto.StoreUpload;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.transport.NodeSettings;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads cached artifacts that the bundled store has lost. Thread-safe. */
final class StoreUploader {
    private static final Logger LOG = LoggerFactory.getLogger(StoreUploader.class);

    private final URI storeUrl;
    private final NodeSettings node;
    private final Runnable threadInitializer;
    private final Set<String> runningDigests = ConcurrentHashMap.newKeySet();

    StoreUploader(URI storeUrl, NodeSettings node, Runnable threadInitializer) {
        this.storeUrl = storeUrl;
        this.node = node;
        this.threadInitializer = threadInitializer;
    }

    void startUpload(StoreUpload upload) {
        String digest = upload.getArtifact().getDigest();
        if (!runningDigests.add(digest)) {
            return;
        }
        Thread.ofPlatform().name("store-upload").daemon().start(() -> {
            try (StoreClient store = StoreClient.openAsNode(storeUrl, node.security(), upload.getGrant())) {
                threadInitializer.run();
                store.uploadFile(
                        ArtifactCache.getDirectory(node.dataDirectory()).resolve(Digests.getHex(digest)),
                        upload.getArtifact());
                LOG.info("uploaded {}, which the store had lost", digest);
            } catch (RuntimeException e) {
                LOG.warn("cannot upload {}, which the store has lost: {}", digest, e.getMessage());
            } finally {
                runningDigests.remove(digest);
            }
        });
    }
}
