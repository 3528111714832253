package com.dinvale.modelpool.launcher;

import java.io.File;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A snapshot of this machine's processes by process group. A node's group has its process id, and holds its children. */
public final class ProcessGroups {
    private final Map<Long, Map<Long, ProcessStat>> processesByGroup = new HashMap<>();

    public ProcessGroups() {
        for (long pid : listIds("/proc")) {
            ProcessStat.read(pid)
                    .ifPresent(stat -> processesByGroup
                            .computeIfAbsent(stat.processGroup(), group -> new HashMap<>())
                            .put(pid, stat));
        }
    }

    /** Returns the group's CPU time in hundredths of a second, with that of the members that have exited. */
    public long sumCpuTicks(long group) {
        return processesByGroup.getOrDefault(group, Map.of()).values().stream()
                .mapToLong(stat -> stat.cpuTicks() + stat.childCpuTicks())
                .sum();
    }

    /** Returns the CPU time of the group's leader alone. */
    public long getOwnCpuTicks(long group) {
        ProcessStat stat = processesByGroup.getOrDefault(group, Map.of()).get(group);
        return stat == null ? 0 : stat.cpuTicks();
    }

    /** Returns the current threads of the group's processes. */
    public List<Long> listThreads(long group) {
        return processesByGroup.getOrDefault(group, Map.of()).keySet().stream()
                .flatMap(pid -> listIds("/proc/" + pid + "/task").stream())
                .toList();
    }

    private static List<Long> listIds(String directory) {
        String[] names = new File(directory).list((_, name) -> Character.isDigit(name.charAt(0)));
        return names == null ? List.of() : Stream.of(names).map(Long::valueOf).toList();
    }
}
