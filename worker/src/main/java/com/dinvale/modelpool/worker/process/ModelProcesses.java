package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.artifact.transfer.WorkerArtifacts;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.transport.NodeLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The model processes of one worker, and the Unix socket to which they connect. Confined to the worker's loop. */
public final class ModelProcesses implements AutoCloseable {
    private final NodeLoop loop;
    private final ModelCommand command;
    private final CpuIsolation isolation;
    private final ProcessContext context;

    /** Starts processes and sets their priorities. Its thread never exits, because that would kill them. */
    private final ExecutorService launcher = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("launcher").daemon().factory());

    private final Map<Long, ModelProcess> processesByLaunchId = new LinkedHashMap<>();
    private final IdleTimeWait idleWait;
    private final SpareProcesses spares;
    private final SharedProcesses shared;
    private final DiskReclaimer diskReclaimer;
    private final ModelSocket listener;
    private final int directoryDescriptor;
    private final PauseAwareClock watchdogClock;
    private final Scheduler.Timer watchdog;
    private long nextLaunchId = 1;

    public ModelProcesses(NodeLoop loop, ModelCommand command, CpuIsolation isolation, Duration loadTimeout) {
        this(
                loop,
                command,
                isolation,
                loadTimeout,
                new AvailableMemory(Path.of("/")),
                () -> IdleTimeWait.readIdleNanos(Path.of("/proc/stat"), Linux.getAffinity()));
    }

    /** {@code availableMemory} is as {@link AvailableMemory}, and {@code idleClock} as in {@link IdleTimeWait}. */
    public ModelProcesses(
            NodeLoop loop,
            ModelCommand command,
            CpuIsolation isolation,
            Duration loadTimeout,
            LongSupplier availableMemory,
            LongSupplier idleClock) {
        this.loop = loop;
        this.command = command;
        this.isolation = isolation;
        Path directory = command.getWorkingDirectory();
        try {
            FileTrees.deleteTree(directory);
            Files.createDirectories(directory.getParent());
            Files.createDirectory(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            directoryDescriptor = Linux.openReadOnly(directory);
            context = new ProcessContext(
                    loop,
                    launcher,
                    command,
                    isolation,
                    new ProcessLog(),
                    new ModelLogs(),
                    new LoadReservations(availableMemory),
                    loadTimeout,
                    this::updateAffinities);
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot create directory " + directory + ": " + ErrorMessages.describeError(e), e);
        }
        idleWait = new IdleTimeWait(loop, Linux.getAffinity().cardinality(), idleClock);
        spares = new SpareProcesses(
                context,
                idleWait,
                () -> nextLaunchId++,
                () -> processesByLaunchId.values().stream().anyMatch(ModelProcess::isLoading));
        context.reservations().addReclaimable(spares);
        shared = new SharedProcesses(context, spares, () -> nextLaunchId++);
        context.reservations().addReclaimable(shared);
        diskReclaimer = new DiskReclaimer(context, processesByLaunchId::values);
        launcher.execute(Linux::disableTimerSlack);
        // A socket's path is limited to 107 bytes, which a data directory may exceed.
        listener = listen("/proc/self/fd/" + directoryDescriptor + "/" + ModelProtocol.SOCKET_NAME);
        watchdogClock = new PauseAwareClock(loop::getNanos, ProcessLimits.DEFAULT.tickNanos());
        watchdog = loop.scheduleRepeating(
                ProcessLimits.DEFAULT.tickNanos(), () -> checkProcesses(watchdogClock.takeElapsedNanos()));
    }

    public ModelLogs getLogs() {
        return context.modelLogs();
    }

    /** Runs one tick of the watchdog, which counts as {@code elapsedNanos}. */
    public void checkProcesses(long elapsedNanos) {
        List.copyOf(processesByLaunchId.values()).forEach(process -> process.checkHealth(elapsedNanos));
        shared.checkHealth(elapsedNanos);
        context.reservations().grantWaitingLoads();
        spares.replaceSpares();
    }

    /** Lets {@code artifacts} keep images in the memory that no replica may need. */
    public void shareMemory(WorkerArtifacts artifacts) {
        ResidentImageMemory memory = new ResidentImageMemory(context.reservations(), artifacts);
        context.reservations().addReclaimable(memory);
        memory.updateLimit();
        loop.scheduleRepeating(ResidentImageMemory.UPDATE_PERIOD_NANOS, memory::updateLimit);
    }

    /** Keeps a spare process for {@code model}, and for the others of its kind, unless it would join a running shared process. */
    public void keepSpare(ModelPolicy model) {
        if (!shared.hasProcess(model)) {
            spares.expectModel(model);
        }
    }

    /** Returns whether each kind of model that {@link #keepSpare} was given has a ready spare process. */
    public boolean hasSpares() {
        return spares.isReady();
    }

    /** {@code listener} runs when a spare process has become ready or has ended. */
    public void setSpareListener(Runnable listener) {
        spares.setReadyListener(listener);
    }

    /** {@code serviceClock} is the time for which the worker's slots have run requests in all, in nanoseconds. */
    public void setServiceClock(LongSupplier serviceClock) {
        idleWait.setBusyClock(() -> serviceClock.getAsLong() / command.getSlotCount());
    }

    /** {@code count} workers, this one included, share its CPUs. */
    public void setMachineWorkerCount(int count) {
        spares.setMachineWorkerCount(count);
    }

    private ModelConnection.@Nullable Listener findProcess(long launchId) {
        ModelConnection.Listener process = processesByLaunchId.get(launchId);
        process = process != null ? process : shared.findProcess(launchId);
        return process != null ? process : spares.findSpare(launchId);
    }

    private ModelSocket listen(String socketPath) {
        try {
            return new ModelSocket(loop, socketPath, this::findProcess);
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot create a socket in " + command.getWorkingDirectory() + ": "
                            + ErrorMessages.describeError(e),
                    e);
        }
    }

    /** Returns a replica whose load has not been started, in the kind of process that its {@code isolation} names. */
    public HostedInstance createInstance(
            ModelPolicy model, boolean urgent, ReplicaHost.Events events, ArtifactImage image) {
        HostedInstance instance = model.getIsolation() == Isolation.ISOLATION_SHARED
                ? new SharedReplica(context, shared, model, events, image)
                : createProcess(model, urgent, events, image);
        if (urgent && model.getPriority() == Priority.CRITICAL) {
            instance.getExit().thenRun(() -> instance.getFailedLoadBytes().ifPresent(diskReclaimer::reclaimSpace));
        }
        return instance;
    }

    /** Returns a replica with a process of its own. If it is {@code urgent}, it takes the spare process of its kind. */
    public ModelProcess createProcess(
            ModelPolicy model, boolean urgent, ReplicaHost.Events events, ArtifactImage image) {
        SpareProcess spare = urgent ? spares.takeSpare(model) : null;
        ChildProcess child =
                spare != null ? spare.getChild() : new ChildProcess(context, ProcessKind.of(model), nextLaunchId++);
        ModelProcess process = new ModelProcess(context, child, model, events, image);
        if (spare != null) {
            spare.transferConnections(process);
        }
        long launchId = child.getLaunchId();
        processesByLaunchId.put(launchId, process);
        process.getExit().thenRun(() -> processesByLaunchId.remove(launchId));
        return process;
    }

    /** Moves every thread to the CPUs of its slots. Follows each change of the exclusive slots or of the threads. */
    private void updateAffinities() {
        if (!isolation.bindsSlots()) {
            return;
        }
        BitSet sharedSlots = new BitSet();
        sharedSlots.set(0, command.getSlotCount());
        processesByLaunchId.values().forEach(process -> sharedSlots.andNot(process.getExclusiveSlots()));
        BitSet loaderSlots = (BitSet) sharedSlots.clone();
        for (ModelProcess process : processesByLaunchId.values()) {
            process.bindThreads(sharedSlots);
            if (process.isAwaitingArtifact()) {
                loaderSlots.or(process.getExclusiveSlots());
            }
        }
        shared.listProcesses().forEach(process -> process.bindThreads(sharedSlots));
        spares.listChildren().forEach(spare -> spare.bindThreads(sharedSlots, Set.of(), () -> {}));
        boolean hasExclusiveSlots = sharedSlots.cardinality() < command.getSlotCount();
        launcher.execute(() -> {
            isolation.setLoaderSlots(loaderSlots);
            isolation.updateSessionWeight(hasExclusiveSlots);
        });
    }

    /** Kills every process. */
    @Override
    public void close() {
        watchdog.cancel();
        spares.close();
        shared.listProcesses().forEach(SharedProcess::stopProcess);
        List.copyOf(processesByLaunchId.values()).forEach(ModelProcess::stopProcess);
        launcher.execute(context.log()::close);
        listener.close();
        Linux.closeDescriptor(directoryDescriptor);
    }
}
