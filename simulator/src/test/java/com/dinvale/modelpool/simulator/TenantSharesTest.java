package com.dinvale.modelpool.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import com.dinvale.modelpool.simulator.TenantRun.Pool;
import com.dinvale.modelpool.simulator.TenantRun.Source;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class TenantSharesTest {
    private static final Pool QUOTA = new Pool(Priority.STANDARD, 3, 2, 20, 1000, 200);
    private static final Pool CAPACITY = new Pool(Priority.STANDARD, 3, 2, 80, 2000, 100_000);

    static List<Pool> listPools() {
        return List.of(QUOTA, CAPACITY, new Pool(Priority.CRITICAL, 3, 2, 20, 180, 200));
    }

    private static Supplier<Caller> useOwnKey(String tenant) {
        return () -> new Caller(tenant, tenant, tenant, false);
    }

    private static void finishAfter(TenantRun run, int seconds) {
        run.runFor(seconds);
        run.finishRun();
    }

    @ParameterizedTest
    @MethodSource("listPools")
    void floodsAtDifferentGatewaysDivideTheModelByWeight(Pool pool) {
        TenantRun run = new TenantRun(
                pool, 1, TenantPolicy.newBuilder().setName("gold").setWeight(3).build());
        Source gold = run.addSource(250, useOwnKey("gold"));
        Source basic = run.addSource(600, () -> TenantRun.nameTenant("basic"));
        basic.singleGateway = true;
        // At the start, requests that are admitted already can be overtaken until their deadline.
        run.runFor(5);
        basic.fallbackCount = 0;
        finishAfter(run, 20);

        assertThat(gold.getGoodput(5, 25)).isCloseTo(150, withinPercentage(10));
        assertThat(run.getGoodput(5, 25)).isCloseTo(200, withinPercentage(3));
        assertThat(basic.fallbackCount).isZero();
        assertThat(basic.lastRefusal).contains("tenant 'basic' have reached its fair share");
    }

    @ParameterizedTest
    @MethodSource("listPools")
    void tenantAloneGetsEverythingUntilAnotherArrives(Pool pool) {
        TenantRun run = new TenantRun(pool, 1);
        Source flood = run.addSource(600, useOwnKey("flood"));
        flood.singleGateway = true;
        run.runFor(15);
        Source small = run.addSource(10, useOwnKey("small"));
        finishAfter(run, 20);

        assertThat(flood.getGoodput(5, 15)).isCloseTo(200, withinPercentage(2));
        assertThat(small.getLossRatio(15, 35)).isZero();
    }

    @ParameterizedTest
    @MethodSource("listPools")
    void bulkRequestsGetWhatInteractiveOnesLeave(Pool pool) {
        TenantRun run = new TenantRun(pool, 1);
        Source interactive = run.addSource(120, useOwnKey("acme"));
        run.runFor(2);
        Source bulk = run.addSource(600, () -> new Caller("acme", "acme", "acme", true));
        finishAfter(run, 23);

        assertThat(interactive.getLossRatio(2, 25)).isLessThanOrEqualTo(0.001);
        assertThat(run.getGoodput(5, 25)).isCloseTo(200, withinPercentage(3));
        assertThat(bulk.lastRefusal).contains("bulk requests of tenant 'acme'");
    }

    @ParameterizedTest
    @MethodSource("listPools")
    void newNameForEachRequestGainsOnlyItsKeysShare(Pool pool) {
        TenantRun run = new TenantRun(pool, 1);
        Source honest = run.addSource(300, useOwnKey("honest"));
        run.addSource(2000, () -> TenantRun.nameTenant("new-" + run.world.getNanos()));
        run.runFor(15);

        assertThat(honest.getGoodput(5, 15)).isGreaterThan(90);
        assertThat(run.world.gateways)
                .allSatisfy(gateway -> assertThat(
                                gateway.getRouter().getTenantShares().getLoadCount())
                        .isEqualTo(2));
    }

    static List<TenantExperiment> listExperiments() {
        List<String> names = List.of(
                "quota, one gateway",
                "critical quota",
                "critical capacity, one gateway",
                "quota 100",
                "8 slots, new names");
        return TenantExperiment.STANDARD_SET.stream()
                .filter(experiment -> names.contains(experiment.getName()))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listExperiments")
    void floodCostsTheOtherTenantsNoRequests(TenantExperiment experiment) {
        TenantExperiment.Result result = experiment.runExperiment(1);

        assertThat(result.anonymousLossRatio()).isGreaterThan(0.2);
        assertThat(result.lossRatio()).isLessThanOrEqualTo(0.001);
        assertThat(result.goodputRatio()).isGreaterThanOrEqualTo(0.97);
        // A request may have to wait for one execution to end.
        assertThat(result.p99Millis()).isLessThan(2 * result.aloneP99Millis());
    }

    @ParameterizedTest
    @CsvSource({"BULK, false", "BULK, true", "CRITICAL, true"})
    void smallTenantsKeepTheirSharesWhileTheirTrafficMovesBetweenGateways(Priority priority, boolean singleGateway) {
        TenantRun run = new TenantRun(new Pool(priority, 3, 10, 30, 1000, 600), 1);
        Source others = run.addSource(480, run.createZipfCallers(30_000));
        others.singleGateway = singleGateway;
        run.addSource(720, useOwnKey("flood"));
        for (int round = 0; round < 15; round++) {
            run.runFor(1);
            GatewayNode avoided = run.reachableGateways.removeFirst();
            run.runFor(2);
            run.reachableGateways.add(avoided);
        }
        run.finishRun();

        assertThat(others.getLossRatio(1, 45)).isLessThan(0.003);
        assertThat(run.getGoodput(1, 45)).isGreaterThan(0.97 * 600);
    }

    @ParameterizedTest
    @EnumSource(names = {"CRITICAL", "BULK"})
    void smallTenantsKeepTheirSharesWhereTheWorkersLackCpuTime(Priority priority) {
        TenantRun run =
                new TenantRun(new Pool(priority, 3, 12, 30, priority == Priority.CRITICAL ? 180 : 1000, 100_000), 1);
        run.world.workers.forEach(worker -> worker.cpus = new CpuHost(run.world.time, 3));
        Source others = run.addSource(800, run.createZipfCallers(30_000));
        Source flood = run.addSource(1200, useOwnKey("flood"));
        finishAfter(run, 15);

        assertThat(flood.getLossRatio(5, 15)).isGreaterThan(0.5);
        assertThat(others.getLossRatio(5, 15)).isLessThan(priority == Priority.CRITICAL ? 0.06 : 0.001);
    }

    /** The CPUs serve 1,165 requests/s, so the fair share is that of the few largest Zipf tenants. */
    @Test
    void smallestTenantsAreRefusedLastWhereTheWorkersLackCpuTime() {
        TenantRun run = new TenantRun(new Pool(Priority.BULK, 3, 12, 30, 1000, 100_000), 1);
        run.world.workers.forEach(worker -> worker.cpus = new CpuHost(run.world.time, 3));
        Source others = run.addSource(1400, run.createZipfCallers(30_000));
        run.addSource(1200, useOwnKey("flood"));
        finishAfter(run, 10);

        List<TenantRun.Request> small = others.selectRequests(0, 10)
                .filter(request -> Integer.parseInt(request.caller.tenant().substring("tenant-".length())) > 50)
                .toList();
        assertThat(small.stream().filter(request -> !request.succeeded).count())
                .isLessThanOrEqualTo(small.size() / 1000);
    }

    private static double measureTotalLoss(Pool pool, Supplier<Caller> largeCallers, Supplier<Caller> smallCallers) {
        TenantRun run = new TenantRun(pool, 1);
        Source large = run.addSource(14, largeCallers);
        Source small = run.addSource(5, smallCallers);
        finishAfter(run, 300);
        return (14 * large.getLossRatio(0, 300) + 5 * small.getLossRatio(0, 300)) / 19;
    }

    @ParameterizedTest
    @CsvSource({"STANDARD, 1", "STANDARD, 3", "STANDARD, 8", "CRITICAL, 8"})
    void tenantsWithinASmallQuotaAreRefusedAsRarelyAsWithoutTenants(Priority priority, int gatewayCount) {
        Pool pool = new Pool(priority, gatewayCount, 2, 20, 1000, 25);
        double anonymousLoss = measureTotalLoss(pool, () -> Caller.ANONYMOUS, () -> Caller.ANONYMOUS);

        // The two runs draw different arrivals.
        assertThat(measureTotalLoss(pool, useOwnKey("large"), useOwnKey("small")))
                .isLessThan(anonymousLoss + 0.01);
    }

    @ParameterizedTest
    @CsvSource({"STANDARD, 3", "STANDARD, 8", "CRITICAL, 3", "CRITICAL, 8"})
    void smallTenantKeepsItsShareOfASmallQuotaDuringAFlood(Priority priority, int gatewayCount) {
        TenantRun run = new TenantRun(new Pool(priority, gatewayCount, 2, 20, 1000, 25), 1);
        Source small = run.addSource(5, useOwnKey("small"));
        run.addSource(52, useOwnKey("flood"));
        finishAfter(run, 300);

        assertThat(small.getLossRatio(2, 300)).isLessThanOrEqualTo(0.001);
        assertThat(run.getGoodput(2, 300)).isGreaterThan(0.97 * 25);
    }

    @Test
    void reserveEndsAfterAFlood() {
        TenantRun run = new TenantRun(new Pool(Priority.STANDARD, 3, 2, 20, 1000, 25), 1);
        run.addSource(5, useOwnKey("small"));
        Source large = run.addSource(14, useOwnKey("large"));
        Source flood = run.addSource(1000, useOwnKey("large"));
        run.runFor(10);
        flood.stopped = true;
        finishAfter(run, 100);

        assertThat(large.getLossRatio(25, 110)).isLessThan(0.025);
    }

    @Test
    void tenantWithATinyWeightDoesNotHideAFlood() {
        TenantRun run = new TenantRun(
                QUOTA,
                1,
                TenantPolicy.newBuilder().setName("free").setWeight(0.001).build());
        run.addSource(20, useOwnKey("free"));
        Source small = run.addSource(20, useOwnKey("small"));
        run.addSource(600, useOwnKey("flood"));
        finishAfter(run, 60);

        assertThat(small.getLossRatio(10, 60)).isLessThan(0.01);
    }

    @Test
    void lastingFloodAtManyGatewaysIsRefusedInsteadOfMissingItsDeadline() {
        TenantRun run = new TenantRun(new Pool(Priority.BULK, 24, 75, 100, 2000, 100_000), 1);
        run.addSource(3300, run.createZipfCallers(30_000));
        Source flood = run.addSource(7200, useOwnKey("flood"));
        finishAfter(run, 8);

        assertThat(flood.getP99Millis(5, 8)).isLessThan(1300);
    }

    @Test
    void capacityIsDividedBySlotTime() {
        TenantRun run = new TenantRun(CAPACITY, 1);
        Source cheap = run.addSource(300, useOwnKey("cheap"));
        Source costly = run.addSource(300, useOwnKey("costly"));
        costly.costFactor = 4;
        finishAfter(run, 30);

        assertThat(cheap.getGoodput(10, 30)).isCloseTo(100, withinPercentage(15));
        assertThat(costly.getGoodput(10, 30)).isCloseTo(25, withinPercentage(15));
    }

    @Test
    void quotaIsDividedByRequests() {
        TenantRun run = new TenantRun(QUOTA, 1);
        Source cheap = run.addSource(300, useOwnKey("cheap"));
        run.addSource(600, useOwnKey("costly")).costFactor = 3;
        finishAfter(run, 25);

        assertThat(cheap.getGoodput(5, 25)).isCloseTo(100, withinPercentage(10));
    }

    @Test
    void tenantQuotaBoundsTheTenantAndTheTenantsThatItsKeysName() {
        TenantRun run = new TenantRun(
                QUOTA,
                1,
                TenantPolicy.newBuilder()
                        .setName("backend")
                        .setWeight(1)
                        .setQuotaRate(60)
                        .build(),
                TenantPolicy.newBuilder()
                        .setName("trial")
                        .setWeight(1)
                        .setQuotaRate(20)
                        .build());
        Source trial = run.addSource(300, () -> TenantRun.nameTenant("trial"));
        trial.singleGateway = true;
        Source other = run.addSource(100, useOwnKey("other"));
        run.runFor(20);
        assertThat(trial.getGoodput(0, 20)).isBetween(19.0, 20.5);
        assertThat(trial.lastRefusal)
                .startsWith("QUOTA_EXCEEDED")
                .contains("tenant 'trial', which is over its quota of 20 requests/s");

        Source named = run.addSource(300, run.createZipfCallers(100));
        finishAfter(run, 20);
        assertThat(named.getGoodput(20, 40) + trial.getGoodput(20, 40)).isBetween(57.0, 61.0);
        assertThat(other.getLossRatio(0, 40)).isZero();
    }

    @Test
    void stateOfTenantsAndQuotasEndsWithTheirTraffic() {
        TenantRun run = new TenantRun(QUOTA, 1);
        run.addSource(600, run.createZipfCallers(1000));
        run.runFor(5);
        GatewayNode gateway = run.world.gateways.getFirst();
        assertThat(gateway.getRouter().getTenantShares().getLoadCount()).isGreaterThan(10);
        run.finishRun();
        run.runFor(30);

        assertThat(gateway.getRouter().getTenantShares().getLoadCount()).isZero();
        assertThat(gateway.getQuotas().getActiveQuotaCount()).isZero();
    }
}
