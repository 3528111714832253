package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.PauseAwareClock;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A model's own program and all that it starts. They get the CPUs of the slots that their requests hold, are stopped
 * while every request is suspended or while they have none and exceed their {@link BackgroundCpuBudget},
 * and end together with this process. Thread-safe.
 *
 * <p>They form a process group with this process, so a signal that drains the worker's group does not reach them. This
 * process adopts their orphans, so none leaves the tree.
 */
final class Program {
    private static final Duration TICK = Duration.ofMillis(100);
    private static final long KILL_POLL_NANOS = 1_000_000;

    /** An allowance outlasts its inputs by 1 to 2 times this. */
    private static final int ALLOWANCE_TICK_COUNT = 10;

    /** A program that something else has stopped for this long is hung. */
    private static final long STOPPED_TIMEOUT_NANOS = 1_500_000_000;

    private final int pid = (int) ProcessHandle.current().pid();
    private final int parentPid = Linux.getParentPid();
    private final int controlThreadId = ThreadIds.getCurrent();
    private final long limitBytes;
    private final long dataLimitBytes = Linux.getDataLimit();
    private final Process process;

    /** Whether the request of each thread, by its id, holds a slot. */
    private final Map<Integer, Boolean> requests = new HashMap<>();

    private BitSet cpus = new BitSet();
    private boolean stopped;
    private final InputAllowance allowance = new InputAllowance(this::listProcesses);
    private volatile long allowanceBytes;

    /** Null while the program loads. */
    private @Nullable BackgroundCpuBudget cpuBudget;

    private boolean cpuBudgetExhausted;

    /** The processes that had not exited at the last tick. */
    private volatile long processCount;

    /** The fewest processes with which the program has become ready or given a result. */
    private final AtomicLong requiredProcessCount = new AtomicLong();

