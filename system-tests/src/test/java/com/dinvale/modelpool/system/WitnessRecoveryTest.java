package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A majority of the controllers continues without the others, with the running gateways as witnesses. */
class WitnessRecoveryTest {
    private static final List<String> GATEWAY_IDS = List.of("gateway-0", "gateway-1", "gateway-2");
    private static ControllerFixture fixture;
    private static long lastValue;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        fixture = new ControllerFixture(directory, ClusterSpec.createSmall(1, 3, 3));
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    /** The nodes see the same if one of the members and one of the gateways have returned with snapshots of their disks. */
    @Test
    void restartedGatewaysAreNoWitnessesAndAnEmptyMemberEndsTheWait() {
        fixture.writeValue(++lastValue);
        String absentId = fixture.findLeader();
        List<String> otherIds = fixture.getOtherIds(absentId);
        fixture.killNodes(fixture.getIds());
        fixture.killNodes(GATEWAY_IDS);

        fixture.startNodes(GATEWAY_IDS);
        fixture.startNodes(otherIds);

        TestCluster.waitUntil(
                "the objection to the gateways",
                () -> fixture.getClient(otherIds.getFirst())
                        .getJson("/v1/members")
                        .toString()
                        .contains("if they had kept running"));
        assertThat(fixture.getClient(otherIds.getFirst())
                        .sendRequest("GET", "/v1/pool", null)
                        .status())
                .isEqualTo(503);

        fixture.cluster.getProcesses().startNode(absentId, true);
        fixture.assertValueEverywhere(lastValue);
        GATEWAY_IDS.forEach(fixture.cluster.getCluster()::waitUntilReady);
    }

    @Test
    void majorityRecoversFromACrashOfAllMembersAndFromACrashBesideAnAbsentMember() {
        fixture.writeValue(++lastValue);
        String absentId = fixture.findLeader();
        List<String> otherIds = fixture.getOtherIds(absentId);
        fixture.killNodes(fixture.getIds());
        fixture.killNodes(List.of("gateway-0"));

        fixture.startNodes(otherIds);

        fixture.cluster.getCluster().waitUntilReady("gateway-1");
        assertThat(ControllerFixture.parseValue(fixture.readPool(otherIds.getFirst())))
                .isEqualTo(lastValue);
        assertThat(fixture.cluster.runCommand("history").output()).contains("in the absence of [" + absentId + "]");
        fixture.startNodes(List.of("gateway-0"));
        fixture.writeValue(++lastValue);

        fixture.killNodes(List.of(otherIds.getLast()));
        fixture.startNodes(List.of(otherIds.getLast()));
        fixture.writeValue(++lastValue);

        fixture.startNodes(List.of(absentId));
        fixture.assertValueEverywhere(lastValue);
        GATEWAY_IDS.forEach(fixture.cluster.getCluster()::waitUntilReady);
    }

    /** The file is what a recovery leaves behind if its proposer crashes after the first promise. */
    @Test
    void promiseToAnAbandonedRecoveryIsOvertaken() throws IOException {
        fixture.writeValue(++lastValue);
        long promisedEpoch =
                fixture.describeMember("controller-0").path("epoch").asLong() + 2;
        fixture.killNodes(List.of("gateway-0"));
        Path directory = fixture.getDataDirectory("gateway-0").resolve("policy-gateway-0");
        StateFiles.writeMessage(
                directory.resolve("promise"),
                EpochPromise.newBuilder()
                        .setClusterId(StateFiles.readMessage(directory.resolve("policy"), Policy.parser())
                                .getClusterId())
                        .setEpoch(promisedEpoch)
                        .setGroupId("abandoned")
                        .build());

        fixture.startNodes(List.of("gateway-0"));

        TestCluster.waitUntil(
                "gateway-0 to accept a leader",
                () -> fixture.cluster.readMetric("gateway-0", "modelpool_gateway_leader_connected") == 1);
        fixture.assertValueEverywhere(lastValue);
        assertThat(fixture.describeMember("controller-0").path("epoch").asLong())
                .isGreaterThan(promisedEpoch);
    }
}
