package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProcessTree;
import java.util.List;
import java.util.stream.LongStream;

/** The current and the peak memory of a program's processes, in which the pages that they share count once. One thread samples, and any may read. */
final class ProgramPeak {
    /** Reading {@code smaps_rollup} visits every page, so a pause of this many times its duration follows. */
    private static final int PAUSE_FACTOR = 20;

    private long nextRollupNanos = System.nanoTime();
    private long sampledCpuNanos;
    private volatile long peakBytes;
    private volatile long anonymousBytes;

    long getPeakBytes() {
        return peakBytes;
    }

    long getAnonymousBytes() {
        return anonymousBytes;
    }

    /** May block. Processes that have not run since the previous sample have not grown. */
    void sampleProcesses(List<Integer> pids) {
        long startNanos = System.nanoTime();
        long cpuNanos = Linux.sumProcessCpuNanos(pids);
        if (cpuNanos == sampledCpuNanos) {
            return;
        }
        if (pids.size() <= 1) {
            sampledCpuNanos = cpuNanos;
            List<String> statuses = readFiles(pids, "status");
            peakBytes = Math.max(peakBytes, parseSizes(statuses, "VmHWM").sum());
            anonymousBytes = parseSizes(statuses, "RssAnon").sum();
        } else if (startNanos - nextRollupNanos >= 0) {
            sampledCpuNanos = cpuNanos;
            List<String> statuses = readFiles(pids, "status");
            List<String> rollups = readFiles(pids, "smaps_rollup");
            long freedBytes = parseSizes(statuses, "VmHWM").sum()
                    - parseSizes(statuses, "VmRSS").sum();
            // Processes outside the program also lower Pss_File.
            long fileBytes = Math.max(
                    parseSizes(rollups, "Pss_File").sum(),
                    parseSizes(statuses, "RssFile").max().orElse(0));
            anonymousBytes = parseSizes(rollups, "Pss_Anon").sum();
            peakBytes = Math.max(
                    peakBytes,
                    freedBytes
                            + fileBytes
                            + anonymousBytes
                            + parseSizes(rollups, "Pss_Shmem").sum());
            nextRollupNanos = startNanos + PAUSE_FACTOR * (System.nanoTime() - startNanos);
        }
    }

    private static List<String> readFiles(List<Integer> pids, String name) {
        return pids.stream().map(pid -> ProcessTree.readFile(pid, name)).toList();
    }

    private static LongStream parseSizes(List<String> texts, String fieldName) {
        return texts.stream().mapToLong(text -> ProcessTree.parseBytes(text, fieldName));
    }
}
