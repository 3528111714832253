package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;

/** The CPU time of a process's threads, and whether any of them is running or waiting for a CPU. */
record CpuSample(long cpuNanos, boolean runnable) {
    private static final long CLOCK_TICK_NANOS = 10_000_000;
    private static final int USER_TIME_INDEX = 11;

    static CpuSample readSample(long pid) {
        long clockTicks = 0;
        boolean runnable = false;
        for (File thread : Objects.requireNonNullElse(new File("/proc/" + pid + "/task").listFiles(), new File[0])) {
            try {
                String line = Files.readString(thread.toPath().resolve("stat"), ISO_8859_1);
                String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
                runnable |= fields[0].equals("R");
                clockTicks += Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[USER_TIME_INDEX + 1]);
            } catch (IOException expected) {
                // The thread has exited.
            }
        }
        return new CpuSample(clockTicks * CLOCK_TICK_NANOS, runnable);
    }
}
