package com.dinvale.modelpool.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads the kernel's {@code schedstat} file of a thread, such as that of an event loop. */
public final class SchedulerStatistics {
    public static final File CURRENT_THREAD = new File("/proc/thread-self/schedstat");

    private SchedulerStatistics() {}

    /** Returns the thread's time on a CPU and in a run queue, or 0 on a kernel without scheduler statistics. */
    public static long readBusyNanos(File schedstatFile) {
        try (InputStream input = new FileInputStream(schedstatFile)) {
            String[] fields = new String(input.readNBytes(64), US_ASCII).split(" ", 3);
            return Long.parseLong(fields[0]) + Long.parseLong(fields[1]);
        } catch (IOException e) {
            return 0;
        }
    }
}
