package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens and loans through the absence of a gateway or of a model. */
class QuotaContinuityTest {
    private static final String MODEL = "model";

    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);
    private int admittedCount;

    private void startPool(double rate, double burst) {
        world.startGateways(3, 300_000);
        applyQuota(rate, burst);
    }

    private void applyQuota(double rate, double burst) {
        List<ModelPolicy> models =
                List.of(operator.createModel(MODEL, rate, burst).build());
        operator.applyPool(models);
        world.time.advanceBy(2 * SECOND);
    }

    /** Sends requests to {@code gateways} in turn, and returns the number of admissions. */
    private int sendRequests(List<GatewayNode> gateways, int requestCount, int intervalMillis) {
        admittedCount = 0;
        for (int index = 0; index < requestCount; index++) {
            gateways.get(index % gateways.size()).requestToken(MODEL, granted -> admittedCount += granted ? 1 : 0);
            world.time.advanceBy(intervalMillis * MILLISECOND);
        }
        return admittedCount;
    }

    @Test
    void unusedModelsHaveNoStateAndTheirWholeBurstAtAnyGateway() {
        world.startGateways(3, 300_000);
        world.time.advanceBy(2 * SECOND);
        operator.applyPool(IntStream.range(0, 2000)
                .mapToObj(index -> operator.createModel(index == 0 ? MODEL : "idle-" + index, 120, 60)
                        .build())
                .toList());
        for (GatewayNode gateway : world.gateways) {
            world.time.advanceBy(40 * SECOND);
            assertThat(world.gateways)
                    .allSatisfy(node ->
                            assertThat(node.getQuotas().getActiveQuotaCount()).isZero());

            sendRequests(List.of(gateway), 100, 0);
            assertThat(admittedCount).as("admissions without a message").isEqualTo(20);
            world.time.advanceBy(100 * MILLISECOND);
            assertThat(admittedCount).isBetween(59, 61);
        }
    }

    @Test
    void modelThatIsAddedAgainWhileItsAggregatorMissesTheRemovalKeepsItsBound() {
        startPool(150, 60);
        GatewayNode aggregator = world.gateways.getFirst();
        sendRequests(List.of(aggregator), 1000, 3);
        for (GatewayNode lender : world.gateways.subList(1, 3)) {
            Policy policy = lender.getCoordinator().getPolicy().toPolicy();
            lender.getQuotas()
                    .onPolicy(
                            new PolicySnapshot(policy.toBuilder().clearModels().build()), true);
            world.time.advanceBy(200 * MILLISECOND);
            lender.getQuotas().onPolicy(new PolicySnapshot(policy), true);
        }
        List<GatewayNode> targets = new ArrayList<>(Collections.nCopies(7, aggregator));
        targets.addAll(world.gateways);

        assertThat(sendRequests(targets, 5000, 3)).isBetween(2200, 15 * 150 + 60);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 30})
    void pausedGatewayKeepsItsPartOfAnUnspentBurst(int pauseSeconds) {
        startPool(1, 600);
        world.gateways.getLast().setPaused(true);
        world.time.advanceBy(pauseSeconds * SECOND);
        world.gateways.getLast().setPaused(false);
        world.time.advanceBy(15 * SECOND);

        assertThat(sendRequests(world.gateways.subList(0, 1), 550, 2)).isEqualTo(550);
    }

    @ParameterizedTest
    @CsvSource({"5, false", "10, false", "1, true"})
    void resumedGatewayRestoresNoTokenThatTheOthersHaveReplaced(int rate, boolean rateRaised) {
        startPool(rate, 600);
        world.gateways.getLast().setPaused(true);
        world.time.advanceBy(30 * SECOND);
        if (rateRaised) {
            applyQuota(1000, 600);
            sendRequests(world.gateways.subList(0, 2), 2, 1);
            applyQuota(rate, 600);
        }
        int earlierCount = sendRequests(world.gateways.subList(0, 2), 1000, 1);
        world.gateways.getLast().setPaused(false);

        assertThat(earlierCount + sendRequests(world.gateways, 1000, 15)).isBetween(550, 600 + 16 * rate);
    }

    @Test
    void gatewayThatSkipsRevisionsRestoresNoToken() {
        startPool(1, 600);
        GatewayNode isolated = world.gateways.getLast();
        IntConsumer changeBlocks = change -> world.nodes.forEach(node -> {
            world.network.changeBlock(isolated, node, change);
            world.network.changeBlock(node, isolated, change);
        });
        changeBlocks.accept(1);
        world.time.advanceBy(30 * SECOND);
        applyQuota(1000, 600);
        sendRequests(world.gateways.subList(0, 2), 2, 1);
        applyQuota(1, 600);
        int earlierCount = sendRequests(world.gateways.subList(0, 2), 1000, 1);
        changeBlocks.accept(-1);

        assertThat(earlierCount + sendRequests(world.gateways, 1000, 15)).isBetween(550, 616);
    }

    @Test
    void aggregatorKeepsNoSurplusWhileItsLendersRefillUnderThePreviousQuota() {
        startPool(1000, 600);
        sendRequests(world.gateways.subList(0, 1), 1000, 2);
        List<GatewayNode> lenders = world.gateways.subList(1, 3);
        IntConsumer changeBlocks = change -> changeBlocksOfGroup(lenders, change);
        changeBlocks.accept(1);
        applyQuota(1, 600);
        // A lower rate applies from a bucket's last update, so the lenders keep their refill only after a request.
        assertThat(sendRequests(lenders, 2, 1)).isEqualTo(2);
        changeBlocks.accept(-1);
        world.time.advanceBy(2 * SECOND);

        assertThat(sendRequests(world.gateways, 2000, 5)).isBetween(550, 610);
    }

    @Test
    void lendersThatRestartWithoutALoweredQuotaDoNotRefillAtThePreviousRate() {
        startPool(1000, 600);
        sendRequests(world.gateways.subList(0, 1), 1000, 2);
        List<GatewayNode> lenders = world.gateways.subList(1, 3);
        lenders.forEach(lender -> lender.diskStalled = true);
        applyQuota(1, 600);
        IntConsumer changeBlocks = change -> changeBlocksOfGroup(lenders, change);
        changeBlocks.accept(1);
        for (GatewayNode lender : lenders) {
            lender.killProcess();
            lender.diskStalled = false;
            lender.startProcess();
        }
        assertThat(lenders)
                .allMatch(lender -> lender.getStoredPolicy().getModels(0).getQuotaRate() == 1000);
        world.time.advanceBy(5 * SECOND);
        assertThat(sendRequests(lenders, 2, 1)).isZero();
        changeBlocks.accept(-1);
        world.time.advanceBy(10 * SECOND);

        assertThat(sendRequests(world.gateways, 2000, 5)).isBetween(1, 610);
    }

    private void changeBlocksOfGroup(List<GatewayNode> group, int change) {
        world.nodes.stream()
                .filter(node -> !group.contains(node))
                .forEach(node -> group.forEach(member -> {
                    world.network.changeBlock(member, node, change);
                    world.network.changeBlock(node, member, change);
                }));
    }

    @Test
    @ExpectedFailure(journal = "gateway-absence-discards-burst.md", message = "admissions after the crash")
    void crashedGatewayKeepsItsPartOfAnUnspentBurst() {
        startPool(1, 600);
        world.gateways.getLast().killProcess();
        world.gateways.getLast().startProcess();
        world.time.advanceBy(15 * SECOND);

        assertThat(sendRequests(world.gateways.subList(0, 1), 550, 2))
                .as("admissions after the crash")
                .isEqualTo(550);
    }

    @Test
    void rollingRestartKeepsAnUnspentBurstAndItsBound() {
        startPool(1, 600);
        for (GatewayNode gateway : world.gateways) {
            gateway.terminateProcess();
            world.time.advanceBy(2 * SECOND);
            assertThat(gateway.isRunning()).isFalse();
            gateway.startProcess();
            world.time.advanceBy(3 * SECOND);
        }

        assertThat(sendRequests(world.gateways, 1000, 2)).isBetween(550, 602);
    }

    @Test
    void restartedGatewayKeepsItsPartOfAnUnspentBurst() {
        startPool(1, 600);
        GatewayNode restarted = world.gateways.getLast();
        restarted.getQuotas().startDrain();
        world.time.advanceBy(SECOND);
        restarted.killProcess();
        restarted.startProcess();
        world.time.advanceBy(15 * SECOND);

        assertThat(sendRequests(world.gateways.subList(0, 1), 550, 2))
                .as("admissions after the restart")
                .isEqualTo(550);
    }

    @Test
    @ExpectedFailure(journal = "quota-refusals-after-gateway-fault.md", message = "admissions within the own shares")
    void lendersAdmitWithinTheirSharesAfterTheAggregatorDies() {
        startPool(300, 75);
        sendRequests(world.gateways.subList(0, 1), 1000, 4);
        world.gateways.getFirst().killProcess();

        assertThat(sendRequests(world.gateways.subList(1, 3), 200, 10))
                .as("admissions within the own shares")
                .isEqualTo(200);
    }

    @Test
    @ExpectedFailure(journal = "quota-refusals-after-gateway-fault.md", message = "refusals with small shares")
    void faultRefusesNothingAtAFifthOfAQuotaWithSmallShares() {
        for (int seed = 0; seed < 200; seed++) {
            GatewayFaultExperiment experiment = new GatewayFaultExperiment(seed, 4, 4, 40);
            World faulty = experiment.world;
            for (int index = 0; index < 10; index++) {
                experiment.injectFault(
                        GatewayFaultExperiment.Fault.KILL, faulty.selectRandom(faulty.gateways), 2 * SECOND);
                faulty.time.advanceBy(4 * SECOND);
            }

            assertThat(experiment.refusals).as("refusals with small shares").isEmpty();
        }
    }

    @Test
    @ExpectedFailure(journal = "quota-refusals-after-gateway-fault.md", message = "admissions within the quota")
    void survivorsAdmitTheWholeQuotaAfterAGatewayDies() {
        startPool(300, 75);
        world.gateways.getFirst().killProcess();

        assertThat(sendRequests(world.gateways.subList(1, 3), 2500, 4))
                .as("admissions within the quota")
                .isEqualTo(2500);
    }

    @Test
    @ExpectedFailure(journal = "quota-refusals-after-gateway-fault.md", message = "admissions after the backlog")
    void resumedGatewayAdmitsNewRequestsAfterItsBacklog() {
        startPool(100, 300);
        List<GatewayNode> resumed = world.gateways.subList(0, 1);
        resumed.getFirst().setPaused(true);
        world.time.advanceBy(1500 * MILLISECOND);
        resumed.getFirst().setPaused(false);
        sendRequests(resumed, 70, 1);

        assertThat(sendRequests(resumed, 25, 20))
                .as("admissions after the backlog")
                .isEqualTo(25);
    }
}
