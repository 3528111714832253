package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ProcessTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's side of a model process. Confined to the worker's loop; what may block runs on the launcher. */
final class ChildProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ChildProcess.class);
    private static final int SIGNAL_STATUS_OFFSET = 128;

    /** The bits of a status for {@code waitpid} that hold the fatal signal. */
    private static final int WAIT_SIGNAL_MASK = 0x7f;

    /** SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE and SIGSEGV. */
    private static final Set<Integer> FATAL_SIGNALS = Set.of(4, 5, 6, 7, 8, 11);

    /** The exit status of a JVM that has caught a fatal signal. */
    private static final int JVM_CRASH_STATUS = 1;

    /** A closed connection usually means an exit, whose status is worth this wait. */
    private static final long EXIT_STATUS_TIMEOUT_NANOS = 50_000_000;

    static final String JVM_CRASH = "the model process exited with status " + JVM_CRASH_STATUS;
    private static final String DISCONNECTED = "the model process closed its connection";
    static final String STOPPED = "the model process is stopped by a signal";

    private static final int BULK_OOM_SCORE = 1000;

    /** The kernel adds a process's share of the memory in thousandths, which for one model is at most 750. */
    private static final int STANDARD_OOM_SCORE = 750;

    /** Receives the end of the process, exactly once. */
    interface ExitListener {
        /** {@code kind} is null for a crash. */
        void onExit(ReplicaFailure.@Nullable Kind kind, ReplicaCrash.Cause cause, String message);
    }

    private final ProcessContext context;
    private final ProcessKind kind;
    private final long launchId;
    private final boolean hasProgram;

    /** The processes of the program at the last tick, in case the model process dies first. Confined to the launcher. */
    private final Map<Integer, ProcessHandle> descendants = new HashMap<>();

    private final ProgramPeak programPeak = new ProgramPeak();

    /** Has no name while the process is a spare, or if it is shared. */
    private volatile ModelPolicy model = ModelPolicy.getDefaultInstance();

    private volatile String logDigest = "";
    private volatile long logPid;
    private Runnable spawnListener = () -> {};
    private ExitListener exitListener = (_, _, _) -> {};
    private @Nullable Process process;
    private boolean launched;
    private boolean killed;

    /** As {@link #process}, but confined to the launcher. */
    private @Nullable Process launcherProcess;

    ChildProcess(ProcessContext context, ProcessKind kind, long launchId) {
        this.context = context;
        this.kind = kind;
        this.launchId = launchId;
        hasProgram = kind.hasProgram();
    }

    /** Replaces the listeners of a spare. Both run on the loop. */
    void setOwner(ModelPolicy nextModel, Runnable nextSpawnListener, ExitListener nextExitListener) {
        model = nextModel;
        spawnListener = nextSpawnListener;
        exitListener = nextExitListener;
    }

    void startSpare(Runnable nextSpawnListener, ExitListener nextExitListener) {
        setOwner(model, nextSpawnListener, nextExitListener);
        launchProcess(true);
        setPriority(Priority.BULK, CpuRank.LOADING);
    }

    /** Starts the process unless it was a spare, and gives it the rank of a load of {@code priority}. */
    void startLoad(Priority priority) {
        CpuRank rank = priority == Priority.CRITICAL ? CpuRank.NORMAL : CpuRank.LOADING;
        if (!launched) {
            launchProcess(false);
            setPriority(priority, priority == Priority.CRITICAL ? null : rank);
        } else if (priority != Priority.BULK) {
            setPriority(priority, priority == Priority.CRITICAL ? rank : null);
        }
    }

    private void launchProcess(boolean spare) {
        launched = true;
        context.launcher().execute(() -> {
            Process child;
            try {
                child = context.log()
                        .startProcess(context.command().createBuilder(kind, launchId, spare), this::logLine);
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                context.loop()
                        .execute(() -> exitListener.onExit(
                                null,
                                ReplicaCrash.Cause.EXTERNAL,
                                "cannot start the model process: " + e.getMessage()));
                return;
            }
            launcherProcess = child;
            logPid = child.pid();
            context.loop().execute(() -> {
                process = child;
                if (killed) {
                    killProcess();
                }
                spawnListener.run();
            });
            child.onExit()
                    .thenRunAsync(() -> removeRemains(child.pid()), context.launcher())
                    .thenRunAsync(() -> reportExit(child.exitValue(), exitListener), context.loop());
        });
    }

    /** Names the artifact in the lines that the process prints from now on. */
    void setDigest(String digest) {
        logDigest = digest;
    }

    private void logLine(String text) {
        String name = model.getName();
        LOG.info("model process{}: {}", name.isEmpty() ? "" : " of " + name, text);
        if (!name.isEmpty()) {
            context.modelLogs().addLine(name, logDigest, logPid, text);
        }
    }

    /** Returns the directory with the unpacked archive and the program's {@code HOME}. Thread-safe. */
    Path getDirectory() {
        return context.command().getWorkingDirectory().resolve(Long.toString(launchId));
    }

    private void removeRemains(long pid) {
        if (hasProgram) {
            // The id of a process group is not reused while it has members.
            Linux.sendSignal(-pid, Linux.SIGKILL);
        }
        descendants.values().forEach(ProcessHandle::destroyForcibly);
        Path directory = getDirectory();
        if (Files.exists(directory)) {
            // Thousands of files would delay the start of the next process.
            Thread.ofPlatform().name("replica-cleanup").daemon().start(() -> {
                try {
                    FileTrees.deleteTree(directory);
                } catch (IOException e) {
                    LOG.warn("cannot delete {}: {}", directory, e.toString());
                }
            });
        }
    }

    /**
     * The process has closed a connection. {@code listener} gets the cause soon, also if the exit listener must wait for
     * a thread that lacks a CPU. It may run before or after that one.
     */
    void reportDisconnection(ExitListener listener) {
        context.loop().schedule(EXIT_STATUS_TIMEOUT_NANOS, () -> {
            String stat = process == null ? "" : ProcessTree.readFile(process.pid(), "stat");
            if (process != null && !process.isAlive()) {
                reportExit(process.exitValue(), listener);
            } else if (stat.isEmpty()) {
                // The JDK has reaped the process, or has not returned it yet.
                reportDisconnection(listener);
            } else if (parseExitStatus(stat) != 0) {
                reportExit(parseExitStatus(stat), listener);
            } else {
                listener.onExit(null, ReplicaCrash.Cause.EXTERNAL, DISCONNECTED);
            }
        });
    }

    /** Returns what {@link Process#exitValue} will return for the text of {@code /proc/PID/stat}, or 0 before the exit. */
    static int parseExitStatus(String stat) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
        // The last field is the status for waitpid, or the signal that has stopped the process.
        int waitStatus =
                stat.isEmpty() || fields[0].equalsIgnoreCase("T") ? 0 : Integer.parseInt(fields[fields.length - 1]);
        int signal = waitStatus & WAIT_SIGNAL_MASK;
        return signal == 0 ? waitStatus >> Byte.SIZE : SIGNAL_STATUS_OFFSET + signal;
    }

    private void reportExit(int status, ExitListener listener) {
        switch (status) {
            case ModelProtocol.OUT_OF_MEMORY_STATUS ->
                listener.onExit(
                        ReplicaFailure.Kind.MEMORY_EXCEEDED,
                        ReplicaCrash.Cause.EXIT,
                        ReplicaMemory.describeExcess(
                                hasProgram ? "the program" : "the model process",
                                ProcessSharing.getMemoryLimitBytes(model)));
            case ModelProtocol.STOPPED_STATUS ->
                listener.onExit(
                        ReplicaFailure.Kind.HUNG, ReplicaCrash.Cause.EXTERNAL, "the program is stopped by a signal");
            case ModelProtocol.UNREADY_STATUS ->
                listener.onExit(
                        ReplicaFailure.Kind.HUNG,
                        ReplicaCrash.Cause.EXTERNAL,
                        "the program has failed a request, and is no longer ready");
            case ModelProtocol.ARTIFACT_CHANGED_STATUS, SIGNAL_STATUS_OFFSET + Linux.SIGIO ->
                listener.onExit(
                        null,
                        ReplicaCrash.Cause.EXTERNAL,
                        "a file of the unpacked artifact was changed, added or removed");
            default ->
                listener.onExit(
                        null,
                        classifyExit(status),
                        (hasProgram ? "the program " : "the model process ")
                                + (status > SIGNAL_STATUS_OFFSET
                                        ? "was killed by signal " + (status - SIGNAL_STATUS_OFFSET)
                                        : "exited with status " + status));
        }
    }

    /** Returns whether the JVM has caught a fatal signal. The kernel shows that long before it has freed the process. */
    boolean hasCrashed() {
        return process != null
                && !hasProgram
                && parseExitStatus(ProcessTree.readFile(process.pid(), "stat")) == JVM_CRASH_STATUS;
    }

    private ReplicaCrash.Cause classifyExit(int status) {
        if (FATAL_SIGNALS.contains(status - SIGNAL_STATUS_OFFSET) || (status == JVM_CRASH_STATUS && !hasProgram)) {
            return ReplicaCrash.Cause.FATAL_SIGNAL;
        }
        return status > SIGNAL_STATUS_OFFSET ? ReplicaCrash.Cause.EXTERNAL : ReplicaCrash.Cause.EXIT;
    }

    long getLaunchId() {
        return launchId;
    }

    /** Returns whether the exit listener has been or will be called. */
    boolean isLaunched() {
        return launched;
    }

    boolean isKilled() {
        return killed;
    }

    boolean isSpawned() {
        return process != null;
    }

    long getPid() {
        return Objects.requireNonNull(process).pid();
    }

    ProcessThrottle createThrottle(List<Integer> helperThreadIds) {
        return new ProcessThrottle(Objects.requireNonNull(process), context.isolation(), helperThreadIds);
    }

    /** Returns the text of {@code /proc/PID/status}, which takes none of the process's sleeping locks, or nothing. */
    String readStatus() {
        return process == null || !process.isAlive() ? "" : ProcessTree.readFile(process.pid(), "status");
    }

    /** Returns the memory of the program's processes at the previous call, and samples them again. */
    ProgramPeak sampleDescendants() {
        Process child = process;
        if (hasProgram && child != null) {
            context.launcher().execute(() -> {
                List<Integer> pids = listDescendants(child);
                descendants.values().removeIf(descendant -> !descendant.isAlive());
                pids.forEach(pid -> descendants.computeIfAbsent(
                        pid, key -> ProcessHandle.of(key).orElse(null)));
                programPeak.sampleProcesses(pids);
            });
        }
        return programPeak;
    }

    CompletableFuture<SchedulerSample> sampleScheduler() {
        Process child = process;
        return child == null
                ? CompletableFuture.completedFuture(new SchedulerSample(System.nanoTime(), Map.of()))
                : CompletableFuture.supplyAsync(
                        () -> SchedulerSample.readSample(child.pid(), listDescendants(child)), context.launcher());
    }

    private List<Integer> listDescendants(Process child) {
        return hasProgram && child.isAlive() ? ProcessTree.listDescendants(child.pid()) : List.of();
    }

    /** With a null {@code rank}, the threads keep theirs. */
    void setPriority(Priority priority, @Nullable CpuRank rank) {
        context.launcher().execute(() -> applyPriority(launcherProcess, priority, rank));
    }

    private void applyPriority(@Nullable Process child, Priority priority, @Nullable CpuRank rank) {
        if (child != null && child.isAlive()) {
            applyPriority(child.pid(), priority, rank);
            listDescendants(child).forEach(pid -> applyPriority(pid, priority, rank));
        }
    }

    private void applyPriority(long pid, Priority priority, @Nullable CpuRank rank) {
        if (rank != null && !context.isolation().setProcessRank(pid, rank) && rank == CpuRank.CRITICAL) {
            LOG.warn(
                    "model {} is now critical, but its process keeps a low CPU priority until a second one has loaded,"
                            + " because the worker lacks CAP_SYS_NICE",
                    model.getName());
        }
        try {
            setOomScore(pid, priority);
        } catch (IOException e) {
            LOG.debug("cannot set oom_score_adj of model {}", model.getName(), e);
        }
    }

    /** Makes the kernel kill bulk models first if the machine runs out of memory, and critical ones last. */
    private static void setOomScore(long pid, Priority priority) throws IOException {
        int workerScore = Integer.parseInt(
                Files.readString(Path.of("/proc/self/oom_score_adj")).strip());
        int score = switch (priority) {
            case CRITICAL -> workerScore;
            case BULK -> BULK_OOM_SCORE;
            default -> Math.max(workerScore, STANDARD_OOM_SCORE);
        };
        Files.writeString(Path.of("/proc/" + pid + "/oom_score_adj"), Integer.toString(score));
    }

    /** Binds every thread but {@code excludedThreadIds} to {@code slots}, and then runs {@code onDone} on the loop. */
    void bindThreads(BitSet slots, Set<Integer> excludedThreadIds, Runnable onDone) {
        Process child = process;
        if (child != null) {
            context.launcher().execute(() -> {
                if (child.isAlive()) {
                    context.isolation().bindProcess(child.pid(), slots, excludedThreadIds);
                    context.loop().execute(onDone);
                }
            });
        }
    }

    /** Also applies to a process that is still being spawned. */
    void killProcess() {
        killed = true;
        Process child = process;
        if (child == null) {
            return;
        }
        if (!hasProgram) {
            child.destroyForcibly();
            return;
        }
        // The model process then kills what was missed, and exits once all of it has.
        context.launcher().execute(() -> {
            List<Integer> pids = listDescendants(child);
            pids.forEach(pid -> Linux.sendSignal(pid, Linux.SIGKILL));
            if (pids.isEmpty()) {
                child.destroyForcibly();
            }
        });
        context.loop().schedule(ProcessLimits.DEFAULT.killTimeoutNanos(), child::destroyForcibly);
    }
}
