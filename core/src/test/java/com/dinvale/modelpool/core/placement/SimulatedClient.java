package com.dinvale.modelpool.core.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Sends Poisson arrivals for a set of models to random gateways, and keeps the replies. */
final class SimulatedClient {
    final List<SimulatedGateway.Reply> replies = new ArrayList<>();
    private final SimulatedPool pool;
    private List<String> models = List.of();
    private double[] cumulativeRates = {};

    SimulatedClient(SimulatedPool pool, Map<String, Double> ratesByModel) {
        this.pool = pool;
        setRates(ratesByModel);
        scheduleArrival();
    }

    void setRates(Map<String, Double> ratesByModel) {
        models = List.copyOf(ratesByModel.keySet());
        cumulativeRates =
                ratesByModel.values().stream().mapToDouble(rate -> rate).toArray();
        Arrays.parallelPrefix(cumulativeRates, Double::sum);
    }

    double computeSuccessRatio() {
        return (double) replies.stream()
                        .filter(SimulatedGateway.Reply::isSuccess)
                        .count()
                / replies.size();
    }

    private void scheduleArrival() {
        pool.scheduler.schedule((long) (1e9 * pool.random.nextExponential() / getTotalRate()), () -> {
            int index = Arrays.binarySearch(cumulativeRates, pool.random.nextDouble(getTotalRate()));
            pool.gateways
                    .get(pool.random.nextInt(pool.gateways.size()))
                    .sendRequest(models.get(index < 0 ? -index - 1 : index), replies::add);
            scheduleArrival();
        });
    }

    private double getTotalRate() {
        return cumulativeRates[cumulativeRates.length - 1];
    }
}
