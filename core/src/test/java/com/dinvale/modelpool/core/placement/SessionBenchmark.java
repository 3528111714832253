package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the customers' sessions of {@code ledger-scale} through production routers in virtual time, beside the demand of
 * its other models, and measures the leader's CPU time. Arguments: the workers, each worker's limit on shared replicas, the gateways,
 * the customers' models, the sessions per second, and the requests of a session. Half of the sessions repeat a recent model.
 */
final class SessionBenchmark {
    private static final int ZONE_COUNT = 3;
    private static final long REQUEST_GAP_NANOS = 100_000_000;

    private final SimulatedPool pool = new SimulatedPool(1);
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final List<Reply> replies = new ArrayList<>();
    private final List<Reply> coldReplies = new ArrayList<>();
    private final List<String> usedNames = new ArrayList<>();
    private final double scale;
    private final int customerCount;
    private final double sessionRate;
    private final int requestCount;
    private List<SimulatedGateway> reachableGateways = pool.gateways;
    private long roundNanos;
    private long maxRoundNanos;
    private long messageNanos;

    private SessionBenchmark(int[] arguments) {
        scale = arguments[0] / 180.0;
        customerCount = arguments[3];
        sessionRate = arguments[4];
        requestCount = arguments[5];
        pool.gatewaySchemaVersion = ModelSchema.VERSION;
        pool.excerptNames = Set.of();
        pool.loadNanos = 50_000_000;
        pool.loadNanosPerByte = 2e6 / (1 << 20);
        pool.roundRunner = round -> {
            long nanos = measureCpuNanos(round);
            roundNanos += nanos;
            maxRoundNanos = Math.max(maxRoundNanos, nanos);
        };
        pool.messageRunner = task -> messageNanos += measureCpuNanos(task);
        pool.addGateways(arguments[2]);
        pool.updatePolicy(policy -> IntStream.range(0, arguments[2])
                .forEach(index -> policy.getGatewaysBuilder(index).setZone("zone-" + index % ZONE_COUNT)));
        for (int index = 0; index < arguments[0]; index++) {
            pool.addWorkers(
                    1,
                    SimulatedPool.createSpec(8, 512L * arguments[1], 32).toBuilder()
                            .setMaxSharedReplicas(arguments[1])
                            .setZone("zone-" + index % ZONE_COUNT)
                            .build());
        }
        pool.advanceSeconds(1);
    }

    public static void main(String[] arguments) {
        SessionBenchmark benchmark = new SessionBenchmark(
                Stream.of(arguments).mapToInt(Integer::parseInt).toArray());
        SimulatedPool pool = benchmark.pool;
        benchmark.runPhase("reserves", 10, benchmark::addReservedModels);
        benchmark.runPhase("quiet", 10, () -> {});
        benchmark.runPhase("catalog", 10, benchmark::addCustomerModels);
        benchmark.runPhase("idle", 10, () -> {});
        benchmark.runPhase("fill", 60, benchmark::scheduleSession);
        benchmark.runPhase("steady", 10, () -> {});
        benchmark.runPhase("surge", 10, () -> pool.ratesByModel.put(INVOICE, 6000 * benchmark.scale));
        benchmark.runPhase("crash", 10, () -> benchmark.selectWorkers(0, 20).forEach(SimulatedWorker::kill));
        benchmark.runPhase(
                "pause", 10, () -> benchmark.selectWorkers(1, 20).forEach(worker -> worker.pause(15_000_000_000L)));
        benchmark.runPhase("zone", 15, benchmark::cutLeaderZone);
    }

    private long measureCpuNanos(Runnable task) {
        long startNanos = threads.getCurrentThreadCpuTime();
        task.run();
        return threads.getCurrentThreadCpuTime() - startNanos;
    }

    private int scaleCount(int count) {
        return (int) Math.ceil(count * scale);
    }

    private void addReservedModels() {
        List<String> sharedNames = IntStream.range(0, scaleCount(500))
                .mapToObj(index -> "shared-" + index)
                .toList();
        pool.addModels(Stream.concat(
                        Stream.of(
                                pool.createModel(RECEIPT, Priority.CRITICAL, 512, 30, scaleCount(219), scaleCount(72)),
                                pool.createModel(INVOICE, Priority.BULK, 2048, 100, 70 * scale, scaleCount(18))),
                        sharedNames.stream().map(name -> pool.createModel(name, Priority.STANDARD, 256, 5, 0.1, 2)))
                .toArray(ModelPolicy.Builder[]::new));
        pool.ratesByModel.putAll(Map.of(RECEIPT, 3000 * scale));
        pool.ratesByModel.put(INVOICE, 500 * scale);
        pool.setZipfRates(sharedNames, 40_000 * scale, 1);
    }

