package com.dinvale.modelpool.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PayloadsTest {
    private static Payloads createPayloads(String scenario) {
        return new Payloads(ScenarioFile.readScenario(scenario).traffic().get(1), 1, 0);
    }

    @Test
    void logNormalSizesHaveTheScenariosPercentilesAndAreCut() {
        Payloads payloads = createPayloads("month-end-production");
        int[] sizes = IntStream.range(0, 100_000)
                .map(index -> payloads.createPayload(index).readableBytes())
                .sorted()
                .toArray();
        assertThat(sizes[50_000]).isCloseTo(150_000, withinPercentage(2));
        assertThat(sizes[99_000]).isCloseTo(2_000_000, withinPercentage(5));
        assertThat(sizes[99_999]).isEqualTo(4_000_000);
    }

    @Test
    void payloadIsRepeatableAndDiffersFromOthersAtItsEndToo() {
        Payloads payloads = createPayloads("month-end");
        assertThat(payloads.createPayload(7).readableBytes()).isEqualTo(2048);
        assertThat(payloads.createPayload(7)).isEqualTo(payloads.createPayload(7));
        assertThat(payloads.createPayload(7).slice(2000, 48))
                .isNotEqualTo(payloads.createPayload(8).slice(2000, 48));
    }
}
