package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/** A whole simulated pool under steady traffic, whose workers share the CPUs of one host. Its times count from the end of the warm-up. */
final class LoadedPool {
    /** The CPU time of a model process for a request that only waits. */
    private static final long HAND_OVER_NANOS = 300_000;

    final World world;
    final Operator operator;
    final CpuHost cpus;
    final List<Traffic> traffic = new ArrayList<>();

    private final List<ModelPolicy> models = new ArrayList<>();

    /** Apart from the world's, so that two versions of the pool meet the same bursts. */
    private final SplittableRandom noiseRandom;

    private boolean contested;

    /** The models compute if {@code burn}, and otherwise wait. */
    LoadedPool(int gatewayCount, int workerCount, int slotCount, boolean burn, long seed) {
        world = new World(seed, PlantedBug.NONE, null);
        world.maxRequestCpuNanos = burn ? Long.MAX_VALUE : HAND_OVER_NANOS;
        noiseRandom = new SplittableRandom(seed);
        operator = new Operator(world);
        cpus = new CpuHost(world.time, 96);
        world.addNodes(gatewayCount, workerCount);
        for (WorkerNode worker : world.workers) {
            worker.cpus = cpus;
            worker.spec = worker.spec.toBuilder()
                    .setSlotCount(slotCount)
                    .setMaxModels(4 * slotCount)
                    .setMemoryBytes(4L * slotCount * WorkerNode.MODEL_BYTES)
                    .setMachineId("host")
                    .setMachineCpuCount(32)
                    .build();
        }
    }

    /** Gives each worker a machine with a CPU for each slot, instead of {@link #cpus}. */
    void separateMachines() {
        for (WorkerNode worker : world.workers) {
            worker.cpus = new CpuHost(world.time, worker.spec.getSlotCount());
            worker.spec = worker.spec.toBuilder().setMachineId(worker.id).build();
        }
    }

    Traffic addModel(
            String name,
            Priority priority,
            double serviceMillis,
            long deadlineMillis,
            double reserveSlots,
            double rate) {
        world.timingsByModel.put(name, new World.Timing((long) (serviceMillis * MILLISECOND), 300 * MILLISECOND));
        models.add(operator.createModel(name, 100_000, 10_000)
                .setPriority(priority)
                .setDeadlineNanos(deadlineMillis * MILLISECOND)
                .setReserveSlots(reserveSlots)
                .setReserveReplicas((int) Math.min(world.workers.size(), Math.ceil(reserveSlots)))
                .setStandbyReplicas(0)
                .build());
        traffic.add(new Traffic(world, name, priority, rate));
        return traffic.getLast();
    }

    void startPool() {
        world.nodes.forEach(Node::startProcess);
        world.log.startElections();
        runFor(2);
        operator.applyPool(models);
        runFor(3);
        traffic.forEach(Traffic::startArrivals);
        runFor(5);
        traffic.forEach(Traffic::restartStatistics);
    }

    void runFor(double seconds) {
        world.time.advanceBy((long) (seconds * SECOND));
    }

    /** Returns the CPUs that the requests of {@code source} need at {@code rate}, with their dispatches and replies. */
    double countCpus(Traffic source, double rate) {
        long cpuNanos = Math.min(
                world.maxRequestCpuNanos,
                Objects.requireNonNull(world.timingsByModel.get(source.model)).serviceNanos());
        return rate * (double) (cpuNanos + 2 * NodeProcess.MESSAGE_NANOS) / SECOND;
    }

    double countNeededCpus() {
        return traffic.stream()
                .mapToDouble(source -> countCpus(source, source.rate))
                .sum();
    }

    double countUsedCpus(double fromSecond, double toSecond) {
        return traffic.stream()
                .mapToDouble(source -> countCpus(source, source.getGoodput(fromSecond, toSecond)))
                .sum();
    }

    /** Also ends a competition. */
    void setCpuCount(double count) {
        contested = false;
        cpus.setCpuCount(count);
    }

    /** Other processes take every CPU, except for {@code leftShare} of each 20 ms. */
    void startCompetition(double leftShare) {
        contested = true;
        competeForPeriod(leftShare);
    }

    private void competeForPeriod(double leftShare) {
        if (contested) {
            cpus.setPreempted(true);
            world.time.schedule((long) ((1 - leftShare) * 20 * MILLISECOND), () -> cpus.setPreempted(false));
            world.time.schedule(20 * MILLISECOND, () -> competeForPeriod(leftShare));
        }
    }

    /** Other processes take {@code share} of every CPU at once, in bursts, as benchmarks/overload/withhold_cpu.py does. */
    void startBursts(double share, double meanMillis) {
        long gapNanos = drawNanos(meanMillis * (1 - share) / share);
        world.time.schedule(gapNanos, () -> cpus.setPreempted(true));
        world.time.schedule(gapNanos + drawNanos(meanMillis), () -> {
            cpus.setPreempted(false);
            startBursts(share, meanMillis);
        });
    }

    /** A hypervisor delays each wake-up of an event loop by {@code meanMillis}, however many CPUs are idle. */
    void delayWakeUps(double meanMillis) {
        cpus.wakeUpDelayNanos = () -> drawNanos(meanMillis);
    }

    /** Keeps {@code threadCount} threads busy at the priority of loads, which take all CPU time that would be idle. */
    void startBackgroundWork(int threadCount) {
        for (int index = 0; index < threadCount; index++) {
            cpus.loading.startBurst(1000 * SECOND, () -> {});
        }
    }

    private long drawNanos(double meanMillis) {
        return (long) (Math.min(5, noiseRandom.nextExponential()) * meanMillis * MILLISECOND);
    }

    /** Pauses {@code node} for a quarter of the time, for 20 to 300 ms at once. */
    void startStalls(Node node) {
        long stallNanos = world.random.nextLong(20 * MILLISECOND, 300 * MILLISECOND);
        world.time.schedule(3 * stallNanos, () -> node.setPaused(true));
        world.time.schedule(4 * stallNanos, () -> {
            node.setPaused(false);
            startStalls(node);
        });
    }

    Planner getPlanner() {
        return Objects.requireNonNull(world.log.getLeader()).getCore().getPlanner();
    }
}
