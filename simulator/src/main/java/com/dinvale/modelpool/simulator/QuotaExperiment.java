package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.SECOND;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.*;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Compares the gateways' quotas, without faults, with one central bucket that sees the same requests.
 *
 * @param offeredRate mean requests per second while the traffic is on
 * @param burstSize requests per Poisson arrival
 * @param skew the fraction of the arrivals that go to the first gateway; the others are spread evenly
 * @param periodSeconds if not 0, the traffic is on in the first half of each period
 */
public record QuotaExperiment(
        String name,
        int gatewayCount,
        Priority priority,
        double quotaRate,
        double quotaBurst,
        double offeredRate,
        int burstSize,
        double skew,
        double periodSeconds,
        int durationSeconds) {
    public static final List<QuotaExperiment> STANDARD_SET = List.of(
            new QuotaExperiment("half the quota", 4, Priority.BULK, 6000, 1500, 3000, 1, 0, 0, 30),
            new QuotaExperiment("at the quota", 4, Priority.BULK, 6000, 1500, 6000, 1, 0, 0, 30),
            new QuotaExperiment("95%, one gateway", 4, Priority.BULK, 6000, 1500, 5700, 1, 1, 0, 30),
            new QuotaExperiment("twice the quota, skewed", 4, Priority.BULK, 6000, 1500, 12000, 1, 0.6, 0, 30),
            new QuotaExperiment("70,000 attempts/s", 4, Priority.BULK, 6000, 1500, 70000, 1, 0, 0, 20),
            new QuotaExperiment("on and off, 4 s period", 4, Priority.BULK, 2000, 500, 6000, 1, 0.5, 4, 40),
            new QuotaExperiment("on and off, 0.4 s period", 4, Priority.BULK, 2000, 500, 4000, 1, 0.5, 0.4, 40),
            new QuotaExperiment("bursts of 200", 4, Priority.STANDARD, 1000, 250, 800, 200, 0.3, 0, 300),
            new QuotaExperiment("burst 10, rate 40", 4, Priority.STANDARD, 40, 10, 35, 1, 0.5, 0, 600),
            new QuotaExperiment("rate 0.5", 4, Priority.STANDARD, 0.5, 10, 0.6, 3, 0.5, 0, 3000),
            new QuotaExperiment("burst 1", 4, Priority.STANDARD, 5, 1, 5, 1, 0, 0, 1000),
            new QuotaExperiment("one gateway", 1, Priority.STANDARD, 100, 25, 120, 5, 0, 0, 100),
            new QuotaExperiment("two gateways", 2, Priority.STANDARD, 100, 25, 120, 5, 0.5, 0, 300),
            new QuotaExperiment("64 gateways, burst 10", 64, Priority.STANDARD, 20, 10, 18, 1, 0.2, 0, 40),
            new QuotaExperiment("40 gateways, twice the quota", 40, Priority.BULK, 20000, 5000, 40000, 1, 0.2, 0, 20),
            new QuotaExperiment("40 gateways, 109%", 40, Priority.BULK, 55000, 13750, 60000, 1, 0, 0, 10),
            new QuotaExperiment("40 gateways, 90%, skewed", 40, Priority.BULK, 20000, 5000, 18000, 1, 0.3, 0, 20),
            new QuotaExperiment("40 gateways, 50%, burst 400", 40, Priority.STANDARD, 1600, 400, 800, 1, 0, 0, 60),
            new QuotaExperiment("40 gateways, 90%, burst 400", 40, Priority.STANDARD, 1600, 400, 1440, 1, 0, 0, 60),
            new QuotaExperiment("40 gateways, 20% on one", 40, Priority.STANDARD, 1600, 400, 320, 1, 1, 0, 60),
            new QuotaExperiment("20%, burst 10", 4, Priority.STANDARD, 40, 10, 8, 1, 0.2, 0, 600),
            new QuotaExperiment(
                    "critical, 40 gateways, 83%", 40, Priority.CRITICAL, 36000, 9000, 30000, 1, 0.05, 0, 10),
            new QuotaExperiment("critical, 83%, skewed", 4, Priority.CRITICAL, 3600, 900, 3000, 1, 0.7, 0, 30),
            new QuotaExperiment("critical, twice the quota", 4, Priority.CRITICAL, 3600, 900, 7200, 1, 0.3, 0, 30));

    private static final String MODEL = "model";

    /** The counts of one experiment. {@code refusalP99Nanos} is the time from a request's arrival to its refusal. */
    public static final class Result {
        private final List<Long> refusalNanos = new ArrayList<>();
        private long offeredCount;
        private long centralRefusalCount;
        private long staticRefusalCount;
        private long demandRefusalCount;
        private long waitedCount;
        private long messageCount;

        public long getOfferedCount() {
            return offeredCount;
        }

        public double getCentralRefusalPercent() {
            return 100.0 * centralRefusalCount / offeredCount;
        }

        /** Returns the percentage points by which the gateways refused more than the central bucket. */
        public double getExcessRefusalPoints() {
            return 100.0 * (refusalNanos.size() - centralRefusalCount) / offeredCount;
        }

        /** Returns the excess of equal, fixed shares without borrowing. */
        public double getStaticExcessPoints() {
            return 100.0 * (staticRefusalCount - centralRefusalCount) / offeredCount;
        }

        /** Returns the excess of ideal shares that follow demand, without borrowing. */
        public double getDemandExcessPoints() {
            return 100.0 * (demandRefusalCount - centralRefusalCount) / offeredCount;
        }

        public long getRefusalP99Nanos() {
            return refusalNanos.stream()
                    .sorted()
                    .skip(refusalNanos.size() * 99L / 100)
                    .findFirst()
                    .orElse(0L);
        }

        public double getWaitedPercent() {
            return 100.0 * waitedCount / offeredCount;
        }

        public long getMessageCount() {
            return messageCount;
        }
    }

    public Result runExperiment(long seed, long roundTripNanos) {
        World world = new World(seed, PlantedBug.NONE, null);
        world.startGateways(gatewayCount, roundTripNanos);
        Operator operator = new Operator(world);
        operator.applyPool(List.of(operator.createModel(MODEL, quotaRate, quotaBurst)
                .setPriority(priority)
                .build()));
        world.time.advanceBy(2 * SECOND);

        // With a generator of its own, the traffic does not change with the number of messages between the nodes.
        RandomGenerator traffic = new SplittableRandom(seed).split();
        Result result = new Result();
        CentralBucket central = new CentralBucket(quotaRate, quotaBurst);
        SplitBuckets staticShares = new SplitBuckets(gatewayCount, quotaRate, quotaBurst, false);
        SplitBuckets demandShares = new SplitBuckets(gatewayCount, quotaRate, quotaBurst, true);
        long startNanos = world.getNanos();
        while (world.getNanos() < startNanos + durationSeconds * SECOND) {
            long arrivalNanos = world.getNanos();
            GatewayNode gateway = world.gateways.get(traffic.nextDouble() < skew ? 0 : traffic.nextInt(gatewayCount));
            boolean on = periodSeconds == 0 || (arrivalNanos - startNanos) / 1e9 % periodSeconds < periodSeconds / 2;
            for (int index = 0; on && index < burstSize; index++) {
                result.offeredCount++;
                result.centralRefusalCount += central.takeToken(arrivalNanos) ? 0 : 1;
                result.staticRefusalCount +=
                        staticShares.takeToken(world.gateways.indexOf(gateway), arrivalNanos) ? 0 : 1;
                result.demandRefusalCount +=
                        demandShares.takeToken(world.gateways.indexOf(gateway), arrivalNanos) ? 0 : 1;
                gateway.requestToken(MODEL, granted -> {
                    if (!granted) {
                        result.refusalNanos.add(world.getNanos() - arrivalNanos);
                    }
                });
            }
            world.time.advanceBy((long) (traffic.nextExponential() * burstSize / offeredRate * 1e9));
        }
        world.time.advanceBy(SECOND);
        if (world.checker.admissionCount + result.refusalNanos.size() != result.offeredCount) {
            throw new ViolationException("P1", "not every one of " + result.offeredCount + " requests has a decision");
        }
        for (GatewayNode gateway : world.gateways) {
            result.waitedCount += gateway.getQuotas().getWaitedRequestCount();
            result.messageCount += gateway.getQuotas().getSentEntryCount();
        }
        return result;
    }
}
