package com.dinvale.modelpool.simulator;

import java.util.*;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pool of one run: its controllers, gateways and workers, and the checker of its promises. */
final class World extends Environment {
    /** How long a model takes to execute a request, and to load once it is fetched. */
    record Timing(long serviceNanos, long loadNanos) {
        static final Timing DEFAULT = new Timing(WorkerNode.SERVICE_NANOS, 300 * MILLISECOND);
    }

    final PlantedBug bug;
    final List<GatewayNode> gateways = new ArrayList<>();
    /** Also has the gateways that were replaced. */
    final Map<String, GatewayNode> gatewaysById = new LinkedHashMap<>();

    final List<WorkerNode> workers = new ArrayList<>();
    final List<ControllerNode> controllers = new ArrayList<>();

    /** On a {@link CpuHost}, a request blocks for the rest of its service time. */
    long maxRequestCpuNanos = Long.MAX_VALUE;

    final ReplicatedLog log = new ReplicatedLog(this);
    final PromiseChecker checker = new PromiseChecker(this);

    /** The times of the models that differ from {@link Timing#DEFAULT}. */
    final Map<String, Timing> timingsByModel = new HashMap<>();

    /** The chance that a request does something unusual, such as cancelling or crashing its model. */
    double unusualRequestChance;

    /** Artifacts that no worker has cannot be fetched. */
    boolean storeDown;

    World(long seed, PlantedBug bug, @Nullable Consumer<String> trace) {
        super(seed, trace);
        this.bug = bug;
    }

    void addNodes(int gatewayCount, int workerCount) {
        for (int index = 0; index < 3; index++) {
            controllers.add(new ControllerNode(this, "controller-" + index));
        }
        for (int index = 0; index < gatewayCount; index++) {
            addGateway();
        }
        for (int index = 0; index < workerCount; index++) {
            workers.add(new WorkerNode(this, "worker-" + index));
        }
    }

    GatewayNode addGateway() {
        GatewayNode gateway = new GatewayNode(this, "gateway-" + gatewaysById.size());
        gateways.add(gateway);
        gatewaysById.put(gateway.id, gateway);
        return gateway;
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

    @Override
    void checkInvariants() {
        checker.checkInvariants();
    }
}
