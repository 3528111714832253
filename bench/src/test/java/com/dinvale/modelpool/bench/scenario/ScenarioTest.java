package com.dinvale.modelpool.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.check.StatusView;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.run.LocalRun;
import com.dinvale.modelpool.bench.run.VictimSelector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
    private static final String MINIMAL = """
            {"name": "t", "duration_s": 5,
             "pool": {"workers": 2, "gateways": 1, "worker_slots": 1, "worker_memory_mib": 8, "worker_max_models": 1},
             "models": [{"name": "m", "priority": "Bulk", "size_mib": 1, "compute_ms": 1, "load_ms": 1, "quota_rps": 9}],
             "traffic": [{"model": "m", "rate": [[0, 5]]}],
             "events": [{"at_s": 1, "action": "kill", "role": "worker"}]}
            """;

    @TempDir
    Path directory;

    private static Scenario scaleScenario(String name, double scale, long seed) {
        return new Scaling(scale, seed, 0, 0).applyTo(ScenarioFile.readScenario(name));
    }

    private static List<ScenarioEvent.Fault> listFaults(Scenario scenario) {
        return scenario.events().stream()
                .filter(ScenarioEvent.Fault.class::isInstance)
                .map(ScenarioEvent.Fault.class::cast)
                .toList();
    }

    private Scenario readText(String text) throws IOException {
        return ScenarioFile.readScenario(
                Files.writeString(directory.resolve("scenario.json"), text).toString());
    }

    @Test
    void everyBuiltInScenarioExpandsAtASmallScale() {
        assertThat(ScenarioFile.BUILT_IN_NAMES)
                .allSatisfy(name -> assertThat(new Workload(scaleScenario(name, 0.025, 1), 1, "wait")
                                .getScenario()
                                .name())
                        .isEqualTo(name));
    }

    @Test
    void scaleRoundsReplicasUpAndLeavesReservesFractional() {
        Scenario scenario = scaleScenario("month-end", 0.025, 1);
        assertThat(scenario.pool().gateways()).isEqualTo(4);
        assertThat(scenario.models())
                .extracting(Scenario.ModelGroup::minReplicas)
                .containsExactly(4, 1, 2);
        assertThat(scenario.models())
                .extracting(Scenario.ModelGroup::reserveSlots)
                .containsExactly(4.0, 1.75, 0.5);
        assertThat(new Workload(scenario, 1, "wait").selectModels("small"))
                .extracting(Workload.Model::name)
                .containsExactly("small-00", "small-01");
        assertThat(scaleScenario("month-end", 10, 1).pool().gateways()).isEqualTo(40);
    }

    @Test
    void simultaneousWorkerFaultsAreRoundedOnce() {
        assertThat(listFaults(scaleScenario("month-end", 0.025, 1)))
                .extracting(ScenarioEvent.Fault::count)
                .containsExactly(1);
        assertThat(listFaults(scaleScenario("month-end", 1, 1)))
                .extracting(ScenarioEvent.Fault::count)
                .containsExactly(20, 10, 10);
    }

    @Test
    void randomFaultsFollowTheSeedAndHitEveryRole() {
        assertThat(scaleScenario("soak", 1, 1).events())
                .isEqualTo(scaleScenario("soak", 1, 1).events())
                .isNotEqualTo(scaleScenario("soak", 1, 2).events());
        assertThat(listFaults(scaleScenario("soak", 1, 1)))
                .extracting(ScenarioEvent.Fault::role)
                .contains(NodeRole.STORE, NodeRole.CONTROLLER, NodeRole.GATEWAY, NodeRole.WORKER);
    }

    @Test
    void everyBuiltInScenarioMakesAValidPool() {
        ScenarioFile.BUILT_IN_NAMES.forEach(name -> LocalRun.checkScenario(scaleScenario(name, 0.25, 1), true));
        assertThatThrownBy(() -> LocalRun.checkScenario(readText(MINIMAL.replace("Bulk", "critical")), true))
                .hasMessageContaining("no valid pool")
                .hasMessageContaining("reserve");
    }

    @Test
    void sizesFollowTheirDistributionAndSetTheLoadTime() {
        Workload workload = new Workload(scaleScenario("ledger-scale", 0.25, 1), 1.0 / 256, "wait");
        List<Workload.Model> models = workload.selectModels("customer").stream()
                .sorted(Comparator.comparingDouble(Workload.Model::sizeMib))
                .toList();
        Workload.Model large = models.get(models.size() * 99 / 100);
        assertThat(models.get(models.size() / 2).sizeMib()).isBetween(19.0, 21.0);
        assertThat(large.sizeMib()).isBetween(430.0, 570.0);
        assertThat(workload.createArtifact(large, 0).loadMillis()).isEqualTo(50 + Math.round(2 * large.sizeMib()));
    }

    @Test
    void faultOnTheLeadersZoneTakesEveryNodeOfItButTheStore() {
        Scenario scenario = scaleScenario("month-end-zones", 0.015, 1);
        StatusView status = new StatusView(
                new HistoryEvent.StatusSampled(0, 0, 1, "controller-1", true, 0, 0, List.of(), List.of()), Map.of());
        assertThat(new VictimSelector(new Workload(scenario, 1, "wait"))
                        .selectVictims(listFaults(scenario).getLast(), status))
                .containsExactlyInAnyOrder("controller-1", "gateway-1", "worker-1", "worker-4");
    }

    @Test
    void byteOrderMarkAndCarriageReturnsChangeNothing() throws IOException {
        assertThat(readText("\ufeff" + MINIMAL.replace("\n", "\r\n"))).isEqualTo(readText(MINIMAL));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "quota_rps|quota|models[0].quota is an unknown key",
                "\"workers\": 2|\"workers\": 0|pool.workers is 0; it must be an integer from 1",
                "\"model\": \"m\"|\"model\": \"x\"|traffic[0].model is \"x\"",
                "[[0, 5]]|[[3, 5], [2, 1]]|traffic[0].rate[1][0] is 2",
                "[[0, 5]]|[[0, 5]], \"payload_bytes\": {\"median\": 9, \"p99\": 8}|traffic[0].payload_bytes.p99 is 8; it must be an integer from 9",
                "kill|slow|events[0].stopped_share is missing",
                "kill|stall|events[0].stopped_share is missing",
                "kill|withhold_cpu|events[0].share_of_use is missing",
                "\"role\": \"worker\"|\"zone\": \"zone-0\"|events[0].zone is \"zone-0\"; it must be left out unless pool.zones",
                "[[0, 5]]|[[0, 5]], \"tenants\": {\"count\": 0}|traffic[0].tenants.count is 0",
                "kill|melt|events[0].action is \"melt\"; it must be one of kill",
                "\"at_s\": 1|\"at_s\": 9|events[0].at_s is 9",
                "\"t\",|\"t\"|is not valid JSON at line"
            })
    void errorNamesTheFieldAndItsValue(String original, String replacement, String message) {
        assertThatThrownBy(() -> readText(MINIMAL.replace(original, replacement)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message);
    }
}
