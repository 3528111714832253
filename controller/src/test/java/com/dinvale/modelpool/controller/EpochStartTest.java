package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochStartTest {
    @Test
    void everyMemberRunsWhenAChangeOfMembersSucceeds(@TempDir Path directory) {
        try (ControllerGroup group = new ControllerGroup(directory)) {
            group.createCluster(1, "a");
            group.startController("b", "a", "c");
            group.startController("c", "a", "b");

            assertThat(group.changeMembers("a", List.of("b", "c"), List.of()).statusCode())
                    .isEqualTo(200);

            assertThat(group.getJson("a", "/v1/members").findValuesAsString("state"))
                    .hasSize(3)
                    .isSubsetOf("leader", "follower");
        }
    }

    /** The second case retires the only old member, which the new ones do not have in their peers. */
    @ParameterizedTest
    @CsvSource({"b c, ''", "b c d, a"})
    void newEpochStartsWithoutAMemberThatStopsAfterTheCommit(
            String addedIds, String removedId, @TempDir Path directory) {
        try (ControllerGroup group = new ControllerGroup(directory)) {
            group.createCluster(1, "a");
            group.startControllers(addedIds.split(" "));
            CompletableFuture<HttpResponse<String>> change = CompletableFuture.supplyAsync(
                    () -> group.changeMembers(
                            "a", List.of(addedIds.split(" ")), removedId.isEmpty() ? List.of() : List.of(removedId)),
                    Thread::startVirtualThread);
            ControllerGroup.waitUntil(
                    "the commit",
                    () -> group.getJson("a", "/v1/members").findValues("revision").stream()
                            .anyMatch(revision -> revision.asLong() >> ReplicatedState.EPOCH_SHIFT == 1));

            group.stopControllers("c");

            assertThat(change.join().statusCode()).as(change.join().body()).isEqualTo(200);
            assertThat(group.readValue("b")).isEqualTo(1);
        }
    }
}
