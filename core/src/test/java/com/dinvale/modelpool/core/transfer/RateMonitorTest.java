package com.dinvale.modelpool.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.transfer.RateMonitor.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateMonitorTest {
    private static final long TICK_NANOS = 100_000_000;
    private static final long REMAINING_BYTES = 1L << 40;
    private static final long MEGABYTE = 1_000_000;

    /** Runs a fetch whose probes are all granted, and returns the actions. A kept source sets the fetch's rate. */
    private static List<Action> runFetch(RateMonitor monitor, int seconds, long rate, long probeRate, boolean waiting) {
        List<Action> actions = new ArrayList<>();
        long lastingRate = rate;
        boolean inProbe = false;
        for (int tick = 0; tick < 10 * seconds; tick++) {
            Action action =
                    monitor.onTick(TICK_NANOS, (inProbe ? probeRate : lastingRate) / 10, waiting, REMAINING_BYTES);
            if (action != Action.NONE) {
                actions.add(action);
                inProbe = action == Action.REQUEST_PROBE && monitor.startProbe();
                lastingRate = action == Action.KEEP_PROBE_SOURCE ? probeRate : lastingRate;
            }
        }
        return actions;
    }

    private static RateMonitor createMonitor() {
        return new RateMonitor(FetchPriority.STANDARD, 0);
    }

    @Test
    void muchFasterSourceIsKeptOnceAndWithinThreeSeconds() {
        assertThat(runFetch(createMonitor(), 3, MEGABYTE, 5 * MEGABYTE, true))
                .containsExactly(Action.REQUEST_PROBE, Action.KEEP_PROBE_SOURCE);
        assertThat(runFetch(createMonitor(), 600, MEGABYTE, 5 * MEGABYTE, true))
                .containsOnlyOnce(Action.KEEP_PROBE_SOURCE);
    }

    @Test
    void fetchOnASlowLinkKeepsItsSourcesAndTriesEverMoreRarely() {
        List<Action> actions = runFetch(createMonitor(), 120, MEGABYTE, 3 * MEGABYTE, true);

        assertThat(actions).doesNotContain(Action.KEEP_PROBE_SOURCE);
        assertThat(actions).filteredOn(Action.CLOSE_PROBE_SOURCE::equals).hasSize(6);
    }

    @Test
    void silentSourceIsNotReplacedByAnotherSilentOne() {
        assertThat(runFetch(createMonitor(), 10, 0, 1000, true))
                .contains(Action.CLOSE_PROBE_SOURCE)
                .doesNotContain(Action.KEEP_PROBE_SOURCE);
    }

    @Test
    void fetchThatItsOwnWorkerLimitsHasNoProbe() {
        assertThat(runFetch(createMonitor(), 60, MEGABYTE, 100 * MEGABYTE, false))
                .isEmpty();
        assertThat(runFetch(new RateMonitor(FetchPriority.STANDARD, 3 * MEGABYTE), 60, MEGABYTE, 3 * MEGABYTE, true))
                .isEmpty();
    }

    @Test
    void fetchThatIsAboutToEndHasNoProbe() {
        assertThat(createMonitor().onTick(20 * TICK_NANOS, MEGABYTE, true, MEGABYTE))
                .isEqualTo(Action.NONE);
    }
}
