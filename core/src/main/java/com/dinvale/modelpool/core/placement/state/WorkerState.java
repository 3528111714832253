package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.MILLISECOND;

import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.pool.WorkerLabels;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One worker's session and liveness. Unless stated otherwise, its times are those of the pause-aware clock. */
public final class WorkerState {
    private final String id;
    private final Backoffs<String> backoffsByModel = new Backoffs<>();
    /** When each gateway last reported that it has no link to the worker. */
    private final Map<String, Long> missingLinkNanosByGateway = new HashMap<>();

    /** When the unbroken series of those reports began. */
    private final Map<String, Long> missingSinceNanosByGateway = new HashMap<>();

    private List<String> cutOffGateways = List.of();
    /** The position in the cluster state's list of workers. */
    private int index;

    private WorkerSpec spec;
    private @Nullable WorkerReport lastReport;
    private ReplicaListing reportedReplicas = new ReplicaListing();

    /** The models whose replicas in the state may differ from the reported ones. */
    private Set<String> unreconciledModels = new LinkedHashSet<>();

    private long policyRevision;
    /** Sequence of the last assignment of this session; 0 once a report reflects it. */
    private long awaitedSequence;
    /** The replicas in the state derive from a report of the current session. */
    private boolean reconciled;

    private long lastMessageNanos;
    private long silentNanos;
    private long responsiveSinceNanos;
    /** When the link last opened or closed. */
    private long linkChangeNanos;
    /** When a gateway first ejected one of the replicas since the last message, if one has. */
    private @Nullable Long ejectedNanos;

    private boolean connected;
    private boolean linkMissing;
    private boolean lost;
    private boolean cordoned;
    private boolean terminating;
    private boolean impaired;

    WorkerState(String id, WorkerSpec spec) {
        this.id = id;
        this.spec = spec;
    }

    public String getId() {
        return id;
    }

    public WorkerSpec getSpec() {
        return spec;
    }

    /** Returns a key that is equal for the workers that share CPUs. */
    public String getMachineId() {
        return spec.getMachineId().isEmpty() ? id : spec.getMachineId();
    }

    /** Returns how many processes the worker's machine may start at a time. */
    public int getMachineBudget() {
        int cpuCount = spec.getMachineCpuCount() > 0 ? spec.getMachineCpuCount() : Math.max(1, spec.getSlotCount());
        return cpuCount * PlacementThresholds.LOADS.startsPerCpu();
    }

    /** Returns the replicas that the worker has reported in this session; null before its first report. */
    public @Nullable ReplicaListing findReportedReplicas() {
        return lastReport == null ? null : reportedReplicas;
    }

    void markUnreconciled(String modelName) {
        unreconciledModels.add(modelName);
    }

    Set<String> takeUnreconciledModels() {
        Set<String> taken = unreconciledModels;
        unreconciledModels = new LinkedHashSet<>();
        return taken;
    }

    /** Returns whether most of the worker's recent requests have waited for a CPU. */
    public boolean isShortOfCpu() {
        return lastReport != null && lastReport.getShortOfCpu();
    }

    /** Returns whether the next load, unless that is of a standby replica, needs no process start. */
    public boolean hasSpareProcess() {
        return lastReport != null && lastReport.getHasSpareProcess();
    }

    public long getPolicyRevision() {
        return policyRevision;
    }

    /** Below {@code LIVENESS.suspectNanos()}, the value is not kept current. */
    public long getSilentNanos() {
        return silentNanos;
    }

    public long getResponsiveSinceNanos() {
        return responsiveSinceNanos;
    }

    public boolean isLost() {
        return lost;
    }

    public boolean isCordoned() {
        return cordoned;
    }

    public boolean isTerminating() {
        return terminating;
    }

    /** Returns whether the worker fails to serve although it sends heartbeats. Its replicas move if others have capacity. */
    public boolean isImpaired() {
        return impaired;
    }

    /** Returns whether most gateways have no link to the worker. */
    public boolean isLinkMissing() {
        return linkMissing;
    }

    public boolean isReachableFrom(String gatewayId) {
        return !missingLinkNanosByGateway.containsKey(gatewayId);
    }

    /** Returns the gateways that have had no link to the worker for as long as a lost worker is silent. */
    public List<String> getCutOffGateways() {
        return cutOffGateways;
    }

    /** Returns whether no report reflects the last assignment yet. */
    public boolean isAwaitingReport() {
        return awaitedSequence != 0;
    }

    public boolean isResponsive() {
        return !lost && silentNanos < LIVENESS.suspectNanos();
    }

    public boolean isDraining() {
        return cordoned || terminating;
    }

    /** Returns whether the worker's replicas may be changed. */
    public boolean isAssignable() {
        return connected && reconciled && isResponsive();
    }

    /** Returns whether the worker may get new replicas, now or when it answers again. */
    public boolean acceptsReplicas() {
        return !lost && !isDraining() && !impaired;
    }

    /** Returns whether the worker may get new replicas now. */
    public boolean isSchedulable() {
        return isAssignable() && acceptsReplicas();
    }

