package com.dinvale.modelpool.bench.load;

import java.util.Locale;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** One client service's figures since the previous progress line. Thread-safe. */
final class LiveCounters {
    private static final long MAX_LATENCY_MICROS = 4_000_000_000L;

    private final String name;
    private final LongAdder offeredCount = new LongAdder();
    private final LongAdder refusedCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private final LongAccumulator maxLagMicros = new LongAccumulator(Math::max, 0);
    private final Recorder latencies = new Recorder(MAX_LATENCY_MICROS, 2);

    LiveCounters(String name) {
        this.name = name;
    }

    void recordOffer(long lagMicros) {
        offeredCount.increment();
        maxLagMicros.accumulate(lagMicros);
    }

    void recordEnd(boolean success, boolean refused, long latencyMicros) {
        if (success) {
            latencies.recordValue(Math.clamp(latencyMicros, 0, MAX_LATENCY_MICROS));
        } else {
            (refused ? refusedCount : failedCount).increment();
        }
    }

    long takeMaxLagMicros() {
        return maxLagMicros.getThenReset();
    }

    /** Formats successes, offers, the successes' p99, refusals and other failures, and resets them. */
    String takeSummary() {
        Histogram interval = latencies.getIntervalHistogram();
        long refused = refusedCount.sumThenReset();
        long failed = failedCount.sumThenReset();
        return String.format(
                        Locale.ROOT,
                        "%s %d/%d p99 %.0fms",
                        name,
                        interval.getTotalCount(),
                        offeredCount.sumThenReset(),
                        interval.getValueAtPercentile(99) / 1000.0)
                + (refused > 0 ? " refused " + refused : "")
                + (failed > 0 ? " FAILED " + failed : "");
    }
}
