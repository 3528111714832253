package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** P4: an acknowledged change survives crashes, pauses, and old, empty or damaged disks, without an operator. */
class ControllerRecoveryTest {
    private static ControllerFixture fixture;
    private static long lastValue;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        fixture = new ControllerFixture(directory, ClusterSpec.createSmall(1, 1, 3));
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    private static long writeNextValue() {
        return fixture.writeValue(++lastValue);
    }

    @Test
    void deposedLeaderNeverAnswersFromItsStaleState() throws IOException {
        writeNextValue();
        String leader = fixture.findLeader();
        fixture.readPool(leader);
        fixture.cluster.pauseNode(leader);
        writeNextValue();

        Address address = fixture.cluster.getProcesses().getNode(leader).parseHttpAddress();
        try (Socket socket = new Socket(address.host(), address.port())) {
            // The request waits in the socket, and is the first thing that the old leader sees.
            socket.getOutputStream()
                    .write(("GET /v1/pool HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer "
                                    + fixture.cluster.getCluster().getManifest().readAdminToken() + "\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            fixture.cluster.getProcesses().resumeNode(leader);
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .containsAnyOf("HTTP/1.1 503", "\"rate\":" + lastValue + "}");
        }
        fixture.assertValueEverywhere(lastValue);
    }

    @Test
    void leaderWithoutAMajorityAnswersNoRead() {
        writeNextValue();
        String leader = fixture.findLeader();
        fixture.readPool(leader);
        fixture.getOtherIds(leader).forEach(fixture.cluster::pauseNode);
        int status =
                fixture.getClient(leader).sendRequest("GET", "/v1/pool", null).status();
        fixture.getOtherIds(leader).forEach(fixture.cluster.getProcesses()::resumeNode);

        assertThat(status).isEqualTo(503);
        fixture.assertValueEverywhere(lastValue);
    }

    @Test
    void oldDiskWithEntriesOfADeposedLeaderCatchesUp(@TempDir Path directory) throws IOException {
        // Rolling every member back makes the next entry one that was never committed, as far as they know.
        writeNextValue();
        String leader = fixture.findLeader();
        fixture.saveDisk(leader, directory.resolve("base"));
        writeNextValue();
        fixture.saveDisk(leader, directory.resolve("divergent"));
        // The gateway or the worker would prove the rollback, so both lose their policy.
        fixture.killNodes(List.of("gateway-0", "worker-0"));
        fixture.killNodes(fixture.getIds());
        for (String id : fixture.getIds()) {
            ControllerFixture.replaceDirectory(directory.resolve("base"), fixture.getDataDirectory(id));
        }
        fixture.startNodes(fixture.getIds());
        fixture.cluster.getProcesses().startNode("gateway-0", true);
        fixture.cluster.getProcesses().startNode("worker-0", true);
        writeNextValue();
        long revision = writeNextValue();
        fixture.assertValueEverywhere(lastValue);

        String follower = fixture.getOtherIds(fixture.findLeader()).getFirst();
        fixture.killNodes(List.of(follower));
        ControllerFixture.replaceDirectory(directory.resolve("divergent"), fixture.getDataDirectory(follower));
        fixture.cluster.restartNode(follower, false);

        assertThat(fixture.describeMember(follower).path("revision").asLong()).isGreaterThanOrEqualTo(revision);
        fixture.assertValueEverywhere(lastValue);
    }

    @ParameterizedTest(name = "empty disk: {0}")
    @ValueSource(booleans = {false, true})
    void memberThatLostAWriteWaitsForTheOneThatHasIt(boolean emptyDisk, @TempDir Path directory) throws IOException {
        writeNextValue();
        String holder = fixture.findLeader();
        String rolledBack = fixture.getOtherIds(holder).getFirst();
        String absent = fixture.getOtherIds(holder).getLast();
        fixture.saveDisk(rolledBack, directory.resolve("old"));
        fixture.killNodes(List.of(absent));
        writeNextValue();
        fixture.killNodes(List.of(holder, rolledBack));
        if (emptyDisk) {
            Directories.deleteDirectory(fixture.getDataDirectory(rolledBack));
        } else {
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory(rolledBack));
        }

        fixture.startNodes(List.of(rolledBack, absent));
        fixture.waitForCause(rolledBack, "[" + holder + "] may hold the only copy");
        fixture.waitForCause(absent, "[" + holder + "] may hold the only copy");
        if (!emptyDisk) {
            TestCluster.waitUntil(
                    "a node to show the lost write",
                    () -> fixture.getClient(absent)
                            .getJson("/v1/members")
                            .toString()
                            .contains("which no log that answers has"));
        }
        AdminReply reply = fixture.getClient(absent).sendRequest("PUT", "/v1/pool", ControllerFixture.formatPool(0));
        assertThat(reply.status()).isEqualTo(503);
        assertThat(reply.body()).contains("nothing has changed", holder);

        fixture.startNodes(List.of(holder));
        fixture.assertValueEverywhere(lastValue);
    }

    @Test
    void membersCatchUpFromASnapshotAndHistorySurvivesCompaction() throws IOException {
        long firstRevision = writeNextValue();
        String leader = fixture.findLeader();
        // A new term begins a new log segment, so that compaction can delete the earlier ones.
        fixture.killNodes(List.of(leader));
        for (int count = 0; count < 300; count++) {
            writeNextValue();
        }
        fixture.cluster.restartNode(leader, false);
        TestCluster.waitUntil(
                leader + " to catch up",
                () -> fixture.describeMember(leader).path("revision").asLong() >= firstRevision + 300);

        for (String id : fixture.getIds()) {
            fixture.killNodes(List.of(id));
            fixture.cluster.restartNode(id, true);
        }

        fixture.assertValueEverywhere(lastValue);
        for (String id : fixture.getIds()) {
            assertThat(fixture.findFiles(id, "snapshot.")).isNotEmpty();
            assertThat(fixture.findFiles(id, "log_0-")).isEmpty();
        }
        assertThat(fixture.cluster
                        .getAdminClient()
                        .getJson("/v1/history")
                        .path("history")
                        .valueStream()
                        .map(entry -> entry.path("revision").asLong()))
                .contains(1L, firstRevision, firstRevision + 300);

        // Every member has received a snapshot. Each now takes one of its own, and purges the log between the two.
        String nextLeader = fixture.findLeader();
        fixture.killNodes(List.of(nextLeader));
        fixture.cluster.restartNode(nextLeader, false);
        for (int count = 0; count < 300; count++) {
            writeNextValue();
        }
        fixture.killNodes(fixture.getIds());
        fixture.startNodes(fixture.getIds());
        fixture.assertValueEverywhere(lastValue);
    }

    @Test
    void memberWithAFullDiskSaysSoAndRecoversOnceThereIsCapacity() throws IOException {
        String id = fixture.getOtherIds(fixture.findLeader()).getFirst();
        Path disk = fixture.getDataDirectory(id);
        Path small = Files.createDirectory(
                fixture.cluster.getCluster().getDirectory().resolve("small"));
        assumeTrue(
                CommandResult.runCommand(List.of("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", small.toString()))
                                .exitStatus()
                        == 0,
                "mounting needs root");
        fixture.killNodes(List.of(id));
        Directories.deleteDirectory(disk);
        Files.createSymbolicLink(disk, small);
        try {
            fixture.cluster.restartNode(id, false);
            assertThatIOException().isThrownBy(() -> Files.write(small.resolve("filler"), new byte[16 << 20]));
            // More than the preallocated rest of the open segment.
            String pool = "models: "
                    + IntStream.range(0, 5000)
                            .mapToObj(index -> "{name: m" + index
                                    + ", approved_digests: [], quota: {rate: 0}, fallback: " + "x".repeat(250) + "}")
                            .toList();
            // This member stops while it forwards the call, and must still pass on the leader's reply.
            fixture.getClient(id)
                    .sendRequest(
                            "PUT",
                            "/v1/pool?prune",
                            YAMLMapper.shared().readTree(pool).toString())
                    .requireSuccess();
            fixture.waitForCause(id, "cannot write the Raft log");
            writeNextValue();

            Files.delete(small.resolve("filler"));
            fixture.assertValueEverywhere(lastValue);
        } finally {
            fixture.killNodes(List.of(id));
            Files.delete(disk);
            CommandResult.runCommand(List.of("umount", small.toString())).requireSuccess();
            fixture.cluster.restartNode(id, false);
        }
    }

    @Test
    void tornWritesAndADamagedLogLoseNothing() throws IOException {
        fixture.killNodes(List.of(fixture.findLeader()));
        writeNextValue();
        List<String> stopped = fixture.getIds().stream()
                .filter(id -> !fixture.cluster.getProcesses().isRunning(id))
                .toList();
        fixture.cluster.restartNode(stopped.getFirst(), false);
        writeNextValue();
        fixture.killNodes(fixture.getIds());
        for (String id : fixture.getIds()) {
            appendTornEntry(fixture.findFiles(id, "log_inprogress").getFirst());
        }
        String damaged = fixture.getIds().getFirst();
        for (Path file : fixture.findFiles(damaged, "")) {
            if (file.getFileName().toString().matches("log_\\d.*|snapshot\\..*")) {
                byte[] content = Files.readAllBytes(file);
                content[content.length / 2] ^= 0x55;
                Files.write(file, content);
            }
        }

        fixture.startNodes(fixture.getIds());

        fixture.assertValueEverywhere(lastValue);
        assertThat(fixture.findFiles(damaged, "raft.damaged")).hasSize(1);
        writeNextValue();
        fixture.killNodes(fixture.getIds());
        fixture.startNodes(fixture.getIds());
        fixture.assertValueEverywhere(lastValue);
    }

    /** Writes the start of an entry of 100 bytes after the last one; the rest of a preallocated segment is zeros. */
    private static void appendTornEntry(Path segment) throws IOException {

        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {

            file.seek(findEndOfEntries(Files.readAllBytes(segment)));
            file.write(new byte[] {100, 8, 1, 16, 7});
        }
    }

    /** Walks the entries (a varint length, the entry, a checksum of 4 bytes) to find where the last one ends. */
    private static int findEndOfEntries(byte[] content) {
        int offset = "RaftLog1".length();
        while (offset < content.length && content[offset] != 0) {
            int length = 0;
            for (int shift = 0; shift == 0 || content[offset - 1] < 0; shift += 7) {
                length |= (content[offset++] & 0x7f) << shift;
            }
            offset += length + 4;
        }
        return offset;
    }

    @Test
    void warmSetSurvivesTheLossOfAllControllersAndAWorkerRightAfterItsAcknowledgement() {
        TestCluster cluster = fixture.cluster;
        String digest = cluster.pushModel("pinned", 1, 0);
        TestCluster.waitUntil(
                "a live worker", () -> cluster.getStatus().at("/workers/0/live").asBoolean(false));
        long revision = cluster.applyPool("models: [{name: pinned, approved_digests: ['" + digest
                + "'], quota: {rate: 100}, reserve: {slots: 1, replicas: 1}}]");
        fixture.killNodes(fixture.getIds());
        fixture.killNodes(List.of("worker-0"));

        fixture.startNodes(fixture.getIds());

        assertThat(fixture.readPool("controller-0").path("revision").asLong()).isEqualTo(revision);
        assertThat(cluster.findReadyWorkers("pinned")).isEmpty();
        fixture.startNodes(List.of("worker-0"));
        cluster.waitForReplicas("pinned", 1);
        TestCluster.waitUntil(
                "a result",
                () -> cluster.sendInference("gateway-0", "pinned", "x")
                        .body()
                        .contains(cluster.computeExpectedOutput(digest, "x")));
        writeNextValue();
        fixture.assertValueEverywhere(lastValue);
    }
}
