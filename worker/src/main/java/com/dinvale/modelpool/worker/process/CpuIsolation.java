package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.runtime.ThreadIds;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps other work off the CPU time of critical models.
 *
 * <ul>
 *   <li>Affinity, if the worker has exactly one core or hardware thread per slot: each slot is one of them. A load runs on the replica's
 *       exclusive slots if it has any. Other loads, and every process's compiler and collector, run on the shared slots.
 *   <li>Priority, always: the processes of non-critical models and the worker's loader threads rank equally, below the
 *       critical models and the worker's event loop. A load therefore takes its time from the shared slots, and a busy
 *       slot cannot starve it. On CPUs that other workers may share, loads rank lower still. See {@link CpuRank}.
 *   <li>Session weight, if the worker has one CPU per slot, leads its session and may raise priorities: while it has
 *       an exclusive slot, its session ranks above other sessions and kernel threads.
 * </ul>
 */
public final class CpuIsolation {
    private static final String COMPILER_THREAD_NAME = " Compiler";
    private static final Logger LOG = LoggerFactory.getLogger(CpuIsolation.class);

    /** How non-critical work is ranked. journal/cpu-isolation.md has the measurements. */
    public enum Mode {
        /** {@code IDLE} for a worker that has one CPU per slot and leads its session, otherwise {@code NICE}. */
        AUTO,
        /** Neither affinity nor priorities; for comparisons only, because a load then stretches critical requests. */
        NONE,
        NICE,
        /**
         * {@code SCHED_IDLE}: the kernel wakes other threads on these CPUs rather than on an exclusive slot's. Any other
         * busy process in the worker's scheduling group starves the non-critical models.
         */
        IDLE
    }

    private final Mode mode;
    private final CpuRank.Scale scale;
    private final SchedulingSession session = new SchedulingSession(Path.of("/proc/self"));

    /** The cores or hardware threads of the worker. Slot {@code i} has the one at {@code i + rotation}. */
    private final List<BitSet> units;

    private final int rotation;
    private final boolean bindsSlots;
    private final boolean promotesThreads;

    private final Set<Integer> loaderThreadIds = ConcurrentHashMap.newKeySet();
    private volatile BitSet loaderSlots = new BitSet();

    /** {@code rotation} varies the CPU of slot 0, so that workers that do share their CPUs spread their reserves. */
    public CpuIsolation(Mode mode, int slotCount, int rotation) {
        units = CpuTopology.readTopology().listUnits(slotCount);
        this.rotation = rotation;
        bindsSlots = mode != Mode.NONE && units.size() == slotCount && slotCount > 1;
        this.mode = mode != Mode.AUTO ? mode : bindsSlots() && session.isOwned() ? Mode.IDLE : Mode.NICE;
        if (this.mode == Mode.IDLE) {
            scale = CpuRank.Scale.IDLE;
        } else {
            scale = !bindsSlots() && Linux.canRaisePriority() ? CpuRank.Scale.GRADED : CpuRank.Scale.NICE;
        }
        // The probe needs a thread of its own, which may keep the low priority.
        promotesThreads = mode == Mode.NONE
                || CompletableFuture.supplyAsync(
                                () -> ThreadScheduling.setScheduling(0, false, 1, 0)
                                        && ThreadScheduling.setScheduling(0, false, 0, 0),
                                Thread.ofPlatform()::start)
                        .join();
    }

    /** Returns whether a thread of a non-critical model can get the rank of a critical one. */
    public boolean canPromoteThreads() {
        return promotesThreads;
    }

    boolean bindsSlots() {
        return bindsSlots;
    }

    /** Makes the calling thread a loader, which fetches or hashes artifacts. */
    public void registerLoaderThread() {
        registerLoaderThread(CpuRank.LOADER);
    }

    /** Makes the calling thread the one for TLS handshakes, which probes and the leader's link need while slots are busy. */
    public void registerHandshakeThread() {
        registerLoaderThread(CpuRank.NORMAL);
    }

    /** Makes the calling thread the loader of one replica. A critical one outranks other loads and the shared slots. */
    public void registerVerifierThread(Priority priority) {
        registerLoaderThread(priority == Priority.CRITICAL ? CpuRank.NORMAL : CpuRank.LOADER);
    }

