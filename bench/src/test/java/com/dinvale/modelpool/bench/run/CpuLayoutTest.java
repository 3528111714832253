package com.dinvale.modelpool.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.bench.scenario.Scaling;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuLayoutTest {
    private static Map<String, String> divideCpus(
            int cpuCount, String scenario, double scale, String compute, Integer gatewayCpuCount) {
        Workload workload =
                new Workload(new Scaling(scale, 1, 0, 0).applyTo(ScenarioFile.readScenario(scenario)), 1, compute);
        return CpuLayout.divideCpus(
                IntStream.range(0, cpuCount).boxed().toList(),
                workload,
                compute.equals("burn"),
                workload.getScenario().protocol() != null,
                gatewayCpuCount);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "32|month-end|1|wait||generator 2, controller 2, each gateway 3, worker 22",
                "32|month-end-production|0.25|wait||generator 4, controller 2, each gateway 3, worker 14",
                "32|gateway-faults|0.25|wait||generator 4, proxy 3, controller 2, each gateway 3, worker 11",
                "32|month-end|1|wait|1|generator 2, controller 2, each gateway 1, worker 24",
                "32|month-end|0.025|burn||generator 2, controller 2, each gateway 1, each worker 2",
                "12|month-end|0.1|wait||generator 2, controller 2, each gateway 1, worker 4"
            })
    void rolesGetCpusByTheMachineAndThePayloads(
            int cpuCount, String scenario, double scale, String compute, Integer gatewayCpuCount, String expected) {
        assertThat(CpuLayout.describeLayout(divideCpus(cpuCount, scenario, scale, compute, gatewayCpuCount)))
                .endsWith(expected);
    }

    @Test
    void fewWorkersAtAHighRequestRateShareNoCpuWithTheRelayingRoles() {
        Map<String, String> sets = divideCpus(12, "ledger-scale", 0.25, "wait", null);

        assertThat(Stream.of("generator", "proxy", "gateway").map(sets::get)).containsOnly("0,1,2,3,4");
        assertThat(Stream.of("controller", "store", "worker").map(sets::get)).containsOnly("5,6,7,8,9,10,11");
        assertThat(CpuLayout.describeLayout(sets))
                .endsWith("generator, proxies and gateways together 5, the other roles together 7");
    }

    @Test
    void smallMachineIsNotDividedAndRefusesARequestToDoSo() {
        assertThat(divideCpus(2, "month-end", 1, "wait", null)).isEmpty();
        assertThatThrownBy(() -> divideCpus(12, "month-end", 1, "wait", 3))
                .hasMessageContaining("--gateway-cpus is 3; on 12 CPUs it must be from 1 to 2");
    }
}
