package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import com.dinvale.modelpool.core.lease.LeaseTiming;
import com.dinvale.modelpool.core.residency.WorkerCore;
import java.util.*;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run, which its seed determines completely: the pool's size, the network, the traffic, the changes and the faults. */
public final class Simulation {
    private static final List<Integer> GATEWAY_COUNTS = List.of(1, 2, 3, 3, 3, 4, 4, 5);
    private static final int LARGE_GATEWAY_COUNT = 9;
    private static final int WORKER_COUNT = 5;
    private static final double PLACEMENT_RUN_CHANCE = 0.02;
    private static final double REPLACEMENT_RUN_CHANCE = 0.02;

    /** {@code violation} is null if every promise held. */
    public record Result(
            long seed,
            @Nullable String violation,
            long fingerprint,
            long simulatedNanos,
            long eventCount,
            long faultCount,
            long requestCount,
            long resultCount,
            long acknowledgementCount) {}

    private final World world;
    private final Operator operator;
    private final FaultInjector faults;

    private Simulation(World world) {
        this.world = world;
        operator = new Operator(world);
        faults = new FaultInjector(world);
    }

    /** Runs {@code seed}, and passes a line for each fault, change and assignment to {@code trace}. */
    public static Result runSeed(long seed, PlantedBug bug, @Nullable Consumer<String> trace) {
        World world = new World(seed, bug, trace);
        Simulation simulation = new Simulation(world);
        String violation = null;
        try {
            simulation.runPhases();
        } catch (ViolationException e) {
            violation = e.getMessage();
        } catch (RuntimeException e) {
            violation = "crash: " + e + " at "
                    + Arrays.stream(e.getStackTrace()).limit(4).toList();
        }
        return new Result(
                seed,
                violation,
                world.fingerprint,
                world.getNanos(),
                world.eventCount,
                simulation.faults.faultCount,
                world.checker.requestCount,
                world.checker.resultCount,
                world.checker.acknowledgementCount);
    }

    private void runPhases() {
        if (world.bug == PlantedBug.NONE && world.drawChance(PLACEMENT_RUN_CHANCE)) {
            new PlacementRun(world, operator, faults).runPhases();
            return;
        }
        if (world.bug == PlantedBug.NONE && world.drawChance(REPLACEMENT_RUN_CHANCE)) {
            new ReplacementRun(world, operator).runPhases();
            return;
        }
        // A run with workers costs several times as much, and the lease and the quotas do not depend on them.
        int workerCount = world.drawChance(0.125) ? WORKER_COUNT : 0;
        boolean hasBusyModel = workerCount == 0 && world.drawChance(0.125);
        world.addNodes(
                hasBusyModel && world.drawChance(0.25) ? LARGE_GATEWAY_COUNT : world.selectRandom(GATEWAY_COUNTS),
                workerCount);
        world.maxDrift = world.drawChance(0.5) ? LeaseTiming.MAX_CLOCK_DRIFT : 0;
        world.network.delayNanos = world.selectRandom(
                List.of(100_000L, 1_500_000L, world.workers.isEmpty() ? 20 * MILLISECOND : MILLISECOND));
        world.controllers.forEach(Node::startProcess);
        world.log.startElections();
        List<ModelPolicy> pool = new ArrayList<>(operator.createPool());
        if (hasBusyModel) {
            pool.add(startBusyModel());
        }
        operator.applyPool(pool);
        world.nodes.forEach(node -> world.time.schedule(
                world.random.nextLong(
                        node instanceof GatewayNode && world.drawChance(0.2) ? 10 * SECOND : 300 * MILLISECOND),
                () -> faults.startNode(node)));
        world.time.scheduleRepeating(100 * MILLISECOND, world.checker::checkPeriodically);
        world.time.scheduleRepeating(100 * MILLISECOND, this::sendTraffic);
        world.time.advanceBy(world.workers.isEmpty() ? SECOND : 4 * SECOND);

        if (!world.workers.isEmpty() && world.drawChance(0.25)) {
            runSurgePhase();
            return;
        }
        runFaultPhase();
        if (world.drawChance(0.25)) {
            world.time.advanceBy(7 * SECOND);
            checkRecovery();
            checkRevocationTime();
            checkControllerOutage();
        } else if (world.workers.isEmpty() && world.gateways.size() > 1 && world.drawChance(0.2)) {
            world.time.advanceBy(7 * SECOND);
            checkLightTraffic();
        }
    }

