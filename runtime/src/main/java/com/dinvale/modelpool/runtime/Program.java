package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.PauseAwareClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A model's own program and all that it starts. They get the CPUs of the slots that their requests hold, are stopped
 * while every request is suspended or while they have none and exceed their {@link BackgroundCpuBudget},
 * and end together with this process, which exits if they exceed their {@link ProgramMemory}. Thread-safe.
 *
 * <p>They form a process group with this process, so a signal that drains the worker's group does not reach them. This
 * process adopts their orphans, so none leaves the tree.
 */
final class Program {
    /** The period of the monitor while the program is idle, and its longest. */
    private static final long TICK_NANOS = 100_000_000;

    /** While the program is idle, all but every such tick only read its CPU clocks. */
    private static final int IDLE_TICK_COUNT = 10;

    private static final long MIN_SAMPLE_PERIOD_NANOS = 2_000_000;

    /** Samples below the period of a tick take at most about this part of one CPU. */
    private static final int SAMPLE_COST_DIVISOR = 50;

    private static final long KILL_POLL_NANOS = 1_000_000;

    /** A program that something else has stopped for this long is hung. */
    private static final long STOPPED_TIMEOUT_NANOS = 1_500_000_000;

    private final int pid = (int) ProcessHandle.current().pid();
    private final int parentPid = Linux.getParentPid();
    private final int controlThreadId = ThreadIds.getCurrent();
    private final ProgramMemory memory;
    private final ProgramOutput output;
    private final Thread monitor;
    private final Process process;

    private final ProgramThreads threads = new ProgramThreads();
    private final ProgramMeter meter =
            new ProgramMeter(System::nanoTime, id -> ProcessTree.readFile(id, "task/" + id + "/schedstat"));

    /** The slots that a batch holds, and their CPUs; none while it is suspended. */
    private record Grant(int slotCount, BitSet cpus) {}

    /** By the id of the batch's thread. */
    private final Map<Integer, Grant> requests = new HashMap<>();

    private int heldSlotCount;
    private boolean stopped;

    /** Null while the program loads. */
    private @Nullable BackgroundCpuBudget cpuBudget;

    private volatile boolean cpuBudgetExhausted;

    private volatile boolean monitorIdle;
    private volatile BooleanSupplier memoryReclaimer = () -> false;

    /** From then on, the program's output may quote its inputs. */
    private volatile boolean serving;

    /** The processes that had not exited at the last sample. */
    private volatile List<Integer> livePids = List.of();

    /** The processes that the program has had since it became ready, which a child for one connection is not. */
    private final Set<Integer> permanentPids = ConcurrentHashMap.newKeySet();

    /** Must be called on the main thread, because the program dies with the thread that starts it. */
    Program(ProcessBuilder builder, Path homeDirectory, boolean mayOpenFilesForWriting) throws IOException {
        memory = new ProgramMemory(homeDirectory);
        Linux.adoptOrphans();
        Linux.createProcessGroup();
        // It starts first, so that it keeps the capabilities with which it finds the program's files in memory.
        CompletableFuture<Program> started = new CompletableFuture<>();
        monitor = Thread.ofPlatform()
                .name("program-monitor")
                .daemon()
                .start(() -> started.join().monitorTree());
        Capabilities.dropCapabilities(mayOpenFilesForWriting);
        SecretFiles.denyAccess();
        ProtectedFiles.denyChanges(homeDirectory.resolve(".."));
        // This process must outlive the worker in order to kill the tree.
        Linux.setParentDeathSignal(0);
        process = builder.start();
        ReplicaExit.setCleanup(this::killTree);
        output = new ProgramOutput(process.getInputStream());
        process.onExit().thenRun(() -> LockSupport.unpark(monitor));
        started.complete(this);
    }

    /** The program follows the slots of the batch of {@code control}, until {@link #endBatch}. */
    void beginBatch(RequestControl control) {
        control.setSuspensionHandler(
                suspended -> setHeldSlots(control.getThreadId(), suspended ? 0 : control.getSlotCount()));
    }

    void endBatch(RequestControl control) {
        control.setSuspensionHandler(null);
        removeBatch(control.getThreadId());
    }

