package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.LeaderLink;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of members and forced restores: a success is complete, a refusal changes nothing, and other clusters stay apart. */
class MemberChangeTest {
    private ControllerGroup group;

    @BeforeEach
    void createGroup(@TempDir Path directory) {
        group = new ControllerGroup(directory);
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    @ParameterizedTest(name = "restored from a backup: {0}")
    @ValueSource(booleans = {false, true})
    void laterEpochOfAnotherClusterIsNeverFollowed(boolean restoredCopy) {
        group.createCluster(1, "original");
        String backup = group.getJson("original", "/v1/snapshot").toString();
        group.writeValue("original", 2);
        if (restoredCopy) {
            group.startController("other");
        } else {
            group.createCluster(7, "other");
        }
        assertSuccess(group.sendRequest(
                "other", "POST", "/v1/snapshot/force?accept_lost_revocations", restoredCopy ? backup : ""));

        HttpResponse<String> refusal = group.changeMembers("original", List.of("other"), List.of());
        assertThat(refusal.statusCode()).isEqualTo(409);
        assertThat(refusal.body()).contains("holds the data of another cluster");
        assertThat(group.readValue("original")).isEqualTo(2);

        group.stopControllers("original");
        group.startController("original", "other");
        group.waitForCause("original", "holds the data of another cluster");
        group.stopControllers("original");
        group.startController("original");
        assertThat(group.readValue("original")).isEqualTo(2);
    }

    /** The origin is that of a forced restore by release 0.3.0, which has no log id. */
    @Test
    void groupsThatContinueOneStateRegisterSeparatelyAndKeepTheirRegistration() throws IOException {
        group.createCluster(1, "a");
        String originalId = readRegistrationId("a");
        group.stopControllers("a");
        GroupOrigin.Builder origin =
                StateFiles.readMessage(group.findFile("a", "origin"), GroupOrigin.parser()).toBuilder();
        origin.getGroupBuilder().setEpoch(2).setGroupId(UUID.randomUUID().toString());
        Path epochDirectory = Files.createDirectory(group.getDataDirectory("a")
                .resolve("epoch-0000002-" + origin.getGroup().getGroupId()));
        StateFiles.writeMessage(epochDirectory.resolve("origin"), origin.build());
        group.startController("a");
        String copyId = readRegistrationId("a");
        assertThat(copyId).isNotEqualTo(originalId);

        group.startController("b", "a");
        assertThat(group.changeMembers("a", List.of("b"), List.of()).statusCode())
                .isEqualTo(200);
        assertThat(readRegistrationId("b")).isEqualTo(copyId);
        assertThat(group.sendRequest("a", "POST", "/v1/snapshot/force", "").statusCode())
                .isEqualTo(200);
        assertThat(readRegistrationId("b")).isEqualTo(copyId);
    }

    private String readRegistrationId(String id) {
        return group.getJson(id, "/v1/store").required("registration_id").asString();
    }

    @Test
    void movedControllerDoesNotBlockTheRollingRestart() {
        group.createCluster(1, "a", "b", "c");
        String leaderId = group.findLeader("a");
        List<String> followerIds =
                Stream.of("a", "b", "c").filter(id -> !id.equals(leaderId)).toList();
        group.stopControllers(followerIds.getFirst());
        group.moveController(followerIds.getFirst());
        group.startController(followerIds.getFirst(), "a", "b", "c");
        group.waitForCause(followerIds.getFirst(), "if it has moved");

        for (String id : List.of(followerIds.getLast(), leaderId)) {
            group.stopControllers(id);
            group.startController(id, "a", "b", "c");
            ControllerGroup.waitUntil(id + " to be ready", () -> group.isReady(id));
        }

        assertThat(group.readValue(followerIds.getFirst())).isEqualTo(1);
    }

    @Test
    void higherEpochOfAnEarlierRestoreDoesNotReplaceALaterOne() {
        group.createCluster(1, "a", "b", "c");
        group.stopControllers("b", "c");
        assertSuccess(group.sendRequest("a", "POST", "/v1/snapshot/force?accept_lost_revocations&epoch=9", ""));
        group.stopControllers("a");
        group.startController("b", "a", "c");
        assertSuccess(group.sendRequest("b", "POST", "/v1/snapshot/force?accept_lost_revocations", ""));
        group.writeValue("b", 2);

        group.startController("a", "b");

        group.waitForCause("a", "a forced restore has separated the two");
        assertThat(group.changeMembers("b", List.of("a"), List.of()).statusCode())
                .isEqualTo(409);
        assertThat(group.readValue("b")).isEqualTo(2);
    }

    @Test
    void onlyControllerMayStopOnceItsReplacementIsAcknowledged() {
        group.createCluster(1, "old");
        group.startController("new");

        assertSuccess(group.changeMembers("old", List.of("new"), List.of("old")));

        assertThat(group.isReady("new")).as("readiness of the new member").isTrue();
        group.stopControllers("old");
        assertThat(group.readValue("new")).isEqualTo(1);
    }

    @Test
    void onlyTheChangeThatBeganTheEpochCanBeRepeated() {
        group.createCluster(1, "old");
        group.startController("new");
        HttpResponse<String> first = group.changeMembers("old", List.of("new"), List.of("old"));
        assertSuccess(first);

        HttpResponse<String> repetition = group.changeMembers("new", List.of("new"), List.of("old"));

        assertThat(repetition.body()).isEqualTo(first.body());
        assertThat(group.changeMembers("new", List.of(), List.of("misspelled")).statusCode())
                .isEqualTo(404);
    }

    @Test
    void secondRemovalAndAdditionOfAMemberIsNoRepetition() {
        group.createCluster(1, "a", "b");

        for (int epoch = 1; epoch <= 4; epoch += 2) {
            assertSuccess(group.changeMembers("a", List.of(), List.of("b")));
            assertThat(group.getJson("a", "/v1/members").findValuesAsString("id"))
                    .containsExactly("a");
            assertThat(group.changeMembers("a", List.of("b"), List.of()).body()).contains("\"epoch\":" + (epoch + 1));
            assertThat(group.getJson("a", "/v1/members").findValuesAsString("id"))
                    .containsExactly("a", "b");
        }

        assertThat(group.changeMembers("a", List.of("b"), List.of("b")).body()).contains("already a member");
    }

    @Test
    void changeWithAnUnknownParameterIsRefused() {
        group.createCluster(1, "a");
        assertSuccess(group.sendRequest("a", "POST", "/v1/keys", "{\"name\":\"key\",\"models\":[\"*\"]}"));

        for (String uri :
                List.of("/v1/keys/key?dry_run", "/v1/artifacts/sha256:" + "a".repeat(64) + "?min-idle-seconds=1")) {
            assertThat(group.sendRequest("a", "DELETE", uri, "").body()).contains("unknown query parameter");
        }

        assertThat(group.getJson("a", "/v1/keys").path("keys")).hasSize(1);
    }

    @Test
    void retiredFollowerAcknowledgesOnlyOnceTheNewGroupRuns() {
        group.createCluster(1, "a", "b", "c");
        String leaderId = group.findLeader("a");
        List<String> followerIds =
                Stream.of("a", "b", "c").filter(id -> !id.equals(leaderId)).toList();

        assertSuccess(
                group.changeMembers(followerIds.getFirst(), List.of(), List.of(leaderId, followerIds.getFirst())));

        group.stopControllers(leaderId, followerIds.getFirst());
        assertThat(group.readValue(followerIds.getLast())).isEqualTo(1);
    }

    @Test
    void controllerThatMissedItsRemovalStoresIt() {
        group.createCluster(1, "a", "b", "c");
        group.stopControllers("c");
        group.writeValue("a", 2);
        assertSuccess(group.changeMembers("a", List.of(), List.of("c")));
        group.writeValue("a", 3);

        group.startController("c", "a", "b");

        ControllerGroup.waitUntil(
                "c to store the epoch",
                () -> group.getJson("c", "/v1/members").findValuesAsString("id").equals(List.of("a", "b")));
    }

    @Test
    void retiredControllerNeverStartsItsSuccessorASecondTime() throws IOException {
        group.createCluster(1, "old");
        group.startController("new", "old");
        assertSuccess(group.changeMembers("old", List.of("new"), List.of("old")));
        group.writeValue("new", 2);
        // A refused restore runs between two of the retired controller's polls.
        assertThat(group.sendRequest("old", "POST", "/v1/snapshot/force", "").statusCode())
                .isEqualTo(409);

        group.stopControllers("new", "old");
        FileUtils.deleteFully(group.getDataDirectory("new"));
        group.startControllers("new", "old");

        group.waitForCause("new", "has lost its log");
    }

    @Test
    void nodeFollowsTheLeaderAfterAllItsControllersAreReplaced() {
        group.createCluster(1, "old");
        group.startController("new", "old");
        Set<String> leaderIds = ConcurrentHashMap.newKeySet();
        try (NodeLoop loop = new NodeLoop("worker")) {
            loop.callAndWait(() -> new LeaderLink(
                    new Transport(loop, Security.LOOPBACK),
                    List.of(group.getLinkAddress("old")),
                    new LeaderLink.Listener() {
                        @Override
                        public NodeHello createHello() {
                            return NodeHello.newBuilder()
                                    .setNodeId("worker")
                                    .setWorker(WorkerSpec.newBuilder().setDistinguishesVersions(true))
                                    .build();
                        }

                        @Override
                        public long getPolicyRevision() {
                            return 0;
                        }

                        @Override
                        public void onWelcome(Welcome welcome) {
                            leaderIds.add(welcome.getLeaderId());
                        }

                        @Override
                        public void onLeaderMessage(ControllerMessage message) {}
                    }));
            ControllerGroup.waitUntil("a session", () -> leaderIds.contains("old"));

            assertSuccess(group.changeMembers("old", List.of("new"), List.of("old")));
            group.readValue("new");
            group.stopControllers("old");
            ControllerGroup.waitUntil("a session with the new leader", () -> leaderIds.remove("new"));

            group.stopControllers("new");
            group.startController("new");
            ControllerGroup.waitUntil("a session after its restart", () -> leaderIds.contains("new"));
        }
    }

    @Test
    void restoreThatIsRefusedForItsEpochLeavesTheMembersRunning() {
        group.createCluster(1, "only");

        assertThat(group.sendRequest("only", "POST", "/v1/snapshot/force?epoch=8192", "")
                        .statusCode())
                .isEqualTo(400);

        assertThat(group.isReady("only")).as("readiness after the refusal").isTrue();
    }

    @Test
    void copyOfADataDirectoryCannotForceAnEpochOnTheOriginal(@TempDir Path copyDirectory) throws IOException {
        group.createCluster(1, "a", "b", "c");
        try (ControllerGroup copy = new ControllerGroup(copyDirectory)) {
            group.stopControllers("a");
            Files.move(group.getDataDirectory("a"), copy.getDataDirectory("a"));
            group.startController("a", "b", "c");
            ControllerGroup.waitUntil("a to catch up", () -> group.isReady("a"));
            copy.startController("a");

            assertThat(copy.sendRequest("a", "POST", "/v1/snapshot/force", "").body())
                    .contains("another running controller");

            assertThat(group.writeValue("b", 2)).isLessThan(1L << ReplicatedState.EPOCH_SHIFT);
        }
    }

    @Test
    void copyOfAStoppedControllerNeitherJoinsNorSuspendsTheOriginal(@TempDir Path copyDirectory) throws IOException {
        group.createCluster(1, "a", "b", "c");
        try (ControllerGroup copy = new ControllerGroup(copyDirectory)) {
            group.stopControllers("a");
            Files.move(group.getDataDirectory("a"), copy.getDataDirectory("a"));
            copy.startController("a");

            copy.waitForCause("a", "do not reach this process");
            assertThat(copy.sendRequest("a", "POST", "/v1/snapshot/force", "").body())
                    .contains("do not reach this process");

            assertThat(group.writeValue("b", 2)).isLessThan(1L << ReplicatedState.EPOCH_SHIFT);
        }
    }

    private static void assertSuccess(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    }
}
