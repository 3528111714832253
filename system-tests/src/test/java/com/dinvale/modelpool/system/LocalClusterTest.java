package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.NamespaceNetwork;
import com.dinvale.modelpool.launcher.PortReservation;
import com.dinvale.modelpool.launcher.Posix;
import com.dinvale.modelpool.launcher.ProcessStat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands {@code up} and {@code down}, and the promises of {@code cluster.json}. */
class LocalClusterTest {
    @TempDir
    Path parent;

    private PortReservation ports;

    @AfterEach
    void stopCluster() {
        try (PortReservation _ = ports) {
            runCommand("down");
        }
    }

    @Test
    void clusterServesRestartsWithItsPoolAndStops() throws IOException {
        runCommand("up", "--workers", "3", "--gateways", "1", "--controllers", "1")
                .requireSuccess();
        assertThat(runCommand("infer", "invoice-classifier", "--text", "hello").requireSuccess())
                .contains("sha256:");
        runCommand("set", "quota", "invoice-classifier", "--rate", "77").requireSuccess();
        JsonNode models = readJson("get").path("models");
        assertThat(models).hasSize(62);

        ClusterManifest manifest = ClusterManifest.readFrom(getDirectory());
        assertThat(manifest.nodes())
                .allSatisfy(node -> assertThat(
                                ProcessStat.read(node.pid()).orElseThrow().processGroup())
                        .isEqualTo(node.pid()));
        // Otherwise a cluster of another test could take the ports while the nodes are down.
        ports = new PortReservation(manifest.nodes().stream()
                .map(node -> node.parseHttpAddress().port())
                .collect(Collectors.toSet()));
        ClusterNode worker = manifest.selectNodes(NodeRole.WORKER).getFirst();
        Posix.sendSignal(-worker.pid(), Posix.SIGKILL);
        TestCluster.waitUntil("the worker to be reported dead", () -> countLiveWorkers() == 2);
        Directories.deleteDirectory(Path.of(worker.dataDir()));
        Process restarted = new ProcessBuilder(worker.command())
                .redirectErrorStream(true)
                .redirectOutput(parent.resolve("worker.log").toFile())
                .start();
        TestCluster.waitUntil("the worker to return", () -> countLiveWorkers() == 3);

        runCommand("down").requireSuccess();
        assertThat(restarted.onExit()).succeedsWithin(TestCluster.TIMEOUT);
        assertThat(manifest.nodes()).noneMatch(node -> ProcessStat.isAlive(node.pid()));

        int port = worker.parseHttpAddress().port();
        try (ServerSocket occupied = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            CommandResult failed = runCommand("up");
            assertThat(failed.exitStatus()).isEqualTo(1);
            assertThat(failed.errors()).contains("127.0.0.1:" + occupied.getLocalPort(), "in use");
        }
        runCommand("up").requireSuccess();
        assertThat(readJson("get").path("models")).isEqualTo(models);
        assertThat(runCommand("infer", "invoice-classifier", "--text", "again").requireSuccess())
                .contains("sha256:");
    }

    @Test
    void namespacesAreReachableFromTheHostAndRemoved() {
        assumeTrue(NamespaceNetwork.isSupported(), "network namespaces need root");
        runCommand("up", "--workers", "1", "--gateways", "1", "--controllers", "1", "--empty", "--namespaces")
                .requireSuccess();
        assertThat(readJson("get").path("models")).isEmpty();
        ClusterManifest manifest = ClusterManifest.readFrom(getDirectory());
        assertThat(manifest.nodes())
                .allSatisfy(node ->
                        assertThat(Path.of("/run/netns", node.namespace())).exists());
        runCommand("down").requireSuccess();
        assertThat(manifest.nodes())
                .allSatisfy(node ->
                        assertThat(Path.of("/run/netns", node.namespace())).doesNotExist());
    }

    @Test
    void clusterOnTheCommandLineTakesPrecedenceOverTheEnvironment(@TempDir Path local) {
        try (TestCluster cluster = new TestCluster(local, ClusterSpec.createSmall(1, 1, 1))) {
            List<String> command = List.of(
                    "env",
                    "MODELPOOL_TOKEN_FILE=" + local.resolve("absent.token"),
                    "MODELPOOL_CONTROLLERS="
                            + cluster.getProcesses().getNode("gateway-0").http(),
                    TestCluster.INSTALLATION.getExecutable().toString(),
                    "get");
            assertUsageError(CommandResult.runCommand(command), "absent.token");
            assertThat(CommandResult.runCommand(Stream.concat(command.stream(), Stream.of("--dir=" + local))
                                    .toList())
                            .requireSuccess())
                    .contains("models");
        }
    }

    @Test
    void badUsageExitsWithStatus2AndNamesTheCause() {
        assertUsageError(runCommand("up", "--workers", "0"), "--workers is 0");
        assertUsageError(runCommand("up", "--worker-memory", "lots"), "size 'lots'");
        assertUsageError(runCommand("status"), "cluster.json does not exist");
        assertUsageError(TestCluster.runModelpool("stauts"), "status");
        assertUsageError(TestCluster.runModelpool(), "command");
    }

    private static void assertUsageError(CommandResult result, String expectedText) {
        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.errors()).contains(expectedText);
    }

    private long countLiveWorkers() {
        return readJson("status")
                .path("workers")
                .valueStream()
                .filter(worker -> worker.path("live").asBoolean())
                .count();
    }

    private JsonNode readJson(String command) {
        return JsonMapper.shared().readTree(runCommand(command, "--json").requireSuccess());
    }

    private Path getDirectory() {
        return parent.resolve("a cluster's $directory");
    }

    private CommandResult runCommand(String... arguments) {
        return TestCluster.runModelpool(Stream.concat(
                        Stream.of(arguments), Stream.of("--dir", getDirectory().toString()))
                .toArray(String[]::new));
    }
}
