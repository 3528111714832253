package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.ProcessTree;
import java.util.List;
import java.util.stream.LongStream;

/** The peak memory of a program's processes, in which the pages that they share count once. Not thread-safe. */
final class ProgramPeak {
    /** Reading {@code smaps_rollup} visits every page, so a pause of this many times its duration follows. */
    private static final int PAUSE_FACTOR = 20;

    private long nextRollupNanos = System.nanoTime();
    private long peakBytes;

    /** May block. */
    long samplePeakBytes(List<Integer> pids) {
        long startNanos = System.nanoTime();
        if (pids.size() <= 1) {
            peakBytes = Math.max(
                    peakBytes, parseSizes(readFiles(pids, "status"), "VmHWM").sum());
        } else if (startNanos - nextRollupNanos >= 0) {
            List<String> statuses = readFiles(pids, "status");
            List<String> rollups = readFiles(pids, "smaps_rollup");
            long freedBytes = parseSizes(statuses, "VmHWM").sum()
                    - parseSizes(statuses, "VmRSS").sum();
            // Processes outside the program also lower Pss_File.
            long fileBytes = Math.max(
                    parseSizes(rollups, "Pss_File").sum(),
                    parseSizes(statuses, "RssFile").max().orElse(0));
            peakBytes = Math.max(
                    peakBytes,
                    freedBytes
                            + fileBytes
                            + parseSizes(rollups, "Pss_Anon").sum()
                            + parseSizes(rollups, "Pss_Shmem").sum());
            nextRollupNanos = startNanos + PAUSE_FACTOR * (System.nanoTime() - startNanos);
        }
        return peakBytes;
    }

    private static List<String> readFiles(List<Integer> pids, String name) {
        return pids.stream().map(pid -> ProcessTree.readFile(pid, name)).toList();
    }

    private static LongStream parseSizes(List<String> texts, String fieldName) {
        return texts.stream().mapToLong(text -> ProcessTree.parseBytes(text, fieldName));
    }
}
