package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.stream.DoubleStream;

/** The slots that one model's demand needs, and those that its replicas can get. */
public final class SlotEstimate {
    private DurationSamples serviceTimes = new DurationSamples();
    private long serviceNanos;
    private long serviceSampleNanos;
    private int threadCount = 1;
    private double meanBatchSize = 1;
    private double admittedRate;
    private double busySlots;
    private double sharedSlotsPerReplica;
    private double suppliedSlots;
    private double meanReplicaSlots;
    /** The peak of {@link #busySlots} in the current period of {@code DEMAND.idleNanos()}, and in the previous one. */
    private double peakSlots;

    private double previousPeakSlots;
    private long periodStartNanos;
    /** Raises the required slots where requests get no result although the supply meets the estimate. */
    private double correction = 1;

    private long correctionNanos;
    private long offeredCount;
    private long shortfallCount;
    private boolean shortfallSeen;
    private boolean measured;
    private long cpuLimitedUntilNanos;

    SlotEstimate(long nowNanos) {
        serviceSampleNanos = nowNanos;
        periodStartNanos = nowNanos;
        correctionNanos = nowNanos;
        cpuLimitedUntilNanos = nowNanos;
    }

    /** Square-root staffing: the headroom that keeps queueing rare shrinks, relative to the load, as the load grows. */
    public double addHeadroom(double slots) {
        return DEMAND.headroom() * slots + Math.sqrt(slots * threadCount);
    }

    public double getMeanBatchSize() {
        return meanBatchSize;
    }

    /** Returns the mean service time, of which a batch's requests have equal parts; 0 if unknown. */
    public long getServiceNanos() {
        return serviceNanos;
    }

    public DurationSamples getServiceTimes() {
        return serviceTimes;
    }

    /** Returns the requests per second within the quota. */
    public double getRate() {
        return admittedRate;
    }

    /** Returns the slots that the admitted demand keeps busy. */
    public double getBusySlots() {
        return busySlots;
    }

    public double getRequiredSlots() {
        return correction * addHeadroom(busySlots);
    }

    /** Returns the peak over the last one to two periods of {@code DEMAND.idleNanos()}. */
    public double getPeakBusySlots() {
        return Math.max(peakSlots, previousPeakSlots);
    }

    public double getPeakRequiredSlots() {
        return correction * addHeadroom(getPeakBusySlots());
    }

    /** Returns the shared slots that each replica keeps busy. */
    double getSharedSlotsPerReplica() {
        return sharedSlotsPerReplica;
    }

    /** Returns the slots that the pinned and elastic replicas can get. */
    public double getSuppliedSlots() {
        return suppliedSlots;
    }

    /** Returns the slots that a replica of any class can get, on average. */
    public double getMeanReplicaSlots() {
        return meanReplicaSlots;
    }

    /** Whether gateways have just held back the model's requests for lack of CPU time, although it had slots for them. */
    public boolean isCpuLimited(long nowNanos) {
        return cpuLimitedUntilNanos - nowNanos > 0;
    }

    public boolean isBelowTarget() {
        return suppliedSlots < getRequiredSlots();
    }

    /** Follows a gateway's mean service time, slowly upward. */
    void recordDemand(ModelDemand demand, long nowNanos) {
        serviceTimes.addSamples(demand.getServiceMicrosList());
        offeredCount += demand.getOfferedCount();
        cpuLimitedUntilNanos = demand.getCpuLimited() ? nowNanos + SECOND / 4 : cpuLimitedUntilNanos;
        // No replica makes up for a lack of CPU time, or for a slow gateway.
        shortfallCount += isCpuLimited(nowNanos) || demand.getDelayedInTransit()
                ? 0
                : (long) demand.getCapacityRefusalCount() + demand.getFallbackCount();
        if (!measured && serviceTimes.getCount() >= LOADS.failureCount() && demand.getServiceNanos() > 0) {
            // The estimate has been that of a warm-up with zeros, which real inputs may exceed many times.
            measured = true;
            long medianNanos =
                    (long) (serviceTimes.computeMillis(DoubleStream.of(0.5)).getFirst() * 1e6);
            serviceNanos = Math.max(serviceNanos, Math.min(medianNanos, demand.getServiceNanos()));
        }
        if (demand.getServiceNanos() > 0) {
            double seconds = Math.min(1, (double) (nowNanos - serviceSampleNanos) / SECOND);
            long differenceNanos =
                    Math.min(demand.getServiceNanos(), DEMAND.maxServiceFactor() * serviceNanos) - serviceNanos;
            serviceNanos += serviceNanos == 0
                    ? demand.getServiceNanos()
                    : (long) (differenceNanos * seconds / (differenceNanos > 0 ? DEMAND.serviceRiseSeconds() : 1));
            meanBatchSize += (Math.max(1, demand.getBatchSize()) - meanBatchSize) * seconds;
            serviceSampleNanos = nowNanos;
        }
    }

    /** Forgets the samples, which include those of a version that has left. */
    void clearServiceTimes() {
        serviceTimes = new DurationSamples();
    }

    /** A replica's warm-up request is the estimate until gateways report. */
    void recordWarmUp(long nanos) {
        serviceNanos = serviceNanos == 0 ? nanos : serviceNanos;
    }

    void updateDemand(double rate, ExecutionShape shape, double exclusiveSlots, int replicaCount, long nowNanos) {
        admittedRate = rate;
        threadCount = shape.threadCount();
        busySlots = rate * threadCount * (serviceNanos == 0 ? DEMAND.defaultServiceNanos() : serviceNanos) / SECOND;
        sharedSlotsPerReplica = Math.max(0, busySlots - exclusiveSlots) / Math.max(1, replicaCount);
        if (nowNanos - periodStartNanos >= DEMAND.idleNanos() || rate == 0) {
            periodStartNanos = nowNanos;
            previousPeakSlots = rate == 0 ? 0 : peakSlots;
            peakSlots = 0;
        }
        peakSlots = Math.max(peakSlots, busySlots);
    }

    /** {@code steady} says that every replica has been serving for a second, so that no load explains a shortfall. */
    void updateSupply(double slots, double meanSlots, boolean steady, long nowNanos) {
        suppliedSlots = slots;
        meanReplicaSlots = meanSlots;
        boolean comparable = steady && !isBelowTarget();
        if (comparable && nowNanos - correctionNanos < SECOND) {
            return;
        }
        boolean shortfall = comparable
                && busySlots > 0
                && shortfallCount >= Math.max(LOADS.failureCount(), DEMAND.shortfallRatio() * offeredCount);
        // The shortfall of one second comes from a fault or a stall as often as from too few replicas.
        if (shortfall && shortfallSeen) {
            correction = Math.min(DEMAND.maxCorrection(), DEMAND.scaleMargin() * slots / addHeadroom(busySlots));
        } else if (comparable && !shortfall) {
            correction = Math.max(1, DEMAND.correctionDecay() * correction);
        }
        shortfallSeen = shortfall;
        correctionNanos = nowNanos;
        shortfallCount = 0;
        offeredCount = 0;
    }
}