    /** Steady traffic around a large quota, under which gateways keep parts of their shares and prefetch tokens. */
    private ModelPolicy startBusyModel() {
        String model = "busy";
        int gatewayCount = world.gateways.size();
        world.time.scheduleRepeating(3 * SECOND, () -> {
            for (GatewayNode gateway : world.gateways) {
                int requestCount = world.selectRandom(List.of(0, 100, 250, 400, 700));
                for (int index = 0; index < requestCount; index++) {
                    world.time.schedule(world.random.nextLong(3 * SECOND), () -> gateway.sendRequest(model));
                }
            }
        });
        return operator.createModel(model, 80 * gatewayCount, 20 * gatewayCount).build();
    }

    private void sendTraffic() {
        for (String model : Operator.OTHER_MODELS) {
            GatewayNode gateway =
                    world.drawChance(0.4) ? world.gateways.getFirst() : world.selectRandom(world.gateways);
            int count = world.drawChance(0.05) ? 35 : world.random.nextInt(3);
            world.time.schedule(world.random.nextLong(100 * MILLISECOND), () -> sendRequests(gateway, model, count));
        }
        world.time.schedule(
                world.random.nextLong(100 * MILLISECOND),
                () -> sendRequests(world.selectRandom(world.gateways), Operator.CRITICAL_MODEL, 1));
    }

    private void sendRequests(GatewayNode gateway, String model, int count) {
        for (int index = 0; index < count; index++) {
            gateway.sendRequest(model);
        }
    }

    /** P2: the other models surge twelvefold, and one of the five workers fails. */
    private void runSurgePhase() {
        world.time.advanceBy(7 * SECOND);
        world.checker.guaranteedModel = Operator.CRITICAL_MODEL;
        world.time.scheduleRepeating(50 * MILLISECOND, () -> {
            sendRequests(world.selectRandom(world.gateways), Operator.OTHER_MODELS.getFirst(), 16);
            sendRequests(world.selectRandom(world.gateways), Operator.CRITICAL_MODEL, 1);
        });
        world.time.advanceBy(world.random.nextLong(SECOND));
        faults.faultCount++;
        faults.injectNodeFault(world.selectRandom(world.workers));
        world.time.advanceBy(4 * SECOND);
    }

    private void runFaultPhase() {
        world.network.reordering = true;
        world.unusualRequestChance = world.selectRandom(List.of(0.0, 0.05, 0.4));
        world.network.lossChance = world.selectRandom(List.of(0.0, 0.01, 0.2));
        world.network.stallChance = world.selectRandom(List.of(0.0, 0.001, 0.02));
        double faultChance = world.selectRandom(List.of(0.05, 0.1, 0.25));
        double replacementChance = world.drawChance(0.2) ? 0.02 : 0;
        Scheduler.Timer timer = world.time.scheduleRepeating(100 * MILLISECOND, () -> {
            if (world.drawChance(faultChance)) {
                world.time.schedule(world.random.nextLong(100 * MILLISECOND), faults::injectRandomFault);
            }
            if (world.drawChance(0.003)) {
                faults.injectStaleRestart(operator);
            }
            if (world.drawChance(0.001)) {
                faults.injectRestartDuringRemoval(operator);
            }
            if (world.drawChance(0.001)) {
                faults.injectRollingRemoval(operator);
            }
            if (world.drawChance(replacementChance)) {
                faults.replaceGateway();
            }
            if (world.drawChance(0.01)) {
                operator.revokeKey();
            }
            if (world.drawChance(world.workers.isEmpty() ? 0.08 : 0.03)) {
                operator.applyRandomChange();
            }
        });
        world.time.advanceBy(14 * SECOND);
        timer.cancel();
        world.time.advanceBy(100 * MILLISECOND);
        faults.endFaults();
        world.gateways.forEach(GatewayNode::checkCounters);
        for (int seconds = 0;
                world.gatewaysById.size() > world.gateways.size() && !faults.removeReplacedGateways();
                seconds++) {
            requireCondition(seconds < 20, "P4", () -> "a replaced gateway is still listed after forced removals");
            world.time.advanceBy(SECOND);
        }
    }

