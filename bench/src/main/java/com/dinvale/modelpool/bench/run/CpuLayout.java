package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.launcher.LocalProxies;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides one machine's CPUs among the roles, which in production would have machines of their own. */
final class CpuLayout {
    static final String GENERATOR = "generator";
    private static final int MIN_CPUS_TO_PIN = 12;
    private static final int CONTROLLER_CPU_COUNT = 2;
    /** With small payloads, a gateway's other threads and its compilers use a fraction of a CPU. */
    private static final int SHARED_GATEWAY_CPU_COUNT = 2;
    /** Above this many payload bytes per second, the relaying roles get two further CPUs each. */
    private static final double HIGH_BYTE_RATE = 100e6;

    /** From this many workers on, each role gets CPUs of its own by default. */
    static final int MIN_WORKERS_TO_PIN = 100;

    /** From this many requests per second on, fewer workers compete with the relaying roles for the CPUs too. */
    private static final double HIGH_REQUEST_RATE = 10_000;

    /** The generator, proxies and gateways use this share of the CPU time of {@code ledger-scale}. */
    private static final double RELAY_CPU_SHARE = 0.4;

    private CpuLayout() {}

    /** Returns whether {@code workload} has few workers and so many requests that each gateway needs several CPUs. */
    static boolean needsRelayCpus(Workload workload) {
        return workload.getScenario().pool().workers() < MIN_WORKERS_TO_PIN
                && workload.getScenario().traffic().stream()
                                .mapToDouble(Traffic::computePeakRate)
                                .sum()
                        >= HIGH_REQUEST_RATE;
    }

    /**
     * Returns CPU lists by node id, role or {@link #GENERATOR}; empty if {@code allowedCpus} are too few to divide.
     *
     * @param gatewayCpuCount null for as many as the traffic needs and the machine has capacity for
     */
    static Map<String, String> divideCpus(
            List<Integer> allowedCpus,
            Workload workload,
            boolean burn,
            boolean proxies,
            @Nullable Integer gatewayCpuCount) {
        Pool pool = workload.getScenario().pool();
        int slotCount = pool.workers() * pool.workerSlots();
        int spareCount = allowedCpus.size() - 2 - CONTROLLER_CPU_COUNT;
        // A worker with a CPU for each slot binds its threads itself, and would so escape a shortage.
        boolean cpusPerWorker = burn && !workload.withholdsCpu() && slotCount + pool.gateways() <= spareCount;
        if (gatewayCpuCount == null
                && !cpusPerWorker
                && allowedCpus.size() < Math.max(MIN_CPUS_TO_PIN, 3 * pool.gateways())) {
            return Map.of();
        }
        if (gatewayCpuCount == null && !cpusPerWorker && needsRelayCpus(workload)) {
            return divideRelaysFromWorkers(allowedCpus, proxies);
        }
        spareCount -= cpusPerWorker ? slotCount : 0;
        boolean large = spareCount >= (cpusPerWorker ? 4 * pool.gateways() + 6 : 6 * pool.gateways());
        double byteRate = workload.getScenario().traffic().stream()
                .mapToDouble(Traffic::computePeakByteRate)
                .sum();
        boolean highByteRate = byteRate > HIGH_BYTE_RATE;
        int relayCount = large && highByteRate ? 3 : 1;
        int sharedCount = large && !highByteRate && gatewayCpuCount == null ? SHARED_GATEWAY_CPU_COUNT : 0;
        int gatewayCount = Objects.requireNonNullElse(gatewayCpuCount, relayCount);
        int proxyCount = proxies && large ? Math.max(2, relayCount) : 0;
        int maxGatewayCount = (spareCount - (relayCount - 1) - proxyCount) / pool.gateways();
        if (gatewayCount < 1 || gatewayCount > maxGatewayCount) {
            if (gatewayCpuCount == null) {
                return Map.of();
            }
            throw new InvalidInputException("--gateway-cpus is " + gatewayCount + "; on " + allowedCpus.size()
                    + " CPUs it must be from 1 to " + maxGatewayCount);
        }

        Deque<Integer> cpus = new ArrayDeque<>(allowedCpus);
        Map<String, String> sets = new HashMap<>();
        String generatorCpus = takeCpus(cpus, relayCount + 1);
        sets.put(GENERATOR, generatorCpus);
        if (proxies) {
            sets.put(LocalProxies.ROLE, proxyCount == 0 ? generatorCpus : takeCpus(cpus, proxyCount));
        }
        String controllerCpus = takeCpus(cpus, CONTROLLER_CPU_COUNT);
        sets.put(NodeRole.CONTROLLER.getLabel(), controllerCpus);
        String sharedCpus = sharedCount == 0 ? "" : takeCpus(cpus, sharedCount) + ",";
        workload.listNodeIds(NodeRole.GATEWAY).forEach(id -> sets.put(id, sharedCpus + takeCpus(cpus, gatewayCount)));
        if (cpusPerWorker) {
            workload.listNodeIds(NodeRole.WORKER).forEach(id -> sets.put(id, takeCpus(cpus, pool.workerSlots())));
        }
        String remainingCpus = cpus.isEmpty() ? controllerCpus : takeCpus(cpus, cpus.size());
        sets.put(NodeRole.WORKER.getLabel(), remainingCpus);
        sets.put(NodeRole.STORE.getLabel(), remainingCpus);
        return sets;
    }

    /** Makes two sets, because a set for each role would leave too many CPUs idle (journal/jvm-options-at-high-rates.md). */
    private static Map<String, String> divideRelaysFromWorkers(List<Integer> allowedCpus, boolean proxies) {
        Deque<Integer> cpus = new ArrayDeque<>(allowedCpus);
        String relayCpus = takeCpus(cpus, (int) Math.round(RELAY_CPU_SHARE * allowedCpus.size()));
        String remainingCpus = takeCpus(cpus, cpus.size());
        Map<String, String> sets = new HashMap<>();
        sets.put(GENERATOR, relayCpus);
        if (proxies) {
            sets.put(LocalProxies.ROLE, relayCpus);
        }
        sets.put(NodeRole.GATEWAY.getLabel(), relayCpus);
        Stream.of(NodeRole.CONTROLLER, NodeRole.STORE, NodeRole.WORKER)
                .forEach(role -> sets.put(role.getLabel(), remainingCpus));
        return sets;
    }

    private static String takeCpus(Deque<Integer> cpus, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> cpus.remove().toString())
                .collect(Collectors.joining(","));
    }

    static String describeLayout(Map<String, String> sets) {
        if (sets.containsKey(NodeRole.GATEWAY.getLabel())) {
            return "pinned CPUs: generator, proxies and gateways together " + countCpus(sets, GENERATOR)
                    + ", the other roles together " + countCpus(sets, NodeRole.WORKER.getLabel());
        }
        return "pinned CPUs: "
                + Stream.of(
                                GENERATOR,
                                LocalProxies.ROLE,
                                "controller",
                                "gateway-0",
                                sets.containsKey("worker-0") ? "worker-0" : "worker")
                        .filter(sets::containsKey)
                        .map(key -> key.replaceFirst("(.*)-0", "each $1") + " " + countCpus(sets, key))
                        .collect(Collectors.joining(", "));
    }

    private static int countCpus(Map<String, String> sets, String key) {
        return String.valueOf(sets.get(key)).split(",", -1).length;
    }
}
