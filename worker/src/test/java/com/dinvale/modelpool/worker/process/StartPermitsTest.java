package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StartPermitsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Holds a permit of the file {@code arguments[0]} until its standard input closes, and then stays alive. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        new StartPermits(Path.of(arguments[0]), 1).acquirePermit(finished).join();
        System.out.println("granted");
        finished.complete(System.in.read() < 0);
        Thread.sleep(TIMEOUT.multipliedBy(2));
    }

    @Test
    void waitsUntilAnotherProcessReleasesTheOnlyPermit(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("permits/starts.lock");
        Process holder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        StartPermitsTest.class.getName(),
                        file.toString())
                .start();
        try {
            assertThat(holder.inputReader(UTF_8).readLine()).isEqualTo("granted");
            var granted = new StartPermits(file, 1).acquirePermit(CompletableFuture.completedFuture(true));
            assertThat(granted.copy()).failsWithin(Duration.ofMillis(200));

            holder.getOutputStream().close();

            assertThat(granted).succeedsWithin(TIMEOUT);
            assertThat(holder.isAlive()).isTrue();
        } finally {
            holder.destroyForcibly();
        }
    }

    @Test
    void proceedsWithoutUsingADirectoryThatOthersCanEnter(@TempDir Path directory) throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        assertThat(new StartPermits(directory.resolve("starts.lock"), 1).acquirePermit(new CompletableFuture<>()))
                .succeedsWithin(TIMEOUT);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void proceedsWithoutFollowingASymbolicLink(@TempDir Path directory) throws IOException {
        Path target = directory.resolve("target");
        Path link = Files.createSymbolicLink(directory.resolve("starts.lock"), target);

        assertThat(new StartPermits(link, 1).acquirePermit(new CompletableFuture<>()))
                .succeedsWithin(TIMEOUT);
        assertThat(target).doesNotExist();
    }
}
