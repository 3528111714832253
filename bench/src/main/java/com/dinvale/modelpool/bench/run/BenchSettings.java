package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.bench.scenario.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run a scenario. A null leaves the choice to the scenario or the machine.
 *
 * @param endpoints REST endpoints to load in place of a pool; empty to start one
 */
public record BenchSettings(
        double scale,
        @Nullable Double sizeScale,
        @Nullable String compute,
        @Nullable Protocol protocol,
        @Nullable Long seed,
        int extensionS,
        @Nullable Integer warmUpS,
        @Nullable Boolean pinCpus,
        boolean tls,
        List<Address> endpoints) {}
