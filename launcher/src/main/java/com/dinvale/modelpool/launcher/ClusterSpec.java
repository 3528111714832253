package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a cluster.
 *
 * @param stores 0 stands for 1, because a cluster.json of 0.4.0 has no value
 * @param zones over how many zones the nodes of each role are spread; 0 for none
 * @param storeBandwidth bytes per second
 * @param workerBandwidth bytes per second of a worker's artifact traffic, in each direction
 * @param cpuSets CPU lists such as {@code 2-5}, by node id or else by role label; other nodes are not pinned
 * @param nodeOptions further arguments of the node commands, by role label
 */
public record ClusterSpec(
        int workers,
        int gateways,
        int controllers,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int stores,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int zones,
        int workerSlots,
        long workerMemory,
        int workerMaxModels,
        long storeBandwidth,
        long workerBandwidth,
        boolean namespaces,
        boolean tls,
        Map<String, String> cpuSets,
        Map<String, List<String>> nodeOptions) {
    public static final int MAX_ZONES = 16;
    public static final long DEFAULT_STORE_BANDWIDTH = 10_000_000_000L;
    public static final long DEFAULT_WORKER_BANDWIDTH = 1_250_000_000L;

    public ClusterSpec {
        stores = stores == 0 ? 1 : stores;
        checkStoreCount(stores);
        checkRange("--workers", workers, 100_000);
        checkRange("--gateways", gateways, 1000);
        checkRange("--worker-slots", workerSlots, 1024);
        checkRange("--worker-memory", workerMemory, Long.MAX_VALUE);
        checkRange("--worker-max-models", workerMaxModels, 1024);
        checkRange("--store-bandwidth", storeBandwidth, Long.MAX_VALUE);
        checkRange("--worker-bandwidth", workerBandwidth, Long.MAX_VALUE);
        if (zones < 0 || zones > MAX_ZONES) {
            throw new InvalidInputException("--zones is " + zones + "; it must be from 0 to " + MAX_ZONES);
        }
        if (controllers != 1 && controllers != 3 && controllers != 5) {
            throw new InvalidInputException("--controllers is " + controllers + "; it must be 1, 3 or 5");
        }
    }

    /** Creates a loopback cluster whose workers have 2 slots, 1 GiB and capacity for 3 models. */
    public static ClusterSpec createSmall(int workers, int gateways, int controllers) {
        return new ClusterSpec(
                workers,
                gateways,
                controllers,
                1,
                0,
                2,
                1L << 30,
                3,
                DEFAULT_STORE_BANDWIDTH,
                DEFAULT_WORKER_BANDWIDTH,
                false,
                false,
                Map.of(),
                Map.of());
    }

    public static void checkStoreCount(int count) {
        if (count != 1 && count != 3 && count != 5) {
            throw new InvalidInputException("--stores is " + count + "; it must be 1, 3 or 5");
        }
    }

    public ClusterSpec withStores(int count) {
        return new ClusterSpec(
                workers,
                gateways,
                controllers,
                count,
                zones,
                workerSlots,
                workerMemory,
                workerMaxModels,
                storeBandwidth,
                workerBandwidth,
                namespaces,
                tls,
                cpuSets,
                nodeOptions);
    }

    public ClusterSpec withWorkerSize(int slots, long memory, int maxModels) {
        return new ClusterSpec(
                workers,
                gateways,
                controllers,
                stores,
                zones,
                slots,
                memory,
                maxModels,
                storeBandwidth,
                workerBandwidth,
                namespaces,
                tls,
                cpuSets,
                nodeOptions);
    }

    public ClusterSpec withNetwork(boolean useNamespaces, boolean useTls) {
        return new ClusterSpec(
                workers,
                gateways,
                controllers,
                stores,
                zones,
                workerSlots,
                workerMemory,
                workerMaxModels,
                storeBandwidth,
                workerBandwidth,
                useNamespaces,
                useTls,
                cpuSets,
                nodeOptions);
    }

    public ClusterSpec withNodeOptions(Map<String, List<String>> options) {
        return new ClusterSpec(
                workers,
                gateways,
                controllers,
                stores,
                zones,
                workerSlots,
                workerMemory,
                workerMaxModels,
                storeBandwidth,
                workerBandwidth,
                namespaces,
                tls,
                cpuSets,
                options);
    }

    public int countNodes(NodeRole role) {
        return switch (role) {
            case WORKER -> workers;
            case GATEWAY -> gateways;
            case CONTROLLER -> controllers;
            case STORE -> stores;
            case MONITOR -> 0;
        };
    }

    /** Returns the zone of a role's node {@code index}, or null. A single store stands for an object store, which is in no zone. */
    public @Nullable String findZone(NodeRole role, int index) {
        return zones == 0 || (role == NodeRole.STORE && stores == 1) ? null : formatZone(index % zones);
    }

    public static String formatZone(int index) {
        return "zone-" + index;
    }

    private static void checkRange(String option, long value, long maximum) {
        if (value < 1 || value > maximum) {
            throw new InvalidInputException(option + " is " + value + "; it must be from 1 to " + maximum);
        }
    }
}
