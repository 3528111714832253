package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Scenario.RateStep;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import java.util.List;
import java.util.SplittableRandom;

/** Poisson arrivals at a service's stepped rate. The measured arrivals depend only on the seed, not on the warm-up. */
final class ArrivalProcess {
    private final List<RateStep> steps;
    private final double arrivalsPerRequest;
    private final RunClock clock;
    private final SplittableRandom measuredRandom;
    private SplittableRandom random;
    /** -1 during the warm-up. */
    private int stepIndex = -1;

    private double timeMicros;
    /** The expected number of arrivals that must pass before the next one. */
    private double remainingHazard;

    /** {@code share} is this process's part of the service's rate. */
    ArrivalProcess(Traffic traffic, double share, RunClock clock, long seed, long firstMicros) {
        steps = traffic.rate();
        arrivalsPerRequest = share / traffic.burstSize();
        this.clock = clock;
        measuredRandom = new SplittableRandom(seed);
        random = measuredRandom.split();
        timeMicros = (double) firstMicros;
        remainingHazard = random.nextExponential();
    }

    /** Returns the time of the next arrival, or {@link RunClock#NEVER} if there is none before {@code limitMicros}. */
    long advanceUntil(long limitMicros) {
        while (timeMicros < (double) limitMicros) {
            long stepEnd = stepIndex + 1 < steps.size()
                    ? clock.convertScenarioTime(steps.get(stepIndex + 1).fromS())
                    : RunClock.NEVER;
            double boundary = Math.max(timeMicros, (double) Math.min(limitMicros, stepEnd));
            double arrivalsPerMicro = steps.get(Math.max(0, stepIndex)).rps() * arrivalsPerRequest / RunClock.SECOND;
            double hazard = (boundary - timeMicros) * arrivalsPerMicro;
            if (hazard > remainingHazard) {
                timeMicros += remainingHazard / arrivalsPerMicro;
                remainingHazard = random.nextExponential();
                return (long) timeMicros;
            }
            remainingHazard -= hazard;
            timeMicros = boundary;
            if (stepEnd <= limitMicros && ++stepIndex == 0) {
                random = measuredRandom;
                remainingHazard = random.nextExponential();
            }
        }
        return RunClock.NEVER;
    }

    /** Returns a uniform number for a choice that belongs to the latest arrival. */
    double drawUniform() {
        return random.nextDouble();
    }
}
