package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.artifact.StoredArtifact;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies to this store every artifact that another store has, and that it lacks or has damaged, and to a new disk the
 * registrations of the clusters. It deletes nothing. */
final class Refiller implements BackgroundTask.Round {
    private static final int CONCURRENT_COPIES = 4;
    private static final Logger LOG = LoggerFactory.getLogger(Refiller.class);

    private final LocalStore local;
    private final Collection<StoreClient> peers;
    private final Set<StoreClient> unreachablePeers = ConcurrentHashMap.newKeySet();
    /** The digests whose copy has failed, so that a lasting failure is logged once. */
    private final Set<String> failedDigests = ConcurrentHashMap.newKeySet();

    private final AtomicInteger missingCount = new AtomicInteger();

    /** An intact copy on another store, and its last push or approval by this store's clock. */
    private record Source(StoreClient peer, StoredArtifact entry, Instant useTime) {}

    Refiller(LocalStore local, Collection<StoreClient> peers) {
        this.local = local;
        this.peers = peers;
    }

    void bindMeters(MeterRegistry registry) {
        Gauge.builder("modelpool.store.missing.artifacts", missingCount, AtomicInteger::get)
                .description("Artifacts that this store has yet to copy from the others")
                .register(registry);
        Gauge.builder("modelpool.store.unreachable.peers", unreachablePeers, Set::size)
                .description("Other stores that did not answer the last listing")
                .register(registry);
    }

    @Override
    public Duration runRound() throws IOException {
        local.directory().forgetFinishedDeletions();
        Map<String, List<Source>> sourcesByDigest = new HashMap<>();
        peers.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_COPIES, this::listSources))
                .flatMap(List::stream)
                .forEach(source -> sourcesByDigest
                        .computeIfAbsent(source.entry().digest(), _ -> new ArrayList<>())
                        .add(source));
        copyRegistrations();
        long startNanos = System.nanoTime();
        local.listArtifacts(null).stream()
                .filter(entry -> entry.copyCount() > 0)
                .forEach(entry -> sourcesByDigest.remove(entry.digest()));
        // Each of the other stores has made one listing too.
        Duration listingTime = Duration.ofNanos(System.nanoTime() - startNanos).multipliedBy(peers.size() + 1);
        missingCount.set(sourcesByDigest.size());
        failedDigests.retainAll(sourcesByDigest.keySet());
        sourcesByDigest.values().stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_COPIES, this::refillArtifact))
                .forEach(copied -> missingCount.addAndGet(copied ? -1 : 0));
        return listingTime;
    }

    /** Runs only until each peer has answered once, because an operator deletes a registration from one store after the other. */
    private void copyRegistrations() {
        if (peers.isEmpty() || local.clusters().isCopied()) {
            return;
        }
        List<StoreClient> reachable =
                peers.stream().filter(peer -> !unreachablePeers.contains(peer)).toList();
        try {
            for (StoreClient peer : reachable) {
                for (String clusterId : peer.listClusters().keySet()) {
                    if (!local.listClusters().containsKey(clusterId)) {
                        local.registerCluster(clusterId);
                    }
                }
            }
            if (reachable.size() == peers.size()) {
                local.clusters().markCopied();
            }
        } catch (IOException | OperationFailedException e) {
            LOG.warn("cannot copy the clusters' registrations from the other stores: {}", e.getMessage());
        }
    }

    private List<Source> listSources(StoreClient peer) {
        Instant now = Instant.now();
        try {
            List<StoredArtifact> entries = peer.listArtifacts();
            unreachablePeers.remove(peer);
            return entries.stream()
                    .filter(entry -> entry.copyCount() > 0)
                    .map(entry -> new Source(peer, entry, now.minusSeconds(entry.idleSeconds())))
                    .toList();
        } catch (OperationFailedException e) {
            if (unreachablePeers.add(peer)) {
                LOG.warn("cannot list another store: {}", e.getMessage());
            }
            return List.of();
        }
    }

    private boolean refillArtifact(List<Source> sources) {
        String digest = sources.getFirst().entry().digest();
        Instant useTime =
                Collections.max(sources, Comparator.comparing(Source::useTime)).useTime();
        Collections.shuffle(sources);
        for (Source source : sources) {
            try {
                if (!local.directory().acceptsRefill(digest)) {
                    return false;
                }
                copyArtifact(source, useTime);
                LOG.info("copied {} from another store", digest);
                return true;
            } catch (IOException | OperationFailedException | InvalidInputException e) {
                if (failedDigests.add(digest)) {
                    LOG.warn("cannot copy {} from another store: {}", digest, e.getMessage());
                }
                if (e instanceof InvalidInputException) {
                    source.peer().reportDamage(digest);
                }
            }
        }
        return false;
    }

    private void copyArtifact(Source source, Instant useTime) throws IOException {
        StoredArtifact entry = source.entry();
        try (StoreDirectory.Upload upload = local.directory().startUpload(entry.digest(), entry.sizeBytes());
                InputStream content = source.peer().openContent(entry.digest())) {
            byte[] buffer = new byte[256 << 10];
            for (int count = content.read(buffer); count >= 0; count = content.read(buffer)) {
                upload.appendBytes(ByteBuffer.wrap(buffer, 0, count));
            }
            upload.commitRefill(FileTime.from(useTime));
        }
    }
}
