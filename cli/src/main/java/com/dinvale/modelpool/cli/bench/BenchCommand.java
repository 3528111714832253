package com.dinvale.modelpool.cli.bench;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.bench.run.LocalRun;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a scenario on this machine. */
@Command(name = "bench", description = "Run a scenario on a new local cluster, check the promises and write a report.")
public final class BenchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "A built-in scenario such as month-end, or a file.")
    String scenarioName = "";

    @Option(
            names = "--scale",
            paramLabel = "F",
            description = "Multiplies workers, rates, quotas and reserves (default: 1).")
    String scale = "1";

    @Mixin
    ScenarioOptions options = new ScenarioOptions();

    @Option(
            names = "--pin-cpus",
            negatable = true,
            description =
                    "Give the generator, controllers and gateways CPUs of their own (default: from 100 workers, and with burn at real sizes).")
    @Nullable
    Boolean pinCpus;

    @Option(names = "--tls", description = "Use TLS on every listener.")
    boolean tls;

    @Option(
            names = "--endpoints",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Send the scenario's traffic to these REST endpoints, and start no pool.")
    List<String> endpoints = new ArrayList<>();

    @Override
    public Integer call() {
        Scenario scenario = ScenarioFile.readScenario(scenarioName);
        if (tls && !endpoints.isEmpty()) {
            throw new InvalidInputException("--tls cannot be combined with --endpoints");
        }
        return new LocalRun(
                                scenario,
                                options.createSettings(
                                        ScenarioOptions.parseFactor("--scale", scale),
                                        pinCpus,
                                        tls,
                                        endpoints.stream()
                                                .map(Address::parseAddress)
                                                .toList()),
                                options.chooseOutput(scenario.name()),
                                System.out)
                        .runScenario()
                        .passed()
                ? 0
                : 1;
    }
}