    /** Must be called on the main thread, because the program dies with the thread that starts it. */
    Program(
            ProgramManifest manifest,
            Path workingDirectory,
            Path homeDirectory,
            Path socket,
            int slotCount,
            long limitBytes,
            boolean mayOpenFilesForWriting)
            throws IOException {
        this.limitBytes = limitBytes;
        Linux.adoptOrphans();
        Linux.createProcessGroup();
        // env comes first, because it would take a program whose path contains "=" for a variable.
        List<String> command = new ArrayList<>(
                List.of("/usr/bin/env", "--default-signal", findSetpriv(), "--pdeathsig", "KILL", "--"));
        command.addAll(manifest.command());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .inheritIO()
                .redirectInput(new File("/dev/null"));
        Map<String, String> environment = builder.environment();
        String home = Files.createDirectory(homeDirectory).toAbsolutePath().toString();
        environment.putAll(
                Map.of("HOME", home, "TMPDIR", home, "PYTHONDONTWRITEBYTECODE", "1", "PYTHONUNBUFFERED", "1"));
        // A request has one slot, so more threads would only take turns.
        environment.putAll(Map.of("OMP_NUM_THREADS", "1", "OPENBLAS_NUM_THREADS", "1"));
        environment.putAll(manifest.environment());
        environment.put("MODELPOOL_SOCKET", socket.toString());
        environment.put("MODELPOOL_SLOTS", Integer.toString(slotCount));
        Capabilities.dropCapabilities(mayOpenFilesForWriting);
        SecretFiles.denyAccess();
        ProtectedFiles.denyChanges(homeDirectory.resolve(".."));
        // This process must outlive the worker in order to kill the tree.
        Linux.setParentDeathSignal(0);
        process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(this::killTree));
        Thread.ofPlatform().name("program-monitor").daemon().start(this::monitorTree);
    }

    /** Searches the worker's {@code PATH}, because the manifest may replace the one that {@code env} searches. */
    private static String findSetpriv() throws IOException {
        for (String directory :
                System.getenv().getOrDefault("PATH", "/usr/bin:/bin").split(":", -1)) {
            Path file = Path.of(directory, "setpriv");
            if (Files.isExecutable(file)) {
                return file.toAbsolutePath().toString();
            }
        }
        throw new IOException("setpriv is not in the worker's PATH");
    }

    /** The request on thread {@code threadId} has begun, or has lost or regained its slot. */
    synchronized void setRequestRunning(int threadId, boolean running) {
        requests.put(threadId, running);
        applyRequests();
    }

    /** Raises the limits of the tree for a request, as the worker does for this process. */
    synchronized void addInputs(long byteCount) {
        allowance.addInputs(byteCount);
        applyAllowance();
    }

    private synchronized void reduceAllowance() {
        allowance.reduceAllowance();
        applyAllowance();
    }

    private void applyAllowance() {
        if (allowanceBytes != allowance.getAllowedBytes()) {
            allowanceBytes = allowance.getAllowedBytes();
            ProcessTree.visitAll(
                    this::listProcesses, child -> Linux.setDataLimit(child, dataLimitBytes + allowanceBytes));
        }
    }

    synchronized void removeRequest(int threadId, long byteCount) {
        allowance.removeInputs(byteCount);
        if (cpuBudget == null) {
            cpuBudget = new BackgroundCpuBudget(System::nanoTime, BackgroundCpuBudget.readCpuNanos(listProcesses()));
        }
        requests.remove(threadId);
        applyRequests();
    }

    /** The worker binds each request thread to the CPUs of its slot, and the program follows these threads. */
    private void applyRequests() {
        BitSet heldCpus = new BitSet();
        requests.forEach((threadId, running) -> heldCpus.or(running ? Linux.getAffinity(threadId) : new BitSet()));
        if (!heldCpus.isEmpty()) {
            bindTree(heldCpus);
        }
        if (cpuBudget != null) {
            cpuBudget.setHeldSlotCount(Collections.frequency(requests.values(), true));
        }
        boolean stop = (!requests.isEmpty() || cpuBudgetExhausted) && heldCpus.isEmpty();
        if (stop != stopped) {
            stopped = stop;
            sendSignal(stop ? Linux.SIGSTOP : Linux.SIGCONT);
        }
    }

    private void bindTree(BitSet next) {
        if (!next.equals(cpus)) {
            cpus = next;
            // What a thread starts during this one listing may keep the previous CPUs until the next change.
            listProcesses().forEach(child -> ProcessTree.listThreads(child).forEach(id -> Linux.setAffinity(id, next)));
        }
    }

    /** The kernel gives orphans to the first thread of this process. */
    private List<Integer> listProcesses() {
        return ProcessTree.listDescendantsOfThreads(pid, controlThreadId);
    }

    private void sendSignal(int signal) {
        ProcessTree.visitAll(this::listProcesses, child -> Linux.sendSignal(child, signal));
    }

    private void monitorTree() {
        PauseAwareClock clock = new PauseAwareClock(System::nanoTime, TICK.toNanos());
        long tickCount = 0;
        for (long runningNanos = clock.getNanos(); ; exitIfProgramEnds(TICK)) {
            if (Linux.getParentPid() != parentPid) {
                System.exit(1);
            }
            List<Integer> pids = listProcesses();
            pids.stream().filter(child -> child != process.pid()).forEach(Linux::reapChild);
            processCount = countLiveProcesses(pids);
            // The first sum counts pages that forked processes share more than once. The second is slow to read.
            if (sumBytes(pids, "status", "RssAnon", "RssShmem") > limitBytes + allowanceBytes
                    && sumBytes(pids, "smaps_rollup", "Pss_Anon", "Pss_Shmem") > limitBytes + allowanceBytes) {
                System.exit(ModelProtocol.OUT_OF_MEMORY_STATUS);
            }
            if (!isStoppedByOthers()) {
                runningNanos = clock.getNanos();
            } else if (clock.getNanos() - runningNanos > STOPPED_TIMEOUT_NANOS) {
                System.exit(ModelProtocol.STOPPED_STATUS);
            }
            releaseIdleCpus();
            chargeCpuTime(BackgroundCpuBudget.readCpuNanos(pids));
            if (++tickCount % ALLOWANCE_TICK_COUNT == 0) {
                reduceAllowance();
                checkMemoryFiles(pids);
            }
        }
    }

    /** Shared mappings are left out, because they may be those of the same files. */
    private void checkMemoryFiles(List<Integer> pids) {
        long fileBytes = MemoryFiles.sumAllocatedBytes(pids);
        if (fileBytes > 0
                && fileBytes + sumBytes(pids, "status", "RssAnon") > limitBytes + allowanceBytes
                && fileBytes + sumBytes(pids, "smaps_rollup", "Pss_Anon") > limitBytes + allowanceBytes) {
            System.exit(ModelProtocol.OUT_OF_MEMORY_STATUS);
        }
    }

    private synchronized void chargeCpuTime(long cpuNanos) {
        if (cpuBudget != null && cpuBudget.chargeCpuTime(cpuNanos) != cpuBudgetExhausted) {
            cpuBudgetExhausted = !cpuBudgetExhausted;
            applyRequests();
        }
    }

    private static long sumBytes(List<Integer> pids, String fileName, String... fields) {
        return pids.stream()
                .map(child -> ProcessTree.readFile(child, fileName))
                .mapToLong(text -> Stream.of(fields)
                        .mapToLong(field -> ProcessTree.parseBytes(text, field))
                        .sum())
                .sum();
    }

    private static long countLiveProcesses(List<Integer> pids) {
        return pids.stream()
                .map(child -> ProcessTree.readFile(child, "status"))
                .filter(status -> !status.isEmpty() && !status.contains("\nState:\tZ"))
                .count();
    }

    void recordLoad() {
        processCount = countLiveProcesses(listProcesses());
        requiredProcessCount.set(processCount);
    }

    void recordResult() {
        requiredProcessCount.accumulateAndGet(processCount, Math::min);
    }

    boolean hasLostProcess() {
        return processCount < requiredProcessCount.get();
    }

    synchronized boolean isRunnable() {
        return !stopped;
    }

    private synchronized boolean isStoppedByOthers() {
        return !stopped && ProcessTree.isStopped(ProcessTree.readFile(process.pid(), "status"));
    }

    /** The slot of the last request may since have become another model's. */
    private synchronized void releaseIdleCpus() {
        if (requests.isEmpty()) {
            bindTree(Linux.getAffinity(controlThreadId));
        }
    }

    /** Waits for at most {@code timeout}. This process exits with the program's status. */
    void exitIfProgramEnds(Duration timeout) {
        try {
            if (process.waitFor(timeout)) {
                System.exit(process.exitValue());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns once the memory of the tree is free. */
    private void killTree() {
        for (List<Integer> pids = listProcesses(); !pids.isEmpty(); pids = listProcesses()) {
            pids.forEach(child -> Linux.sendSignal(child, Linux.SIGKILL));
            LockSupport.parkNanos(KILL_POLL_NANOS);
            pids.forEach(Linux::reapChild);
        }
    }
}
