package com.dinvale.modelpool.cli.bench;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.bench.run.BenchSettings;
import com.dinvale.modelpool.bench.scenario.Protocol;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that runs a scenario. */
final class ScenarioOptions {
    @Option(
            names = "--size-scale",
            paramLabel = "F",
            description =
                    "Multiplies artifact sizes, memory and bandwidths; a number or a fraction such as 1/256 (default: what fits).")
    @Nullable
    String sizeScale;

    @Option(
            names = "--compute",
            paramLabel = "MODE",
            description = "burn or wait (default: burn if there is a core for every slot).")
    @Nullable
    String compute;

    @Option(
            names = "--protocol",
            paramLabel = "NAME",
            description = "grpc, rest, java-client or proxy (default: the scenario's, or else grpc).")
    @Nullable
    String protocol;

    @Option(
            names = "--tls",
            negatable = true,
            description = "Use TLS on every listener, and client keys (default: as the scenario says).")
    @Nullable
    Boolean tls;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of arrivals and faults (default: the scenario's).")
    @Nullable
    Long seed;

    @Option(
            names = "--extend",
            paramLabel = "SECONDS",
            description = "Lengthens the run and shifts its goodput windows, for slow links.")
    int extensionS;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Length of the warm-up (default: until the pool has settled, from 20 to 60).")
    @Nullable
    Integer warmUpS;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Directory for the history, report and logs (default: a new one under runs/).")
    @Nullable
    Path output;

    static double parseFactor(String option, String text) {
        String[] parts = text.split("/", 2);
        try {
            double factor = Double.parseDouble(parts[0]) / (parts.length == 1 ? 1 : Double.parseDouble(parts[1]));
            if (factor > 0 && factor <= 1000) {
                return factor;
            }
        } catch (NumberFormatException e) {
            throw new InvalidInputException(
                    option + " is '" + text + "'; it must be a number or a fraction such as 1/256", e);
        }
        throw new InvalidInputException(option + " is " + text + "; it must be above 0 and at most 1000");
    }

    BenchSettings createSettings(double scale) {
        String mode = compute == null ? null : compute.toLowerCase(Locale.ROOT);
        if (mode != null && !mode.equals("burn") && !mode.equals("wait")) {
            throw new InvalidInputException("--compute is '" + compute + "'; it must be burn or wait");
        }
        if (warmUpS != null && (warmUpS < 1 || warmUpS > 3600)) {
            throw new InvalidInputException("--warm-up is " + warmUpS + "; it must be from 1 to 3600");
        }
        return new BenchSettings(
                scale,
                sizeScale == null ? null : parseFactor("--size-scale", sizeScale),
                mode,
                protocol == null ? null : Protocol.parseProtocol(protocol),
                seed,
                extensionS,
                warmUpS,
                tls);
    }

    Path chooseOutput(String scenarioName) {
        return output != null
                ? output
                : Path.of(
                        "runs",
                        scenarioName.replaceAll("[^A-Za-z0-9_-]", "_") + "-"
                                + LocalDateTime.now(ZoneOffset.UTC)
                                        .format(DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss", Locale.ROOT))
                                + "-" + ProcessHandle.current().pid());
    }
}