    /** Returns whether the worker's operator allows the runtime of {@code version}. */
    public boolean allowsRuntime(ReplicaVersion version) {
        return switch (version.getRuntime()) {
            case "process" -> spec.getAllowsProcessRuntime();
            case "python" -> spec.getAllowsPythonRuntime();
            default -> true;
        };
    }

    /** Returns whether the worker has the labels that the {@code worker_selector} of {@code model} requires. */
    public boolean isSelectedBy(ModelState model) {
        return WorkerLabels.matchesSelector(spec, model.getWorkerSelector());
    }

    /** The keys are the names of models, and the times are on the real clock. */
    public Backoffs<String> getBackoffs() {
        return backoffsByModel;
    }

    int getIndex() {
        return index;
    }

    void setIndex(int next) {
        index = next;
    }

    void setCordoned(boolean next) {
        cordoned = next;
    }

    void setImpaired(boolean next) {
        impaired = next;
    }

    void openSession(WorkerSpec nextSpec, long nowNanos) {
        spec = nextSpec;
        connected = true;
        linkChangeNanos = nowNanos;
        reconciled = false;
        lastReport = null;
        reportedReplicas = new ReplicaListing();
        awaitedSequence = 0;
        recordMessage(policyRevision, nowNanos);
        markResponsive(nowNanos);
    }

    void closeSession(long nowNanos) {
        connected = false;
        linkChangeNanos = nowNanos;
    }

    void recordMessage(long revision, long nowNanos) {
        policyRevision = revision;
        lastMessageNanos = nowNanos;
        ejectedNanos = null;
    }

    void recordAssignment(long sequence) {
        awaitedSequence = sequence;
    }

    void recordReport(WorkerReport report, long term) {
        lastReport =
                report.toBuilder().clearReplicas().clearFailures().clearDelta().build();
        unreconciledModels.addAll(reportedReplicas.applyReport(report));
        terminating = report.getTerminating();
        if (report.getAssignmentTerm() == term && report.getAssignmentSequence() >= awaitedSequence) {
            awaitedSequence = 0;
        }
    }

    /** Returns whether this is the first time since the session began or the worker was lost. */
    boolean markReconciled() {
        boolean first = !reconciled;
        reconciled = true;
        return first;
    }

    void markResponsive(long nowNanos) {
        lost = false;
        silentNanos = 0;
        responsiveSinceNanos = nowNanos;
    }

    void markLost() {
        lost = true;
        reconciled = false;
    }

    void recordEjection(long nowNanos) {
        ejectedNanos = Objects.requireNonNullElse(ejectedNanos, nowNanos);
    }

    void recordMissingLink(String gatewayId, long nowNanos) {
        missingLinkNanosByGateway.put(gatewayId, nowNanos);
        missingSinceNanosByGateway.putIfAbsent(gatewayId, nowNanos);
    }

    /**
     * The limits on silence allow for a worker that stopped a whole heartbeat period after its last message. An ejection
     * shows that it stopped earlier, so the rest of that period counts as elapsed.
     */
    void updateSilence(int gatewayCount, long nowNanos) {
        silentNanos = nowNanos - lastMessageNanos;
        if (ejectedNanos != null && silentNanos >= LIVENESS.suspectNanos()) {
            silentNanos = Math.max(silentNanos, nowNanos - ejectedNanos + LIVENESS.heartbeatNanos());
        }
        if (!missingLinkNanosByGateway.isEmpty()) {
            missingLinkNanosByGateway.values().removeIf(nanos -> nowNanos - nanos >= LIVENESS.suspectNanos());
            missingSinceNanosByGateway.keySet().retainAll(missingLinkNanosByGateway.keySet());
            cutOffGateways = missingSinceNanosByGateway.entrySet().stream()
                    .filter(entry -> nowNanos - entry.getValue() >= LIVENESS.lostNanos())
                    .map(Map.Entry::getKey)
                    .toList();
        }
        linkMissing = missingLinkNanosByGateway.size() > gatewayCount / 2;
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - lastMessageNanos >= LIVENESS.suspectNanos();
    }

    /** Returns whether only a silence, a closed link or a gateway's report can change the worker's liveness. */
    boolean isHealthy() {
        return connected && isResponsive() && missingLinkNanosByGateway.isEmpty();
    }

    boolean hasRecentMessage() {
        return connected && silentNanos < LIVENESS.lostNanos();
    }

    /** Returns why the worker counts as lost, or null. {@code gatewaysImpaired} means that missing links are ignored. */
    @Nullable
    String findLossCause(boolean gatewaysImpaired, long nowNanos) {
        if (!connected && nowNanos - linkChangeNanos >= LIVENESS.reconnectNanos()) {
            return "its link closed";
        }
        if (isOverdue(nowNanos) && silentNanos >= LIVENESS.lostNanos()) {
            return "no message for " + silentNanos / MILLISECOND + " ms";
        }
        return linkMissing && !gatewaysImpaired && nowNanos - linkChangeNanos >= LIVENESS.discoveryNanos()
                ? "most gateways have no link to " + spec.getLinkAddress()
                : null;
    }
}
