package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Counts the planner's loads on traces of sessions, in virtual time, beside those of one cache of the pool's size that
 * evicts the least recently used model, and of one that knows the future.
 */
final class EvictionBenchmark {
    private static final int MODEL_COUNT = 5000;
    private static final int WORKER_COUNT = 20;
    private static final int REPLICAS_PER_WORKER = 25;
    private static final double SESSION_RATE = 10;
    private static final int SESSION_SECONDS = 11;
    private static final int WARM_UP_SECONDS = 600;
    private static final int TOTAL_SECONDS = 1800;

    private enum Trace {
        /** Zipf's law with an exponent of 0.9. */
        ZIPF,
        /** The same, with other popular models every five minutes. */
        SHIFT,
        /** Half of the sessions are single requests of a scan instead. */
        SCAN,
        /** Half of the sessions repeat a recent one, and the others are uniform. */
        RECENT
    }

    private record Request(double seconds, int model) {}

    private final Random random = new Random(1);

    /** Log-normal sizes with a median of 20 MiB; a load takes 50 ms and 2 ms for each MiB. */
    private final long[] mebibytes = IntStream.range(0, MODEL_COUNT)
            .mapToLong(_ -> Math.clamp((long) (20 * Math.exp(1.384 * random.nextGaussian())), 1, 1024))
            .toArray();

    private final List<Request> requests = new ArrayList<>();

    private EvictionBenchmark(Trace trace) {
        double[] weights = IntStream.rangeClosed(1, MODEL_COUNT)
                .mapToDouble(rank -> Math.pow(rank, -0.9))
                .toArray();
        Arrays.parallelPrefix(weights, Double::sum);
        List<Integer> sessions = new ArrayList<>(List.of(0));
        for (double seconds = 0; seconds < TOTAL_SECONDS; seconds += random.nextExponential() / SESSION_RATE) {
            int rank = Math.abs(Arrays.binarySearch(weights, random.nextDouble(weights[MODEL_COUNT - 1])) + 1);
            boolean otherHalf = random.nextBoolean();
            int age = Math.min(sessions.size() - 1, (int) (300 * random.nextExponential()));
            int model = switch (trace) {
                case ZIPF -> rank;
                case SHIFT -> (rank + 997 * (int) (seconds / 300)) % MODEL_COUNT;
                case SCAN -> otherHalf ? sessions.size() % MODEL_COUNT : rank;
                case RECENT -> otherHalf ? random.nextInt(MODEL_COUNT) : sessions.get(sessions.size() - 1 - age);
            };
            sessions.add(model);
            for (int index = 0; index < (trace == Trace.SCAN && otherHalf ? 1 : SESSION_SECONDS); index++) {
                requests.add(new Request(seconds + index, model));
            }
        }
        requests.sort(Comparator.comparingDouble(Request::seconds));
    }

    public static void main(String[] arguments) {
        for (Trace trace : Trace.values()) {
            EvictionBenchmark benchmark = new EvictionBenchmark(trace);
            System.out.printf(
                    Locale.ROOT,
                    "%-6s planner %s; least recently used %s; optimum %s%n",
                    trace,
                    benchmark.formatLoads(benchmark.runPlanner()),
                    benchmark.formatLoads(benchmark.runCache(false)),
                    benchmark.formatLoads(benchmark.runCache(true)));
        }
    }

    private String formatLoads(List<Integer> models) {
        double seconds = models.stream()
                .mapToDouble(model -> 0.05 + 0.002 * mebibytes[model])
                .sum();
        return String.format(Locale.ROOT, "%d loads, %.0f s", models.size(), seconds);
    }

    /** Returns the model of each load after the warm-up. */
    private List<Integer> runPlanner() {
        SimulatedPool pool = new SimulatedPool(1);
        pool.excerptNames = Set.of();
        pool.loadNanos = 50_000_000;
        pool.loadNanosPerByte = 2e6 / (1 << 20);
        pool.addGateways(1);
        pool.addWorkers(WORKER_COUNT, SimulatedPool.createSpec(8, 1 << 20, REPLICAS_PER_WORKER));
        pool.addModels(IntStream.range(0, MODEL_COUNT)
                .mapToObj(model -> pool.createModel(String.valueOf(model), Priority.STANDARD, mebibytes[model], 5, 0, 0)
                        .setDeadlineNanos(5_000_000_000L))
                .toArray(ModelPolicy.Builder[]::new));
        pool.waitUntilSettled();
        long startNanos = pool.scheduler.getNanos();
        for (Request request : requests) {
            pool.scheduler.advanceBy(startNanos + (long) (request.seconds() * 1e9) - pool.scheduler.getNanos());
            pool.gateways.getFirst().sendRequest(String.valueOf(request.model()), _ -> {});
        }
        return pool.listEvents().stream()
                .filter(event -> event.kind() == PlacementEvent.Kind.LOAD
                        && event.nanos() - startNanos > WARM_UP_SECONDS * 1_000_000_000L)
                .map(event -> Integer.valueOf(event.model()))
                .toList();
    }

    /** With {@code clairvoyant}, the victim is the model whose next request is the latest. */
    private List<Integer> runCache(boolean clairvoyant) {
        int[] ranks = new int[requests.size()];
        Map<Integer, Integer> nextIndexes = new HashMap<>();
        for (int index = ranks.length - 1; index >= 0; index--) {
            int next = Objects.requireNonNullElse(
                    nextIndexes.put(requests.get(index).model(), index), ranks.length + index);
            ranks[index] = clairvoyant ? -next : index;
        }
        Map<Integer, Integer> ranksByModel = new HashMap<>();
        NavigableMap<Integer, Integer> modelsByRank = new TreeMap<>();
        List<Integer> loads = new ArrayList<>();
        for (int index = 0; index < ranks.length; index++) {
            int model = requests.get(index).model();
            Integer previousRank = ranksByModel.put(model, ranks[index]);
            if (previousRank != null) {
                modelsByRank.remove(previousRank);
            } else if (modelsByRank.size() == WORKER_COUNT * REPLICAS_PER_WORKER) {
                ranksByModel.remove(modelsByRank.pollFirstEntry().getValue());
            }
            modelsByRank.put(ranks[index], model);
            if (previousRank == null && requests.get(index).seconds() > WARM_UP_SECONDS) {
                loads.add(model);
            }
        }
        return loads;
    }
}