    /** The batch on thread {@code threadId} has begun, or has lost or regained its slots. */
    private synchronized void setHeldSlots(int threadId, int slotCount) {
        if (requests.put(threadId, readGrant(threadId, slotCount)) != null || slotCount == 0) {
            // The worker may have moved the other batches too. A preemption must reach even the newest thread.
            requests.replaceAll((id, grant) -> readGrant(id, grant.slotCount));
            threads.listThreads(listProcesses());
        }
        applyRequests();
        if (monitorIdle) {
            monitorIdle = false;
            LockSupport.unpark(monitor);
        }
    }

    /** Raises the limit of the tree for a request that is about to begin. */
    void addInputs(long byteCount) {
        memory.addInputs(byteCount);
    }

    void removeInputs(long byteCount) {
        memory.removeInputs(byteCount);
    }

    /** {@code reclaimer} runs on the monitor when the limit is exceeded. Unless it returns true, this process exits. */
    void setMemoryReclaimer(BooleanSupplier reclaimer) {
        memoryReclaimer = reclaimer;
    }

    ProgramMeter.Shares getShares() {
        return meter.getShares();
    }

    private synchronized void removeBatch(int threadId) {
        if (cpuBudget == null) {
            cpuBudget = new BackgroundCpuBudget(System::nanoTime, BackgroundCpuBudget.readCpuNanos(listProcesses()));
        }
        requests.remove(threadId);
        applyRequests();
    }

    /** The worker binds each request thread to the CPUs of its slots, and the program follows these threads. */
    private static Grant readGrant(int threadId, int slotCount) {
        return new Grant(slotCount, slotCount > 0 ? Linux.getAffinity(threadId) : new BitSet());
    }

    private void applyRequests() {
        BitSet heldCpus = new BitSet();
        heldSlotCount = 0;
        for (Grant grant : requests.values()) {
            heldCpus.or(grant.cpus);
            heldSlotCount += grant.slotCount;
        }
        if (!heldCpus.isEmpty()) {
            threads.bindThreads(heldCpus);
        }
        meter.setHeldSlotCount(heldSlotCount);
        if (cpuBudget != null) {
            cpuBudget.setHeldSlotCount(heldSlotCount);
        }
        boolean stop = (!requests.isEmpty() || cpuBudgetExhausted) && heldCpus.isEmpty();
        if (stop != stopped) {
            stopped = stop;
            sendSignal(stop ? Linux.SIGSTOP : Linux.SIGCONT);
        }
    }

    /** The kernel gives orphans to the first thread of this process. */
    private List<Integer> listProcesses() {
        return ProcessTree.listDescendantsOfThreads(pid, controlThreadId);
    }

    private void sendSignal(int signal) {
        ProcessTree.visitAll(this::listProcesses, child -> Linux.sendSignal(child, signal));
    }

    /**
     * A process must run in order to allocate, to start another, to stop or to exit. So only a tree that has used CPU time
     * is sampled, as often as it could use up the rest of its memory.
     */
    private void monitorTree() {
        PauseAwareClock clock = new PauseAwareClock(System::nanoTime, TICK_NANOS);
        long runningNanos = clock.getNanos();
        long periodNanos = TICK_NANOS;
        List<Integer> pids = List.of();
        long sampledCpuNanos = -1;
        long treeCpuNanos = 0;
        long listedNanos = runningNanos - TICK_NANOS;
        boolean stoppedByOthers = false;
        boolean listingDue = false;
        for (int skippedCount = 0; ; ) {
            long cpuNanos = Linux.sumProcessCpuNanos(pids);
            boolean active = cpuNanos != sampledCpuNanos;
            sampledCpuNanos = cpuNanos;
            if (active || stoppedByOthers || memory.isMeasurementDue()) {
                long startCpuNanos = ThreadCounters.getCurrent().readThreadCpuNanos(0);
                pids = listProcesses();
                treeCpuNanos = BackgroundCpuBudget.readCpuNanos(pids);
                long availableBytes = sampleProcesses(pids, treeCpuNanos);
                periodNanos = selectPeriodNanos(
                        availableBytes, ThreadCounters.getCurrent().readThreadCpuNanos(0) - startCpuNanos);
                if (!stoppedByOthers) {
                    runningNanos = clock.getNanos();
                }
                stoppedByOthers = isStoppedByOthers();
                if (stoppedByOthers && clock.getNanos() - runningNanos > STOPPED_TIMEOUT_NANOS) {
                    ReplicaExit.exitProcess(ModelProtocol.STOPPED_STATUS, "");
                }
            }
            listingDue |= active;
            if (listingDue && clock.getNanos() - listedNanos >= TICK_NANOS) {
                listingDue = false;
                listedNanos = clock.getNanos();
                meter.sampleThreads(threads.listThreads(pids), treeCpuNanos);
            }
            if (active || cpuBudgetExhausted || !process.isAlive() || ++skippedCount == IDLE_TICK_COUNT) {
                skippedCount = 0;
                exitIfProgramEnds(Duration.ZERO);
                if (Linux.getParentPid() != parentPid) {
                    ReplicaExit.exitProcess(1, "");
                }
                releaseIdleCpus();
                chargeCpuTime(treeCpuNanos);
            }
            waitForNextSample(active, periodNanos);
        }
    }

