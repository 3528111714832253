package com.dinvale.modelpool.bench.host;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.bench.check.StatusView;
import com.dinvale.modelpool.bench.history.HistoryEvent.Finished;
import com.dinvale.modelpool.bench.history.HistoryEvent.Started;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.load.LoadGenerator;
import com.dinvale.modelpool.bench.load.LoadTarget;
import com.dinvale.modelpool.bench.run.BenchSettings;
import com.dinvale.modelpool.bench.run.FaultInjector;
import com.dinvale.modelpool.bench.run.LocalRun;
import com.dinvale.modelpool.bench.run.Machine;
import com.dinvale.modelpool.bench.run.PoolDriver;
import com.dinvale.modelpool.bench.run.ResourceSampler;
import com.dinvale.modelpool.bench.run.RunClients;
import com.dinvale.modelpool.bench.run.RunContext;
import com.dinvale.modelpool.bench.run.RunPhases;
import com.dinvale.modelpool.bench.run.StatusSampler;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scaling;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.launcher.LocalCluster;
import com.dinvale.modelpool.launcher.NodeCommands;
import com.dinvale.modelpool.launcher.NodeProcesses;
import com.dinvale.modelpool.launcher.Polling;
import com.dinvale.modelpool.transport.TlsCredentials;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One host's part of a run on many. The hosts send one another no commands: each follows the same schedule from a common
 * start time. The first host also pushes the artifacts, applies the pool and its changes, and samples the status.
 */
public final class HostRun {
    private static final int DEFAULT_WARM_UP_SECONDS = 30;
    private static final int STATUS_POLL_SECONDS = 3;
    private static final int MAX_SAMPLED_HOSTS = 8;
    /** The nodes outlive the last deadline by this much, so that every generator gets its replies or times out. */
    private static final int LINGER_SECONDS = 8;

    /** A cold generator sends in bursts. At the full rate they are a surge, whose replicas would await the real one. */
    private static final List<Integer> SETTLING_RATE_DIVISORS = List.of(16, 4, 2, 1);

    private static final int SETTLING_STEP_SECONDS = 2;
    /** A pool with cold sessions always has loads under way. */
    private static final Duration MAX_SETTLING_TIME = Duration.ofMinutes(1);

    private final Options options;
    private final HostList hosts;
    private final int hostIndex;
    private final int warmUpS;
    private final List<String> localIds;
    private final HostNodes nodes;
    private final RunHeader header;
    private final List<Future<?>> requiredTasks = new ArrayList<>();

    /**
     * What distinguishes a run on many hosts.
     *
     * @param name this host's name in {@code hosts}
     * @param startAtUnixS when the warm-up ends, by the first host's clock
     * @param startWhenReady whether the first host brings the start forward once the pool has settled
     * @param externalPartitions whether the operator injects the partitions; otherwise they become pauses
     * @param authorityDirectory holds the certificate authority that all hosts share; needed with TLS
     */
    public record Options(
            HostList hosts,
            String name,
            String token,
            long startAtUnixS,
            boolean startWhenReady,
            boolean externalPartitions,
            @Nullable Path authorityDirectory,
            Path outputDirectory,
            Path dataDirectory) {}

