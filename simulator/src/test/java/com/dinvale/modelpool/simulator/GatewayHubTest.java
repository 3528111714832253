package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large pools, in which most gateways exchange heartbeats only with the hubs. The world checks P3 and P5 after every event. */
class GatewayHubTest {

    private static final String MODEL = "model";

    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);

    private void startPool(int gatewayCount) {
        world.startGateways(gatewayCount, MILLISECOND);
        operator.applyPool(List.of(operator.createModel(MODEL, 200, 50).build()));
        world.time.advanceBy(5 * SECOND);
    }

    /** Offers {@code rate} requests per second to {@code gateway}, and returns how many are admitted. */
    private long offerRequests(GatewayNode gateway, int rate, int seconds) {
        long before = world.checker.admissionCount;
        for (int index = 0; index < rate * seconds; index++) {
            gateway.sendRequest(MODEL);
            world.time.advanceBy(SECOND / rate);
        }
        return world.checker.admissionCount - before;
    }

    /** Returns the gateways that send fewer heartbeats in a second than they would to all peers. */
    private List<GatewayNode> listQuietGateways() {
        world.gateways.forEach(gateway -> gateway.peerMessageCount = 0);
        world.time.advanceBy(SECOND);
        return world.gateways.stream()
                .filter(gateway -> gateway.peerMessageCount > 0 && gateway.peerMessageCount < 80)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 40})
    void messagesPerGatewayDoNotGrowWithThePoolWhileAQuotaIsAggregated(int gatewayCount) {
        startPool(gatewayCount);
        GatewayNode busy = listQuietGateways().getFirst();

        assertThat(offerRequests(busy, 150, 2)).isEqualTo(300);

        assertThat(listQuietGateways()).hasSize(gatewayCount - 5).doesNotContain(busy);
        assertThat(world.gateways.stream()
                        .mapToLong(gateway -> gateway.peerMessageCount)
                        .sum())
                .isLessThan(110L * gatewayCount);
        assertThat(world.gateways)
                .allMatch(gateway -> world.gateways.stream()
                        .allMatch(other -> other.equals(gateway)
                                || gateway.getCoordinator().isLinkWorking(other.id)));
    }

    @Test
    @ExpectedFailure(journal = "quadratic-gateway-heartbeats.md", message = "messages per gateway and second")
    void messagesPerGatewayDoNotGrowWithThePoolWhileManySmallQuotasAreUsed() {
        world.startGateways(20, MILLISECOND);
        List<String> names =
                IntStream.range(0, 100).mapToObj(index -> "model-" + index).toList();
        operator.applyPool(names.stream()
                .map(name -> operator.createModel(name, 10, 10).build())
                .toList());
        world.time.advanceBy(5 * SECOND);
        world.time.scheduleRepeating(
                2 * MILLISECOND, () -> world.selectRandom(world.gateways).sendRequest(world.selectRandom(names)));
        world.time.advanceBy(3 * SECOND);

        world.gateways.forEach(gateway -> gateway.peerMessageCount = 0);
        world.time.advanceBy(SECOND);

        // Heartbeats to all 19 peers are 190 messages.
        assertThat(world.gateways.stream()
                                .mapToLong(gateway -> gateway.peerMessageCount)
                                .sum()
                        / 20)
                .as("messages per gateway and second")
                .isLessThan(190);
    }

    @Test
    void quietGatewayAdmitsAWholeBurstAtOnce() {
        startPool(40);
        GatewayNode quiet = listQuietGateways().getFirst();
        List<Boolean> decisions = new ArrayList<>();

        IntStream.range(0, 50).forEach(_ -> quiet.requestToken(MODEL, decisions::add));
        world.time.advanceBy(5 * MILLISECOND);

        assertThat(decisions).hasSize(50).containsOnly(true);
    }

    @Test
    void quietMajorityServesAndSharesQuotasWithoutControllersAndHubs() {
        startPool(20);
        List<GatewayNode> quiet = listQuietGateways();
        world.checker.servingGateways = quiet;

        world.nodes.stream().filter(node -> !quiet.contains(node)).forEach(Node::killProcess);
        world.time.advanceBy(6 * SECOND);

        assertThat(quiet).hasSize(16).allMatch(GatewayNode::hasLease);
        assertThat(offerRequests(quiet.getFirst(), 100, 2)).isEqualTo(200);
    }

    @Test
    void quietGatewayThatIsCutOffFromTheControllersKeepsItsLease() {
        startPool(20);
        GatewayNode cutOff = listQuietGateways().getFirst();
        world.checker.servingGateways = world.gateways;

        world.controllers.forEach(controller -> world.network.changeBlock(controller, cutOff, 1));
        world.time.advanceBy(6 * SECOND);

        assertThat(cutOff.hasLease()).isTrue();
        assertThat(listQuietGateways()).hasSize(15).doesNotContain(cutOff);
    }

    @Test
    void poolBecomesQuietAgainAfterAHubHasDied() {
        startPool(20);
        List<GatewayNode> quiet = listQuietGateways();

        world.gateways.stream()
                .filter(gateway -> !quiet.contains(gateway))
                .findFirst()
                .orElseThrow()
                .killProcess();
        world.time.advanceBy(10 * SECOND);

        assertThat(listQuietGateways()).hasSize(15);
    }
}