    /** Returns how much more memory the processes may use. */
    private long sampleProcesses(List<Integer> pids, long treeCpuNanos) {
        List<String> statuses = new ArrayList<>();
        List<Integer> live = new ArrayList<>();
        for (int child : pids) {
            String status = ProcessTree.readFile(child, "status");
            statuses.add(status);
            if (isLive(status)) {
                live.add(child);
            } else if (child != process.pid()) {
                Linux.reapChild(child);
            }
        }
        livePids = live;
        long availableBytes = memory.measureAvailableBytes(pids, statuses, treeCpuNanos);
        if (availableBytes < 0 && !memoryReclaimer.getAsBoolean()) {
            ReplicaExit.exitProcess(
                    ModelProtocol.OUT_OF_MEMORY_STATUS, "it had " + (memory.getUsedBytes() >> 20) + " MiB resident");
        }
        return Math.max(0, availableBytes);
    }

    static boolean isLive(String status) {
        return !status.isEmpty() && !status.contains("\nState:\tZ");
    }

    private synchronized long selectPeriodNanos(long availableBytes, long sampleCpuNanos) {
        long growthNanos = availableBytes / ProcessMemory.MAX_GROWTH_BYTES_PER_NANO / Math.max(1, requests.size());
        return Math.clamp(
                Math.max(growthNanos, SAMPLE_COST_DIVISOR * sampleCpuNanos), MIN_SAMPLE_PERIOD_NANOS, TICK_NANOS);
    }

    /** A request ends an idle wait, and is then sampled after {@code periodNanos}. */
    private void waitForNextSample(boolean active, long periodNanos) {
        if (!active && periodNanos < TICK_NANOS && beginIdleWait()) {
            LockSupport.parkNanos(TICK_NANOS);
            if (monitorIdle) {
                monitorIdle = false;
                return;
            }
        }
        LockSupport.parkNanos(periodNanos);
    }

    private synchronized boolean beginIdleWait() {
        monitorIdle = heldSlotCount == 0;
        return monitorIdle;
    }

    private synchronized void chargeCpuTime(long cpuNanos) {
        boolean exhausted = cpuBudget != null && cpuBudget.chargeCpuTime(cpuNanos);
        if (exhausted != cpuBudgetExhausted) {
            cpuBudgetExhausted = exhausted;
            applyRequests();
        }
    }

    /** The program has answered that it is ready. */
    void recordReadiness() {
        permanentPids.addAll(listProcesses());
        bindNewThreads();
    }

    void bindNewThreads() {
        threads.listThreads(listProcesses());
    }

    /** Returns the anonymous memory of the processes, in which shared pages count once. It visits every page. */
    long measureProportionalBytes() {
        return listProcesses().stream()
                .mapToLong(child -> ProcessTree.parseBytes(ProcessTree.readFile(child, "smaps_rollup"), "Pss_Anon"))
                .sum();
    }

    /** The program has answered further calls, so a child for the connection of the first has had time to exit. */
    void recordMetadata() {
        livePids = listProcesses().stream()
                .filter(child -> isLive(ProcessTree.readFile(child, "status")))
                .toList();
        recordResult();
    }

    void recordResult() {
        permanentPids.retainAll(livePids);
    }

    void beginServing() {
        serving = true;
    }

    /** Compares counts, because a server may replace its processes. */
    boolean hasLostProcess() {
        return livePids.size() < permanentPids.size();
    }

    String describeOutput() {
        return serving ? "" : output.describeTail();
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
            threads.bindThreads(Linux.getAffinity(controlThreadId));
        }
    }

    /** Waits for at most {@code timeout}. This process exits with the program's status. */
    void exitIfProgramEnds(Duration timeout) {
        try {
            if (process.waitFor(timeout)) {
                if (!serving) {
                    output.waitForEnd();
                }
                ReplicaExit.exitProcess(process.exitValue(), describeOutput());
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
