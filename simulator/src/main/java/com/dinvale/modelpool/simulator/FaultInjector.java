package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.*;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Injects random faults, each of which ends after a random time, or when {@link #endFaults} is called. */
final class FaultInjector {
    private static final List<Long> MAX_DURATIONS_NANOS =
            List.of(50 * World.MILLISECOND, World.SECOND, 3 * World.SECOND, 8 * World.SECOND, 14 * World.SECOND);

    /** Direction 0 blocks what the first side sends, and 1 what it receives. */
    private static final int BOTH_DIRECTIONS = 2;

    private static final long COMMIT_NANOS = 6 * World.MILLISECOND;
    private static final long REMOVABLE_NANOS = 4500 * World.MILLISECOND;

    private final World world;
    private final Map<GatewayNode, Policy> backupsByGateway = new HashMap<>();
    private final Set<Runnable> repairs = new LinkedHashSet<>();
    /** Until then a forced removal is being committed, so no gateway starts. */
    private long declarationEndNanos;

    long faultCount;

    FaultInjector(World world) {
        this.world = world;
    }

    void injectRandomFault() {
        faultCount++;
        Node node = world.drawChance(0.55) ? world.selectRandom(world.gateways) : world.selectRandom(world.nodes);
        Leader leader = world.log.getLeader();
        switch (world.random.nextInt(world.workers.isEmpty() ? 12 : 14)) {
            case 0, 1, 2 -> killNode(node);
            case 3, 4 -> pauseNode(node);
            case 5 -> partitionNodes(List.of(node), world.nodes);
            case 6 -> partitionNodes(List.of(node), world.drawChance(0.5) ? world.controllers : world.gateways);
            case 7 ->
                partitionNodes(
                        world.gateways.stream()
                                .filter(_ -> world.drawChance(0.5))
                                .toList(),
                        world.drawChance(0.5) ? world.nodes : world.controllers);
            case 8 ->
                partitionNodes(
                        world.nodes.stream().filter(_ -> world.drawChance(0.4)).toList(), world.nodes);
            case 9 -> injectNodeFault(leader == null ? node : leader.process.node);
            case 10 -> {
                world.controllers.forEach(Node::killProcess);
                scheduleRepair(() -> world.controllers.forEach(Node::startProcess));
            }
            case 11 -> retireGateway(world.selectRandom(world.gateways));
            case 12 -> degradeWorker(world.selectRandom(world.workers));
            default -> slowDownNode(node);
        }
    }

    /** Kills, pauses or isolates {@code node}. */
    void injectNodeFault(Node node) {
        switch (world.random.nextInt(3)) {
            case 0 -> killNode(node);
            case 1 -> pauseNode(node);
            default -> partitionNodes(List.of(node), world.nodes);
        }
    }

    /**
     * The worst case for a restart, which random faults rarely produce: half of the gateways miss a revocation, and then
     * one that confirmed it restarts and reaches only them.
     */
    void injectStaleRestart(Operator operator) {
        faultCount++;
        List<GatewayNode> stale = List.copyOf(world.gateways.subList(0, world.gateways.size() / 2));
        GatewayNode restarted = world.gateways.getLast();
        List<Node> rest = world.nodes.stream()
                .filter(node -> !stale.contains(node) && !node.equals(restarted))
                .toList();
        changeBlocks(stale, rest, BOTH_DIRECTIONS, 1);
        changeBlocks(stale, List.of(restarted), BOTH_DIRECTIONS, 1);
        world.traceEvent(() -> "blocked the first " + stale.size() + " gateways");
        operator.revokeDigests(Operator.OTHER_MODELS.getLast(), _ -> {});
        scheduleRepair(8 * World.SECOND, () -> changeBlocks(stale, rest, BOTH_DIRECTIONS, -1));
        scheduleRepair(world.random.nextLong(6 * World.SECOND), () -> {
            restarted.killProcess();
            if (world.drawChance(0.75)) {
                restarted.replaceDisk(Policy.getDefaultInstance());
            }
            world.traceEvent(() -> "blocked " + restarted.id + " from all but the first " + stale.size() + " gateways");
            changeBlocks(stale, List.of(restarted), BOTH_DIRECTIONS, -1);
            changeBlocks(rest, List.of(restarted), BOTH_DIRECTIONS, 1);
            startNode(restarted);
            scheduleRepair(4 * World.SECOND, () -> changeBlocks(rest, List.of(restarted), BOTH_DIRECTIONS, -1));
        });
    }

    /**
     * The worst case for a forced removal: gateways restart after they were declared stopped, reach peers that lack the
     * declaration, and are partitioned when those peers reach the leader.
     */
    void injectRestartDuringRemoval(Operator operator) {
        faultCount++;
        int survivorCount = world.random.nextInt(world.gateways.size());
        List<GatewayNode> gateways = List.copyOf(world.gateways);
        List<GatewayNode> stopped = gateways.subList(survivorCount, gateways.size());
        world.traceEvent(() -> "blocked the gateways from the controllers");
        changeBlocks(world.controllers, gateways, BOTH_DIRECTIONS, 1);
        stopped.forEach(Node::killProcess);
        scheduleRepair(REMOVABLE_NANOS, () -> forceRemoval(stopped));
        long restartNanos = REMOVABLE_NANOS + 100 * World.MILLISECOND;
        scheduleRepair(restartNanos, () -> stopped.forEach(this::startNode));
        scheduleRepair(restartNanos + world.random.nextLong(4 * World.SECOND), () -> {
            changeBlocks(world.controllers, gateways, BOTH_DIRECTIONS, -1);
            partitionNodes(stopped, world.nodes);
            operator.revokeKey();
        });
    }

    /** Behind a partition, each gateway in turn is stopped, declared stopped and restarted. */
    void injectRollingRemoval(Operator operator) {
        faultCount++;
        List<GatewayNode> removed =
                List.copyOf(world.gateways.subList(world.random.nextInt(world.gateways.size()), world.gateways.size()));
        List<Node> rest =
                world.nodes.stream().filter(node -> !removed.contains(node)).toList();
        world.traceEvent(() -> "blocked the last " + removed.size() + " gateways");
        changeBlocks(removed, rest, BOTH_DIRECTIONS, 1);
        long delayNanos = REMOVABLE_NANOS;
        for (GatewayNode gateway : removed) {
            scheduleRepair(delayNanos, () -> {
                gateway.killProcess();
                forceRemoval(List.of(gateway));
                scheduleRepair(100 * World.MILLISECOND, () -> startNode(gateway));
            });
            delayNanos += world.random.nextLong(2 * World.SECOND);
        }
        scheduleRepair(delayNanos, () -> {
            operator.revokeKey();
            scheduleRepair(() -> changeBlocks(removed, rest, BOTH_DIRECTIONS, -1));
        });
    }

    /** Stops a gateway permanently with SIGTERM, or kills it, and starts one with a new id. */
    void replaceGateway() {
        faultCount++;
        GatewayNode replaced = world.selectRandom(world.gateways);
        world.traceEvent(() -> replaced.id + " is replaced");
        if (world.drawChance(0.5)) {
            replaced.killProcess();
        } else {
            replaced.terminateProcess();
            scheduleRepair(replaced::killProcess);
        }
        world.gateways.remove(replaced);
        GatewayNode successor = world.addGateway();
        scheduleRepair(() -> startNode(successor));
    }

    /** Forces the removal of the replaced gateways that the leader lists. Returns true once there are none. */
    boolean removeReplacedGateways() {
        Leader leader = world.log.getLeader();
        if (leader == null || leader.isClosed()) {
            return false;
        }
        List<String> ids = leader.listGateways().stream()
                .map(state -> state.member().getId())
                .filter(id -> !world.gateways.contains(world.gatewaysById.get(id)))
                .toList();
        leader.forceRemoval(ids);
        return ids.isEmpty();
    }

    /** Asks the leader to empty {@code worker}, as SIGTERM does, and then restarts it. */
    void terminateWorker(WorkerNode worker) {
        faultCount++;
        world.traceEvent(() -> worker.id + " terminates");
        worker.startTermination();
        scheduleRepair(() -> {
            worker.killProcess();
            startNode(worker);
        });
    }

    void injectStoreOutage() {
        faultCount++;
        world.traceEvent(() -> "the store is down");
        world.storeDown = true;
        scheduleRepair(() -> world.storeDown = false);
    }

    private void killNode(Node node) {
        node.killProcess();
        if (node instanceof WorkerNode worker && world.drawChance(0.5)) {
            worker.wipeDisk();
        }
        if (node instanceof GatewayNode gateway) {
            Policy backup = backupsByGateway.put(gateway, gateway.getStoredPolicy());
            if (world.drawChance(0.3)) {
                gateway.replaceDisk(backup == null ? Policy.getDefaultInstance() : backup);
            } else if (world.drawChance(0.2)) {
                gateway.swapDisks();
            }
        }
        scheduleRepair(() -> startNode(node));
    }

    /** Starts {@code node}, unless it is a gateway that was replaced. */
    void startNode(Node node) {
        if (node instanceof GatewayNode && world.getNanos() < declarationEndNanos) {
            world.time.schedule(COMMIT_NANOS, () -> startNode(node));
        } else if (!(node instanceof GatewayNode gateway) || world.gateways.contains(gateway)) {
            node.startProcess();
        }
    }

    /** The operator checks only that {@code gateways} do not run at the moment of the command. */
    private void forceRemoval(List<GatewayNode> gateways) {
        Leader leader = world.log.getLeader();
        if (leader != null && leader.process.node.isRunning()) {
            leader.forceRemoval(gateways.stream().map(gateway -> gateway.id).toList(), () -> {
                declarationEndNanos = world.getNanos() + COMMIT_NANOS;
                return gateways.stream().allMatch(gateway -> gateway.getProcess() == null);
            });
        }
    }

    private void degradeWorker(WorkerNode worker) {
        world.traceEvent(() -> worker.id + " is faulty");
        worker.faulty = true;
        scheduleRepair(() -> worker.faulty = false);
    }

    /** Pauses {@code node} for half of the time. */
    private void slowDownNode(Node node) {
        Scheduler.Timer timer = world.time.scheduleRepeating(100 * World.MILLISECOND, () -> {
            node.setPaused(true);
            scheduleRepair(50 * World.MILLISECOND, () -> node.setPaused(false));
        });
        scheduleRepair(timer::cancel);
    }

    private void pauseNode(Node node) {
        node.setPaused(true);
        scheduleRepair(() -> node.setPaused(false));
    }

    /** Drains a gateway and kills it. If it stays down, an operator forces its removal. */
    private void retireGateway(GatewayNode gateway) {
        world.traceEvent(() -> gateway.id + " drains");
        if (world.drawChance(0.5)) {
            gateway.startDrain();
        } else {
            gateway.terminateProcess();
        }
        scheduleRepair(() -> {
            killNode(gateway);
            world.time.schedule(REMOVABLE_NANOS, () -> forceRemoval(List.of(gateway)));
        });
    }

    /** Blocks the messages between {@code side} and the rest of {@code others}, in one direction or both. */
    private void partitionNodes(List<? extends Node> side, List<? extends Node> others) {
        int direction = world.random.nextInt(4);
        List<? extends Node> rest =
                others.stream().filter(node -> !side.contains(node)).toList();
        String description = side.stream().map(node -> node.id).toList()
                + (direction == 0 ? " -> " : direction == 1 ? " <- " : " <-> ")
                + rest.stream().map(node -> node.id).toList();
        world.traceEvent(() -> "blocked " + description);
        changeBlocks(side, rest, direction, 1);
        scheduleRepair(() -> {
            world.traceEvent(() -> "healed " + description);
            changeBlocks(side, rest, direction, -1);
        });
    }

    private void changeBlocks(List<? extends Node> side, List<? extends Node> rest, int direction, int change) {
        for (Node first : side) {
            for (Node second : rest) {
                world.network.changeBlock(first, second, direction == 1 ? 0 : change);
                world.network.changeBlock(second, first, direction == 0 ? 0 : change);
            }
        }
    }

    private void scheduleRepair(Runnable repair) {
        scheduleRepair(world.random.nextLong(world.selectRandom(MAX_DURATIONS_NANOS)), repair);
    }

    private void scheduleRepair(long delayNanos, Runnable repair) {
        repairs.add(repair);
        world.time.schedule(delayNanos, () -> runRepair(repair));
    }

    private void runRepair(Runnable repair) {
        if (repairs.remove(repair)) {
            repair.run();
        }
    }

    void endFaults() {
        while (!repairs.isEmpty()) {
            runRepair(repairs.iterator().next());
        }
        world.network.lossChance = 0;
        world.network.stallChance = 0;
        world.unusualRequestChance = 0;
    }
}
