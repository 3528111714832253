package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.simulator.TenantRun.Pool;
import com.dinvale.modelpool.simulator.TenantRun.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * One tenant floods a model that others use within their shares. The same traffic also runs without the flood, and without
 * tenants.
 */
public final class TenantExperiment {
    enum Flood {
        EVEN,
        ONE_GATEWAY,
        RETRIES,
        NEW_NAMES,
        /** As {@link #ONE_GATEWAY}, with log-normal service times. */
        VARYING_SERVICE,
        /** The first gateway dies in the middle of the flood. */
        GATEWAY_DEATH
    }

    private static final int WARM_UP_SECONDS = 3;

    private static final Pool QUOTA = new Pool(Priority.BULK, 3, 100, 100, 2000, 6000);
    private static final Pool CAPACITY = new Pool(Priority.BULK, 3, 75, 100, 2000, 100_000);
    private static final Pool SMALL_QUOTA = new Pool(Priority.STANDARD, 3, 2, 20, 1000, 100);
    private static final Pool SMALL_CAPACITY = new Pool(Priority.STANDARD, 2, 1, 50, 2000, 100_000);
    private static final Pool CRITICAL_QUOTA = new Pool(Priority.CRITICAL, 3, 18, 30, 180, 3600);
    private static final Pool CRITICAL_CAPACITY = new Pool(Priority.CRITICAL, 3, 12, 30, 180, 100_000);
    private static final Pool MANY_QUOTA = new Pool(Priority.BULK, 30, 100, 100, 2000, 6000);
    private static final Pool MANY_CAPACITY = new Pool(Priority.BULK, 30, 75, 100, 2000, 100_000);

    public static final List<TenantExperiment> STANDARD_SET = List.of(
            createSurge("quota", QUOTA, Flood.EVEN),
            createSurge("quota, one gateway", QUOTA, Flood.ONE_GATEWAY),
            createSurge("quota, retries", QUOTA, Flood.RETRIES),
            createSurge("quota, gateway dies", QUOTA, Flood.GATEWAY_DEATH),
            createSurge("quota, 30 gateways", MANY_QUOTA, Flood.EVEN),
            createSurge("quota, one of 30 gateways", MANY_QUOTA, Flood.ONE_GATEWAY),
            createSurge("quota, one of 30 dies", MANY_QUOTA, Flood.GATEWAY_DEATH),
            createSurge("capacity", CAPACITY, Flood.EVEN),
            createSurge("capacity, one gateway", CAPACITY, Flood.ONE_GATEWAY),
            createSurge("capacity, varying service time", CAPACITY, Flood.VARYING_SERVICE),
            createSurge("capacity, retries", CAPACITY, Flood.RETRIES),
            createSurge("capacity, gateway dies", CAPACITY, Flood.GATEWAY_DEATH),
            createSurge("capacity, 30 gateways", MANY_CAPACITY, Flood.EVEN),
            createSurge("capacity, one of 30 gateways", MANY_CAPACITY, Flood.ONE_GATEWAY),
            createSurge("critical quota", CRITICAL_QUOTA, Flood.EVEN),
            createSurge("critical quota, one gateway", CRITICAL_QUOTA, Flood.ONE_GATEWAY),
            createSurge("critical quota, gateway dies", CRITICAL_QUOTA, Flood.GATEWAY_DEATH),
            createSurge("critical capacity", CRITICAL_CAPACITY, Flood.EVEN),
            createSurge("critical capacity, one gateway", CRITICAL_CAPACITY, Flood.ONE_GATEWAY),
            createPair("quota 100", SMALL_QUOTA, Flood.EVEN),
            createPair("quota 100, one gateway", SMALL_QUOTA, Flood.ONE_GATEWAY),
            createPair("quota 100, new names", SMALL_QUOTA, Flood.NEW_NAMES),
            createPair("8 slots", SMALL_CAPACITY, Flood.EVEN),
            createPair("8 slots, one gateway", SMALL_CAPACITY, Flood.ONE_GATEWAY),
            createPair("8 slots, new names", SMALL_CAPACITY, Flood.NEW_NAMES));

    /**
     * The ratios of losses are those of the tenants within their shares.
     *
     * @param goodputRatio the model's goodput, divided by that without tenants
     */
    public record Result(
            double lossRatio,
            double anonymousLossRatio,
            double p99Millis,
            double aloneP99Millis,
            double goodputRatio) {}

