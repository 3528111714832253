package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent.Finished;
import com.dinvale.modelpool.bench.history.HistoryEvent.Started;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.load.Gateways;
import com.dinvale.modelpool.bench.load.LoadGenerator;
import com.dinvale.modelpool.bench.load.LoadTarget;
import com.dinvale.modelpool.bench.report.Report;
import com.dinvale.modelpool.bench.report.Reports;
import com.dinvale.modelpool.bench.report.TextSummary;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scaling;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.launcher.LocalCluster;
import com.dinvale.modelpool.launcher.LocalProxies;
import com.dinvale.modelpool.launcher.NamespaceNetwork;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a scenario on this machine, and leaves its history, its report and the nodes' logs in one directory. */
public final class LocalRun {
    private static final int MIN_WARM_UP_SECONDS = 20;
    private static final int MAX_WARM_UP_SECONDS = 60;

    private final BenchSettings settings;
    private final Options options;
    private final Path directory;
    private final PrintStream output;
    private final RunHeader header;
    private final boolean namespaces;
    private final boolean packetRules;
    private final Map<String, String> cpuSets;

    /**
     * What distinguishes a run on this machine. A null leaves the choice to the scenario or the machine.
     *
     * @param installation the release that the nodes run
     * @param gatewayCpuCount how many CPUs each gateway gets, if CPUs are pinned
     * @param external the servers to load in place of a pool; null to start one
     */
    public record Options(
            Installation installation,
            @Nullable Boolean pinCpus,
            @Nullable Integer gatewayCpuCount,
            @Nullable ExternalServers external) {}

    /** Servers that the run did not start, with the authority of their certificates and the key that they require. */
    public record ExternalServers(
            List<Gateways.Endpoint> endpoints,
            @Nullable Path authorityFile,
            @Nullable String clientKey) {}

    public LocalRun(
            Scenario source, BenchSettings settings, Options options, Path outputDirectory, PrintStream output) {
        this.settings = settings;
        this.options = options;
        this.output = output;
        List<Gateways.Endpoint> endpoints = options.external == null ? List.of() : options.external.endpoints;
        boolean external = !endpoints.isEmpty();
        Protocol protocol = external
                ? Objects.requireNonNullElse(settings.protocol(), Protocol.REST)
                : settings.selectProtocol(source);
        Scenario scenario = new Scaling(
                        settings.scale(),
                        Objects.requireNonNullElse(settings.seed(), source.seed()),
                        settings.extensionS(),
                        endpoints.size())
                .applyTo(source);
        checkScenario(scenario, !external);
        Scenario.Pool pool = scenario.pool();
        directory = createOutputDirectory(outputDirectory);
        List<String> notes = new ArrayList<>();
        boolean coresSuffice = pool.workers() * pool.workerSlots() <= Machine.countBurnSlots(pool.gateways());
        String compute = Objects.requireNonNullElse(settings.compute(), coresSuffice && !external ? "burn" : "wait");
        if (settings.compute() == null) {
            notes.add("chose --compute " + compute + " for " + pool.workers() * pool.workerSlots() + " slots on "
                    + Machine.countCores() + " cores");
        }
        double sizeScale = Objects.requireNonNullElseGet(
                settings.sizeScale(),
                () -> compute.equals("burn") && Machine.fitsRealSizes(pool, directory) ? 1 : Machine.DENSE_SIZE_SCALE);
        if (settings.sizeScale() == null) {
            notes.add("chose --size-scale " + (sizeScale == 1 ? "1" : "1/256") + " for this machine's memory and disk");
        }
        List<ScenarioEvent.Fault> networkFaults = scenario.events().stream()
                .filter(ScenarioEvent.Fault.class::isInstance)
                .map(ScenarioEvent.Fault.class::cast)
                .filter(fault ->
                        !external && (fault.action() == Action.PARTITION || fault.action() == Action.DROP_PACKETS))
                .toList();
        boolean zones = !external && pool.zones() > 0;
        boolean needsRules = networkFaults.stream()
                .anyMatch(fault -> fault.packets() != null && !fault.packets().equals(ScenarioEvent.Packets.ALL));
        packetRules = (zones || needsRules) && NamespaceNetwork.supportsRules();
        namespaces = packetRules || (!needsRules && !networkFaults.isEmpty() && NamespaceNetwork.isSupported());
        if (!namespaces && networkFaults.stream().anyMatch(fault -> fault.action() == Action.DROP_PACKETS)) {
            throw new OperationFailedException("drop_packets needs root, iproute2 and nftables");
        }
        if (!networkFaults.isEmpty() && !namespaces) {
            notes.add("partitions are replaced with pauses, because network namespaces need root and iproute2"
                    + (needsRules ? ", and these partitions nftables" : ""));
        }
        if (zones && !packetRules) {
            notes.add("the bytes between nodes are not counted by zone, which needs root, iproute2 and nftables");
        }
        if (external) {
            notes.add("the load goes to "
                    + endpoints.stream().map(Gateways.Endpoint::http).toList()
                    + "; the scenario's events are skipped and no promise is checked");
        }
        boolean burn = compute.equals("burn");
        Workload workload = new Workload(scenario, sizeScale, compute);
        cpuSets = !external
                        && Objects.requireNonNullElse(
                                options.pinCpus,
                                options.gatewayCpuCount != null
                                        || workload.withholdsCpu()
                                        || pool.workers() >= CpuLayout.MIN_WORKERS_TO_PIN
                                        || CpuLayout.needsRelayCpus(workload)
                                        || (burn && sizeScale == 1))
                ? CpuLayout.divideCpus(
                        Machine.listAllowedCpus(), workload, burn, protocol == Protocol.PROXY, options.gatewayCpuCount)
                : Map.of();
        if (!cpuSets.isEmpty()) {
            notes.add(CpuLayout.describeLayout(cpuSets));
        }
        String tier = external
                ? "external"
                : burn ? "burn" : pool.workers() >= 4000 ? "10x" : pool.workers() >= 400 ? "dense" : "small";

        header = new RunHeader(
                scenario,
                settings.scale(),
                sizeScale,
                compute,
                protocol,
                settings.selectTls(source),
                tier,
                Machine.describeHardware(),
                options.installation.readCommit(),
                UUID.randomUUID().toString(),
                0,
                1,
                external,
                notes);
    }

