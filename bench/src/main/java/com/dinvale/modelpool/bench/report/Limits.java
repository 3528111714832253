package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.RunClock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Says when the generator or the host, and not the pool, limited a run. */
final class Limits {
    private static final double MAX_LAG_P99_MS = 5;
    private static final long SATURATED_MILLIS = 950;
    private static final double MAX_STOLEN_SHARE = 0.05;

    /** A condition counts if it holds in this part of the measured seconds. */
    private static final double MIN_SHARE_OF_SECONDS = 0.05;

    private Limits() {}

    static List<String> listLimits(History history, double lagP99Ms) {
        List<String> limits = new ArrayList<>();
        if (lagP99Ms > MAX_LAG_P99_MS) {
            limits.add("the generator: 1% of the requests left more than " + TextSummary.formatNumber(lagP99Ms)
                    + " ms late, which counts in their latency");
        }
        Map<String, BitSet> secondsByRole = new TreeMap<>();
        BitSet stolenSeconds = new BitSet();
        for (HistoryEvent.CpuSampled sample : history.selectEvents(HistoryEvent.CpuSampled.class)) {
            int second = history.findSecond(sample.atMicros() - RunClock.SECOND / 2);
            Map<String, Long> millis = Objects.requireNonNullElse(sample.contentionMillis(), Map.of());
            if (second >= 0 && second < history.countSeconds()) {
                millis.forEach((key, value) -> {
                    if (key.startsWith("busy:") && value >= SATURATED_MILLIS) {
                        secondsByRole
                                .computeIfAbsent(key.substring("busy:".length()), _ -> new BitSet())
                                .set(second);
                    } else if (key.equals("stolen")
                            && value > MAX_STOLEN_SHARE * Math.max(1000, millis.getOrDefault("machine", 0L))) {
                        stolenSeconds.set(second);
                    }
                });
            }
        }
        // Roles that share their CPUs are saturated in the same seconds.
        Map<BitSet, List<String>> rolesBySeconds = new LinkedHashMap<>();
        secondsByRole.forEach((role, seconds) ->
                rolesBySeconds.computeIfAbsent(seconds, _ -> new ArrayList<>()).add(role));
        rolesBySeconds.forEach((seconds, roles) -> addHostLimit(
                limits, history, "the CPUs of role " + String.join(", ", roles) + " were saturated", seconds));
        addHostLimit(limits, history, "a hypervisor withheld CPU time", stolenSeconds);
        return limits;
    }

    private static void addHostLimit(List<String> limits, History history, String cause, BitSet seconds) {
        if (seconds.cardinality() >= MIN_SHARE_OF_SECONDS * history.countSeconds()) {
            limits.add("the host: " + cause + " in " + seconds.cardinality() + " of " + history.countSeconds()
                    + " seconds, first at " + seconds.nextSetBit(0) + " s");
        }
    }
}
