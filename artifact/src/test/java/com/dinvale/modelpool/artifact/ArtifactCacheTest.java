package com.dinvale.modelpool.artifact;

import static org.assertj.core.api.Assertions.*;

import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.TransferFleet.Worker;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.nio.file.*;
import java.util.List;
import org.junit.jupiter.api.*;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ArtifactCacheTest {
    private static final int SIZE = 100_000;
    private TransferFleet fleet;

    @BeforeEach
    void startFleet(@TempDir Path directory) {
        fleet = new TransferFleet(directory, 0);
    }

    @AfterEach
    void closeFleet() {
        fleet.close();
    }

    private Worker startWorker(long cacheBytes) {
        return fleet.addWorker("worker", fleet.createSettings(TransferScheme.CHAIN, 0, cacheBytes), Security.LOOPBACK);
    }

    @Test
    void prefetchedArtifactLoadsWithoutAFetch() throws IOException {
        ApprovedArtifact artifact = fleet.pushArtifact(SIZE, 1);
        Worker worker = startWorker(SIZE);
        worker.prefetch(artifact);
        fleet.waitForHolders(artifact, 1);
        fleet.stopStore();

        assertThat(worker.load(artifact).getFile().join()).hasSameBinaryContentAs(fleet.directory.resolve("input-1"));
        assertThat(worker.readCounter("received.bytes")).isEqualTo(SIZE);
    }

    @Test
    void loadTakesTheCacheSpaceOfARunningPrefetch() throws IOException {
        ApprovedArtifact prefetched = fleet.pushArtifact(SIZE, 1);
        ApprovedArtifact loaded = fleet.pushArtifact(SIZE, 2);
        Worker worker =
                fleet.addWorker("worker", fleet.createSettings(TransferScheme.CHAIN, SIZE, SIZE), Security.LOOPBACK);

        worker.prefetch(prefetched);

        assertThat(worker.load(loaded).getFile().join()).hasSameBinaryContentAs(fleet.directory.resolve("input-2"));
    }

    @Test
    void restartFetchesNothingAndDeletesPartialFiles() throws IOException {
        ApprovedArtifact artifact = fleet.pushArtifact(SIZE, 1);
        Worker first = startWorker(SIZE);
        first.load(artifact);
        first.stop();
        Path partial =
                Files.writeString(first.getCachedFile(artifact, "").resolveSibling("0".repeat(64) + ".partial"), "x");
        fleet.stopStore();

        Worker second = startWorker(SIZE);
        fleet.waitForHolders(artifact, 1);
        assertThat(second.load(artifact).getFile().join()).hasSameBinaryContentAs(fleet.directory.resolve("input-1"));
        assertThat(second.readCounter("received.bytes")).isZero();
        assertThat(partial).doesNotExist();
        TransferFleet.waitUntil(() -> !Files.exists(fleet.directory.resolve("worker/artifacts/warm-up")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"overwritten", "truncated", "extended", "deleted", "manifest", "directory"})
    void damagedFileCostsARefetch(String damage) throws IOException {
        ApprovedArtifact artifact = fleet.pushArtifact(SIZE, 1);
        Worker worker = startWorker(SIZE);
        ArtifactLease lease = worker.load(artifact);
        worker.release(lease);
        Path file = lease.getFile().join();
        switch (damage) {
            case "overwritten" -> TransferFleet.corruptFile(file, SIZE - 8);
            case "truncated" -> Files.write(file, new byte[0]);
            case "extended" -> Files.write(file, new byte[1], StandardOpenOption.APPEND);
            case "deleted" -> Files.delete(file);
            case "directory" -> {
                Files.delete(file);
                Files.delete(worker.getCachedFile(artifact, ".manifest"));
                Files.delete(file.getParent());
            }
            default -> {
                worker.stop();
                Files.writeString(worker.getCachedFile(artifact, ".manifest"), "damaged");
                worker = startWorker(SIZE);
            }
        }
        assertThat(Files.mismatch(
                        worker.loadImage(worker.acquire(artifact, Priority.BULK))
                                .path(),
                        fleet.directory.resolve("input-1")))
                .isEqualTo(-1);
        assertThat(file).hasSameBinaryContentAs(fleet.directory.resolve("input-1"));
        assertThat(worker.readCounter("corrupt.files")).isEqualTo(1);
    }

    @Test
    void evictsTheLeastRecentlyUsedFileButNeverOneInUse() throws IOException {
        Worker worker = startWorker(3 * SIZE);
        ArtifactLease held = worker.load(fleet.pushArtifact(SIZE, 1));
        ArtifactLease newer = worker.load(fleet.pushArtifact(SIZE, 2));
        ArtifactLease older = worker.load(fleet.pushArtifact(SIZE, 3));
        worker.release(older);
        worker.release(newer);

        worker.load(fleet.pushArtifact(SIZE, 4));
        assertThat(older.getFile().join()).doesNotExist();

        ApprovedArtifact tooLarge = fleet.pushArtifact(SIZE + 1, 5);
        assertThatThrownBy(() -> worker.load(tooLarge))
                .hasMessageContaining("replicas use 200000 bytes of the cache, and --cache-size is 300000");
        assertThat(held.getFile().join()).exists();
        assertThat(newer.getFile().join()).exists();
    }

    @Test
    void artifactLargerThanTheFreeDiskFailsAtOnce() throws IOException {
        Worker worker = startWorker(Long.MAX_VALUE);
        ApprovedArtifact huge =
                fleet.pushArtifact(SIZE, 1).toBuilder().setSizeBytes(1L << 60).build();
        assertThatThrownBy(() -> worker.load(huge)).hasMessageContaining("is full");
    }

    @Test
    void leasesShareOneFetchAndTheLastReleaseCancelsIt() throws IOException {
        ApprovedArtifact artifact = fleet.pushArtifact(SIZE, 1);
        Worker worker = fleet.addWorker(TransferScheme.CHAIN, 500_000);
        List<ArtifactLease> leases = fleet.loop.callAndWait(() -> {
            List<ArtifactLease> both =
                    List.of(worker.acquire(artifact, Priority.BULK), worker.acquire(artifact, Priority.BULK));
            both.getFirst().release();
            return both;
        });
        assertThat(leases.getLast().getFile().join()).exists();
        assertThat(leases.getFirst().getFile()).isNotDone();
        assertThat(worker.readCounter("received.bytes")).isEqualTo(SIZE);

        ApprovedArtifact large = fleet.pushArtifact(64 << 20, 2);
        ArtifactLease lease = worker.acquire(large, Priority.BULK);
        TransferFleet.waitUntil(() -> worker.findPartialFile().isPresent());
        worker.release(lease);
        TransferFleet.waitUntil(() -> worker.findPartialFile().isEmpty());
        assertThat(worker.getCachedFile(large, "")).doesNotExist();
    }

    @Test
    void withoutTheCacheAReleasedFileIsFetchedAgain() throws IOException {
        ApprovedArtifact artifact = fleet.pushArtifact(SIZE, 1);
        Worker worker = fleet.addWorker(
                "worker",
                new TransferSettings(fleet.location, 0, 0, TransferScheme.STORE, SIZE, false, true, true),
                Security.LOOPBACK);
        worker.release(worker.load(artifact));
        worker.load(artifact);
        assertThat(worker.readCounter("received.bytes")).isEqualTo(2 * SIZE);
    }
}
