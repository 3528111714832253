package com.dinvale.modelpool.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Fields of {@code /proc/PID/stat}.
 *
 * @param cpuTicks user and system time, in hundredths of a second
 * @param childCpuTicks the same for the children that have exited and been waited for
 * @param startTicks when the process started, which tells it from a later one with the same id
 */
public record ProcessStat(
        char state, long processGroup, long cpuTicks, long childCpuTicks, int threadCount, long startTicks) {
    /** Returns nothing if the process does not exist. */
    public static Optional<ProcessStat> read(long pid) {
        try {
            String line = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), StandardCharsets.ISO_8859_1);
            String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
            return Optional.of(new ProcessStat(
                    fields[0].charAt(0),
                    Long.parseLong(fields[2]),
                    Long.parseLong(fields[11]) + Long.parseLong(fields[12]),
                    Long.parseLong(fields[13]) + Long.parseLong(fields[14]),
                    Integer.parseInt(fields[17]),
                    Long.parseLong(fields[19])));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Whether any thread of the process is left, so that it may still hold its ports. */
    public boolean isAlive() {
        return state != 'Z' || threadCount > 1;
    }

    public static boolean isAlive(long pid) {
        return read(pid).map(stat -> stat.isAlive()).orElse(false);
    }
}
