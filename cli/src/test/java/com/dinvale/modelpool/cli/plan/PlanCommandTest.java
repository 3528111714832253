package com.dinvale.modelpool.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PlanCommandTest {
    @ParameterizedTest
    @CsvSource({"2", "3", "5"})
    void otherZonesHoldTheBusySlots(int zoneCount) {
        StringWriter output = new StringWriter();

        new CommandLine(new PlanCommand())
                .setOut(new PrintWriter(output))
                .execute("--rate=3000", "--p99=PT0.18S", "--service-time=PT0.03S", "--zones=" + zoneCount, "--json");

        JsonNode plan = JsonMapper.shared().readTree(output.toString());
        int replicaCount = plan.path("replicas").asInt();
        assertThat(replicaCount - Math.ceilDiv(replicaCount, zoneCount))
                .isEqualTo(plan.path("surviving_slots").asInt())
                .isBetween(91, 110);
    }

    @Test
    void reserveCountsTheThreadsAndBatchesOfAProfile(@TempDir Path directory) throws IOException {
        Path profile = Files.writeString(directory.resolve("profile.json"), """
                {"service_samples_ms": [30], "threads": 4,
                 "batching_advice": {"rows_per_request": 2, "service_ms_by_request_count": {"1": 30, "8": 45, "64": 400}}}""");
        List<JsonNode> plans = new ArrayList<>();

        for (String option : List.of("--threads=1", "--slots-per-replica=9", "--batching")) {
            StringWriter output = new StringWriter();
            new CommandLine(new PlanCommand())
                    .setOut(new PrintWriter(output))
                    .execute("--rate=3000", "--p99=PT0.18S", "--profile=" + profile, "--json", option);
            plans.add(JsonMapper.shared().readTree(output.toString()));
        }

        int singleSlots = plans.getFirst().path("slots").asInt();
        assertThat(plans.get(1).path("slots").asInt()).isEqualTo(4 * singleSlots);
        assertThat(plans.get(1).path("usable_slots").asInt())
                .isEqualTo(8 * plans.get(1).path("replicas").asInt());
        assertThat(plans.get(2).path("slots").asInt()).isBetween(4 * 17, 4 * 22);
        assertThat(plans.get(2).path("max_batch_size").asInt()).isEqualTo(16);
    }

    @ParameterizedTest
    @CsvSource({"1, 320", "2, 640", "4, 1280"})
    void memoryCoversARequestInEverySlotOfAReplica(int slotCount, int expectedMib, @TempDir Path directory)
            throws IOException {
        Path profile = Files.writeString(
                directory.resolve("profile.json"),
                "{\"service_samples_ms\": [30], \"peak_memory_bytes\": " + (256 << 20) + "}");
        PlanCommand command = new PlanCommand();
        StringWriter output = new StringWriter();

        new CommandLine(command)
                .setOut(new PrintWriter(output))
                .execute("--rate=10", "--p99=PT3S", "--slots-per-replica=" + slotCount, "--profile=" + profile);

        assertThat(output.toString()).contains("memory: " + expectedMib + "MiB");
    }
}
