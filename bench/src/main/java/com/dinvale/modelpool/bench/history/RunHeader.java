package com.dinvale.modelpool.bench.history;

import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.List;

/**
 * The first record of a history.
 *
 * @param scenario the scenario after scaling
 * @param runId the same in all histories of one run
 * @param source which of the run's {@code sourceCount} hosts wrote this history
 * @param external whether the load went to endpoints that the run did not start; no promise is then checked
 */
public record RunHeader(
        Scenario scenario,
        double scale,
        double sizeScale,
        String compute,
        Protocol protocol,
        boolean tls,
        String tier,
        String hardware,
        String commit,
        String runId,
        int source,
        int sourceCount,
        boolean external,
        List<String> notes) {
    public Workload createWorkload() {
        return new Workload(scenario, sizeScale, compute);
    }
}
