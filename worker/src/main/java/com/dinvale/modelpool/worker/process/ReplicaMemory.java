package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ProcessTree;

/** The worker's account of one replica's memory. The model process itself enforces the limits. */
final class ReplicaMemory implements LoadReservations.Load {
    /** What a model process keeps resident before its load. */
    static final long PROCESS_BYTES = 32 << 20;

    /** The most that Deflate expands its input. The rounding of files to pages gives less. */
    private static final long MAX_COMPRESSION_RATIO = 1032;

    private final long memoryBytes;
    private final boolean synthetic;

    /** The copy of the artifact from which the process loads. A synthetic model keeps it, as a part of its memory. */
    private final long imageBytes;

    private final long servingBytes;
    private final long loadPeakBytes;
    private final long maxLockableBytes;

    /** The most that the replica may have resident in its current state; 0 until its load is granted. */
    private long reservedBytes;

    private boolean loading;
    private boolean loadLimited;
    private long residentBytes;
    private long baseResidentBytes;

    ReplicaMemory(ModelPolicy model, long artifactBytes) {
        memoryBytes = ProcessSharing.getMemoryLimitBytes(model);
        synthetic = model.getRuntime().equals("synthetic");
        imageBytes = synthetic ? 0 : artifactBytes;
        servingBytes = PROCESS_BYTES + memoryBytes + (synthetic ? 0 : ModelProtocol.RUNTIME_HEADROOM_BYTES);
        // ONNX Runtime also holds the parsed file until it has created the session.
        loadPeakBytes = servingBytes + imageBytes + (model.getRuntime().equals("onnx") ? artifactBytes : 0);
        // An artifact's size of 0 means that it is unknown.
        maxLockableBytes = synthetic
                ? 0
                : artifactBytes == 0 ? memoryBytes : Math.min(memoryBytes, artifactBytes * MAX_COMPRESSION_RATIO);
    }

    /** Returns whether a model can fit whose artifact is resident in full. */
    boolean fitsArtifact(long artifactBytes) {
        return artifactBytes <= memoryBytes + ModelProtocol.RUNTIME_HEADROOM_BYTES;
    }

    String describeExcess(String subject) {
        return describeExcess(subject, memoryBytes);
    }

    static String describeExcess(String subject, long memoryBytes) {
        return subject + " needs more than the model's memory of " + ByteSizes.formatSize(memoryBytes);
    }

    String describeLoadLimit() {
        return describeLoadLimit(reservedBytes, loadPeakBytes);
    }

    static String describeLoadLimit(long reservedBytes, long loadPeakBytes) {
        return "the load needs more than the " + Math.max(0, reservedBytes >> 20)
                + " MiB that the worker's cgroup or machine has left, and may need " + (loadPeakBytes >> 20)
                + " MiB; raise that limit, or lower --memory";
    }

    @Override
    public long getUnusedBytes() {
        return Math.max(0, reservedBytes - residentBytes);
    }

    @Override
    public boolean isLoading() {
        return loading;
    }

    @Override
    public long getLoadPeakBytes() {
        return loadPeakBytes;
    }

    /**
     * {@code --memory} has promised {@link #servingBytes}, even if it exceeds what the worker has. What is left beyond the
     * peak, up to {@code memory}, may hold the locked files that an archive of this size can have.
     */
    @Override
    public void grantLoad(long unreservedBytes, long freeBytes) {
        // A spare process has a part of its memory already.
        long offeredBytes =
                Math.max(unreservedBytes + residentBytes, Math.min(servingBytes, freeBytes + residentBytes));
        reservedBytes = Math.min(offeredBytes, loadPeakBytes + maxLockableBytes);
        loadLimited = reservedBytes < loadPeakBytes;
        loading = true;
    }

    /** Returns whether the worker's memory, and not the model's, limits the load. */
    boolean isLoadLimited() {
        return loading && loadLimited;
    }

    boolean canStartLoad() {
        return !loadLimited || (!synthetic && getLoadLimitBytes() > 0);
    }

    /** Returns what the load may keep resident, without its artifact's image and its locked files. */
    long getLoadLimitBytes() {
        return loadLimited ? reservedBytes - PROCESS_BYTES - imageBytes : Long.MAX_VALUE;
    }

    long getLockableBytes() {
        return Math.max(0, reservedBytes - loadPeakBytes);
    }

    /** {@code status} is that of the process before its load. */
    void beginLoad(String status) {
        baseResidentBytes = ProcessTree.parseBytes(status, "VmRSS");
    }

    /** The runtime has mapped {@code archiveBytes} of files for their verification. */
    void finishLoad(long archiveBytes) {
        baseResidentBytes += archiveBytes;
        reservedBytes = servingBytes + Math.min(archiveBytes, getLockableBytes());
        loading = false;
    }

    /** {@code programBytes} is the anonymous memory of the process's descendants. */
    void recordUsage(String status, long programBytes) {
        residentBytes = programBytes + ProcessTree.parseBytes(status, synthetic ? "VmRSS" : "RssAnon");
    }

    /** Returns the most that has been resident beyond the runtime's own memory, from the process's {@code status}. */
    long parsePeakBytes(String status) {
        return ProcessTree.parseBytes(status, "VmHWM") - baseResidentBytes;
    }
}
