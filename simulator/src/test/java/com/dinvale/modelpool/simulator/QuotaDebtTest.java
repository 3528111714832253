package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without a fault, a critical model repays every admission that had no token. */
class QuotaDebtTest {
    private static final String MODEL = "model";

    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);
    private int admittedCount;

    private void applyQuota(double rate, double burst) {
        operator.applyPool(List.of(operator.createModel(MODEL, rate, burst)
                .setPriority(Priority.CRITICAL)
                .build()));
        world.time.advanceBy(4 * SECOND);
    }

    /** Sends a batch every {@code periodMillis}, to the gateways in turn, and returns the number of admissions. */
    private int sendBatches(int batchSize, int intervalMillis, int periodMillis, int seconds) {
        admittedCount = 0;
        for (int batchIndex = 0; batchIndex < seconds * 1000 / periodMillis; batchIndex++) {
            for (int index = 0; index < batchSize; index++) {
                GatewayNode gateway = world.gateways.get(index % world.gateways.size());
                world.time.schedule(
                        MILLISECOND * index * intervalMillis,
                        () -> gateway.requestToken(MODEL, granted -> admittedCount += granted ? 1 : 0));
            }
            world.time.advanceBy(periodMillis * MILLISECOND);
        }
        return admittedCount;
    }

    @ParameterizedTest
    @CsvSource({
        "3, 10, 100, 90, 3, 1500",
        "3, 10, 100, 300, 0, 1500",
        "3, 10, 100, 600, 3, 12000",
        "3, 2, 10, 3, 150, 500",
        "16, 1, 10, 16, 50, 1000",
        "4, 100, 25, 800, 0, 250",
        "5, 20, 200, 100, 10, 1000"
    })
    void criticalModelIsAdmittedAtItsRateInTheLongRun(
            int gatewayCount, int rate, int burst, int batchSize, int intervalMillis, int periodMillis) {
        world.startGateways(gatewayCount, 300_000);
        applyQuota(rate, burst);
        sendBatches(batchSize, intervalMillis, periodMillis, 60);

        assertThat(sendBatches(batchSize, intervalMillis, periodMillis, 300))
                .isBetween(285 * rate, 300 * rate + 2 * burst);
    }

    @ParameterizedTest
    @CsvSource({"1, 300, 1000, 250", "3000, 3000, 20, 10"})
    void debtOfAnEarlierQuotaRefusesNoRequestWithinTheNewOne(int oldRate, int oldBurst, int rate, int burst) {
        world.startGateways(3, 300_000);
        applyQuota(oldRate, oldBurst);
        assertThat(sendBatches(30, 0, 1, 1)).isLessThan(30_000);
        applyQuota(rate, burst);

        assertThat(sendBatches(3, 100, 500, 10)).isEqualTo(60);
    }
}
