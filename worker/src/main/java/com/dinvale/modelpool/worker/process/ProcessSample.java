package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** What {@code /proc/PID/status} says about a process. {@code stopped}: by a signal or by a debugger. */
record ProcessSample(boolean stopped, long residentBytes) {
    /** Returns null if the process has exited. */
    static @Nullable ProcessSample readSample(long pid) {
        try (InputStream input = new FileInputStream("/proc/" + pid + "/status")) {
            byte[] buffer = new byte[2048];
            return parseStatus(new String(buffer, 0, Math.max(0, input.read(buffer)), ISO_8859_1));
        } catch (IOException e) {
            return null;
        }
    }

    private static @Nullable ProcessSample parseStatus(String status) {
        int start = status.indexOf("\nVmRSS:");
        int end = status.indexOf(" kB", start);
        if (start < 0 || end < 0) {
            return null;
        }
        char state = status.charAt(status.indexOf("\nState:\t") + "\nState:\t".length());
        return new ProcessSample(
                state == 'T' || state == 't',
                Long.parseLong(status.substring(start + "\nVmRSS:".length(), end)
                                .strip())
                        << 10);
    }
}
