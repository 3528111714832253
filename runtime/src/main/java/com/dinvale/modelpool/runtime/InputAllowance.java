package com.dinvale.modelpool.runtime;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The memory that processes get for copies of their inputs. Once those have ended, they keep only as much as they have grown
 * meanwhile, because an allocator may not return freed memory. Not thread-safe.
 */
public final class InputAllowance {
    private final Supplier<List<Integer>> processListing;
    private final Map<Integer, Usage> initialUsagesByPid = new HashMap<>();
    private long inputBytes;
    private long maxInputBytes;

    /** The largest {@link #inputBytes} since the previous {@link #reduceAllowance}. */
    private long recentInputBytes;

    private long allowedInputBytes;
    private long retainedBytes;

    /** The sizes that count towards the limit of one process, and towards that of the tree. */
    private record Usage(long dataBytes, long residentBytes) {
        static Usage readUsage(int pid) {
            String status = ProcessTree.readFile(pid, "status");
            return new Usage(
                    ProcessTree.parseBytes(status, "VmData"),
                    ProcessTree.parseBytes(status, "RssAnon") + ProcessTree.parseBytes(status, "RssShmem"));
        }
    }

    public InputAllowance(Supplier<List<Integer>> processListing) {
        this.processListing = processListing;
    }

    public long getAllowedBytes() {
        return Math.min(
                ModelProtocol.REQUEST_COPY_COUNT * maxInputBytes,
                ModelProtocol.REQUEST_COPY_COUNT * allowedInputBytes + retainedBytes);
    }

    void addInputs(long byteCount) {
        inputBytes += byteCount;
        recentInputBytes = Math.max(recentInputBytes, inputBytes);
        if (inputBytes - allowedInputBytes >= ModelProtocol.INPUT_STEP_BYTES) {
            if (maxInputBytes == 0) {
                processListing.get().forEach(pid -> initialUsagesByPid.put(pid, Usage.readUsage(pid)));
            }
            allowedInputBytes = inputBytes;
            maxInputBytes = Math.max(maxInputBytes, inputBytes);
        }
    }

    public void setInputs(long totalBytes) {
        addInputs(totalBytes - inputBytes);
    }

    void removeInputs(long byteCount) {
        inputBytes -= byteCount;
    }

    /** Removes the allowance for the inputs that had ended before the previous call. */
    public void reduceAllowance() {
        if (allowedInputBytes - recentInputBytes >= ModelProtocol.INPUT_STEP_BYTES) {
            allowedInputBytes = recentInputBytes;
            retainedBytes = measureGrowthBytes();
        } else if (retainedBytes > 0) {
            // The first measurement may have included a short-lived process.
            retainedBytes = Math.min(retainedBytes, measureGrowthBytes());
        }
        recentInputBytes = inputBytes;
    }

    private long measureGrowthBytes() {
        return processListing.get().stream().mapToLong(this::measureGrowthBytes).sum();
    }

    private long measureGrowthBytes(int pid) {
        Usage initial = initialUsagesByPid.getOrDefault(pid, new Usage(0, 0));
        Usage current = Usage.readUsage(pid);
        return Math.max(
                0, Math.max(current.dataBytes - initial.dataBytes, current.residentBytes - initial.residentBytes));
    }
}
