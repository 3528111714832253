package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.simulator.GatewayFaultExperiment.Fault;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A model at a fifth of its quota is not refused by a gateway without a fault, whatever happens to the others. */
class QuotaFaultTest {
    private static final int MODEL_COUNT = 4;

    private static void assertNoRefusals(GatewayFaultExperiment experiment, String description) {
        assertThat(experiment.decisionCount).isPositive();
        assertThat(experiment.refusals).as(description).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 900, 1500, 3900, 6200})
    void faultAfterAPauseRefusesNothingWithAnyAggregator(int pauseMillis) {
        for (Fault fault : Fault.values()) {
            for (int index = 0; index < 3 * 3 * 3; index++) {
                GatewayFaultExperiment experiment = new GatewayFaultExperiment(index, 3, MODEL_COUNT, 200);
                List<GatewayNode> gateways = experiment.world.gateways;
                GatewayNode aggregator = gateways.get(index % 3);
                GatewayNode paused = gateways.get(index / 3 % 3);
                GatewayNode failed = gateways.get(index / 9);
                experiment.electAggregator(aggregator);

                experiment.injectFault(Fault.PAUSE, paused, pauseMillis * MILLISECOND);
                experiment.world.time.advanceBy(experiment.world.random.nextLong(2 * SECOND, 9 * SECOND));
                experiment.injectFault(fault, failed, 2 * SECOND);

                assertNoRefusals(
                        experiment,
                        "aggregator %s, pause of %s, then %s of %s"
                                .formatted(aggregator.id, paused.id, fault, failed.id));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 100", "3, 100", "3, 200", "4, 64", "6, 100", "8, 128", "8, 200"})
    void sequenceOfRandomFaultsRefusesNothing(int gatewayCount, double quotaRate) {
        for (int seed = 0; seed < 20; seed++) {
            GatewayFaultExperiment experiment = new GatewayFaultExperiment(seed, gatewayCount, MODEL_COUNT, quotaRate);
            World world = experiment.world;
            for (int index = 0; index < 10; index++) {
                experiment.injectFault(
                        world.selectRandom(List.of(Fault.values())),
                        world.selectRandom(world.gateways),
                        world.random.nextLong(200 * MILLISECOND, 7 * SECOND));
                world.time.advanceBy(world.random.nextLong(SECOND, 4 * SECOND));
            }

            assertNoRefusals(experiment, "seed " + seed);
        }
    }
}
