package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.ProcessTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.LongSupplier;

/** How much the worker's processes can still make resident before the machine or one of their cgroups kills one. */
public final class AvailableMemory implements LongSupplier {
    /** The names that differ between the versions of cgroups. */
    private record Controller(String directory, String limitFile, String usageFile, Set<String> reclaimableKeys) {}

    private static final Controller VERSION_1 = new Controller(
            "sys/fs/cgroup/memory",
            "memory.limit_in_bytes",
            "memory.usage_in_bytes",
            Set.of("total_active_file", "total_inactive_file"));
    private static final Controller VERSION_2 = new Controller(
            "sys/fs/cgroup",
            "memory.max",
            "memory.current",
            Set.of("active_file", "inactive_file", "slab_reclaimable"));

    private final Path root;

    /** {@code root} has the directories {@code proc} and {@code sys}, which are only read. */
    public AvailableMemory(Path root) {
        this.root = root;
    }

    @Override
    public long getAsLong() {
        String machine = "\n" + readFile(root.resolve("proc/meminfo"));
        long totalBytes = ProcessTree.parseBytes(machine, "MemTotal");
        long availableBytes = totalBytes == 0 ? Long.MAX_VALUE : ProcessTree.parseBytes(machine, "MemAvailable");
        for (String line : readFile(root.resolve("proc/self/cgroup")).lines().toList()) {
            // The fields are the hierarchy's id, its controllers, and the path.
            String[] fields = line.split(":", 3);
            if (fields[1].isEmpty() || ("," + fields[1] + ",").contains(",memory,")) {
                Controller controller = fields[1].isEmpty() ? VERSION_2 : VERSION_1;
                availableBytes = Math.min(availableBytes, measureCgroups(controller, fields[2], totalBytes));
            }
        }
        return availableBytes;
    }

    /** In a container, the mount may be the cgroup itself, so that only the last of these directories exists. */
    private long measureCgroups(Controller controller, String cgroupPath, long machineBytes) {
        Path mount = root.resolve(controller.directory);
        long availableBytes = Long.MAX_VALUE;
        for (Path cgroup = Path.of(mount + cgroupPath);
                cgroup != null && cgroup.startsWith(mount);
                cgroup = cgroup.getParent()) {
            long limitBytes = parseNumber(readFile(cgroup.resolve(controller.limitFile)), Long.MAX_VALUE);
            if (limitBytes < machineBytes) {
                long usedBytes = parseNumber(readFile(cgroup.resolve(controller.usageFile)), 0);
                long reclaimableBytes = readFile(cgroup.resolve("memory.stat"))
                        .lines()
                        .map(line -> line.split(" ", 2))
                        .filter(entry -> controller.reclaimableKeys.contains(entry[0]))
                        .mapToLong(entry -> parseNumber(entry[1], 0))
                        .sum();
                availableBytes = Math.min(availableBytes, limitBytes - usedBytes + reclaimableBytes);
            }
        }
        return availableBytes;
    }

    /** A file may be absent, and a limit may be {@code max}. */
    private static long parseNumber(String text, long defaultValue) {
        return text.isEmpty() || !Character.isDigit(text.charAt(0)) ? defaultValue : Long.parseLong(text.strip());
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            return "";
        }
    }
}
