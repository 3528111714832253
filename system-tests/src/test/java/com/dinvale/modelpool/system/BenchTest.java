package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The small tier: ten workers, on as few as two cores. */
@Tag("deadlines")
class BenchTest {
    @Test
    void smokeScenarioExercisesAndHoldsEveryPromise(@TempDir Path directory) {
        TestCluster.runModelpool(
                        "bench",
                        "smoke",
                        "--compute",
                        "wait",
                        "--size-scale",
                        "1/256",
                        "--warm-up",
                        "5",
                        "--output",
                        directory.toString())
                .requireSuccess();
        assertThat(directory.resolve("cluster")).doesNotExist();
        assertThat(directory.resolve("logs/worker-9.log")).exists();
        JsonNode report = JsonMapper.shared()
                .readTree(TestCluster.runModelpool(
                                "check",
                                "--json",
                                directory.resolve("history.bin").toString())
                        .requireSuccess());
        assertThat(report.path("promises")
                        .valueStream()
                        .map(verdict -> verdict.path("status").asString()))
                .hasSize(7)
                .containsOnly("HELD");
        assertThat(report).isEqualTo(JsonMapper.shared().readTree(directory.resolve("report.json")));
    }

    /** {@link HostTest} covers plain gRPC. */
    @ParameterizedTest
    @ValueSource(strings = {"rest", "proxy"})
    void productionConditionsHoldOverTheProtocol(String protocol, @TempDir Path directory) {
        TestCluster.runModelpool(
                        "bench",
                        HostTest.SCENARIO,
                        "--protocol",
                        protocol,
                        "--compute",
                        "wait",
                        "--size-scale",
                        "1/256",
                        "--warm-up",
                        "2",
                        "--output",
                        directory.toString())
                .requireSuccess();
        JsonNode report = JsonMapper.shared().readTree(directory.resolve("report.json"));
        assertThat(report.at("/run/tls").asBoolean()).isTrue();
        assertThat(report.path("expectations")
                        .valueStream()
                        .map(goal -> goal.path("met").asBoolean()))
                .containsExactly(true, true);
        assertThat(report.at("/proxy_counts/calls").asLong(0) > 0).isEqualTo(protocol.equals("proxy"));
    }

    @Test
    void unknownScenarioIsAUsageError() {
        CommandResult result = TestCluster.runModelpool("bench", "no-such-scenario");
        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.errors()).contains("no-such-scenario", "month-end");
    }
}
