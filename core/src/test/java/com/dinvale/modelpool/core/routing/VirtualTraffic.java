package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Open-loop Poisson arrivals for one model of a {@link VirtualPool}, and statistics over all offered requests. */
final class VirtualTraffic {
    final List<VirtualPool.Request> requests = new ArrayList<>();
    double rate;

    private final VirtualPool pool;
    private final String model;
    private final int burstSize;
    private final int[] gatewayIndexes;

    /** Each arrival is {@code burstSize} requests at one gateway, drawn from {@code gatewayIndexes}. */
    VirtualTraffic(VirtualPool pool, String model, double rate, int burstSize, int... gatewayIndexes) {
        this.pool = pool;
        this.model = model;
        this.rate = rate;
        this.burstSize = burstSize;
        this.gatewayIndexes = gatewayIndexes;
        scheduleArrival();
    }

    private void scheduleArrival() {
        pool.clock.schedule((long) (pool.random.nextExponential() * SECOND * burstSize / rate), () -> {
            if (rate > 0) {
                int gatewayIndex = gatewayIndexes[pool.random.nextInt(gatewayIndexes.length)];
                for (int count = 0; count < burstSize; count++) {
                    requests.add(pool.sendRequest(gatewayIndex, model));
                }
                scheduleArrival();
            }
        });
    }

    Stream<VirtualPool.Request> selectRequests(double fromSecond, double toSecond) {
        return requests.stream()
                .filter(request ->
                        request.arrivalNanos >= fromSecond * SECOND && request.arrivalNanos < toSecond * SECOND);
    }

    /** A request without a result counts as infinitely late. */
    double getLatencyMillis(double quantile, double fromSecond, double toSecond) {
        double[] sorted = selectRequests(fromSecond, toSecond)
                .mapToDouble(request ->
                        request.hasResult() ? (double) request.latencyNanos / MILLISECOND : Double.POSITIVE_INFINITY)
                .sorted()
                .toArray();
        return sorted[Math.max(0, (int) Math.ceil(quantile * sorted.length) - 1)];
    }

    /** Returns the latencies of the results, in ascending order. */
    long[] listResultNanos(double fromSecond, double toSecond) {
        return selectRequests(fromSecond, toSecond)
                .filter(VirtualPool.Request::hasResult)
                .mapToLong(request -> request.latencyNanos)
                .sorted()
                .toArray();
    }

    double getSuccessRatio(double fromSecond, double toSecond) {
        return selectRequests(fromSecond, toSecond)
                .mapToDouble(request -> request.hasResult() ? 1 : 0)
                .average()
                .orElseThrow();
    }

    /** Counts a result in the second when it completes. */
    double getGoodput(double fromSecond, double toSecond) {
        return requests.stream()
                        .filter(VirtualPool.Request::hasResult)
                        .mapToLong(request -> request.arrivalNanos + request.latencyNanos)
                        .filter(nanos -> nanos >= fromSecond * SECOND && nanos < toSecond * SECOND)
                        .count()
                / (toSecond - fromSecond);
    }
}
