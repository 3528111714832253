package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.artifact.ArtifactLease;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.worker.process.EnvironmentCache.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnvironmentCacheTest {
    private final NodeLoop loop = new NodeLoop("worker");
    private final AtomicInteger fetchCount = new AtomicInteger();
    private Path directory;
    private EnvironmentCache cache;

    @BeforeEach
    void createCache(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        cache = new EnvironmentCache(loop, directory.resolve("environments"));
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    /** {@code script} fills the directory {@code venv}. */
    private Path packEnvironment(String script) throws IOException, InterruptedException {
        String command =
                "mkdir -p venv/bin && cd venv && " + script + " && cd .. && python3 -m tarfile -c venv.tar.gz venv";
        assertThat(new ProcessBuilder("sh", "-c", command)
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
        return directory.resolve("venv.tar.gz");
    }

    private Environment acquireEnvironment(Path archive) {
        ArtifactLease lease = new ArtifactLease() {
            @Override
            public CompletableFuture<Path> getFile() {
                return CompletableFuture.completedFuture(archive);
            }

            @Override
            public CompletableFuture<VerifiedImage> loadImage(Runnable threadInitializer) {
                fetchCount.incrementAndGet();
                return getFile().thenApply(VerifiedImage::ofImmutableFile);
            }

            @Override
            public long sampleProgress() {
                return 0;
            }

            @Override
            public void releaseImage() {}

            @Override
            public void release() {}
        };
        return loop.callAndWait(() -> cache.acquireEnvironment("sha256:e", () -> lease, () -> {}));
    }

    @Test
    void replicasShareOneCopyUntilItChanges() throws Exception {
        Path archive =
                packEnvironment("ln -s /bin/sh bin/python && echo 1 >module.py && touch -d @1000000.7 module.py");
        Environment first = acquireEnvironment(archive);
        Path prefix = first.getPrefix().join();
        loop.execute(first::release);
        Environment second = acquireEnvironment(archive);

        assertThat(second.getPrefix().join()).isEqualTo(prefix);
        assertThat(fetchCount).hasValue(1);
        Path module = prefix.resolve("module.py");
        assertThat(Files.getLastModifiedTime(module).toInstant()).isEqualTo(Instant.ofEpochSecond(1_000_000));
        assertThat(loop.callAndWait(() -> String.valueOf(second.findChange()))).isEqualTo("null");

        Files.writeString(Files.setPosixFilePermissions(module, PosixFilePermissions.fromString("rw-------")), "2");

        assertThat(loop.callAndWait(() -> String.valueOf(second.findChange())))
                .contains("'venv/module.py' has changed");
        assertThat(acquireEnvironment(archive).getPrefix().join().resolve("module.py"))
                .hasContent("1");
    }

    @Test
    @ExpectedFailure(journal = "environment-change-unnoticed.md", message = "has changed")
    void writeThroughAHardLinkIsNoticed() throws Exception {
        Environment environment = acquireEnvironment(packEnvironment("ln -s /bin/sh bin/python && echo 1 >module.py"));
        Path link = Files.createLink(
                directory.resolve("link"), environment.getPrefix().join().resolve("module.py"));

        Files.writeString(Files.setPosixFilePermissions(link, PosixFilePermissions.fromString("rw-------")), "2");

        assertThat(loop.callAndWait(() -> String.valueOf(environment.findChange())))
                .contains("has changed");
    }

    @Test
    void fullDiskNamesTheSpaceThatTheEnvironmentNeeds(@TempDir Path disk) throws Exception {
        Path archive = packEnvironment("ln -s /bin/sh bin/python && head -c 3000000 /dev/zero >library.so");
        assumeTrue(
                new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk.toString())
                                .start()
                                .waitFor()
                        == 0,
                "mounting a small file system needs root");
        try {
            cache = new EnvironmentCache(loop, disk.resolve("environments"));

            assertThatThrownBy(() -> acquireEnvironment(archive).getPrefix().join())
                    .cause()
                    .isInstanceOfSatisfying(
                            EnvironmentCache.DiskFullException.class,
                            full -> assertThat(full.getNeededBytes()).isBetween(3_000_000L, 3_100_000L));
        } finally {
            new ProcessBuilder("umount", "--lazy", disk.toString()).start().waitFor();
        }
    }

    @Test
    void archiveWithoutAnInterpreterNamesWhatItLacks() throws Exception {
        Path archive = packEnvironment("touch bin/other");
        assertThatThrownBy(() -> acquireEnvironment(archive).getPrefix().join())
                .hasCauseInstanceOf(InvalidInputException.class)
                .hasMessageContaining("has 0 files bin/python");

        packEnvironment("ln -s /absent/python3 bin/python");
        assertThatThrownBy(() -> acquireEnvironment(archive).getPrefix().join())
                .hasMessageContaining("links to an interpreter that this worker lacks");
    }
}
