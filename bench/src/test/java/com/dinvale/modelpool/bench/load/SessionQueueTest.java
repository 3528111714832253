package com.dinvale.modelpool.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Scaling;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionQueueTest {
    @Test
    void sessionsHaveTheirMeanLengthAndColdShareAndAvoidAbsentModels() {
        Workload workload =
                new Workload(new Scaling(0.25, 1, 0, 0).applyTo(ScenarioFile.readScenario("ledger-scale")), 1, "wait");
        RunClock clock = new RunClock();
        clock.setStartMicros(0);
        SessionQueue queue = new SessionQueue(
                new Scenario.Sessions(110, 20, 500, 100, 0.5),
                workload.selectModels("customer"),
                workload.getChurn(),
                clock,
                1);
        int sessionCount = 4000;
        IntStream.range(0, sessionCount).forEach(index -> queue.startSession(index * 35_000L, 0));

        List<SessionQueue.Request> requests = new ArrayList<>();
        while (queue.getNextMicros(RunClock.NEVER) != RunClock.NEVER) {
            requests.add(queue.takeRequest());
        }

        assertThat((double) requests.size() / sessionCount).isBetween(105.0, 115.0);
        assertThat(requests.stream()
                        .map(request -> request.model().index())
                        .distinct()
                        .count())
                .isBetween(1900L, 2100L);
        assertThat(requests)
                .allMatch(request -> workload.getChurn()
                        .isAvailable(
                                request.model(), request.scheduledMicros() / 1e6, request.scheduledMicros() / 1e6));
    }
}