    /** The sizes are log-normal, with a median of 20 MiB and a p99 of 500. */
    private void addCustomerModels() {
        pool.addModels(IntStream.range(0, customerCount)
                .mapToObj(index -> pool.createModel(
                                "customer-" + index,
                                Priority.STANDARD,
                                Math.clamp((long) (20 * Math.exp(1.384 * pool.random.nextGaussian())), 1, 1024),
                                5,
                                0,
                                0)
                        .setRuntime("synthetic")
                        .setIsolation(Isolation.ISOLATION_SHARED)
                        .setDeadlineNanos(5_000_000_000L))
                .toArray(ModelPolicy.Builder[]::new));
    }

    private void scheduleSession() {
        pool.scheduler.schedule((long) (1e9 * pool.random.nextExponential() / sessionRate), () -> {
            String name = usedNames.isEmpty() || pool.random.nextBoolean()
                    ? "customer-" + pool.random.nextInt(customerCount)
                    : usedNames.get(usedNames.size() - 1 - pool.random.nextInt(Math.min(1000, usedNames.size())));
            usedNames.add(name);
            sendRequest(name, pool.random.nextInt(pool.gateways.size()), 0);
            scheduleSession();
        });
    }

    private void sendRequest(String name, int gatewayIndex, int requestIndex) {
        SimulatedGateway gateway = reachableGateways.get(gatewayIndex % reachableGateways.size());
        boolean cold = requestIndex == 0 && !gateway.router.isModelReady(name, "");
        gateway.sendRequest(name, reply -> {
            if (reachableGateways.contains(gateway)) {
                replies.add(reply);
                if (cold) {
                    coldReplies.add(reply);
                }
            }
        });
        if (requestIndex + 1 < requestCount) {
            pool.scheduler.schedule(REQUEST_GAP_NANOS, () -> sendRequest(name, gatewayIndex, requestIndex + 1));
        }
    }

    private List<SimulatedWorker> selectWorkers(int offset, int stride) {
        return IntStream.range(0, pool.workersById.size())
                .filter(index -> index % stride == offset)
                .mapToObj(index -> pool.workersById.get("worker-" + index))
                .toList();
    }

    /** The next leader is elected after 1.5 s. */
    private void cutLeaderZone() {
        reachableGateways = IntStream.range(0, pool.gateways.size())
                .filter(index -> index % ZONE_COUNT != 0)
                .mapToObj(pool.gateways::get)
                .toList();
        selectWorkers(0, ZONE_COUNT).forEach(worker -> worker.pause(Long.MAX_VALUE / 2));
        pool.leader.close();
        pool.sessionsById.clear();
        pool.gateways.forEach(gateway -> gateway.leaderUnreachable = true);
        pool.scheduler.schedule(1_500_000_000, () -> {
            reachableGateways.forEach(gateway -> gateway.leaderUnreachable = false);
            pool.messageRunner.accept(() -> pool.replaceLeader(0.1));
        });
    }

    private void runPhase(String name, double seconds, Runnable change) {
        change.run();
        replies.clear();
        coldReplies.clear();
        roundNanos = 0;
        maxRoundNanos = 0;
        messageNanos = 0;
        int loadCount = pool.loadCount;
        pool.advanceSeconds(seconds);
        long[] coldNanos = coldReplies.stream()
                .mapToLong(reply -> reply.isSuccess() ? reply.latencyNanos() : 9_999_000_000L)
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "%-8s leader's CPU: rounds %5.1f%% (longest %4.0f ms), messages %5.1f%%; %4.0f loads/s; %3d invoice replicas;"
                        + " cold p50 %4.0f, p99 %4.0f ms; %s%n",
                name,
                roundNanos / 1e7 / seconds,
                maxRoundNanos / 1e6,
                messageNanos / 1e7 / seconds,
                (pool.loadCount - loadCount) / seconds,
                pool.listReady(INVOICE).size(),
                coldNanos.length == 0 ? 0 : coldNanos[coldNanos.length / 2] / 1e6,
                coldNanos.length == 0 ? 0 : coldNanos[coldNanos.length * 99 / 100] / 1e6,
                replies.stream().collect(Collectors.groupingBy(Reply::status, TreeMap::new, Collectors.counting())));
    }
}
