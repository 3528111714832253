package com.dinvale.modelpool.cli.bench;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.bench.load.Gateways;
import com.dinvale.modelpool.bench.run.BenchSettings;
import com.dinvale.modelpool.bench.run.LocalRun;
import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scaling;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.launcher.Installation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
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
                    "Give the generator, controllers and gateways CPUs of their own (default: from 100 workers or 10,000 requests/s, and with burn at real sizes).")
    @Nullable
    Boolean pinCpus;

    @Option(
            names = "--gateway-cpus",
            paramLabel = "N",
            description =
                    "Pin CPUs, with this many for each gateway (default: 1 to 3, by the machine's size and the payloads).")
    @Nullable
    Integer gatewayCpuCount;

    @Option(
            names = "--installation",
            paramLabel = "DIR",
            description = "Run the nodes from this installation, to measure another release with the same load.")
    @Nullable
    Path installationDirectory;

    @Option(
            names = "--endpoints",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Send the scenario's traffic to these REST endpoints, and start no pool.")
    List<String> endpoints = new ArrayList<>();

    @Option(
            names = "--grpc-endpoints",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The gRPC address of each of --endpoints, for --protocol grpc or java-client.")
    List<String> grpcEndpoints = new ArrayList<>();

    @Option(names = "--ca-file", paramLabel = "FILE", description = "The certificate authority of --endpoints.")
    @Nullable
    Path authorityFile;

    @Option(names = "--key-file", paramLabel = "FILE", description = "The client key for --endpoints.")
    @Nullable
    Path keyFile;

    @Option(names = "--dry-run", description = "Check the scenario and the options, and start nothing.")
    boolean dryRun;

    @Override
    public Integer call() {
        Scenario scenario = ScenarioFile.readScenario(scenarioName);
        BenchSettings settings = options.createSettings(ScenarioOptions.parseFactor("--scale", scale));
        LocalRun.Options localOptions = new LocalRun.Options(
                installationDirectory == null
                        ? Installation.getCurrent()
                        : Installation.openDirectory(installationDirectory),
                pinCpus,
                gatewayCpuCount,
                findExternalServers(scenario, settings));
        if (dryRun) {
            Scenario scaled = new Scaling(
                            settings.scale(),
                            Objects.requireNonNullElse(settings.seed(), scenario.seed()),
                            settings.extensionS(),
                            endpoints.size())
                    .applyTo(scenario);
            Workload workload = LocalRun.checkScenario(scaled, endpoints.isEmpty());
            System.out.printf(
                    Locale.ROOT,
                    "%s is valid: %d workers, %d gateways, %d models, up to %.0f requests/s, %d events in %.0f s%n",
                    scaled.name(),
                    scaled.pool().workers(),
                    scaled.pool().gateways(),
                    workload.getModels().size(),
                    scaled.traffic().stream()
                            .mapToDouble(Scenario.Traffic::computePeakRate)
                            .sum(),
                    scaled.events().size(),
                    scaled.durationS());
            return 0;
        }
        LocalRun run =
                new LocalRun(scenario, settings, localOptions, options.chooseOutput(scenario.name()), System.out);
        return run.runScenario().passed() ? 0 : 1;
    }

    private LocalRun.@Nullable ExternalServers findExternalServers(Scenario scenario, BenchSettings settings) {
        if (endpoints.isEmpty()) {
            if (!grpcEndpoints.isEmpty() || authorityFile != null || keyFile != null) {
                throw new InvalidInputException("--grpc-endpoints, --ca-file and --key-file need --endpoints");
            }
            return null;
        }
        if (settings.selectTls(scenario) != (authorityFile != null)) {
            throw new InvalidInputException(
                    authorityFile == null
                            ? "a run with TLS needs --ca-file for --endpoints; --no-tls turns TLS off"
                            : "--ca-file needs --tls");
        }
        if (settings.protocol() == Protocol.PROXY) {
            throw new InvalidInputException(
                    "--protocol proxy cannot be combined with --endpoints; give the proxies' own addresses");
        }
        boolean rest = settings.protocol() == null || settings.protocol() == Protocol.REST;
        if (!rest && grpcEndpoints.size() != endpoints.size()) {
            throw new InvalidInputException("--grpc-endpoints has " + grpcEndpoints.size()
                    + " addresses; it needs one for each of the " + endpoints.size() + " --endpoints");
        }
        return new LocalRun.ExternalServers(
                IntStream.range(0, endpoints.size())
                        .mapToObj(index -> new Gateways.Endpoint(
                                Address.parseAddress(endpoints.get(index)),
                                Address.parseAddress((rest ? endpoints : grpcEndpoints).get(index))))
                        .toList(),
                authorityFile,
                keyFile == null ? null : SecretFiles.readToken(keyFile));
    }
}
