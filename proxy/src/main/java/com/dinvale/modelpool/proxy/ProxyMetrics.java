package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.GatewayCounts;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import com.dinvale.modelpool.client.routing.RouterCounters;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;

/** The proxy's meters. Scrapes run off the event loops, one at a time. */
final class ProxyMetrics implements MeterBinder {
    private static final String PREFIX = "modelpool.proxy.";

    private final GatewayRouter router;
    private final BufferBudget budget;
    private boolean bound;

    ProxyMetrics(GatewayRouter router, BufferBudget budget) {
        this.router = router;
        this.budget = budget;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        if (bound) {
            return;
        }
        bound = true;
        RouterCounters counters = router.getCounters();
        registerCounter(registry, "calls", "Inference calls that were relayed", counters.calls);
        registerCounter(registry, "attempts", "Inference requests sent to gateways", counters.attempts);
        registerCounter(registry, "duplicates", "Attempts that repeat one in progress or lost", counters.duplicates);
        registerCounter(registry, "own.replies", "Calls that ended without a gateway's reply", counters.localReplies);
        registerCounter(registry, "request.bytes", "Bytes of the bodies of the attempts", counters.requestBytes);
        registerCounter(
                registry,
                "cross.zone.request.bytes",
                "The part of them that went to another zone",
                counters.crossZoneRequestBytes);
        Gauge.builder(PREFIX + "buffered.bytes", budget, BufferBudget::getReservedBytes)
                .description("Bytes reserved for request and reply bodies")
                .register(registry);
        for (boolean critical : new boolean[] {true, false}) {
            String shard = critical ? "critical" : "shared";
            Gauge.builder(PREFIX + "gateways.known", router, readCount(critical, GatewayCounts::knownCount))
                    .description("Gateways that are configured or discovered")
                    .tag("lane", shard)
                    .register(registry);
            Gauge.builder(PREFIX + "gateways.ready", router, readCount(critical, GatewayCounts::readyCount))
                    .description("Gateways that are connected and ready")
                    .tag("lane", shard)
                    .register(registry);
            Gauge.builder(PREFIX + "gateways.avoided", router, readCount(critical, GatewayCounts::avoidedCount))
                    .description("Ready gateways that are silent or slow")
                    .tag("lane", shard)
                    .register(registry);
            FunctionCounter.builder(PREFIX + "avoidances", router, readCount(critical, GatewayCounts::avoidanceCount))
                    .description("Times that a gateway was found slower than the others")
                    .tag("lane", shard)
                    .register(registry);
        }
    }

    private static ToDoubleFunction<GatewayRouter> readCount(boolean critical, ToDoubleFunction<GatewayCounts> count) {
        return source -> count.applyAsDouble(source.countGateways(critical).join());
    }

    private static void registerCounter(MeterRegistry registry, String name, String description, LongAdder counter) {
        FunctionCounter.builder(PREFIX + name, counter, LongAdder::doubleValue)
                .description(description)
                .register(registry);
    }
}
