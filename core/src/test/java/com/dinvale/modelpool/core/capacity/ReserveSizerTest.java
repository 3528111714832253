package com.dinvale.modelpool.core.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReserveSizerTest {
    private static final long MILLISECOND = 1_000_000;

    private static ReserveGoal createGoal(double rate, long budgetMillis, double failureShare, int slotsPerReplica) {
        return new ReserveGoal(
                rate,
                ServiceTimes.fitLogNormal(30 * MILLISECOND, 30 * MILLISECOND),
                budgetMillis * MILLISECOND,
                failureShare,
                slotsPerReplica,
                MILLISECOND,
                1,
                1);
    }

    @Test
    void waitProbabilityMatchesClosedForms() {
        assertThat(ReserveSizer.computeWaitProbability(1, 0.7)).isCloseTo(0.7, within(1e-12));
        assertThat(ReserveSizer.computeWaitProbability(2, 1)).isCloseTo(1.0 / 3, within(1e-12));
    }

    @ParameterizedTest
    @CsvSource({"3000, 180, 0.1, 1", "3000, 40, 0.25, 1", "300, 50, 0.1, 4", "0.5, 180, 0.1, 1", "100, 60, 0, 1"})
    void planMeetsTheBudgetAndOneReplicaLessDoesNot(
            double rate, long budgetMillis, double failureShare, int slotsPerReplica) {
        ReserveGoal goal = createGoal(rate, budgetMillis, failureShare, slotsPerReplica);

        ReservePlan plan = ReserveSizer.planReserve(goal);

        assertThat(plan.p99AfterFailureNanos()).isBetween(plan.p99Nanos(), goal.budgetNanos());
        assertThat(plan.usableSlots() - plan.survivingSlots())
                .isGreaterThanOrEqualTo((int) (plan.usableSlots() * failureShare));
        assertThat(ReserveSizer.predictP99Nanos(goal, plan.slots())).isLessThanOrEqualTo(goal.budgetNanos());
        assertThat(ReserveSizer.predictP99Nanos(goal, plan.slots() - 1)).isGreaterThan(goal.budgetNanos());
        assertThat(ReserveSizer.predictP99Nanos(goal, plan.survivingSlots() - slotsPerReplica))
                .isGreaterThan(goal.budgetNanos());
    }

    @Test
    void logNormalFitKeepsTheMeanAndTheP99() {
        ServiceTimes times = ServiceTimes.fitLogNormal(30 * MILLISECOND, 90 * MILLISECOND);

        assertThat(times.getMeanNanos() / MILLISECOND).isCloseTo(30, within(0.5));
        assertThat(times.getPercentileNanos(99) / MILLISECOND).isCloseTo(90, within(1.0));
    }

    @Test
    void impossibleGoalsNameTheValue() {
        assertThatThrownBy(() -> createGoal(100, 31, 0.1, 1))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("p99 budget 31ms");
        assertThatThrownBy(() -> createGoal(100, 180, 10, 1)).hasMessageContaining("failure share is 10.0");
        assertThatThrownBy(() -> createGoal(Double.NaN, 180, 0.1, 1)).hasMessageContaining("rate is NaN");
        assertThatThrownBy(() -> createGoal(1e12, 180, 0.1, 1)).hasMessageContaining("slots busy");
    }

    /** One slow input in 90 appears in only two of a profile's 200 midpoint quantiles. */
    @Test
    void budgetBelowTheTimeOfJustOverOnePercentOfTheInputsIsRejected() {
        double[] samplesNanos = new double[200];
        Arrays.setAll(samplesNanos, index -> (index + 0.5) / 200 > 89.0 / 90 ? 400e6 : 5e6);

        assertThatThrownBy(() ->
                        new ReserveGoal(300, new ServiceTimes(samplesNanos), 180_000_000, 0.1, 1, 1_000_000, 0.95, 1))
                .hasMessageContaining("must exceed the p99 of the service time, 400ms");
    }
}