    private void registerLoaderThread(CpuRank rank) {
        try {
            addLoaderThread(ThreadIds.getCurrent(), rank);
        } catch (IOException e) {
            LOG.warn("cannot set the priority of a loader thread: {}", e.toString());
        }
    }

    /** Makes the calling thread the event loop. */
    public void registerLoopThread() {
        setRank(0, CpuRank.CRITICAL);
    }

    /**
     * Ranks the threads that exist, which may have started at a low priority. The JIT compilers get the loaders' CPUs,
     * because one compilation can take 100 ms. The collector ranks with the event loop, which waits for it.
     */
    public void registerJvmThreads() {
        visitThreads(ProcessHandle.current().pid(), threadId -> {
            String name = readThreadName(threadId);
            if (name.contains(COMPILER_THREAD_NAME)) {
                addLoaderThread(threadId, CpuRank.COMPILER);
            } else {
                setRank(threadId, name.equals("VM Thread") ? CpuRank.CRITICAL : CpuRank.NORMAL);
            }
        });
    }

    /** Returns an empty name if the thread has exited. */
    private static String readThreadName(int threadId) {
        try {
            return Files.readString(Path.of("/proc/" + threadId + "/comm")).strip();
        } catch (IOException e) {
            return "";
        }
    }

    private void addLoaderThread(int threadId, CpuRank rank) {
        removeExitedLoaders();
        loaderThreadIds.add(threadId);
        setRank(threadId, rank);
        bindThread(threadId, loaderSlots);
    }

    void updateSessionWeight(boolean hasExclusiveSlots) {
        session.setRaised(hasExclusiveSlots);
    }

    void setLoaderSlots(BitSet slots) {
        loaderSlots = slots;
        removeExitedLoaders();
        loaderThreadIds.forEach(threadId -> bindThread(threadId, slots));
    }

    /** The id of a thread that has exited may belong to another process by now. */
    private void removeExitedLoaders() {
        loaderThreadIds.removeIf(threadId -> !new File("/proc/self/task/" + threadId).exists());
    }

    /** Returns false if the process keeps a lower priority than it should have. */
    boolean setProcessRank(long pid, CpuRank rank) {
        boolean applied = setRank((int) pid, rank);
        visitThreads(pid, threadId -> {
            if (rank != CpuRank.CRITICAL || !readThreadName(threadId).contains(COMPILER_THREAD_NAME)) {
                setRank(threadId, rank);
            }
        });
        return applied;
    }

    void bindProcess(long pid, BitSet slots, Set<Integer> excludedThreadIds) {
        visitThreads(pid, threadId -> {
            if (!excludedThreadIds.contains(threadId)) {
                bindThread(threadId, slots);
            }
        });
    }

    boolean setRank(int threadId, CpuRank rank) {
        return (mode == Mode.NONE ? CpuRank.NORMAL : rank).applyTo(threadId, scale);
    }

    private void bindThread(int threadId, BitSet slots) {
        if (bindsSlots) {
            Linux.setAffinity(threadId, selectCpus(slots));
        }
    }

    /** Called on the event loop. The thread stays within that loop's CPUs, which an operator may have changed since the start. */
    void setAffinity(int threadId, BitSet slots) {
        BitSet allowedCpus = Linux.getAffinity();
        BitSet cpus = selectCpus(slots);
        cpus.and(allowedCpus);
        Linux.setAffinity(threadId, cpus.isEmpty() ? allowedCpus : cpus);
    }

    /** Without any slot, which also happens when all are exclusive, a thread may use every CPU. */
    private BitSet selectCpus(BitSet slots) {
        BitSet cpus = new BitSet();
        if (slots.isEmpty()) {
            units.forEach(cpus::or);
        }
        slots.stream().forEach(slot -> cpus.or(units.get(Math.floorMod((long) slot + rotation, units.size()))));
        return cpus;
    }

    private static void visitThreads(long pid, IntConsumer visitor) {
        ProcessTree.visitAll(() -> ProcessTree.listThreads(pid), visitor);
    }
}
