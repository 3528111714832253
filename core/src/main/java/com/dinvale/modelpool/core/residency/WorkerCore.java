package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaDelta;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import com.dinvale.modelpool.core.slots.Payloads;
import com.dinvale.modelpool.core.slots.SlotScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** A whole worker without I/O: its policy, replicas, slots and dispatch endpoint. */
public final class WorkerCore<P> {
    private static final int MAX_UNREPORTED_FAILURES = 256;
    private static final long MEASUREMENT_PERIOD_NANOS = 1_000_000_000;

    /** The worker's link to the leader. */
    public interface LeaderOutput {
        /** Returns false if there is no leader. The link adds the policy revision. */
        boolean sendReport(WorkerReport report);

        /** A newer policy has been applied, so the leader should learn its revision. */
        default void onPolicyApplied() {}

        /** Receives each failure once, whether or not it can be reported. */
        default void onFailure(ReplicaFailure failure) {}
    }

    private final String workerId;
    private final WorkerSpec spec;
    private final LeaderOutput leader;
    private final ReplicaHost<P> host;
    private final SlotScheduler<P> slots;
    private final DispatchEndpoint<P> endpoint;
    private final Residency<P> residency;
    private final Prefetches prefetches;
    private final Queue<ReplicaFailure> unreportedFailures = new ArrayDeque<>();
    private final List<ModelRouting> unpublishedRoutings = new ArrayList<>();
    private final ReplicaListing reportedReplicas = new ReplicaListing();
    private PolicySnapshot policy = PolicySnapshot.NONE;

    /** The last report, without its lists. */
    private WorkerReport lastHeader = WorkerReport.getDefaultInstance();

    private boolean leaderReadsDeltas;
    private boolean shortOfCpu;
    private boolean needsFullExcerpt;
    private long assignmentRevision;
    private long assignmentTerm;
    private long assignmentSequence;

    public WorkerCore(
            String workerId,
            WorkerSpec spec,
            Scheduler scheduler,
            ReplicaHost<P> host,
            Payloads<P> payloads,
            LeaderOutput leader) {
        this.workerId = workerId;
        this.spec = spec;
        this.leader = leader;
        this.host = host;
        host.setSpareListener(this::publishChanges);
        prefetches = new Prefetches(host);
        slots = new SlotScheduler<>(scheduler, spec.getSlotCount());
        endpoint = new DispatchEndpoint<>(scheduler, slots, payloads, this::getPolicy, this::applyPolicyExcerpt);
        residency = new Residency<>(spec, scheduler, slots, host, new Residency.Listener() {
            @Override
            public void onFailure(ReplicaFailure failure) {
                if (unreportedFailures.size() == MAX_UNREPORTED_FAILURES) {
                    unreportedFailures.remove();
                }
                unreportedFailures.add(failure);
                leader.onFailure(failure);
            }

            @Override
            public void onCrash(ReplicaCrash.Builder crash) {
                endpoint.publishCrash(crash);
            }

            @Override
            public void onChanged() {
                publishChanges();
            }
        });
        publishTable(ReplicaDelta.getDefaultInstance());
        scheduler.scheduleRepeating(MEASUREMENT_PERIOD_NANOS, () -> {
            boolean wasShortOfCpu = shortOfCpu;
            shortOfCpu = endpoint.getCpuPressure().takeShortage();
            if (residency.refreshServiceTimes() || shortOfCpu != wasShortOfCpu) {
                publishChanges();
            }
        });
    }

    public PolicySnapshot getPolicy() {
        return policy;
    }

    public DispatchEndpoint<P> getEndpoint() {
        return endpoint;
    }

    public SlotScheduler<P> getSlots() {
        return slots;
    }

    public List<ReplicaStatus> listReplicas() {
        return residency.listReplicas(true);
    }

    /** Returns the memory of the model processes that have been started and have not exited. */
    public long getReservedBytes() {
        return residency.getReservedBytes();
    }

    /** Returns whether there is no replica and no model process. */
    public boolean isEmpty() {
        return residency.isEmpty();
    }

    /** Drops the digests that {@code excerpt} revokes. Ignores one that is older, or that omits the model of a replica. */
    public void applyPolicyExcerpt(PolicyExcerpt excerpt) {
        PolicySnapshot previous = policy;
        policy = policy.applyExcerpt(excerpt, residency.getModels());
        boolean neededFullExcerpt = needsFullExcerpt;
        needsFullExcerpt = excerpt.getBaseRevision() != 0 && excerpt.getPolicy().getRevision() > policy.getRevision();
        if (policy.getRevision() != previous.getRevision()) {
            policy.compareModels(previous).listNames().forEach(model -> residency.applyPolicyTo(model, policy));
            prefetches.applyPolicy(policy, excerpt.getAbsentModelsList());
            publishChanges();
            leader.onPolicyApplied();
        } else if (needsFullExcerpt != neededFullExcerpt) {
            publishChanges();
        }
    }

