package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.*;
import java.util.stream.IntStream;

/**
 * Sends Poisson traffic at a fifth of each quota through a sequence of gateway faults, and records the refusals at the
 * gateways without a fault. As in benchmarks/promises, the first gateway gets twice the traffic of each other one.
 */
final class GatewayFaultExperiment {
    enum Fault {
        PAUSE,
        ISOLATION,
        KILL
    }

    private static final double UTILIZATION = 0.2;

    final World world;
    final List<String> refusals = new ArrayList<>();
    long decisionCount;

    private final List<ModelPolicy> models;

    /** The models of the requests that wait in the sockets of a paused gateway. */
    private final List<String> backlog = new ArrayList<>();

    /** For each gateway, the time from which its decisions are recorded: 1 s after its last fault. */
    private final Map<GatewayNode, Long> healthyNanos = new HashMap<>();

    GatewayFaultExperiment(long seed, int gatewayCount, int modelCount, double quotaRate) {
        world = new World(seed, PlantedBug.NONE, null);
        world.startGateways(gatewayCount, 300_000);
        Operator operator = new Operator(world);
        models = IntStream.range(0, modelCount)
                .mapToObj(index -> operator.createModel("model-" + index, quotaRate, quotaRate / 4)
                        .build())
                .toList();
        operator.applyPool(models);
        world.time.advanceBy(2 * SECOND);
        models.forEach(this::scheduleRequest);
        world.time.advanceBy(5 * SECOND);
    }

    private void scheduleRequest(ModelPolicy model) {
        double intervalSeconds = world.random.nextExponential() / (UTILIZATION * model.getQuotaRate());
        world.time.schedule((long) (intervalSeconds * SECOND), () -> {
            int gatewayCount = world.gateways.size();
            sendRequest(world.gateways.get(world.random.nextInt(gatewayCount + 1) % gatewayCount), model.getName());
            scheduleRequest(model);
        });
    }

    private void sendRequest(GatewayNode gateway, String model) {
        if (gateway.getProcess() != null && !gateway.isRunning()) {
            backlog.add(model);
            return;
        }
        long sentNanos = world.getNanos();
        gateway.requestToken(model, granted -> {
            if (sentNanos >= healthyNanos.getOrDefault(gateway, 0L)) {
                decisionCount++;
                if (!granted) {
                    refusals.add(gateway.id + " refused " + model + " at " + sentNanos / MILLISECOND + " ms");
                }
            }
        });
    }

    /** Makes {@code gateway} the aggregator of every model that has none, with a burst of half its share, at least 6. */
    void electAggregator(GatewayNode gateway) {
        for (ModelPolicy model : models) {
            for (int index = 0; index < Math.max(6, model.getQuotaBurst() / world.gateways.size() / 2); index++) {
                sendRequest(gateway, model.getName());
            }
        }
        world.time.advanceBy(SECOND);
    }

    /** Holds {@code fault} for {@code durationNanos}. After a pause, the gateway reads its backlog within 400 ms. */
    void injectFault(Fault fault, GatewayNode gateway, long durationNanos) {
        healthyNanos.put(gateway, Long.MAX_VALUE);
        setFault(fault, gateway, true);
        world.time.advanceBy(durationNanos);
        setFault(fault, gateway, false);
        long readNanos = world.random.nextLong(1, 400 * MILLISECOND);
        for (String model : backlog) {
            world.time.schedule(world.random.nextLong(readNanos), () -> gateway.requestToken(model, _ -> {}));
        }
        backlog.clear();
        while (fault == Fault.KILL && !gateway.hasLease()) {
            world.time.advanceBy(100 * MILLISECOND);
        }
        healthyNanos.put(gateway, world.getNanos() + SECOND);
    }

    private void setFault(Fault fault, GatewayNode gateway, boolean active) {
        switch (fault) {
            case PAUSE -> gateway.setPaused(active);
            case ISOLATION ->
                world.nodes.forEach(node -> {
                    world.network.changeBlock(gateway, node, active ? 1 : -1);
                    world.network.changeBlock(node, gateway, active ? 1 : -1);
                });
            case KILL -> {
                if (active) {
                    gateway.killProcess();
                } else {
                    gateway.startProcess();
                }
            }
        }
    }
}