    private void checkRecovery() {
        long revision = world.checker.getAcknowledgedRevision();
        checkWorkerRevisions(revision);
        double totalShare = 0;
        for (GatewayNode gateway : world.gateways) {
            GatewayCoordinator coordinator = gateway.getCoordinator();
            requireCondition(
                    gateway.hasLease() && gateway.getRevision() >= revision,
                    "P4",
                    () -> gateway.id + " does not serve revision " + revision + " after the faults have ended");
            totalShare += Objects.requireNonNull(coordinator).getQuotas().getOwnShare();
        }
        requireCondition(
                totalShare > 0.999, "P3", () -> "a part of the quotas has no gateway after the faults have ended");
    }

    /** P6 and P7: traffic far below a quota is admitted when another gateway fails, even the model's aggregator. */
    private void checkLightTraffic() {
        String model = "light";
        int gatewayCount = world.gateways.size();
        operator.applyPool(List.of(operator.createModel(model, 40 * gatewayCount, 10 * gatewayCount)
                .build()));
        world.time.advanceBy(SECOND);
        GatewayNode aggregator = world.selectRandom(world.gateways);
        GatewayNode failed = world.drawChance(0.75) ? aggregator : world.selectRandom(world.gateways);
        List<GatewayNode> others = world.gateways.stream()
                .filter(gateway -> !gateway.equals(failed))
                .toList();
        world.time.scheduleRepeating(
                100 * MILLISECOND,
                () -> others.forEach(gateway -> gateway.requestToken(
                        model,
                        granted -> requireCondition(
                                granted,
                                "P6",
                                () -> gateway.id + " refuses a request at a quarter of its share of the quota"))));
        world.time.advanceBy(SECOND + 50 * MILLISECOND);
        sendRequests(aggregator, model, 7);
        world.time.advanceBy(world.random.nextLong(SECOND, 2 * SECOND));
        faults.faultCount++;
        faults.injectNodeFault(failed);
        world.time.advanceBy(3 * SECOND);
    }

    private void checkWorkerRevisions(long revision) {
        for (WorkerNode worker : world.workers) {
            WorkerCore<String> core = worker.getCore();
            requireCondition(
                    core != null && core.getPolicy().getRevision() >= revision,
                    "P4",
                    () -> worker.id + " has not applied the acknowledged revision " + revision);
        }
    }

    private void checkRevocationTime() {
        GatewayNode paused =
                world.gateways.size() > 1 && world.drawChance(0.5) ? world.selectRandom(world.gateways) : null;
        if (paused != null) {
            paused.setPaused(true);
        }
        long timeoutNanos = paused == null ? SECOND : 5 * SECOND;
        List<Long> acknowledged = new ArrayList<>();
        operator.revokeDigests(Operator.OTHER_MODELS.getLast(), acknowledged::add);
        world.time.advanceBy(timeoutNanos);
        requireCondition(
                !acknowledged.isEmpty(),
                "P5",
                () -> "a revocation is not acknowledged within " + timeoutNanos / SECOND + " s");
        if (paused != null) {
            paused.setPaused(false);
            world.time.advanceBy(SECOND);
        }
    }

    private void checkControllerOutage() {
        world.controllers.forEach(Node::killProcess);
        GatewayNode restarted = world.gateways.size() > 2 ? world.selectRandom(world.gateways) : null;
        world.checker.servingGateways = world.gateways.stream()
                .filter(gateway -> !gateway.equals(restarted))
                .toList();
        if (restarted != null) {
            restarted.killProcess();
        }
        world.time.advanceBy(world.random.nextLong(3 * SECOND, 5 * SECOND));
        world.gateways.forEach(Node::startProcess);
        world.time.advanceBy(2 * SECOND);
        for (GatewayNode gateway : world.gateways) {
            requireCondition(
                    gateway.hasLease() && gateway.getKnownWorkerCount() == world.workers.size(),
                    "P7",
                    () -> gateway.id + " has not caught up from its peers");
        }
    }

    private static void requireCondition(boolean condition, String promise, Supplier<String> message) {
        if (!condition) {
            throw new ViolationException(promise, message.get());
        }
    }
}
