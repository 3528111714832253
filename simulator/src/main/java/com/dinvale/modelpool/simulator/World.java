package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.core.VirtualScheduler;
import java.util.*;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** True time, the random source and the nodes of one run. */
final class World {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1_000_000_000;

    final VirtualScheduler time = new VirtualScheduler();
    final RandomGenerator random;
    final PlantedBug bug;
    final Network network = new Network(this);
    final List<Node> nodes = new ArrayList<>();
    final List<GatewayNode> gateways = new ArrayList<>();
    final List<WorkerNode> workers = new ArrayList<>();
    final List<ControllerNode> controllers = new ArrayList<>();
    final ReplicatedLog log = new ReplicatedLog(this);
    final PromiseChecker checker = new PromiseChecker(this);
    private final @Nullable Consumer<String> trace;

    /** The largest relative error of a clock's rate. */
    double maxDrift;

    /** The chance that a request does something unusual, such as cancelling or crashing its model. */
    double unusualRequestChance;

    /** Artifacts that no worker has cannot be fetched. */
    boolean storeDown;

    long eventCount;

    /** Covers the time and the node of every event, so equal values mean equal runs. */
    long fingerprint;

    World(long seed, PlantedBug bug, @Nullable Consumer<String> trace) {
        random = new SplittableRandom(seed);
        this.bug = bug;
        this.trace = trace;
    }

    void addNodes(int gatewayCount, int workerCount) {
        for (int index = 0; index < 3; index++) {
            controllers.add(new ControllerNode(this, "controller-" + index));
        }
        for (int index = 0; index < gatewayCount; index++) {
            gateways.add(new GatewayNode(this, "gateway-" + index));
        }
        for (int index = 0; index < workerCount; index++) {
            workers.add(new WorkerNode(this, "worker-" + index));
        }
    }

    /** Starts a pool without workers, and runs it until the gateways serve. */
    void startGateways(int gatewayCount, long roundTripNanos) {
        addNodes(gatewayCount, 0);
        network.delayNanos = roundTripNanos / 2;
        nodes.forEach(Node::startProcess);
        log.startElections();
        time.scheduleRepeating(100 * MILLISECOND, checker::checkPeriodically);
        time.advanceBy(2 * SECOND);
    }

    long getNanos() {
        return time.getNanos();
    }

    <T> T selectRandom(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    void runEvent(Node node, Runnable event) {
        eventCount++;
        fingerprint = 31 * fingerprint + getNanos() + node.index;
        event.run();
        checker.checkInvariants();
    }

    void traceEvent(Supplier<String> description) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%9.4f %s", getNanos() / 1e9, description.get()));
        }
    }
}
