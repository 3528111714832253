package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests at a gateway that has been paused, or that reaches no controller. */
class GatewayOutageTest {
    private static final String MODEL = "model";

    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);

    @Test
    @ExpectedFailure(journal = "cut-off-gateway-starts-no-load.md", message = "a result or a degraded gateway")
    void gatewayWithoutControllersStartsALoadOrIsDegraded() {
        world.addNodes(3, 2);
        world.nodes.forEach(Node::startProcess);
        world.log.startElections();
        world.time.advanceBy(2 * SECOND);
        operator.applyPool(List.of(operator.createModel(MODEL, 100, 50)
                .setReserveReplicas(0)
                .setReserveSlots(0)
                .setStandbyReplicas(0)
                .build()));
        world.time.advanceBy(5 * SECOND);
        GatewayNode gateway = world.gateways.getFirst();
        for (Node controller : world.controllers) {
            world.network.changeBlock(gateway, controller, 1);
            world.network.changeBlock(controller, gateway, 1);
        }

        boolean servedOrDegraded = countResults(gateway) > 0 || gateway.isDegraded();

        assertThat(countResults(world.gateways.getLast()))
                .as("results at another gateway")
                .isPositive();
        assertThat(servedOrDegraded).as("a result or a degraded gateway").isTrue();
    }

    /** Sends two requests per second for 25 s. */
    private long countResults(GatewayNode gateway) {
        long resultCount = world.checker.resultCount;
        for (int index = 0; index < 50; index++) {
            gateway.sendRequest(MODEL);
            world.time.advanceBy(500 * MILLISECOND);
        }
        return world.checker.resultCount - resultCount;
    }

    @Test
    @ExpectedFailure(journal = "resumed-gateway-refuses-within-quota.md", message = "admissions after the pause")
    void resumedGatewayAdmitsABacklogFarBelowTheQuota() {
        world.startGateways(2, 300_000);
        operator.applyPool(List.of(operator.createModel(MODEL, 2000, 500).build()));
        world.time.advanceBy(2 * SECOND);
        GatewayNode gateway = world.gateways.getFirst();
        assertThat(countAdmissions(gateway, 1)).as("admissions before").isEqualTo(1);

        gateway.setPaused(true);
        world.time.advanceBy(2 * SECOND);
        gateway.setPaused(false);
        world.time.advanceBy(10 * MILLISECOND);

        assertThat(countAdmissions(gateway, 10))
                .as("admissions after the pause")
                .isEqualTo(10);
    }

    private int countAdmissions(GatewayNode gateway, int requestCount) {
        List<Boolean> decisions = new ArrayList<>();
        for (int index = 0; index < requestCount; index++) {
            gateway.requestToken(MODEL, decisions::add);
        }
        world.time.advanceBy(SECOND);
        assertThat(decisions).hasSize(requestCount);
        return (int) decisions.stream().filter(granted -> granted).count();
    }
}
