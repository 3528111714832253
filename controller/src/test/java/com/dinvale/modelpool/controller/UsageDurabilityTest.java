package com.dinvale.modelpool.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.core.usage.UsageTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The usage totals of an idle pool outlast the replacement of every controller's disk. */
class UsageDurabilityTest {
    private static final long REQUEST_COUNT = 200;

    private ControllerGroup group;

    @BeforeEach
    void createGroup(@TempDir Path directory) {
        group = new ControllerGroup(directory);
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    /** Gives only the first controller a checkpoint, which has no term, as in release 0.5.0. */
    private void createClusterWithTotals(String... ids) throws IOException {
        group.createCluster(1, ids);
        UsageTable table = new UsageTable(10);
        table.addRow(UsageTable.Part.WHOLE, "tenant", "model", "key", new UsageTable.Counts(REQUEST_COUNT, 0, 0, 0));
        UsageCheckpoint checkpoint = UsageCheckpoint.newBuilder()
                .setClusterId(group.getJson(ids[0], "/v1/snapshot")
                        .findValue("cluster_id")
                        .asString())
                .setRequestCount(REQUEST_COUNT)
                .setRows(table.encodeRows())
                .build();
        group.stopCluster(ids);
        for (String id : ids) {
            FileUtils.deleteFully(group.getDataDirectory(id).resolve("usage"));
        }
        Path directory = Files.createDirectory(group.getDataDirectory(ids[0]).resolve("usage"));
        StateFiles.writeMessage(directory.resolve("totals"), checkpoint);
        group.startControllers(ids);
        assertThat(readTotal(ids[0])).isEqualTo(REQUEST_COUNT);
    }

    private long readTotal(String id) {
        return group.getJson(id, "/v1/usage?window=total")
                .at("/rows/0/requests")
                .asLong(0);
    }

    @Test
    void controllerWithAnEmptyDiskHasTheTotalsWhenItIsReady() throws IOException {
        createClusterWithTotals("a", "b", "c");
        String leaderId = group.findLeader("a");
        List<String> followerIds =
                Stream.of("a", "b", "c").filter(id -> !id.equals(leaderId)).toList();
        for (String id : followerIds) {
            ControllerGroup.waitUntil(
                    "every member", () -> Stream.of("a", "b", "c").allMatch(group::isReady));
            group.stopControllers(id);
            FileUtils.deleteFully(group.getDataDirectory(id));
            group.startController(id, "a", "b", "c");
            ControllerGroup.waitUntil(id + " to be ready", () -> group.isReady(id));
            assertThat(StateFiles.readMessage(
                                    group.getDataDirectory(id).resolve("usage/totals"), UsageCheckpoint.parser())
                            .getRequestCount())
                    .isEqualTo(REQUEST_COUNT);
        }
        group.stopControllers(leaderId);

        assertThat(readTotal(followerIds.getFirst())).isEqualTo(REQUEST_COUNT);
    }

    @Test
    void replacementOfTheOnlyControllerHasTheTotals() throws IOException {
        createClusterWithTotals("a");
        group.startController("b", "a");
        assertThat(group.changeMembers("a", List.of("b"), List.of("a")).statusCode())
                .isEqualTo(200);
        ControllerGroup.waitUntil("b to be ready", () -> group.isReady("b"));
        group.stopControllers("a", "b");
        group.startController("b");

        assertThat(readTotal("b")).isEqualTo(REQUEST_COUNT);
    }

    @Test
    void totalsThatNoMajorityCanStoreAreNotShown() throws IOException {
        createClusterWithTotals("a");
        group.stopControllers("a");
        Path obstacle = Files.createDirectory(group.getDataDirectory("a").resolve("usage/partial.tmp"));
        group.startController("a");
        ControllerGroup.waitUntil(
                "a refusal",
                () -> group.sendRequest("a", "GET", "/v1/usage?window=total", "")
                        .body()
                        .contains("cannot write the usage totals"));
        Files.delete(obstacle);

        assertThat(readTotal("a")).isEqualTo(REQUEST_COUNT);
    }
}
