package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One unusable disk does not stop a healthy majority, and only wrong content makes a log damaged. */
class DiskFailureTest {
    private ControllerGroup group;

    @BeforeEach
    void createGroup(@TempDir Path directory) {
        group = new ControllerGroup(directory);
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    @Test
    void memberWithoutItsTermFileIsPassedOverAndCatchesUp() throws IOException {
        group.createCluster(1, "a", "b", "c");
        group.stopCluster("a", "b", "c");
        Files.write(group.findFile("a", "raft-meta"), new byte[0]);

        group.startControllers("a", "b", "c");

        assertThat(group.readValue("b")).isEqualTo(1);
        assertThat(group.readValue("a")).isEqualTo(1);
    }

    @Test
    void memberThatStoppedCleanlyRestartsBesideAnAbsentOneOnlyWithItsCurrentDisk()
            throws IOException, InterruptedException {
        group.createCluster(1, "a", "b", "c");
        group.stopControllers("a", "b");
        Path oldDisk = group.getDataDirectory("old");
        assertThat(new ProcessBuilder("cp", "-r", group.getDataDirectory("b").toString(), oldDisk.toString())
                        .start()
                        .waitFor())
                .isZero();

        group.startController("b", "a", "c");
        group.writeValue("b", 2);

        group.stopControllers("b");
        Files.move(group.getDataDirectory("b"), group.getDataDirectory("current"));
        Files.move(oldDisk, group.getDataDirectory("b"));
        group.startController("b", "a", "c");
        group.waitForCause("b", "may hold the only copy");
        assertThat(group.sendRequest("b", "GET", "/v1/pool", "").statusCode()).isEqualTo(503);
    }

    @Test
    void memberThatStoppedCleanlyRestartsBesideAReplacementController() {
        group.createCluster(1, "a", "b", "c");
        group.stopControllers("a");
        group.startController("d", "b", "c");
        group.waitForCause("d", "is not one of the members");
        group.stopControllers("b");

        group.startController("b", "c", "d");

        assertThat(group.readValue("b")).isEqualTo(1);
    }

    @Test
    void memberThatStoppedCleanlyRestartsBesideAStalledOne() throws IOException, InterruptedException {
        group.createCluster(1, "a", "b", "c");
        // With this file stalled too, the member casts no vote.
        List<Path> stalledFiles = List.of(
                stallFile(group.getDataDirectory("a").resolve("write.probe")),
                stallFile(group.findFile("a", "raft-meta").resolveSibling("raft-meta.tmp")));
        try {
            group.waitForCause("b", "has not completed");
            String leaderId = group.findLeader("b");
            group.stopControllers(leaderId);

            group.startController(leaderId, "a", "b", "c");

            assertThat(group.readValue(leaderId)).isEqualTo(1);
        } finally {
            for (Path file : stalledFiles) {
                releaseFile(file);
            }
        }
    }

    @Test
    void memberResumesAfterAFailedWriteBesideAnAbsentOne() throws IOException {
        group.createCluster(1, "a", "b", "c");
        group.stopControllers("a");
        group.writeValue("b", 2);
        String leaderId = group.findLeader("b");
        String followerId = leaderId.equals("b") ? "c" : "b";
        Path blocker =
                Files.createDirectories(group.getDataDirectory(followerId).resolve("space.probe/entry"));
        Path log = group.findFile(followerId, "current");
        Path movedLog = Files.move(log, log.resolveSibling("moved"));
        // More than a segment, so that the follower needs a new file.
        String pool = IntStream.range(0, 5000)
                .mapToObj(
                        index -> "{\"name\":\"m%d\",\"approved_digests\":[],\"quota\":{\"rate\":0},\"fallback\":\"%s\"}"
                                .formatted(index, "x".repeat(250)))
                .collect(Collectors.joining(",", "{\"models\":[", "]}"));
        group.sendRequest(leaderId, "PUT", "/v1/pool?prune", pool);
        group.waitForCause(followerId, "space.probe");

        Files.move(movedLog, log);
        Files.delete(blocker);

        group.applyPool(followerId, "{\"models\":[]}");
    }

    @Test
    void memberThatCannotStartIsPassedOver() throws IOException {
        group.createCluster(1, "a", "b", "c");
        group.stopCluster("a", "b", "c");
        Path lockFile = group.findFile("a", "current").resolveSibling("in_use.lock");
        Files.deleteIfExists(lockFile);
        Files.createDirectories(lockFile.resolve("entry"));

        group.startControllers("a", "b", "c");

        assertThat(group.readValue("b")).isEqualTo(1);
    }

    /** A symbolic link to itself fails every attempt to open the file. */
    @ParameterizedTest
    @ValueSource(strings = {"log_inprogress.*", "log_0-.*", "origin"})
    void transientReadErrorLosesNothing(String namePattern) throws IOException {
        group.createCluster(1, "only");
        group.stopControllers("only");
        group.startController("only");
        group.writeValue("only", 2);
        group.stopControllers("only");
        Path file = group.findFile("only", namePattern);
        Path saved = Files.move(file, group.getDataDirectory("saved"));
        Files.createSymbolicLink(file, file);

        group.startController("only");
        group.waitForCause("only", "cannot read the Raft log");
        assertThat(group.sendRequest("only", "POST", "/v1/bootstrap", "").statusCode())
                .isIn(409, 503);
        Files.move(saved, file, StandardCopyOption.ATOMIC_MOVE);

        assertThat(group.readValue("only")).isEqualTo(2);
    }

    @Test
    void copyOfAnEpochDirectoryIsIgnored() throws IOException, InterruptedException {
        group.createCluster(1, "only");
        Path epochDirectory = group.findFile("only", "epoch-.*");
        assertThat(new ProcessBuilder("cp", "-r", epochDirectory.toString(), epochDirectory + ".bak")
                        .start()
                        .waitFor())
                .isZero();
        group.writeValue("only", 2);
        group.stopControllers("only");

        group.startController("only");

        assertThat(group.readValue("only")).isEqualTo(2);
    }

    @Test
    void damagedListOfMembersIsIgnored() throws IOException {
        group.createCluster(1, "only");
        group.stopControllers("only");
        Path file = group.findFile("only", "raft-meta.conf");
        Files.writeString(
                file,
                Files.readString(file, StandardCharsets.ISO_8859_1).replace("only", "nnly"),
                StandardCharsets.ISO_8859_1);

        group.startController("only");

        assertThat(group.readValue("only")).isEqualTo(1);
    }

    @Test
    void leaderWithOneStalledFileIsReplaced() throws IOException, InterruptedException {
        group.createCluster(1, "a", "b", "c");
        String leaderId = group.findLeader("a");
        String followerId = leaderId.equals("a") ? "b" : "a";
        Path snapshot = group.findFile(leaderId, "sm").resolve("partial.tmp");
        assertThat(new ProcessBuilder("mkfifo", snapshot.toString()).start().waitFor())
                .isZero();

        try {
            LongStream.range(2, 2L * RAFT.entriesPerSnapshot())
                    .forEach(value -> assertThat(CompletableFuture.supplyAsync(
                                    () -> group.writeValue(followerId, value), Thread::startVirtualThread))
                            .as("acknowledgement beside a stalled file, of value %d", value)
                            .succeedsWithin(Duration.ofSeconds(20)));
        } finally {
            releaseFile(snapshot);
        }
        ControllerGroup.waitUntil("the stalled member to be ready", () -> group.isReady(leaderId));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "a,b,c"})
    void leaderWithAStalledDiskEndsItsTermAndRecovers(String members) throws IOException, InterruptedException {
        String[] ids = members.split(",", -1);
        group.createCluster(1, ids);
        String leaderId = group.findLeader("a");
        Path probe = stallFile(group.getDataDirectory(leaderId).resolve("write.probe"));

        group.waitForCause(leaderId, "has not completed");
        assertThat(group.isReady(leaderId)).isFalse();
        Stream.of(ids)
                .filter(id -> !id.equals(leaderId))
                .forEach(id -> assertThat(group.findLeader(id)).isNotEqualTo(leaderId));

        releaseFile(probe);
        assertThat(group.readValue(leaderId)).isEqualTo(1);
    }

    /** Opening a FIFO blocks as a write to a stalled disk does. */
    private Path stallFile(Path file) throws IOException, InterruptedException {
        Path fifo = group.getDataDirectory("fifo");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        return Files.move(fifo, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void releaseFile(Path file) throws IOException {
        try (FileChannel _ = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            Files.deleteIfExists(file);
        }
    }
}