    public void applyAssignment(Assignment assignment) {
        if (assignment.getPolicyRevision() > assignmentRevision
                || assignment.getTerm() > assignmentTerm
                || (assignment.getTerm() == assignmentTerm && assignment.getSequence() > assignmentSequence)) {
            if (assignment.hasPolicyExcerpt()) {
                applyPolicyExcerpt(assignment.getPolicyExcerpt());
            }
            assignmentRevision = Math.max(assignmentRevision, assignment.getPolicyRevision());
            assignmentTerm = assignment.getTerm();
            assignmentSequence = assignment.getSequence();
            leaderReadsDeltas = assignment.getReadsDeltas();
            residency.applyAssignment(assignment, policy);
            assignment.getPrefetchesList().forEach(artifact -> prefetches.startPrefetch(artifact, policy));
            unpublishedRoutings.addAll(assignment.getRoutingsList());
            publishChanges();
        }
    }

    /** Sends the whole state to a leader whose session has just begun. */
    public void onLeaderWelcome() {
        endpoint.setHasLeader(true);
        leaderReadsDeltas = false;
        sendReport(createHeader(), Set.of());
    }

    public void onLeaderLost() {
        endpoint.setHasLeader(false);
        leaderReadsDeltas = false;
    }

    /** Asks the leader to move the replicas elsewhere, and rejects further loads. */
    public void startTermination() {
        residency.startTermination();
        publishChanges();
    }

    /** Drains every replica without waiting for a replacement. */
    public void drainReplicas() {
        residency.drainAll();
        publishChanges();
    }

    private void publishChanges() {
        ReplicaDelta delta = ReplicaDelta.newBuilder()
                .addAllModels(residency.takeChangedModels())
                .build();
        publishTable(delta);
        Set<String> changedModels =
                reportedReplicas.applyUpdate(listReplicas(delta, true), delta).keySet();
        WorkerReport header = createHeader();
        if (!unreportedFailures.isEmpty() || !changedModels.isEmpty() || !header.equals(lastHeader)) {
            sendReport(header, changedModels);
        }
        slots.applyChanges();
        residency.startProcesses();
    }

    private List<ReplicaStatus> listReplicas(ReplicaDelta delta, boolean forLeader) {
        return delta.getModelsList().stream()
                .flatMap(model -> residency.listReplicasOf(model, forLeader).stream())
                .toList();
    }

    private void publishTable(ReplicaDelta delta) {
        List<ModelRouting> routings = List.copyOf(unpublishedRoutings);
        unpublishedRoutings.clear();
        endpoint.publishTable(ReplicaTable.newBuilder()
                .setReadsParameters(true)
                .setWorkerId(workerId)
                .setClusterId(policy.getSettings().getClusterId())
                .setPolicyRevision(policy.getRevision())
                .setZone(spec.getZone())
                .setMachineId(spec.getMachineId())
                .setSlotCount(spec.getSlotCount())
                .setOffersDeltas(true)
                .setDelta(delta)
                .addAllReplicas(listReplicas(delta, false))
                .addAllRoutings(routings)
                .build());
    }

    private WorkerReport createHeader() {
        return WorkerReport.newBuilder()
                .setAssignmentTerm(assignmentTerm)
                .setAssignmentSequence(assignmentSequence)
                .setShortOfCpu(shortOfCpu)
                .setNeedsFullExcerpt(needsFullExcerpt)
                .setHasSpareProcess(host.hasSpareProcess())
                .setTerminating(residency.isTerminating())
                .build();
    }

    private void sendReport(WorkerReport header, Set<String> changedModels) {
        lastHeader = header;
        WorkerReport.Builder report = header.toBuilder().addAllFailures(unreportedFailures);
        if (leaderReadsDeltas) {
            report.setDelta(ReplicaDelta.newBuilder().addAllModels(changedModels))
                    .addAllReplicas(reportedReplicas.listReplicas(changedModels));
        } else {
            report.addAllReplicas(reportedReplicas.listAllReplicas());
        }
        if (leader.sendReport(report.build())) {
            unreportedFailures.clear();
        }
    }
}
