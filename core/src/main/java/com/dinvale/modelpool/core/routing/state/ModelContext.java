package com.dinvale.modelpool.core.routing.state;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import com.dinvale.modelpool.core.slots.CpuPressure;
import java.util.function.IntSupplier;

/** One model's policy and measurements at one gateway, and the timeouts that follow from them. */
public final class ModelContext {
    public final RoutingContext gateway;
    public final String name;

    /** The time for which an attempt's batch holds its slots. */
    public final DurationEstimator serviceTime = new DurationEstimator();

    /** An attempt's part of the service time without the wait for a CPU, which is what the model demands of the pool. */
    public final DurationEstimator cost = new DurationEstimator();

    /** The nanoseconds for which an attempt waits for a CPU. */
    public final RecentMedian cpuWait = new RecentMedian();

    /** The time for which a started attempt is preempted. */
    public final DurationEstimator preemptedTime = new DurationEstimator();

    /** The time for which an attempt is queued or preempted on its worker. */
    public final DurationEstimator queueTime = new DurationEstimator();

    /** From a dispatch to its result. */
    public final DurationEstimator responseTime = new DurationEstimator();

    private final IntSupplier waitingCount;
    private ModelPolicy policy;
    private VersionRoles roles;
    private int inFlightCount;
    private double meanBatchSize = 1;
    private long starvedUntilNanos;

    public ModelContext(RoutingContext gateway, ModelPolicy policy, IntSupplier waitingCount) {
        this.gateway = gateway;
        this.policy = policy;
        roles = new VersionRoles(policy, createRouting());
        this.waitingCount = waitingCount;
        name = policy.getName();
        starvedUntilNanos = gateway.scheduler.getNanos();
    }

    public ModelPolicy getPolicy() {
        return policy;
    }

    public void setPolicy(ModelPolicy next) {
        ModelPolicy previous = policy;
        policy = next;
        if (next.equals(previous)) {
            return;
        }
        ModelRouting known = roles.routing();
        boolean fromLeader = known.getSequence() > 0;
        roles = new VersionRoles(next, fromLeader && RolloutRecords.hasVersionChoice(next) ? known : createRouting());
        if (next.hasRollout() && !next.getRollout().equals(previous.getRollout())) {
            applyRouting(createRouting());
        }
    }

    /** Without a record, any routing of a leader takes precedence, because one of release 0.4.0 keeps its records elsewhere. */
    private ModelRouting createRouting() {
        return RolloutRecords.createRouting(policy)
                .setPolicyRevision(policy.hasRollout() ? gateway.getPolicy().getRevision() : 0)
                .build();
    }

    public VersionRoles getRoles() {
        return roles;
    }

    /** Returns false, and has no effect, unless {@code next} is newer than the routing so far. */
    public boolean applyRouting(ModelRouting next) {
        boolean newer = RolloutRecords.ROUTING_ORDER.compare(next, roles.routing()) > 0;
        roles = newer ? new VersionRoles(policy, next) : roles;
        return newer;
    }

    public boolean isCritical() {
        return policy.getPriority() == Priority.CRITICAL;
    }

    /** Returns 0 for the highest priority. */
    public int getPriorityIndex() {
        return CpuPressure.getPriorityIndex(policy.getPriority());
    }

    /** Returns how much time an attempt may lose to a shortage of CPU time that most workers have. */
    public long estimateShortageNanos() {
        double pressure = gateway.cpuPressure.getPressure(getPriorityIndex());
        return (long) (THRESHOLDS.cpuWaitFactor() * pressure * (double) policy.getDeadlineNanos());
    }

    public boolean isApproved(String digest) {
        return gateway.getPolicy().findApproval(name, digest) != null;
    }

    /** Returns the digest of the environment with which {@code digest} is approved; empty for none. */
    public String getEnvironment(String digest) {
        for (int index = 0; index < policy.getApprovedCount(); index++) {
            ApprovedArtifact artifact = policy.getApproved(index);
            if (artifact.hasEnvironment() && artifact.getDigest().equals(digest)) {
                return artifact.getEnvironment().getDigest();
            }
        }
        return "";
    }

    /** Returns the number of admitted requests that wait at the gateway. */
    public int getWaitingCount() {
        return waitingCount.getAsInt();
    }

    /** Returns the number of attempts that workers have not answered, also those whose request has ended. */
    public int getInFlightCount() {
        return inFlightCount;
    }

    public void addInFlightCount(int change) {
        inFlightCount += change;
    }

