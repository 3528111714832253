package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scenario;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How to run a scenario, on one machine or on many. A null leaves the choice to the scenario or the machine. */
public record BenchSettings(
        double scale,
        @Nullable Double sizeScale,
        @Nullable String compute,
        @Nullable Protocol protocol,
        @Nullable Long seed,
        int extensionS,
        @Nullable Integer warmUpS,
        @Nullable Boolean tls) {
    public boolean selectTls(Scenario scenario) {
        return Objects.requireNonNullElse(tls, scenario.tls());
    }

    public Protocol selectProtocol(Scenario scenario) {
        return Objects.requireNonNullElse(protocol, Objects.requireNonNullElse(scenario.protocol(), Protocol.GRPC));
    }
}
