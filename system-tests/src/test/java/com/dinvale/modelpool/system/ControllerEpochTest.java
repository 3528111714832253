package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What needs an operator: bootstrap, backups, the forced restore and changes of members. */
class ControllerEpochTest {
    @TempDir
    Path directory;

    @Test
    void emptyDisksNeverProduceAnEmptyPolicyAndABackupRestoresIt() throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 3))) {
            TestCluster cluster = fixture.cluster;
            String digest = cluster.pushModel("pinned", 1, 0);
            String pool = "models: [{name: pinned, approved_digests: ['" + digest
                    + "'], quota: {rate: %d}, reserve: {slots: 1, replicas: 1}}]";
            cluster.applyPool(pool.formatted(100));
            cluster.waitForReplicas("pinned", 1);
            Path backup = directory.resolve("backup.json");
            cluster.runCommand("snapshot", "save", backup.toString()).requireSuccess();
            long lastRevision = cluster.applyPool(pool.formatted(200));
            assertThat(cluster.getAdminClient()
                            .sendRequest("POST", "/v1/bootstrap", null)
                            .status())
                    .isEqualTo(409);

            eraseControllers(fixture);
            assertThat(cluster.getAdminClient()
                            .sendRequest("GET", "/v1/pool", null)
                            .status())
                    .isEqualTo(503);

            // Even a mistaken bootstrap does not reach the nodes, which belong to another cluster id.
            cluster.runCommand("bootstrap").requireSuccess();
            TestCluster.waitUntil(
                    "the worker to be refused",
                    () -> cluster.getProcesses().readLogTail("worker-0").contains("belongs to cluster"));
            assertThat(cluster.sendInference("gateway-0", "pinned", "x").body())
                    .contains(cluster.computeExpectedOutput(digest, "x"));

            Path corrupt = Files.writeString(
                    directory.resolve("corrupt.json"),
                    Files.readString(backup).replace("\"state\" : \"C", "\"state\" : \"D"));
            assertThat(cluster.runCommand("snapshot", "restore", "--force", corrupt.toString())
                            .errors())
                    .contains("checksum");
            cluster.runCommand("snapshot", "restore", "--force", backup.toString())
                    .requireSuccess();

            fixture.assertValueEverywhere(100);
            long revision = cluster.applyPool(pool.formatted(300));
            assertThat(revision).isGreaterThan(lastRevision);
            TestCluster.waitUntil(
                    "the worker to apply the new epoch",
                    () -> cluster.getStatus().at("/workers/0/revision").asLong(0) >= revision);
            assertThat(cluster.findReadyWorkers("pinned")).containsExactly("worker-0");
            cluster.runCommand("snapshot", "restore", backup.toString()).requireSuccess();
            fixture.assertValueEverywhere(100);
        }
    }

    @Test
    void forcedRestoreKeepsTheRevocationsThatTheGatewaysKnow() {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            TestCluster cluster = fixture.cluster;
            String revoked = cluster.pushModel("revoked", 1, 0);
            String current = cluster.pushModel("current", 1, 0);
            String pool = "models: [{name: triage, approved_digests: ['%s'], quota: {rate: 10}}]";
            cluster.applyPool(pool.formatted(revoked));
            cluster.runCommand("keys", "create", "leaked", "--models", "triage").requireSuccess();
            cluster.runCommand("tokens", "create", "dashboard").requireSuccess();
            cluster.runCommand("tokens", "create", "former").requireSuccess();
            String backup = directory.resolve("backup.json").toString();
            cluster.runCommand("snapshot", "save", backup).requireSuccess();
            cluster.applyPool(pool.formatted(current));
            cluster.runCommand("keys", "revoke", "leaked").requireSuccess();
            cluster.runCommand("tokens", "revoke", "former").requireSuccess();

            eraseControllers(fixture);
            assertThat(cluster.runCommand("snapshot", "restore", "--force", backup)
                            .errors())
                    .contains(revoked, "--keep-models");
            cluster.runCommand("snapshot", "restore", "--force", "--keep-models", backup)
                    .requireSuccess();
            assertThat(fixture.readPool("controller-0").toString())
                    .contains(current)
                    .doesNotContain(revoked);
            assertThat(cluster.runCommand("keys", "list").requireSuccess()).doesNotContain("leaked");
            assertThat(cluster.runCommand("tokens", "list").requireSuccess())
                    .contains("dashboard")
                    .doesNotContain("former");
            assertThat(cluster.runCommand("snapshot", "restore", backup).errors())
                    .contains("needs reapprove");

            // Without any log or backup, the gateways alone supply the pool.
            cluster.applyPool(pool.formatted(current).replace("10}", "20}"));
            eraseControllers(fixture);
            cluster.runCommand("snapshot", "restore", "--force").requireSuccess();
            fixture.assertValueEverywhere(20);
            assertThat(cluster.runCommand("snapshot", "restore", backup).errors())
                    .contains("needs reapprove");
        }
    }

    @Test
    void forcedRestoreNeedsAMajorityOfTheGatewaysAndWaitsForTheirFence() {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 3, 1))) {
            TestCluster cluster = fixture.cluster;
            String backup = directory.resolve("backup.json").toString();
            fixture.writeValue(1);
            cluster.runCommand("snapshot", "save", backup).requireSuccess();
            cluster.applyPool("models: [{name: triage, approved_digests: ['%s'], quota: {rate: 10}}]"
                    .formatted(cluster.pushModel("later", 1, 0)));
            List<String> pausedIds = List.of("gateway-1", "gateway-2");
            pausedIds.forEach(cluster::pauseNode);
            eraseControllers(fixture);

            assertThat(cluster.runCommand("snapshot", "restore", "--force", backup)
                            .errors())
                    .contains("no answer from " + pausedIds, "--accept-lost-revocations");

            // The backup revokes the later digest, which the paused gateways could go on serving.
            CommandResult unfenced =
                    cluster.runCommand("snapshot", "restore", "--force", "--accept-lost-revocations", backup);
            assertThat(unfenced.exitStatus()).isEqualTo(1);
            assertThat(unfenced.errors()).contains("too few gateways have confirmed");

            pausedIds.forEach(cluster.getProcesses()::resumeNode);
            ControllerFixture.retryRequest(() -> cluster.getAdminClient().sendRequest("GET", "/v1/fence", null));
            fixture.assertValueEverywhere(1);
        }
    }

    @Test
    void controllersThatAGatewayProvesRolledBackStopUntilARestore() throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            TestCluster cluster = fixture.cluster;
            Path tokenFile = directory.resolve("token");
            cluster.runCommand("tokens", "create", "ada", "--secret-file", tokenFile.toString())
                    .requireSuccess();
            fixture.writeValue(1);
            fixture.saveDisk("controller-0", directory.resolve("old"));
            fixture.writeValue(2);

            eraseControllers(fixture);
            assertThat(cluster.runCommand("get", "--token-file", tokenFile.toString())
                            .errors())
                    .contains("has not caught up");
            fixture.killNodes(fixture.getIds());
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory("controller-0"));
            cluster.restartNode("controller-0", false);

            TestCluster.waitUntil(
                    "the rollback to be noticed",
                    () -> cluster.getAdminClient()
                            .sendRequest("GET", "/v1/pool", null)
                            .body()
                            .contains("have lost changes"));
            assertThat(cluster.getAdminClient()
                            .sendRequest("PUT", "/v1/pool", ControllerFixture.formatPool(3))
                            .status())
                    .isEqualTo(503);
            cluster.runCommand("snapshot", "restore", "--force").requireSuccess();
            fixture.assertValueEverywhere(2);
        }
    }

    @Test
    void oldDiskOfAnEpochWithOneMemberDoesNotLeadAlone() throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 3))) {
            TestCluster cluster = fixture.cluster;
            String first = "controller-0";
            List<String> others = fixture.getOtherIds(first);
            List<String> additions = others.stream()
                    .map(id ->
                            id + "=" + fixture.describeMember(id).path("raft").asString())
                    .toList();
            cluster.runCommand("members", "remove", others.getFirst(), others.getLast())
                    .requireSuccess();
            fixture.writeValue(1);
            fixture.saveDisk(first, directory.resolve("old"));
            cluster.runCommand("members", "add", additions.getFirst(), additions.getLast())
                    .requireSuccess();
            fixture.writeValue(2);
            fixture.assertValueEverywhere(2);

            fixture.killNodes(fixture.getIds());
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory(first));
            fixture.startNodes(List.of(first));
            fixture.waitForCause(first, "may be members of a later epoch");
            fixture.startNodes(others);
            fixture.assertValueEverywhere(2);

            // With its old --peers too, it learns of the later epoch when the others call.
            fixture.killNodes(fixture.getIds());
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory(first));
            ClusterNode node = cluster.getProcesses().getNode(first);
            String peers = node.command().get(node.command().indexOf("--peers") + 1);
            fixture.startWithOption(first, "--peers", peers.split(",", -1)[0]);
            fixture.startNodes(others);
            TestCluster.waitUntil(
                    "the current value", () -> ControllerFixture.parseValue(fixture.readPool(first)) == 2);

            // While the others are down, only the gateway's disk shows the later epoch.
            fixture.getProcesses(first).killNode(first);
            fixture.getProcesses(first).waitForExit(first);
            fixture.killNodes(others);
            fixture.killNodes(List.of("gateway-0", "worker-0"));
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory(first));
            fixture.startNodes(List.of("gateway-0"));
            fixture.startWithOption(first, "--peers", peers.split(",", -1)[0]);
            TestCluster.waitUntil(
                    "the old disk to stop leading",
                    () -> fixture.getClient(first)
                            .sendRequest("GET", "/v1/pool", null)
                            .body()
                            .contains("gateway-0 has"));
            fixture.startNodes(others);
            assertThat(ControllerFixture.parseValue(fixture.readPool(first))).isEqualTo(2);
        }
    }

    private static void eraseControllers(ControllerFixture fixture) {
        fixture.killNodes(fixture.getIds());
        fixture.getIds().forEach(id -> fixture.cluster.getProcesses().startNode(id, true));
        fixture.getIds().forEach(id -> fixture.waitForCause(id, "modelpool bootstrap"));
    }

    @Test
    void lostMajorityNeedsTheOverrideAndMembersCanThenChange() {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 3))) {
            TestCluster cluster = fixture.cluster;
            fixture.writeValue(7);
            String survivor = fixture.findLeader();
            String emptied = fixture.getOtherIds(survivor).getFirst();
            String late = fixture.getOtherIds(survivor).getLast();
            String lateAddress = fixture.describeMember(late).path("raft").asString();
            fixture.killNodes(List.of(emptied, late));
            List.of(emptied, late).forEach(id -> cluster.getProcesses().startNode(id, true));
            fixture.waitForCause(emptied, "has lost its log");
            fixture.killNodes(List.of(late));

            cluster.runCommand("snapshot", "restore", "--force").requireSuccess();
            assertThat(ControllerFixture.parseValue(fixture.readPool(emptied))).isEqualTo(7);
            fixture.writeValue(8);

            assertThat(cluster.runCommand("members", "add", late + "=" + lateAddress)
                            .errors())
                    .contains("do not answer");
            fixture.startNodes(List.of(late));
            TestCluster.waitUntil(
                    late + " to report that it is no member",
                    () -> cluster.getProcesses().readLogTail(late).contains("is not one of the members"));
            cluster.runCommand("members", "add", late + "=" + lateAddress).requireSuccess();
            fixture.assertValueEverywhere(8);

            replaceMember(fixture, survivor);
        }
    }

    /** The replacement has another id and an empty disk. It takes over the HTTP and link ports, so that the nodes find it. */
    private void replaceMember(ControllerFixture fixture, String oldId) {
        TestCluster cluster = fixture.cluster;
        String raftAddress = fixture.describeMember(oldId).path("raft").asString();
        ClusterNode old = cluster.getProcesses().getNode(oldId);
        fixture.killNodes(List.of(oldId));
        long revision = fixture.writeValue(9);
        List<String> command = old.command().stream()
                .map(argument -> argument.replace(oldId, "spare"))
                .toList();
        ClusterNode spare = new ClusterNode(
                "spare",
                old.role(),
                0,
                command,
                old.dataDir().replace(oldId, "spare"),
                null,
                null,
                old.http(),
                directory.resolve("spare.log").toString());
        try (NodeProcesses processes = new NodeProcesses(List.of(spare))) {
            processes.startNode("spare", true);
            try {
                TestCluster.waitUntil(
                        "the spare to wait",
                        () -> processes.readLogTail("spare").contains("is not one of the members"));
                cluster.runCommand("members", "replace", oldId, "spare=" + raftAddress)
                        .requireSuccess();
                TestCluster.waitUntil(
                        "the spare to be ready",
                        () -> cluster.getAdminClient()
                                        .probeReadiness(old.parseHttpAddress())
                                        .join()
                                == 200);

                fixture.getOtherIds(oldId).forEach(cluster.getCluster()::waitUntilReady);
                fixture.killNodes(fixture.getOtherIds(oldId).subList(0, 1));
                assertThat(ControllerFixture.parseValue(fixture.readPool(oldId)))
                        .isEqualTo(9);
                assertThat(fixture.writeValue(10)).isGreaterThan(revision);
            } finally {
                processes.stopNodes();
            }
        }
    }
}
