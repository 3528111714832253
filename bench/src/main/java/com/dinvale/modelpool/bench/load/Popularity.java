package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Spreads a service's requests over its models by a Zipf law, whose ranking is redrawn at intervals. */
final class Popularity {
    private final List<Model> models;
    private final Zipf zipf;
    private final double reshuffleS;
    private final long seed;
    private List<Model> ranking;
    private long epoch;

    Popularity(Traffic traffic, List<Model> models, long seed) {
        this.models = models;
        this.seed = seed;
        reshuffleS = traffic.reshuffleS();
        ranking = models;
        zipf = new Zipf(models.size(), traffic.zipf());
    }

    Model selectModel(double scenarioSeconds, double uniform) {
        long currentEpoch = reshuffleS == 0 ? 0 : (long) (Math.max(0, scenarioSeconds) / reshuffleS);
        if (currentEpoch != epoch) {
            epoch = currentEpoch;
            ranking = new ArrayList<>(models);
            Collections.shuffle(ranking, new SplittableRandom(seed + epoch));
        }
        return ranking.get(zipf.selectRank(uniform));
    }
}
