package com.dinvale.modelpool.artifact;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.artifact.TransferFleet.Worker;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class VerifiedImageTest {
    private static final int SMALL_BYTES = (5 << 20) + 3;

    /** Large enough for a mapping and for several readers, with a partial last chunk. */
    private static final int LARGE_BYTES = (70 << 20) + 3;

    private TransferFleet fleet;
    private Worker worker;
    private ApprovedArtifact artifact;
    private ArtifactLease lease;

    @BeforeEach
    void startFleet(@TempDir Path directory) {
        fleet = new TransferFleet(directory, 0);
        startWorker(Long.MAX_VALUE);
    }

    @AfterEach
    void closeFleet() {
        fleet.close();
    }

    private void startWorker(long cacheBytes) {
        worker =
                fleet.addWorker("worker", fleet.createSettings(TransferScheme.CHAIN, 0, cacheBytes), Security.LOOPBACK);
    }

    private Path fetchFile(int sizeBytes) throws IOException {
        artifact = fleet.pushArtifact(sizeBytes, 1);
        lease = worker.acquire(artifact, Priority.BULK);
        return lease.getFile().join();
    }

    private VerifiedImage loadLeasedImage(Path file) throws IOException {
        assumeTrue(
                System.getProperty("user.name").equals("root")
                        && Files.getFileStore(file.getParent()).type().equals("ext4"),
                "locking the file needs CAP_IPC_LOCK and a local file system");
        VerifiedImage image = worker.loadImage(lease);
        assertThat(Files.isSameFile(image.path(), file)).isTrue();
        return image;
    }

    private void assertApproved(VerifiedImage image) throws IOException {
        assertThat(Files.mismatch(image.path(), fleet.directory.resolve("input-1")))
                .isEqualTo(-1);
    }

    private static void assertSealed(VerifiedImage image) {
        assertThatThrownBy(() -> TransferFleet.corruptFile(image.path(), 1 << 20))
                .hasMessageContaining("not permitted");
        assertThatThrownBy(() -> Files.write(image.path(), new byte[0])).hasMessageContaining("not permitted");
        assertThat(image.unchanged().getAsBoolean()).isTrue();
    }

    @Test
    void copyHoldsTheApprovedBytesWheneverTheCachedFileChanges() throws IOException {
        Path file = fetchFile(SMALL_BYTES);
        TransferFleet.corruptFile(file, 3 << 20);

        VerifiedImage image = worker.loadImage(lease);
        TransferFleet.corruptFile(file, 1 << 20);

        assertSealed(image);
        assertApproved(image);
    }

    @Test
    void largeFileThatIsOpenForWritingIsCopied() throws IOException {
        try (FileChannel writer = FileChannel.open(fetchFile(LARGE_BYTES), WRITE)) {
            VerifiedImage image = worker.loadImage(lease);
            writer.write(ByteBuffer.allocate(1 << 20), 30 << 20);

            assertSealed(image);
            assertApproved(image);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {30 << 20, LARGE_BYTES - 1, LARGE_BYTES})
    void largeFileThatWasChangedCostsARefetch(int offset) throws IOException {
        Path file = fetchFile(LARGE_BYTES);
        byte original = Files.readAllBytes(file)[offset % LARGE_BYTES];
        try (FileChannel writer = FileChannel.open(file, WRITE)) {
            writer.write(ByteBuffer.wrap(new byte[] {(byte) ~original}), offset);
        }

        assertApproved(worker.loadImage(lease));
        assertThat(worker.readCounter("corrupt.files")).isEqualTo(1);
    }

    @Test
    void loadKeepsTheFileThatItsFetchHasWritten() throws IOException {
        artifact = fleet.pushArtifact(LARGE_BYTES, 1);
        lease = worker.acquire(artifact, Priority.BULK);
        Path file = worker.getCachedFile(artifact, "");

        VerifiedImage image = loadLeasedImage(file);

        assertApproved(image);
        assertThat(TransferFleet.readLink(image.path()))
                .as("opened before it had a name")
                .endsWith("(deleted)");
        CompletableFuture<Void> write = CompletableFuture.runAsync(() -> TransferFleet.corruptFile(file, 1 << 20));
        TransferFleet.waitUntil(() -> !image.unchanged().getAsBoolean());
        worker.release(lease);
        write.join();
    }

    @Test
    void writerOfALeasedFileIsReportedAndWaitsForTheRelease() throws IOException {
        Path file = fetchFile(LARGE_BYTES);
        VerifiedImage image = loadLeasedImage(file);
        assertThat(image.unchanged().getAsBoolean()).isTrue();

        CompletableFuture<Void> write = CompletableFuture.runAsync(() -> TransferFleet.corruptFile(file, 1 << 20));
        TransferFleet.waitUntil(() -> !image.unchanged().getAsBoolean());

        assertApproved(image);
        assertThat(write).isNotDone();
        worker.release(lease);
        write.join();
    }

    @Test
    void leasedFileStaysLockedInMemoryWhenAnotherTakesItsName() throws IOException {
        Path file = fetchFile(LARGE_BYTES);
        VerifiedImage image = loadLeasedImage(file);

        Files.move(fleet.writeFile(LARGE_BYTES, 2), file, StandardCopyOption.REPLACE_EXISTING);

        assertApproved(image);
        assertThat(image.unchanged().getAsBoolean()).isTrue();
        assertThat(readMappedBytes(artifact, "Locked")).isGreaterThanOrEqualTo(LARGE_BYTES / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL_BYTES, LARGE_BYTES})
    void releaseFreesTheImage(int sizeBytes) throws IOException {
        fetchFile(sizeBytes);
        Path image = worker.loadImage(lease).path();
        String hex = Digests.getHex(artifact.getDigest());
        assertThat(TransferFleet.readLink(image)).contains(hex);

        worker.release(lease);

        TransferFleet.waitUntil(() -> !TransferFleet.readLink(image).contains(hex));
        assertThat(readMappedBytes(artifact, "Locked")).isZero();
    }

    private Path prefetchImage(int sizeBytes) throws IOException {
        worker.setUnreservedBytes(1 << 30);
        artifact = fleet.pushArtifact(sizeBytes, 1);
        worker.prefetch(artifact);
        Path file = worker.getCachedFile(artifact, "");
        TransferFleet.waitUntil(() -> Files.exists(file) && worker.getResidentImageBytes() == sizeBytes);
        return file;
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL_BYTES, LARGE_BYTES})
    void loadOfAResidentImageReadsNoFile(int sizeBytes) throws IOException {
        Path file = prefetchImage(sizeBytes);
        // After the fetch, the transfer loop starts the last step of the image, whose threads then exit.
        fleet.waitForHolders(artifact, 1);
        worker.setUnreservedBytes(1 << 30);
        TransferFleet.waitUntil(() -> Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().equals("artifact-load")));

        Files.move(fleet.writeFile(sizeBytes, 2), file, StandardCopyOption.REPLACE_EXISTING);

        assertApproved(worker.loadImage(worker.acquire(artifact, Priority.BULK)));
        assertThat(worker.readCounter("corrupt.files")).isZero();
        assertThat(worker.getResidentImageBytes()).isZero();
    }

    @Test
    @Timeout(30)
    void writerEndsAResidentImageWithoutWaitingForTheKernelsTimeout() throws IOException {
        TransferFleet.corruptFile(prefetchImage(LARGE_BYTES), 30 << 20);

        assertApproved(worker.loadImage(worker.acquire(artifact, Priority.BULK)));
    }

    @Test
    void residentImageFollowsTheUnreservedMemoryAndTheCache() throws IOException {
        prefetchImage(LARGE_BYTES);
        worker.setUnreservedBytes(LARGE_BYTES);
        assertThat(worker.getResidentImageBytes()).isZero();
        assertThat(readMappedBytes(artifact, "Size")).isZero();

        worker.stop();
        startWorker(LARGE_BYTES);
        worker.setUnreservedBytes(2L * LARGE_BYTES);
        TransferFleet.waitUntil(() -> worker.getResidentImageBytes() == LARGE_BYTES);

        worker.load(fleet.pushArtifact(SMALL_BYTES, 2));
        TransferFleet.waitUntil(() -> worker.getResidentImageBytes() == 0);
    }

    @Test
    void fileThatChangedWhileTheWorkerWasDownGetsNoResidentImage() throws IOException {
        Path file = prefetchImage(LARGE_BYTES);
        worker.stop();
        TransferFleet.corruptFile(file, 30 << 20);

        startWorker(Long.MAX_VALUE);
        worker.setUnreservedBytes(1 << 30);

        TransferFleet.waitUntil(() -> !Files.exists(file));
        assertApproved(worker.loadImage(worker.acquire(artifact, Priority.BULK)));
    }

    /** Sums a field of {@code smaps} over this test's mappings of the cached file. */
    private long readMappedBytes(ApprovedArtifact mapped, String field) {
        // A file that was mapped during its fetch appears under its inode number.
        String file = Pattern.quote(worker.getCachedFile(mapped, "").getParent().toString());
        try {
            return Pattern.compile("(?s)" + file + ".*?\n" + field + ": +(\\d+) kB")
                    .matcher(Files.readString(Path.of("/proc/self/smaps")))
                    .results()
                    .mapToLong(match -> Long.parseLong(match.group(1)) << 10)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