    public HostRun(Scenario source, BenchSettings settings, Options options) {
        this.options = options;
        hosts = options.hosts;
        hostIndex = hosts.getHosts().indexOf(options.name);
        if (hostIndex < 0) {
            throw new InvalidInputException("--name is '" + options.name + "', which --hosts does not list");
        }
        warmUpS = Objects.requireNonNullElse(settings.warmUpS(), DEFAULT_WARM_UP_SECONDS);
        long leadS = options.startAtUnixS - Instant.now().getEpochSecond();
        if (leadS <= warmUpS || leadS >= HostClock.START_MICROS / RunClock.SECOND) {
            throw new InvalidInputException(
                    "--start-at is " + leadS + " s from now; it must leave time to start the pool and " + warmUpS
                            + " s of warm-up, and be within a day");
        }
        localIds = hosts.listNodeIds(options.name);
        nodes = new HostNodes(options.name, localIds);
        Scenario scenario = new Scaling(
                        settings.scale(),
                        Objects.requireNonNullElse(settings.seed(), source.seed()),
                        settings.extensionS(),
                        hosts.countNodes(NodeRole.GATEWAY))
                .applyTo(source);
        List<String> notes = new ArrayList<>(List.of(hosts.getHosts().size() + " hosts, "
                + hosts.getGenerators().size() + " generators; the hardware is the first host's"));
        for (ScenarioEvent.Fault fault : HostFaults.listFaults(scenario)) {
            if (fault.action() == Action.RESTART
                    || (fault.zone() != null && fault.action() == Action.PARTITION && options.externalPartitions)
                    || (fault.packets() != null
                            && (fault.action() == Action.DROP_PACKETS
                                    || (fault.zone() == null && !fault.packets().equals(ScenarioEvent.Packets.ALL))))
                    || (fault.action() == Action.PARTITION && fault.leader() && options.externalPartitions)) {
                throw new InvalidInputException("the " + fault.action().getLabel() + " at " + fault.atS()
                        + " s cannot be scheduled in advance on many hosts; run this scenario with 'modelpool bench'");
            }
        }
        if (HostFaults.listFaults(scenario).stream().anyMatch(fault -> fault.action() == Action.PARTITION)) {
            notes.add(
                    options.externalPartitions
                            ? "the operator injects the partitions; pass " + ExternalFaults.FILE_NAME
                                    + " to 'check --faults'"
                            : "partitions are replaced with pauses");
        }
        String compute = Objects.requireNonNullElse(settings.compute(), "burn");
        double sizeScale = Objects.requireNonNullElse(settings.sizeScale(), 1.0);
        Protocol protocol = settings.selectProtocol(source);
        boolean tls = settings.selectTls(source);
        if (tls
                && (options.authorityDirectory == null
                        || !Files.exists(options.authorityDirectory.resolve(TlsCredentials.AUTHORITY_FILE)))) {
            throw new InvalidInputException(
                    "a run with TLS needs --authority-dir, with the same ca.crt and ca.key on every host; 'modelpool certificates' creates them");
        }
        header = new RunHeader(
                scenario,
                settings.scale(),
                sizeScale,
                compute,
                protocol,
                tls,
                compute.equals("burn") && sizeScale == 1 && settings.scale() >= 1
                        ? "full"
                        : settings.scale() >= 10 ? "10x" : "multi-host",
                Machine.describeHardware(),
                Installation.getCurrent().readCommit(),
                options.startAtUnixS + " " + compute + " " + sizeScale + " " + protocol.getLabel() + " " + tls,
                hostIndex,
                hosts.getHosts().size(),
                false,
                notes);
    }

    /** Runs this host's part, stops its nodes whatever happens, and returns whether the part was carried out as written. */
    public boolean runScenario(PrintStream output) {
        Path directory = LocalRun.createOutputDirectory(options.outputDirectory);
        Path clusterDirectory = createClusterDirectory();
        NodeCommands commands = new NodeCommands(
                Installation.getCurrent(),
                RunPhases.createSpec(header, false, Map.of()),
                clusterDirectory,
                hosts.getLocations());
        SecretFiles.writeSecret(commands.getTokenFile(), options.token + "\n");
        if (header.tls()) {
            commands.issueCertificates(
                    Objects.requireNonNull(options.authorityDirectory),
                    hosts.getLocations().stream()
                            .filter(location -> localIds.contains(location.id()))
                            .toList());
        }
        ClusterManifest manifest = commands.createManifest(false, null);
        RunContext context = new RunContext(header, directory, output);
        RunPhases.runInterruptibly(() -> {
            NodeProcesses processes = nodes.createProcesses(manifest);
            try (AdminClient admin = manifest.createAdminClient();
                    RunClients clients = new RunClients(context, manifest, clusterDirectory, null)) {
                followSchedule(context, manifest, processes, admin, clients, clusterDirectory);
                context.getHistory().addEvent(new Finished(context.getClock().readMicros()));
            } finally {
                RunPhases.runUninterruptibly(() -> {
                    context.stopTasks();
                    processes.stopNodes();
                    processes.close();
                    LocalRun.deleteClusterData(clusterDirectory, directory);
                    context.close();
                });
            }
        });
        output.println("Wrote " + directory.resolve(HistoryWriter.FILE_NAME)
                + ". Collect every host's, and run: modelpool check DIR");
        return !context.hasErrors();
    }

