package com.dinvale.modelpool.cli.bench;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.bench.host.HostList;
import com.dinvale.modelpool.bench.host.HostRun;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs this host's part of a scenario on many hosts. The scale follows from the number of workers. */
@Command(
        name = "host",
        description =
                "Run this host's part of a scenario that spans many hosts. Compute defaults to burn and sizes to real ones.")
public final class HostCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "A built-in scenario such as month-end, or a file.")
    String scenarioName = "";

    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "LIST",
            description =
                    "Every host and its roles, such as host0=store,host[1-3]=controller,host4=gateway+generator,host[5-44]=worker*2.")
    String hosts = "";

    @Option(names = "--name", required = true, paramLabel = "HOST", description = "This host's name in --hosts.")
    String name = "";

    @Option(
            names = "--token-file",
            required = true,
            paramLabel = "FILE",
            description = "The admin token, the same on every host.")
    Path tokenFile = Path.of("");

    @Option(
            names = "--start-at",
            required = true,
            paramLabel = "UNIX_SECONDS",
            description = "When the warm-up (default: 30 s) ends, the same on every host.")
    long startAtUnixS;

    @Option(names = "--start-when-ready", description = "Start before --start-at if the pool has settled earlier.")
    boolean startWhenReady;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the ports that each host uses (default: 9000).")
    int basePort = 9000;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Directory for the nodes' data during the run (default: --output).")
    @Nullable
    Path dataDirectory;

    @Option(
            names = "--external-partitions",
            description = "List the partitions for the operator to inject, instead of replacing them with pauses.")
    boolean externalPartitions;

    @Option(
            names = "--authority-dir",
            paramLabel = "DIR",
            description =
                    "With TLS: the directory of ca.crt and ca.key, the same on every host, which issues its own certificates.")
    @Nullable
    Path authorityDirectory;

    @Mixin
    ScenarioOptions options = new ScenarioOptions();

    @Override
    public Integer call() {
        Scenario scenario = ScenarioFile.readScenario(scenarioName);
        HostList hostList = new HostList(hosts, basePort);
        Path output = options.chooseOutput(scenario.name());
        HostRun run = new HostRun(
                scenario,
                options.createSettings((double) hostList.countNodes(NodeRole.WORKER)
                        / scenario.pool().workers()),
                new HostRun.Options(
                        hostList,
                        name.toLowerCase(Locale.ROOT),
                        SecretFiles.readToken(tokenFile),
                        startAtUnixS,
                        startWhenReady,
                        externalPartitions,
                        authorityDirectory,
                        output,
                        Objects.requireNonNullElse(dataDirectory, output)));
        return run.runScenario(System.out) ? 0 : 1;
    }
}
