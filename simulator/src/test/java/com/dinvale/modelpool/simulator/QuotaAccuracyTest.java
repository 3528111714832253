package com.dinvale.modelpool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class QuotaAccuracyTest {
    /** See journal/bugs/distant-gateways-refuse-within-quota.md. */
    private static final List<String> LESS_ACCURATE_NAMES = List.of(
            "on and off, 0.4 s period",
            "bursts of 200",
            "burst 10, rate 40",
            "rate 0.5",
            "burst 1",
            "two gateways",
            "64 gateways, burst 10",
            "40 gateways, 109%");

    static List<QuotaExperiment> listExperiments() {
        return QuotaExperiment.STANDARD_SET;
    }

    @ParameterizedTest
    @MethodSource("listExperiments")
    void gatewaysRefuseAsOneCentralBucketWould(QuotaExperiment experiment) {
        QuotaExperiment.Result result = experiment.runExperiment(1, 300_000);

        assertThat(result.getExcessRefusalPoints())
                .isBetween(-0.1, LESS_ACCURATE_NAMES.contains(experiment.name()) ? 1.0 : 0.1);
        assertThat(result.getRefusalP99Nanos()).isLessThan(World.MILLISECOND);
    }

    @Test
    @ExpectedFailure(journal = "distant-gateways-refuse-within-quota.md", message = "excess refusal points")
    void smallOrBurstyQuotasAreAsAccurateAsTheOthers() {
        for (String name : LESS_ACCURATE_NAMES) {
            assertThat(findExperiment(name).runExperiment(1, 300_000).getExcessRefusalPoints())
                    .as("excess refusal points of " + name)
                    .isLessThan(0.1);
        }
    }

    private static QuotaExperiment findExperiment(String name) {
        return QuotaExperiment.STANDARD_SET.stream()
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** One run of these experiments has a standard deviation of a sixth to a third of its result. */
    private static double computeMeanExcessPoints(String name, long roundTripNanos, int seedCount) {
        return LongStream.rangeClosed(1, seedCount)
                .parallel()
                .mapToDouble(seed ->
                        findExperiment(name).runExperiment(seed, roundTripNanos).getExcessRefusalPoints())
                .average()
                .orElseThrow();
    }

    @Test
    void distantGatewayKeepsNoShareForABurstThatHasEnded() {
        assertThat(computeMeanExcessPoints("bursts of 200", 30 * World.MILLISECOND, 32))
                .isLessThan(3.3);
    }

    @Test
    void manyGatewaysShareASmallBurst() {
        assertThat(computeMeanExcessPoints("64 gateways, burst 10", 300_000, 12))
                .isLessThan(0.3);
    }

    @Test
    void gatewayTooDistantToWaitForTokensPrefetchesThem() {
        assertThat(findExperiment("40 gateways, 90%, burst 400")
                        .runExperiment(1, 100 * World.MILLISECOND)
                        .getExcessRefusalPoints())
                .isLessThan(4);
    }

    @Test
    void deficitThatRefillsSlowlyIsNotTakenForNoise() {
        assertThat(computeMeanExcessPoints("rate 0.5", 5 * World.MILLISECOND, 12))
                .isLessThan(0.6);
    }

    @Test
    void smallChangesOfDemandCostNoMessages() {
        QuotaExperiment experiment = findExperiment("twice the quota, skewed");

        assertThat(experiment.runExperiment(1, 5 * World.MILLISECOND).getMessageCount())
                .isLessThan(50L * experiment.durationSeconds());
    }

    @Test
    void manyLendersSpaceTheirTokenRequests() {
        QuotaExperiment experiment = findExperiment("40 gateways, 109%");

        assertThat(experiment.runExperiment(1, 300_000).getMessageCount())
                .isLessThan(2200L * experiment.durationSeconds());
    }

    @Test
    @ExpectedFailure(journal = "distant-gateways-refuse-within-quota.md", message = "excess refusal points")
    void distantGatewaysRefuseBurstsAsOneCentralBucketWould() {
        assertThat(findExperiment("bursts of 200")
                        .runExperiment(1, 30 * World.MILLISECOND)
                        .getExcessRefusalPoints())
                .as("excess refusal points")
                .isLessThan(1);
    }
}
