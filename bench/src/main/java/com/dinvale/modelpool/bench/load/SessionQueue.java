package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.ChurnPlan;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** The open sessions of one stream, in the order of their next requests. */
final class SessionQueue {
    /** A session that is not cold takes the model of one that began within this time. */
    private static final long RECENT_MICROS = 30 * RunClock.SECOND;

    private final Scenario.Sessions shape;
    private final ChurnPlan churn;
    private final RunClock clock;
    private final SplittableRandom random;
    private final List<Workload.Model> coldModels;
    private final List<Request> recentStarts = new ArrayList<>();
    private final PriorityQueue<Request> requests =
            new PriorityQueue<>(Comparator.comparingLong(Request::scheduledMicros));
    private int coldIndex;

    record Request(long scheduledMicros, Workload.Model model, int tenant) {}

    SessionQueue(Scenario.Sessions shape, List<Workload.Model> models, ChurnPlan churn, RunClock clock, long seed) {
        this.shape = shape;
        this.churn = churn;
        this.clock = clock;
        random = new SplittableRandom(seed);
        coldModels = new ArrayList<>(models);
        Collections.shuffle(coldModels, random);
    }

    void startSession(long startMicros, int tenant) {
        double sigma = shape.computeSigma();
        long[] times = new long
                [Math.clamp(
                        Math.round(shape.meanRequests() * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2)),
                        shape.minRequests(),
                        shape.maxRequests())];
        times[0] = startMicros;
        for (int index = 1; index < times.length; index++) {
            times[index] = times[index - 1] + Math.round(1000 * shape.intervalMs() * random.nextExponential());
        }
        // While the warm-up's end is unknown, the scenario's second 0 is no earlier than now.
        long originMicros = clock.getStartMicros() == RunClock.NEVER ? startMicros : clock.getStartMicros();
        Workload.Model model = selectModel(
                startMicros,
                candidate -> churn.isAvailable(
                        candidate,
                        (startMicros - originMicros) / 1e6,
                        (times[times.length - 1] + candidate.group().computeDeadlineMicros() - originMicros) / 1e6));
        recentStarts.add(new Request(startMicros, model, tenant));
        for (long micros : times) {
            requests.add(new Request(micros, model, tenant));
        }
    }

    private Workload.Model selectModel(long nowMicros, Predicate<Workload.Model> available) {
        while (!recentStarts.isEmpty() && recentStarts.getFirst().scheduledMicros < nowMicros - RECENT_MICROS) {
            recentStarts.removeFirst();
        }
        boolean cold = recentStarts.isEmpty() || random.nextDouble() < shape.coldShare();
        Workload.Model model = cold ? null : recentStarts.get(random.nextInt(recentStarts.size())).model;
        // Ends, because a plan leaves some models unchanged.
        while (model == null || !available.test(model)) {
            model = coldModels.get(coldIndex++ % coldModels.size());
        }
        return model;
    }

    /** Returns {@link RunClock#NEVER} if no request is due before {@code endMicros}. */
    long getNextMicros(long endMicros) {
        return requests.isEmpty() || requests.element().scheduledMicros >= endMicros
                ? RunClock.NEVER
                : requests.element().scheduledMicros;
    }

    Request takeRequest() {
        return requests.remove();
    }
}
