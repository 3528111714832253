package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is killed, and the only controller returns with an old disk. Only the gateway's disk has the later change. */
class RollbackTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedGatewayStopsTheLeaderAndSuppliesTheLostChange(boolean reusesRevision, @TempDir Path directory)
            throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            TestCluster cluster = fixture.cluster;
            fixture.writeValue(1);
            fixture.saveDisk("controller-0", directory.resolve("old"));
            loseChange(fixture, directory.resolve("old"));
            if (reusesRevision) {
                TestCluster.waitUntil(
                        "another change under the lost revision",
                        () -> cluster.getAdminClient()
                                .sendRequest("PUT", "/v1/pool", ControllerFixture.formatPool(3))
                                .body()
                                .contains("is committed"));
            }

            cluster.getProcesses().startNode("gateway-0", false);

            TestCluster.waitUntil(
                    "the rollback to be noticed",
                    () -> cluster.getAdminClient()
                            .sendRequest("GET", "/v1/pool", null)
                            .body()
                            .contains("have lost changes"));
            cluster.runCommand("snapshot", "restore", "--force", "--accept-lost-revocations")
                    .requireSuccess();
            fixture.assertValueEverywhere(2);
            fixture.writeValue(4);
        }
    }

    @Test
    void restartedWorkerStopsTheLeaderIfTheGatewayHasLostItsDiskToo(@TempDir Path directory) throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            TestCluster cluster = fixture.cluster;
            fixture.writeValue(1);
            fixture.saveDisk("controller-0", directory.resolve("old"));
            long revision = fixture.writeValue(2);
            TestCluster.waitUntil("the worker to store its revision", () -> readWorkerRevision(fixture) >= revision);
            loseChange(fixture, directory.resolve("old"));

            cluster.getProcesses().startNode("gateway-0", true);
            cluster.getProcesses().startNode("worker-0", false);

            TestCluster.waitUntil(
                    "the rollback to be noticed",
                    () -> cluster.getAdminClient()
                            .sendRequest("GET", "/v1/pool", null)
                            .body()
                            .contains("have lost changes: worker-0"));
            assertThat(cluster.runCommand("snapshot", "restore", "--force").errors())
                    .contains("drops changes of worker-0");
            cluster.runCommand("snapshot", "restore", "--force", "--accept-lost-revocations")
                    .requireSuccess();
            cluster.getCluster().waitUntilReady("worker-0");
            fixture.writeValue(3);
        }
    }

    @Test
    void workerThatMissedAForcedRestoreStopsTheLeader(@TempDir Path directory) throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            TestCluster cluster = fixture.cluster;
            fixture.writeValue(1);
            fixture.saveDisk("controller-0", directory.resolve("old"));
            long revision = fixture.writeValue(2);
            TestCluster.waitUntil("the worker to store its revision", () -> readWorkerRevision(fixture) >= revision);
            loseChange(fixture, directory.resolve("old"));
            cluster.restartNode("gateway-0", true);
            fixture.writeValue(3);
            cluster.runCommand("snapshot", "restore", "--force").requireSuccess();

            cluster.getProcesses().startNode("worker-0", false);

            TestCluster.waitUntil(
                    "the dropped change to be noticed",
                    () -> cluster.getAdminClient()
                            .sendRequest("GET", "/v1/pool", null)
                            .body()
                            .contains("which a forced restore has dropped"));
            fixture.killNodes(List.of("worker-0"));
            cluster.restartNode("worker-0", true);
            fixture.assertValueEverywhere(3);
        }
    }

    @Test
    void gatewaysThatReturnUnderNewIdsReplaceTheirPredecessors(@TempDir Path directory) {
        try (ControllerFixture fixture = new ControllerFixture(directory, ClusterSpec.createSmall(1, 2, 1))) {
            List<String> gatewayIds = List.of("gateway-0", "gateway-1");
            fixture.writeValue(1);
            fixture.killNodes(fixture.getIds());
            fixture.killNodes(gatewayIds);

            fixture.startNodes(fixture.getIds());
            gatewayIds.forEach(id -> fixture.startWithOption(id, "--id", "renamed-" + id));

            fixture.writeValue(2);
            TestCluster.waitUntil(
                    "the new ids to replace the earlier ones",
                    () -> fixture.getClient("controller-0")
                            .getJson("/v1/gateways")
                            .findValuesAsString("id")
                            .equals(List.of("renamed-gateway-0", "renamed-gateway-1")));
        }
    }

    private static long readWorkerRevision(ControllerFixture fixture) {
        try {
            return StateFiles.readMessage(
                            fixture.getDataDirectory("worker-0").resolve("policy/version"), PolicyVersion.parser())
                    .getRevision();
        } catch (IOException e) {
            return 0;
        }
    }

    @Test
    void gatewayThatMissedTheLostChangeDoesNotServeTheOldPolicy(@TempDir Path directory) throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 2, 1))) {
            TestCluster cluster = fixture.cluster;
            fixture.writeValue(1);
            fixture.saveDisk("controller-0", directory.resolve("old"));
            cluster.getProcesses().killNode("gateway-1");
            // More revisions than the new leader can reuse for changes of gateways.
            LongStream.range(10, 20).forEach(fixture::writeValue);
            long lostRevision = loseChange(fixture, directory.resolve("old"));

            cluster.getProcesses().startNode("gateway-1", false);
            waitForRefusal(cluster, "gateway-1");
            assertThat(cluster.runCommand("status").output()).contains("controller-0");
            for (String call : List.of(
                    "GET /v1/pool",
                    "GET /v1/keys",
                    "GET /v1/snapshot",
                    "POST /v1/members",
                    "DELETE /v1/artifacts/sha256:" + "a".repeat(64))) {
                String[] parts = call.split(" ", 2);
                assertThat(cluster.getAdminClient()
                                .sendRequest(parts[0], parts[1], null)
                                .body())
                        .as(call)
                        .contains("confirm that no change was lost");
            }
            assertThat(cluster.getAdminClient()
                            .sendRequest("POST", "/v1/snapshot/force", null)
                            .body())
                    .contains("--accept-lost-revocations");

            cluster.getProcesses().startNode("gateway-0", false);
            TestCluster.waitUntil(
                    "the rollback to be noticed",
                    () -> cluster.getAdminClient()
                            .sendRequest("GET", "/v1/pool", null)
                            .body()
                            .contains("have lost changes"));
            cluster.runCommand("snapshot", "restore", "--force", "--accept-lost-revocations")
                    .requireSuccess();
            cluster.getCluster().waitUntilReady("gateway-1");

            assertThat(cluster.readMetric("gateway-1", "modelpool_gateway_policy_revision"))
                    .as("revision of the ready gateway")
                    .isGreaterThanOrEqualTo((double) lostRevision);
        }
    }

    @Test
    void onlyARestartOfAMajorityOfTheControllersWaitsForAbsentGateways(@TempDir Path directory) {
        try (ControllerFixture fixture = new ControllerFixture(directory, ClusterSpec.createSmall(1, 3, 3))) {
            TestCluster cluster = fixture.cluster;
            fixture.writeValue(1);
            fixture.killNodes(List.of("gateway-1", "gateway-2"));
            String leaderId = fixture.findLeader();
            fixture.killNodes(List.of(leaderId, "gateway-0"));
            cluster.restartNode("gateway-0", false);

            fixture.killNodes(fixture.getIds());
            fixture.killNodes(List.of("gateway-0"));
            fixture.startNodes(fixture.getIds());
            cluster.getProcesses().startNode("gateway-0", false);
            waitForRefusal(cluster, "gateway-0");
            assertThat(cluster.getAdminClient()
                            .sendRequest("DELETE", "/v1/gateways/gateway-0?force", null)
                            .body())
                    .contains("was heard");

            cluster.runCommand("gateways", "remove", "gateway-1", "gateway-2", "--force")
                    .requireSuccess();
            cluster.getCluster().waitUntilReady("gateway-0");
            // A fence relies only on a declaration that follows the lease of gateway-0.
            cluster.runCommand("gateways", "remove", "gateway-1", "gateway-2", "--force")
                    .requireSuccess();
            fixture.writeValue(2);
        }
    }

    private static void waitForRefusal(TestCluster cluster, String gatewayId) {
        TestCluster.waitUntil(
                "the leader to refuse " + gatewayId,
                () -> cluster.getProcesses().readLogTail(gatewayId).contains("confirm that no change was lost"));
        assertThat(cluster.readMetric(gatewayId, "modelpool_gateway_lease_valid"))
                .isZero();
        assertThat(cluster.readMetric(gatewayId, "modelpool_gateway_policy_revision"))
                .isZero();
    }

    /** Writes the value 2, rolls the controller back, and returns the lost revision. */
    private static long loseChange(ControllerFixture fixture, Path oldDisk) throws IOException {
        long revision = fixture.writeValue(2);
        List.of("gateway-0", "worker-0").forEach(fixture.cluster.getProcesses()::killNode);
        fixture.killNodes(fixture.getIds());
        ControllerFixture.replaceDirectory(oldDisk, fixture.getDataDirectory("controller-0"));
        fixture.startNodes(fixture.getIds());
        return revision;
    }
}