    /** Refuses a scaled scenario that could not be run, without starting anything. Returns its models. */
    public static Workload checkScenario(Scenario scenario, boolean startsPool) {
        Workload workload = new Workload(scenario, 1, "wait");
        if (startsPool) {
            PoolDriver.checkPool(workload);
        }
        return workload;
    }

    /** Creates {@code directory}, which must not hold another run or a cluster, because a run deletes its cluster's data. */
    public static Path createOutputDirectory(Path directory) {
        for (String name : List.of(HistoryWriter.FILE_NAME, "cluster", "logs")) {
            if (Files.exists(directory.resolve(name))) {
                throw new InvalidInputException(directory.resolve(name) + " exists; give --output a new directory");
            }
        }
        return Directories.createDirectory(directory.toAbsolutePath().normalize());
    }

    /** Runs the scenario, stops every node whatever happens, and prints and returns the report. */
    public Report runScenario() {
        output.println(TextSummary.describeRun(header));
        header.notes().forEach(note -> output.println("note: " + note));
        output.println(
                "Output: " + directory + ". Progress shows successes/offered per second and the p99 of the successes.");
        RunPhases.runInterruptibly(() -> {
            RunContext context = new RunContext(header, directory, output);
            try {
                if (options.external != null) {
                    loadEndpoints(context, options.external);
                } else {
                    runOnCluster(context);
                }
                context.getHistory().addEvent(new Finished(context.getClock().readMicros()));
            } finally {
                RunPhases.runUninterruptibly(context::close);
            }
        });
        Report report = Reports.createReport(new History(List.of(directory.resolve(HistoryWriter.FILE_NAME))));
        Reports.writeReport(report, directory);
        output.print("\nReport: " + directory.resolve("report.html") + "\n" + TextSummary.formatReport(report));
        return report;
    }

    private void loadEndpoints(RunContext context, ExternalServers servers) throws InterruptedException {
        LoadGenerator.touchMemory(context.getWorkload());
        List<String> clientKeys = servers.clientKey == null
                ? List.of()
                : Collections.nCopies(header.scenario().traffic().size(), servers.clientKey);
        try (Gateways gateways = new Gateways(servers.endpoints, servers.authorityFile);
                LoadGenerator load = context.startLoad(
                        new LoadTarget(gateways, clientKeys, List.of(), context.getClientZones()), 0, 1)) {
            warmUp(context, load::takeProgress, () -> true, 0, 0);
            context.startTask(new ResourceSampler(context, List::of, true)::runCpuSampling);
            RunPhases.printProgressUntil(context, load::takeProgress, load.getFinished()::isDone);
            RunPhases.waitForTasks(List.of(load.getFinished()));
        }
    }

    private void runOnCluster(RunContext context) throws InterruptedException {
        Path clusterDirectory = directory.resolve("cluster");
        context.printProgress("starting the cluster");
        CompletableFuture<Void> touched =
                CompletableFuture.runAsync(() -> LoadGenerator.touchMemory(context.getWorkload()));
        try {
            LocalCluster cluster = LocalCluster.start(
                    options.installation, clusterDirectory, RunPhases.createSpec(header, namespaces, cpuSets));
            try (RunClients clients =
                    new RunClients(context, cluster.getManifest(), clusterDirectory, cpuSets.get(LocalProxies.ROLE))) {
                touched.join();
                clients.prepareClients(cluster.getAdminClient());
                driveCluster(context, cluster, clients);
            } finally {
                RunPhases.runUninterruptibly(() -> {
                    context.stopTasks();
                    cluster.close();
                });
            }
        } finally {
            RunPhases.runUninterruptibly(() -> deleteClusterData(clusterDirectory, directory));
        }
    }

