package com.dinvale.modelpool.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.bench.history.Attempt;
import org.junit.jupiter.api.Test;

class TimeBreakdownTest {
    private final TimeBreakdown breakdown = new TimeBreakdown();

    private void addResults(int count, long queueMicros) {
        Attempt attempt = new Attempt();
        attempt.sentMicros = 1000;
        attempt.gatewayMicros = 3000;
        attempt.queueMicros = queueMicros;
        attempt.modelMicros = 30_000;
        attempt.endMicros = 36_000 + queueMicros;
        for (int index = 0; index < count; index++) {
            breakdown.addResult(attempt);
        }
    }

    @Test
    void percentileRangeWeighsEachLatencyByItsResultsInTheRange() {
        addResults(995, 0);
        addResults(5, 100_000);
        assertThat(breakdown.computeMeans(45, 55)).isEqualTo(new Report.TimeParts(1, 2, 3, 0, 30));
        assertThat(breakdown.computeMeans(99, 100)).isEqualTo(new Report.TimeParts(1, 2, 3, 50, 30));
    }

    @Test
    void groupWithoutResultsHasZeros() {
        assertThat(breakdown.computeMeans(99, 100)).isEqualTo(new Report.TimeParts(0, 0, 0, 0, 0));
    }
}
