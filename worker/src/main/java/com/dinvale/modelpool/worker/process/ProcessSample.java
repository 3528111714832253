package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * What {@code /proc/PID/status} says about a process. Reading that file takes none of the process's sleeping locks.
 *
 * @param stopped by a signal or by a debugger
 * @param dataBytes the private writable mappings, which {@code RLIMIT_DATA} limits
 */
record ProcessSample(boolean stopped, long dataBytes) {
    private static final String STATE_FIELD = "\nState:\t";
    private static final String DATA_FIELD = "\nVmData:";

    /** Throws if the process has exited. */
    static ProcessSample readSample(long pid) throws IOException {
        String status;
        try (InputStream input = new FileInputStream("/proc/" + pid + "/status")) {
            byte[] buffer = new byte[4096];
            status = new String(buffer, 0, Math.max(0, input.read(buffer)), ISO_8859_1);
        }
        int start = status.indexOf(DATA_FIELD);
        if (start < 0) {
            throw new IOException("process " + pid + " has exited");
        }
        char state = status.charAt(status.indexOf(STATE_FIELD) + STATE_FIELD.length());
        String kibibytes = status.substring(start + DATA_FIELD.length(), status.indexOf(" kB", start));
        return new ProcessSample(state == 'T' || state == 't', Long.parseLong(kibibytes.strip()) << 10);
    }
}
