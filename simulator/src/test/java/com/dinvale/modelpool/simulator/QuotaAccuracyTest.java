package com.dinvale.modelpool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class QuotaAccuracyTest {
    static List<QuotaExperiment> listExperiments() {
        return QuotaExperiment.STANDARD_SET;
    }

    @ParameterizedTest
    @MethodSource("listExperiments")
    void gatewaysRefuseAsOneCentralBucketWould(QuotaExperiment experiment) {
        QuotaExperiment.Result result = experiment.runExperiment(1, 300_000);

        assertThat(result.getExcessRefusalPoints()).isBetween(-0.1, 1.0);
        assertThat(result.getRefusalP99Nanos()).isLessThan(World.MILLISECOND);
    }

    @Test
    void distantGatewayKeepsNoShareForABurstThatHasEnded() {
        QuotaExperiment experiment = QuotaExperiment.STANDARD_SET.stream()
                .filter(candidate -> candidate.burstSize() == 200)
                .findFirst()
                .orElseThrow();

        assertThat(experiment.runExperiment(1, 30 * World.MILLISECOND).getExcessRefusalPoints())
                .isLessThan(3.5);
    }
}
