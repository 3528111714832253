package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