    /**
     * Returns the mean size of an attempt's batch. Queues are measured in such batches, so they grow with the batches that
     * workers form from them, and stay short for requests that cannot be joined.
     */
    public double getMeanBatchSize() {
        return meanBatchSize;
    }

    /** Must accompany each sample of {@link #serviceTime}, so that the two means describe the same batches. */
    public void recordBatchSize(int batchSize) {
        meanBatchSize += (batchSize - meanBatchSize) / DurationEstimator.MEAN_WINDOW;
    }

    /** Returns the factor by which a batch of {@code batchSize} may outlast the mean one without being slow. */
    public double getBatchScale(int batchSize) {
        return Math.max(1, batchSize / meanBatchSize);
    }

    /** An attempt has lost its whole tolerance to other models that outrank this one. */
    public void recordStarvation(long nowNanos) {
        starvedUntilNanos = nowNanos + 2 * policy.getDeadlineNanos();
    }

    public boolean isStarved(long nowNanos) {
        return starvedUntilNanos - nowNanos > 0;
    }

    /** Whether attempts hardly wait for a slot, and are in transit for longer than a healthy gateway and network explain. */
    public boolean isDelayedInTransit() {
        long serviceNanos = serviceTime.getMeanNanos();
        long queueNanos = queueTime.getMeanNanos();
        return 2 * queueNanos < serviceNanos
                && responseTime.getMeanNanos() - serviceNanos - queueNanos > THRESHOLDS.pollNanos();
    }

    /** Returns the mean slot time of a request without its wait for a CPU. */
    public long getCostNanos() {
        return (cost.getMeanNanos() == 0 ? serviceTime : cost).getMeanNanos() * getThreadCount();
    }

    /** Returns the threads of the version that serves, which differ from the policy's after a halt. */
    public int getThreadCount() {
        return VersionDefinitions.getServingShape(policy).threadCount();
    }

    /** Returns the mean time from an attempt's start to its end, preemption included; 0 if it is unknown. */
    public long getExecutionNanos() {
        return serviceTime.getMeanNanos() + preemptedTime.getMeanNanos();
    }

    /** Returns how long a start notice or the reply to a probe may take. */
    public long getReplyTimeoutNanos() {
        long timeoutNanos = gateway.getReplyTimeoutNanos();
        long limitNanos =
                gateway.roundTrip.getMeanNanos() + policy.getDeadlineNanos() / THRESHOLDS.criticalReplyDivisor();
        return (isCritical() ? Math.min(timeoutNanos, limitNanos + THRESHOLDS.timerSlackNanos()) : timeoutNanos)
                + getDetectionNanos();
    }

    /**
     * Returns how long a worker may wait for a result that replaces the start notice, which costs both ends as much as the
     * result does. A stopped worker is noticed that much later, so it is 0 unless requests are short beside {@code remainingNanos}.
     */
    public int getStartNoticeDelayNanos(long remainingNanos) {
        long limitNanos =
                Math.min(remainingNanos / THRESHOLDS.startNoticeDivisor(), THRESHOLDS.maxStartNoticeDelayNanos());
        long costNanos = cost.getMeanNanos();
        return costNanos == 0 || 2 * costNanos > limitNanos + THRESHOLDS.timerSlackNanos()
                ? 0
                : (int) Math.min(limitNanos, serviceTime.getUpperBoundNanos() + THRESHOLDS.timerSlackNanos());
    }

    /** Returns how much time an attempt may lose to its replica before it is hedged. */
    public long getToleranceNanos() {
        return isCritical() ? 0 : policy.getDeadlineNanos() / THRESHOLDS.toleranceDivisor();
    }

    /**
     * Returns how long a critical model's hedge waits for the report of a crash, which its inputs would repeat. It is a
     * small part of the slack in {@code remainingNanos}, and 0 if that is short. Other models' timeouts allow for a report.
     */
    public long getHedgeDelayNanos(long remainingNanos) {
        // The hedge may wait for one execution, and may need a hedge itself.
        long slackNanos = remainingNanos - 3 * serviceTime.getUpperBoundNanos() - THRESHOLDS.maxDetectionNanos();
        return isCritical()
                ? Math.clamp(slackNanos / THRESHOLDS.criticalReplyDivisor(), 0, THRESHOLDS.maxDetectionNanos())
                : 0;
    }

    /** Returns the part of the tolerance that is added to each timeout, which saves probes. */
    public long getDetectionNanos() {
        return Math.min(getToleranceNanos() / THRESHOLDS.toleranceDivisor(), THRESHOLDS.maxDetectionNanos());
    }
}
