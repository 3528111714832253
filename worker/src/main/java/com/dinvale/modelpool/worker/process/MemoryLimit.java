package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.runtime.InputAllowance;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ProcessTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The hard limit on one process's private memory ({@code RLIMIT_DATA}). It needs no privilege, and an allocation
 * beyond it fails, so the request that is too large fails and its process lives on.
 */
final class MemoryLimit {

    private static final int BULK_OOM_SCORE = 1000;

    /** The kernel adds a process's share of the memory in thousandths, which for one model is at most 750. */
    private static final int STANDARD_OOM_SCORE = 750;

    private final long pid;
    private final long memoryBytes;
    private final long baseBytes;
    private long baseResidentBytes;
    private final InputAllowance allowance;
    private long allowanceBytes;
    private long reserveBytes;

    /** Limits a process that has not loaded yet. While it loads, it may hold one more copy of the artifact. */
    MemoryLimit(long pid, long memoryBytes, long artifactBytes) {
        this.pid = pid;
        this.memoryBytes = memoryBytes;
        allowance = new InputAllowance(() -> List.of((int) pid));
        String status = ProcessTree.readFile(pid, "status");
        baseBytes = ProcessTree.parseBytes(status, "VmData");
        baseResidentBytes = ProcessTree.parseBytes(status, "VmRSS");
        Linux.setDataLimit(pid, getLimitBytes() + artifactBytes);
    }

    /** Returns whether a model can fit whose artifact is resident in full. */
    static boolean fitsArtifact(long memoryBytes, long artifactBytes) {
        return artifactBytes <= memoryBytes + ModelProtocol.RUNTIME_HEADROOM_BYTES;
    }

    static String describeExcess(String subject, long memoryBytes) {
        return subject + " needs more than the model's memory of " + ByteSizes.formatSize(memoryBytes);
    }

    String describeExcess(String subject) {
        return describeExcess(subject, memoryBytes);
    }

    /** Makes the kernel kill bulk models first if the machine runs out of memory, and critical ones last. May block. */
    static void setOomScore(long pid, Priority priority) throws IOException {
        int workerScore = Integer.parseInt(
                Files.readString(Path.of("/proc/self/oom_score_adj")).strip());
        int score = switch (priority) {
            case CRITICAL -> workerScore;
            case BULK -> BULK_OOM_SCORE;
            default -> Math.max(workerScore, STANDARD_OOM_SCORE);
        };
        Files.writeString(Path.of("/proc/" + pid + "/oom_score_adj"), Integer.toString(score));
    }

    /**
     * Removes the allowance for the load, and adds {@code jvmReserveBytes}. Returns false if the loaded model exceeds its
     * limit. The runtime has mapped {@code archiveBytes} of files for their verification.
     */
    boolean finishLoad(long jvmReserveBytes, long archiveBytes) {
        baseResidentBytes += archiveBytes;
        reserveBytes = jvmReserveBytes;
        Linux.setDataLimit(pid, getLimitBytes());
        return ProcessTree.parseBytes(ProcessTree.readFile(pid, "status"), "VmData") <= getLimitBytes() - reserveBytes;
    }

    /** Makes room for requests with {@code totalBytes} of inputs. */
    void allowInputs(long totalBytes) {
        allowance.setInputs(totalBytes);
        applyAllowance();
    }

    /** Removes the room for the inputs that had ended before the previous call. {@code totalBytes} remain. */
    void reduceAllowance(long totalBytes) {
        allowance.setInputs(totalBytes);
        allowance.reduceAllowance();
        applyAllowance();
    }

    private void applyAllowance() {
        if (allowanceBytes != allowance.getAllowedBytes()) {
            allowanceBytes = allowance.getAllowedBytes();
            Linux.setDataLimit(pid, getLimitBytes());
        }
    }

    /** Returns the most that has been resident beyond the runtime's own memory, from the process's {@code status}. */
    long parsePeakBytes(String status) {
        return ProcessTree.parseBytes(status, "VmHWM") - baseResidentBytes;
    }

    private long getLimitBytes() {
        return baseBytes + reserveBytes + memoryBytes + ModelProtocol.RUNTIME_HEADROOM_BYTES + allowanceBytes;
    }
}
