package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The hardware threads that this process may use, grouped by core. Threads of one core slow each other whatever their
 * priorities, so a slot should be a whole core.
 */
public record CpuTopology(List<BitSet> cores) {
    public static CpuTopology readTopology() {
        return readTopology(Path.of("/sys/devices/system/cpu"), Linux.getAffinity());
    }

    static CpuTopology readTopology(Path cpuDirectory, BitSet cpus) {
        Map<String, BitSet> coresBySiblings = new LinkedHashMap<>();
        cpus.stream()
                .forEach(cpu -> coresBySiblings
                        .computeIfAbsent(readSiblings(cpuDirectory, cpu), siblings -> new BitSet())
                        .set(cpu));
        return new CpuTopology(List.copyOf(coresBySiblings.values()));
    }

    private static String readSiblings(Path cpuDirectory, int cpu) {
        try {
            return Files.readString(cpuDirectory.resolve("cpu" + cpu + "/topology/thread_siblings_list"));
        } catch (IOException e) {
            // Some sandboxes have no topology.
            return Integer.toString(cpu);
        }
    }

    /** Returns the cores, limited by the CPU quota of the cgroup. */
    public int getDefaultSlotCount() {
        return Math.min(cores.size(), Runtime.getRuntime().availableProcessors());
    }

    /** Returns the CPUs of which slots are made: cores if there are enough, or else hardware threads, core by core. */
    List<BitSet> listUnits(int slotCount) {
        if (slotCount <= cores.size()) {
            return cores;
        }
        return cores.stream()
                .flatMapToInt(BitSet::stream)
                .mapToObj(CpuTopology::createSingleton)
                .toList();
    }

    private static BitSet createSingleton(int cpu) {
        BitSet cpus = new BitSet();
        cpus.set(cpu);
        return cpus;
    }
}
