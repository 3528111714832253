package com.dinvale.modelpool.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Scenario.RateStep;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrivalProcessTest {
    /** Returns the seconds after the start at which requests arrive, for 1,000/s, a pause at 10 s and 100/s from 12 s. */
    private static List<Long> drawArrivals(long warmUpS) {
        RunClock clock = new RunClock();
        clock.setStartMicros(warmUpS * RunClock.SECOND);
        Traffic traffic = new Traffic(
                "m",
                List.of(new RateStep(0, 1000), new RateStep(10, 0), new RateStep(12, 100)),
                1,
                0,
                1,
                0,
                0,
                List.of(1.0),
                null,
                null,
                null);
        ArrivalProcess process = new ArrivalProcess(traffic, 1, clock, 7, 0);
        List<Long> arrivals = new ArrayList<>();
        for (long limit = 0; limit <= clock.convertScenarioTime(22); limit += 5000) {
            for (long micros = process.advanceUntil(limit);
                    micros != RunClock.NEVER;
                    micros = process.advanceUntil(limit)) {
                if (micros >= clock.getStartMicros()) {
                    arrivals.add((micros - clock.getStartMicros()) / RunClock.SECOND);
                }
            }
        }
        return arrivals;
    }

    @Test
    void arrivalsFollowTheSteps() {
        List<Long> arrivals = drawArrivals(3);
        assertThat(arrivals.stream().filter(second -> second < 10).count()).isBetween(9600L, 10_400L);
        assertThat(arrivals).doesNotContain(10L, 11L);
        assertThat(arrivals.stream().filter(second -> second >= 12).count()).isBetween(880L, 1120L);
    }

    @Test
    void measuredArrivalsDoNotDependOnTheWarmUp() {
        assertThat(drawArrivals(3)).isEqualTo(drawArrivals(8));
    }
}