    private record Outcome(double lossRatio, double p99Millis, double goodput) {}

    private final String name;
    private final Pool pool;
    private final Flood flood;
    private final int tenantCount;
    private final double otherRate;
    private final double floodRate;
    private final int floodSeconds;

    private TenantExperiment(
            String name,
            Pool pool,
            Flood flood,
            int tenantCount,
            double otherRate,
            double floodRate,
            int floodSeconds) {
        this.name = name;
        this.pool = pool;
        this.flood = flood;
        this.tenantCount = tenantCount;
        this.otherRate = otherRate;
        this.floodRate = floodRate;
        this.floodSeconds = floodSeconds;
    }

    /** Twice what the model can serve, of which one tenant offers 60% and 30,000 the rest. */
    private static TenantExperiment createSurge(String name, Pool pool, Flood flood) {
        return new TenantExperiment(name, pool, flood, 30_000, 0.8 * pool.getBound(), 1.2 * pool.getBound(), 12);
    }

    /** A tenant with 10 requests/s beside one with 300. */
    private static TenantExperiment createPair(String name, Pool pool, Flood flood) {
        return new TenantExperiment(name, pool, flood, 1, 10, 300, 200);
    }

    public String getName() {
        return name;
    }

    @Override
    public String toString() {
        return name;
    }

    public Result runExperiment(long seed) {
        Outcome shared = runTraffic(seed, true, true);
        Outcome anonymous = runTraffic(seed, true, false);
        return new Result(
                shared.lossRatio,
                anonymous.lossRatio,
                shared.p99Millis,
                runTraffic(seed, false, true).p99Millis,
                shared.goodput / anonymous.goodput);
    }

    private Outcome runTraffic(long seed, boolean flooded, boolean named) {
        TenantRun run = new TenantRun(pool, seed);
        run.serviceDeviation = flood == Flood.VARYING_SERVICE ? 0.3 : 0;
        Source others = run.addSource(otherRate, named ? run.createZipfCallers(tenantCount) : () -> Caller.ANONYMOUS);
        run.runFor(WARM_UP_SECONDS);
        if (flooded) {
            Supplier<Caller> callers =
                    () -> TenantRun.nameTenant(flood == Flood.NEW_NAMES ? "new-" + run.world.getNanos() : "flood");
            Source source = run.addSource(floodRate, named ? callers : () -> Caller.ANONYMOUS);
            source.singleGateway = flood == Flood.ONE_GATEWAY || flood == Flood.VARYING_SERVICE;
            source.retryCount = flood == Flood.RETRIES ? 8 : 0;
        }
        run.runFor(floodSeconds / 2.0);
        if (flood == Flood.GATEWAY_DEATH) {
            run.reachableGateways.removeFirst().killProcess();
        }
        run.runFor(floodSeconds / 2.0);
        run.finishRun();
        int endSecond = WARM_UP_SECONDS + floodSeconds;
        return new Outcome(
                named && flood == Flood.GATEWAY_DEATH
                        ? computeFairLoss(run, others, endSecond)
                        : others.getLossRatio(WARM_UP_SECONDS, endSecond),
                others.getP99Millis(WARM_UP_SECONDS, endSecond),
                run.getGoodput(WARM_UP_SECONDS, endSecond));
    }

    /** A dead gateway's part of the quota is unusable for a while, so the fair share follows each second's goodput. */
    private static double computeFairLoss(TenantRun run, Source others, int endSecond) {
        long offeredCount = 0;
        long lostCount = 0;
        for (int second = WARM_UP_SECONDS; second < endSecond; second++) {
            List<TenantRun.Request> requests =
                    others.selectRequests(second, second + 1).toList();
            Map<Caller, Integer> counts = new HashMap<>();
            requests.forEach(request -> counts.merge(request.caller, 1, Integer::sum));
            double remaining = run.getGoodput(second, second + 1);
            // The flood is one more tenant, whose demand has no limit.
            int unservedCount = counts.size() + 1;
            for (int count : counts.values().stream().sorted().toList()) {
                if (count <= remaining / unservedCount) {
                    remaining -= count;
                    unservedCount--;
                }
            }
            for (TenantRun.Request request : requests) {
                if (counts.getOrDefault(request.caller, 0) <= remaining / unservedCount) {
                    offeredCount++;
                    lostCount += request.succeeded ? 0 : 1;
                }
            }
        }
        return (double) lostCount / (double) offeredCount;
    }
}
