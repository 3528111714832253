package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.core.VirtualScheduler;
import java.util.*;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** True time, the random source, the machines and the network of one run. */
abstract class Environment {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1_000_000_000;

    final VirtualScheduler time = new VirtualScheduler();
    final RandomGenerator random;
    final Network network = new Network(this);
    final List<Node> nodes = new ArrayList<>();
    private final @Nullable Consumer<String> trace;

    /** The largest relative error of a clock's rate. */
    double maxDrift;

    long eventCount;

    /** Covers the time and the node of every event, so equal values mean equal runs. */
    long fingerprint;

    Environment(long seed, @Nullable Consumer<String> trace) {
        random = new SplittableRandom(seed);
        this.trace = trace;
    }

    /** Runs after every event. */
    abstract void checkInvariants();

    long getNanos() {
        return time.getNanos();
    }

    <T> T selectRandom(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    void runEvent(Node node, Runnable event) {
        eventCount++;
        fingerprint = 31 * fingerprint + getNanos() + node.index;
        event.run();
        checkInvariants();
    }

    void traceEvent(Supplier<String> description) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%9.4f %s", getNanos() / 1e9, description.get()));
        }
    }
}
