package com.dinvale.modelpool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the launch script's {@code acquire_start_permit}. */
@Timeout(120)
class StartPermitTest {
    /** Holds the permit until its standard input has a line, and then stays alive. */
    private static final String SCRIPT = """
            source ../distribution/bin/start-permit.sh
            if acquire_start_permit "$@"; then echo granted; else echo denied; fi
            read -r
            exec 9>&-
            read -r
            """;

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void killProcesses() {
        processes.forEach(Process::destroyForcibly);
    }

    private CompletableFuture<String> acquirePermit(Path permitDirectory, int permitCount, double timeoutSeconds)
            throws IOException {
        Process process = new ProcessBuilder(
                        "bash", "-c", SCRIPT, "bash", permitDirectory.toString(), "" + permitCount, "" + timeoutSeconds)
                .start();
        processes.add(process);
        return CompletableFuture.supplyAsync(
                () -> process.inputReader(UTF_8).lines().findFirst().orElseThrow());
    }

    @Test
    void waitsUntilAnotherProcessReleasesItsPermit() throws IOException {
        Path permits = directory.resolve("permits");
        for (int index = 0; index < 3; index++) {
            assertThat(acquirePermit(permits, 3, 60).join()).isEqualTo("granted");
        }
        CompletableFuture<String> outcome = acquirePermit(permits, 3, 60);
        assertThat(outcome.copy()).failsWithin(Duration.ofMillis(200));

        Process holder = processes.getFirst();
        holder.getOutputStream().write('\n');
        holder.getOutputStream().flush();

        assertThat(outcome.join()).isEqualTo("granted");
        assertThat(holder.isAlive()).isTrue();
    }

    @Test
    void stopsWaitingAfterTheTimeout() throws IOException {
        Path permits = directory.resolve("permits");
        assertThat(acquirePermit(permits, 1, 60).join()).isEqualTo("granted");

        assertThat(acquirePermit(permits, 1, 0.1).join()).isEqualTo("denied");
    }

    @Test
    void doesNotUseADirectoryThatOthersCanEnter() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        assertThat(acquirePermit(directory, 1, 60).join()).isEqualTo("denied");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void doesNotFollowASymbolicLink(@TempDir Path target) throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("permits"), target);

        assertThat(acquirePermit(link, 1, 60).join()).isEqualTo("denied");
        assertThat(target).isEmptyDirectory();
    }
}