    /** The creation is exclusive, because a run stops the nodes in its directory and deletes it when it ends. */
    private Path createClusterDirectory() {
        Path directory = Directories.createDirectory(
                        options.dataDirectory.toAbsolutePath().normalize())
                .resolve("cluster-" + options.name + "-" + options.startAtUnixS);
        try {
            return Files.createDirectory(directory);
        } catch (FileAlreadyExistsException e) {
            throw new InvalidInputException(
                    directory + " belongs to another run with the same --name and --start-at;"
                            + " choose another --start-at or --data-dir",
                    e);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot create directory " + directory + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private void followSchedule(
            RunContext context,
            ClusterManifest manifest,
            NodeProcesses processes,
            AdminClient admin,
            RunClients clients,
            Path clusterDirectory)
            throws InterruptedException {
        RunClock clock = context.getClock();
        HostClock hostClock = new HostClock(context, hosts, hostIndex, options.startAtUnixS, warmUpS);
        if (hostIndex == 0) {
            hostClock.serveProbes(nodes.getListenHost());
        }
        long launchMicros = clock.readMicros();
        nodes.startNodes(context, processes, admin);
        StatusSampler sampler = new StatusSampler(context, admin);
        PoolDriver pool = new PoolDriver(context, admin, sampler);
        RunContext.Task recordStoreTotals = () -> {};
        if (hostIndex == 0) {
            preparePool(context, hostClock, manifest, admin, sampler, pool, clusterDirectory, launchMicros);
            recordStoreTotals = RunPhases.startStoreSampling(context, manifest);
        } else {
            hostClock.followFirstHost();
        }
        FaultInjector injector = new FaultInjector(context, manifest, processes, admin, sampler, null);
        requiredTasks.add(context.startTask(() -> runFaults(context, hostClock, admin, sampler, injector)));
        ResourceSampler resources = new ResourceSampler(
                context,
                () -> Stream.concat(processes.getNodes().stream(), clients.listProxies().stream())
                        .toList(),
                hosts.getGenerators().contains(options.name));
        context.startTask(resources::runCpuSampling);
        // Reading the PSS of a 2 GiB model takes a worker's CPU for tens of milliseconds, so few of the workers' hosts
        // do it under load.
        if (localIds.stream().noneMatch(context.getWorkload().listNodeIds(NodeRole.WORKER)::contains)
                || hostIndex % Math.ceilDiv(hosts.getHosts().size(), MAX_SAMPLED_HOSTS) == 0) {
            context.startTask(resources::runResourceSampling);
        }
        if (hosts.getGenerators().contains(options.name)) {
            clients.prepareClients(admin);
            requiredTasks.add(context.startTask(clients::recordProxyCounters));
            generateLoad(context, clients, new StatusSampler(context, admin));
        }
        double durationS = header.scenario().durationS();
        RunPhases.printProgressUntil(
                context,
                () -> hostIndex == 0 && sampler.countMissingPinned() == 0 ? sampler.formatProgress() : "",
                () -> clock.readMicros() >= clock.convertScenarioTime(durationS));
        RunPhases.waitForTasks(requiredTasks);
        injector.checkNodes();
        if (hostIndex == 0) {
            pool.readPool();
        }
        context.stopTasks();
        recordStoreTotals.runTask();
        resources.sampleResources(true);
        clock.sleepUntil(clock.convertScenarioTime(durationS
                + LINGER_SECONDS
                + header.scenario().models().stream()
                                .mapToDouble(Scenario.ModelGroup::deadlineMs)
                                .max()
                                .orElse(0)
                        / 1000));
    }

    private void preparePool(
            RunContext context,
            HostClock hostClock,
            ClusterManifest manifest,
            AdminClient admin,
            StatusSampler sampler,
            PoolDriver pool,
            Path clusterDirectory,
            long launchMicros)
            throws InterruptedException {
        RunClock clock = context.getClock();
        LocalCluster.bootstrapControllers(admin, () -> {});
        context.startTask(sampler::runSampling);
        CompletableFuture<Double> clusterStartS = CompletableFuture.supplyAsync(
                () -> {
                    waitForWorkers(hostClock, sampler);
                    return (double) (clock.readMicros() - launchMicros) / RunClock.SECOND;
                },
                Thread::startVirtualThread);
        Address store = manifest.selectNodes(NodeRole.STORE).getFirst().parseHttpAddress();
        Polling.waitUntil(
                hostClock.computeTimeUntilStart(),
                () -> "the store",
                () -> admin.probeReadiness(store).join() == 200);
        context.printProgress("pushing the artifacts");
        pool.pushArtifacts(manifest, clusterDirectory.resolve("artifacts"));
        RunPhases.waitForTasks(List.of(clusterStartS));
        long appliedMicros = clock.readMicros();
        pool.applyInitialPool();
        context.startTask(pool::runReads);
        requiredTasks.add(context.startTask(pool::runChanges));
        requiredTasks.add(context.startTask(() -> {
            RunPhases.printProgressUntil(
                    context,
                    () -> "waiting for " + sampler.countMissingPinned() + " pinned replicas | "
                            + sampler.formatProgress(),
                    () -> sampler.countMissingPinned() == 0 || clock.readMicros() >= HostClock.START_MICROS);
            double pinnedReadyS = (double) (clock.readMicros() - appliedMicros) / RunClock.SECOND;
            if (clock.readMicros() > clock.convertScenarioTime(-warmUpS)) {
                context.recordError(
                        "the pinned replicas were not ready when the warm-up began; choose a later --start-at");
            }
            if (options.startWhenReady) {
                // By then the generators have noticed the pinned replicas, and the leader has their demand.
                long earliestMicros = clock.readMicros() + 3 * STATUS_POLL_SECONDS * RunClock.SECOND;
                Polling.pollCondition(
                        MAX_SETTLING_TIME,
                        () -> clock.readMicros() >= earliestMicros
                                && sampler.getLatest().sample().hasNoPendingWork());
                hostClock.bringStartForward();
            }
            clock.sleepUntil(HostClock.START_MICROS);
            context.getHistory()
                    .addEvent(new Started(
                            HostClock.START_MICROS,
                            clock.computeStartUnixMs(),
                            clusterStartS.join(),
                            pinnedReadyS,
                            warmUpS,
                            sampler.getLatest().sample().hasNoPendingWork()));
        }));
    }

    private void waitForWorkers(HostClock hostClock, StatusSampler sampler) {
        int workerCount = hosts.countNodes(NodeRole.WORKER);
        Polling.waitUntil(
                hostClock.computeTimeUntilStart(),
                () -> workerCount + " workers; there are " + sampler.formatProgress(),
                () -> sampler.getLatest().workers().values().stream()
                                .filter(WorkerStatus::live)
                                .count()
                        >= workerCount);
    }

    private void runFaults(
            RunContext context, HostClock hostClock, AdminClient admin, StatusSampler sampler, FaultInjector injector)
            throws InterruptedException {
        context.getClock().sleepUntil(context.getClock().convertScenarioTime(-warmUpS + hostClock.getStaggerS()));
        StatusView placement = hostIndex == 0
                ? PlacementSnapshot.selectHolders(sampler.getLatest(), context.getWorkload())
                : PlacementSnapshot.fetchSnapshot(
                        new Address(hosts.getHosts().getFirst(), hosts.getClockPort()), options.token);
        if (hostIndex == 0) {
            context.startTask(() -> PlacementSnapshot.serveSnapshot(
                    new InetSocketAddress(nodes.getListenHost(), hosts.getClockPort()), options.token, placement));
        }
        HostFaults faults = new HostFaults(context, admin, placement);
        if (hostIndex == 0 && options.externalPartitions) {
            List<ExternalFaults.Entry> entries = faults.planPartitions(hosts);
            ExternalFaults.writeFile(
                    options.outputDirectory.resolve(ExternalFaults.FILE_NAME), hostClock.computeStartUnixS(), entries);
            entries.forEach(entry -> context.printProgress("TO INJECT: partition " + entry.hosts() + " from "
                    + entry.fromS() + " s until " + entry.untilS() + " s after " + hostClock.computeStartUnixS()));
        }
        if (localIds.stream().anyMatch(context.getWorkload().listNodeIds(NodeRole.CONTROLLER)::contains)) {
            context.startTask(faults::trackLeader);
        }
        injector.runFaults(fault -> faults.selectVictims(fault).stream()
                .filter(id -> !(options.externalPartitions && fault.action() == Action.PARTITION))
                .toList());
    }

    private void generateLoad(RunContext context, RunClients clients, StatusSampler sampler)
            throws InterruptedException {
        LoadGenerator.touchMemory(context.getWorkload());
        RunClock clock = context.getClock();
        long warmUpMicros = clock.convertScenarioTime(-warmUpS);
        while (clock.readMicros() < warmUpMicros
                && (sampler.fetchStatus().isEmpty() || sampler.countMissingPinned() > 0)) {
            clock.sleepUntil(Math.min(warmUpMicros, clock.readMicros() + STATUS_POLL_SECONDS * RunClock.SECOND));
        }
        LoadTarget target = clients.connectClients();
        int index = hosts.getGenerators().indexOf(options.name);
        int count = hosts.getGenerators().size();
        // Prefetching needs measured service times. This load is not recorded, because the run's clock may still jump.
        // Its streams have other numbers, and so other seeds, or it would warm the models that the recorded ones draw.
        for (int divisor : SETTLING_RATE_DIVISORS) {
            long endMicros = divisor == 1
                    ? warmUpMicros
                    : Math.min(warmUpMicros, clock.readMicros() + SETTLING_STEP_SECONDS * RunClock.SECOND);
            try (HistoryWriter discarded = new HistoryWriter(Path.of("/dev/null"), header);
                    LoadGenerator load = new LoadGenerator(
                            context.getWorkload(),
                            header.protocol(),
                            target,
                            new RunClock(),
                            discarded,
                            count * divisor + index,
                            count * divisor)) {
                RunPhases.printProgressUntil(
                        context, () -> "settling " + load.takeProgress(), () -> clock.readMicros() >= endMicros);
            }
        }
        try (LoadGenerator load = context.startLoad(target, index, count)) {
            RunPhases.printProgressUntil(context, load::takeProgress, load.getFinished()::isDone);
            RunPhases.waitForTasks(List.of(load.getFinished()));
        }
    }
}