    /** Deletes a stopped cluster's directory, after moving its logs to {@code outputDirectory}. */
    public static void deleteClusterData(Path clusterDirectory, Path outputDirectory) {
        if (ClusterManifest.existsIn(clusterDirectory)) {
            LocalCluster.stopCluster(ClusterManifest.readFrom(clusterDirectory));
        }
        Path savedLogs = Directories.createDirectory(outputDirectory.resolve("logs"));
        try (Stream<Path> logs = Files.list(Directories.createDirectory(clusterDirectory.resolve("logs")))) {
            for (Path log : logs.toList()) {
                Files.move(log, savedLogs.resolve(log.getFileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot move the logs to " + savedLogs + ": " + ErrorMessages.describeError(e), e);
        }
        Directories.deleteDirectory(clusterDirectory);
    }

    private void driveCluster(RunContext context, LocalCluster cluster, RunClients clients)
            throws InterruptedException {
        RunClock clock = context.getClock();
        double clusterStartS = (double) clock.readMicros() / RunClock.SECOND;
        StatusSampler sampler = new StatusSampler(context, cluster.getAdminClient());
        PoolDriver pool = new PoolDriver(context, cluster.getAdminClient(), sampler);
        FaultInjector injector = new FaultInjector(
                context,
                cluster.getManifest(),
                cluster.getProcesses(),
                cluster.getAdminClient(),
                sampler,
                namespaces ? new NetworkFaults(cluster) : null);
        ZoneSampler zones = new ZoneSampler(context, cluster.getManifest(), clients, packetRules);
        context.printProgress("pushing the artifacts");
        pool.pushArtifacts(cluster.getManifest(), cluster.getDirectory().resolve("artifacts"));
        context.startTask(sampler::runSampling);
        long appliedMicros = clock.readMicros();
        pool.applyInitialPool();
        RunPhases.waitForPinned(
                context,
                sampler,
                () -> cluster.getProcesses()
                        .getNodes()
                        .forEach(node -> cluster.getProcesses().checkRunning(node.id())));
        double pinnedReadyS = (double) (clock.readMicros() - appliedMicros) / RunClock.SECOND;
        Machine.pinProcess(cpuSets.get(CpuLayout.GENERATOR));
        ResourceSampler resources = new ResourceSampler(
                context,
                () -> Stream.concat(cluster.getProcesses().getNodes().stream(), clients.listProxies().stream())
                        .toList(),
                true);
        try (LoadGenerator load = context.startLoad(clients.connectClients(), 0, 1)) {
            context.startTask(pool::runReads);
            Supplier<String> progress = () -> load.takeProgress() + " | " + sampler.formatProgress();
            warmUp(
                    context,
                    progress,
                    () -> sampler.getLatest().sample().hasNoPendingWork(),
                    clusterStartS,
                    pinnedReadyS);
            VictimSelector selector = new VictimSelector(context.getWorkload());
            Future<?> faults = context.startTask(
                    () -> injector.runFaults(fault -> selector.selectVictims(fault, sampler.getLatest())));
            Future<?> changes = context.startTask(pool::runChanges);
            context.startTask(resources::runCpuSampling);
            context.startTask(resources::runResourceSampling);
            Future<?> zoneBytes = context.startTask(zones::runSampling);
            Future<?> proxyCounts = context.startTask(clients::recordProxyCounters);
            RunContext.Task recordStoreTotals = RunPhases.startStoreSampling(context, cluster.getManifest());
            RunPhases.printProgressUntil(context, progress, load.getFinished()::isDone);
            RunPhases.waitForTasks(List.of(load.getFinished(), faults, changes, zoneBytes, proxyCounts));
            injector.checkNodes();
            context.stopTasks();
            pool.readPool();
            recordStoreTotals.runTask();
            resources.sampleResources(true);
        }
    }

    private void warmUp(
            RunContext context,
            Supplier<String> progress,
            BooleanSupplier settled,
            double clusterStartS,
            double pinnedReadyS)
            throws InterruptedException {
        RunClock clock = context.getClock();
        long firstMicros = clock.readMicros();
        long minMicros = Objects.requireNonNullElse(settings.warmUpS(), MIN_WARM_UP_SECONDS) * RunClock.SECOND;
        long maxMicros = Objects.requireNonNullElse(settings.warmUpS(), MAX_WARM_UP_SECONDS) * RunClock.SECOND;
        RunPhases.printProgressUntil(
                context,
                () -> "warm-up " + progress.get(),
                () -> clock.readMicros() - firstMicros >= (settled.getAsBoolean() ? minMicros : maxMicros));
        // The services draw arrivals a few milliseconds ahead, so the start is announced before it happens.
        clock.setStartMicros(clock.readMicros() + RunClock.SECOND / 2);
        context.getHistory()
                .addEvent(new Started(
                        clock.getStartMicros(),
                        clock.computeStartUnixMs(),
                        clusterStartS,
                        pinnedReadyS,
                        (double) (clock.getStartMicros() - firstMicros) / RunClock.SECOND,
                        settled.getAsBoolean()));
    }
}
