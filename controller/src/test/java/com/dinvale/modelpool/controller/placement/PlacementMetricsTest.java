package com.dinvale.modelpool.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.placement.ClusterInspector;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementMetricsTest {
    private final PlacementMetrics metrics = new PlacementMetrics();
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();

    private List<Double> scrapeSlots() {
        metrics.bindTo(registry);
        return Stream.of("needed", "live")
                .flatMap(name -> registry.find("modelpool.controller.placement." + name + ".slots").gauges().stream())
                .map(Gauge::value)
                .toList();
    }

    @Test
    void slotCountsAreAbsentOutsideALeadersTerm() {
        assertThat(scrapeSlots()).isEmpty();

        metrics.setSummary(new ClusterInspector.Summary(Map.of("live", 2), Map.of(), List.of(), 0, 3, 4));
        assertThat(scrapeSlots()).containsExactly(3.0, 4.0);

        metrics.setSummary(ClusterInspector.Summary.EMPTY);
        assertThat(scrapeSlots()).isEmpty();
    }
}
