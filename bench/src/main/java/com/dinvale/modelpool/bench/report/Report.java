package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.check.Verdict;
import com.dinvale.modelpool.bench.history.HistoryEvent.RoleResources;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run. Times are seconds from the end of the warm-up. A latency is infinite if its percentile falls on
 * requests without a result.
 *
 * @param limits how the generator or the host limited the run
 * @param errors reasons why the scenario was not carried out as written
 */
public record Report(
        int formatVersion,
        boolean passed,
        RunHeader run,
        List<String> errors,
        List<Verdict> promises,
        boolean expectationsEnforced,
        List<Goal> expectations,
        List<Group> groups,
        List<Surge> surges,
        SlotTime slotTime,
        Generator generator,
        StartUp startUp,
        Cpu cpu,
        Memory memory,
        Placement placement,
        Store store,
        Map<String, Long> proxyCounts,
        List<Change> changes,
        List<Fault> faults,
        List<Shortage> shortages,
        List<String> limits,
        List<Crossing> crossings,
        @Nullable Churn churn) {
    public record Goal(String model, String measure, double actual, double limit, boolean met) {}

    /**
     * The requests of a model or group.
     *
     * @param deadlineRatio the part of the admitted requests that ended as {@code DEADLINE}
     * @param replies the final reply of each request; {@code attempts} also has retries and failovers
     * @param lagP99Ms the generator's lag for these requests
     * @param typicalTime of the results from the 45th to the 55th percentile of the latency
     * @param slowestTime of the slowest 1% of the results
     */
    public record Group(
            String name,
            String priority,
            double deadlineMs,
            long offered,
            long successes,
            double successRatio,
            double deadlineRatio,
            double p50Ms,
            double p99Ms,
            double p999Ms,
            double resultP50Ms,
            double resultP99Ms,
            double slowestResultMs,
            double worstSecondP99Ms,
            int worstSecond,
            double refusalP50Ms,
            double refusalP99Ms,
            double lagP99Ms,
            TimeParts typicalTime,
            TimeParts slowestTime,
            Map<ReplyCode, Long> replies,
            long attempts,
            Series series) {}

    /**
     * The mean parts of a latency. The last three are those that the results reported.
     *
     * @param lagMs until the last attempt was sent: the generator's lag, and any earlier attempts
     * @param pathMs outside the gateway: the client, a proxy, and the network between them
     */
    public record TimeParts(double lagMs, double pathMs, double gatewayMs, double queueMs, double modelMs) {}

    /** By second. Goodput counts a request in the second when it completes, the others when it was scheduled. */
    public record Series(
            List<Integer> offered,
            List<Integer> attempts,
            List<Integer> goodput,
            List<Integer> refused,
            List<Integer> failed,
            List<Double> p50Ms,
            List<Double> p99Ms,
            List<Double> resultP99Ms,
            List<Integer> readyReplicas) {}

    /**
     * How the pool met a step that at least doubled a model's or group's rate.
     *
     * @param boundRps the goodput that the scenario allows in the first whole second that reaches 90% of it, or else in the surge's last second
     * @param rampS until the end of the first tenth of a second with 90% of the bound that the next second sustains; null if there was none
     * @param refusedWithinQuota until the end of that whole second, how many fewer requests were admitted than the quota allowed
     * @param reserveRateShare until then, the lowest goodput of a second over the rate of the reserved slots; null without a reserve
     * @param criticalP99BeforeMs of the critical models, in the 15 s before the step
     * @param criticalP99DuringMs of the critical models, in the 15 s after the step
     */
    public record Surge(
            String model,
            int atS,
            double boundRps,
            @Nullable Double rampS,
            long refusedWithinQuota,
            @Nullable Double reserveRateShare,
            double criticalP99BeforeMs,
            double criticalP99DuringMs) {}

    /**
     * The compute time of the results against the slot time of the live workers.
     *
     * @param meanShare over the measured time
     * @param peakShare in the busiest window of 10 s, which begins at {@code peakAtS}
     */
    public record SlotTime(double meanShare, double peakShare, int peakAtS) {}

    /** The lag is the time from a request's scheduled send to its send. */
    public record Generator(
            long attempts,
            int peakAttemptsPerS,
            double lagP50Ms,
            double lagP99Ms,
            double lagMaxMs,
            double clockErrorMs) {}

    /** {@code endUnixMs} is second 0 on the clock of the nodes' logs; 0 in a history of 0.4.0. */
    public record StartUp(
            long endUnixMs, double clusterS, double pinnedReadyS, double warmUpS, boolean settled, Prefetch prefetch) {}

    /**
     * Prefetching up to the end of the warm-up.
     *
     * @param durationS from the first status sample with a pending prefetch until the sample after the last one
     */
    public record Prefetch(double durationS, long fetchedBytes, long pendingBytes) {}

    /**
     * CPU use during the measured time.
     *
     * @param meanCores by role, with the workers' own processes as {@code worker}, and their children as {@code model}
     */
    public record Cpu(
            double gatewayMicrosPerAttempt,
            double generatorMicrosPerAttempt,
            double leaderMeanCores,
            double leaderPeakCores,
            Map<String, Double> meanCores,
            Map<String, List<Double>> coresBySecond,
            Contention contention) {}

    /**
     * Memory use over time.
     *
     * @param peakPssMib of all nodes and model processes; between complete samples, extrapolated from a subset of the workers
     */
    public record Memory(double peakPssMib, List<Resources> samples) {}

    /**
     * Whether the run had the CPUs that it needed, by second.
     *
     * @param machineCores used by all processes on the hosts, model processes and other work included
     * @param stolenCores the time that a hypervisor withheld from the machine
     * @param gatewayWait the largest share of the second in which one gateway thread waited for a CPU
     */
    public record Contention(
            List<Double> machineCores,
            List<Double> stolenCores,
            List<Double> gatewayWait,
            List<Double> generatorWait) {}

    public record Resources(double atS, boolean complete, Map<String, RoleResources> byRole) {}

    /**
     * How the replicas moved.
     *
     * @param replicaChangesPer5s replicas that became ready or left a live worker
     */
    public record Placement(List<Recovery> recoveries, List<Integer> replicaChangesPer5s, int finalReplicaCount) {}

    /**
     * One loss of a critical reserve.
     *
     * @param wholeAfterS until the critical model had its pinned number of ready replicas again; null if it never did
     */
    public record Recovery(
            String model,
            double lostAtS,
            int lowestCount,
            @Nullable Double wholeAfterS) {}

    /**
     * Reads from the store.
     *
     * @param copiesByArtifact bytes read after the warm-up, divided by the artifact's size
     */
    public record Store(long bytesRead, double maxCopies, Map<String, Double> copiesByArtifact) {}

    /**
     * A change to the pool.
     *
     * @param everyWorkerMs from the request until a status sample showed it on every worker without a fault; an upper bound
     */
    public record Change(
            double atS,
            String description,
            long revision,
            @Nullable Double acknowledgedMs,
            @Nullable Double everyWorkerMs) {}

    public record Fault(double atS, @Nullable Double untilS, String action, String role, List<String> nodes) {}

    /**
     * A time in which CPU time was withheld.
     *
     * @param resultShare the compute time of the results over the CPU time that was left; null unless every worker was a victim, with {@code burn}
     */
    public record Shortage(
            double atS,
            double untilS,
            String role,
            int nodeCount,
            ScenarioEvent.CpuLimit limit,
            double usedCpus,
            double leftCpus,
            @Nullable Double resultShare) {}

    /**
     * The bytes of one kind of traffic that crossed zones.
     *
     * @param hop {@code proxy} to gateways, {@code dispatch} to workers, or {@code artifact} between workers, which includes the warm-up
     * @param healthyRatio the part that crossed before the first fault
     */
    public record Crossing(String hop, long bytes, long crossedBytes, double healthyRatio) {}

    /** The changes of single models, each timed from its scheduled start until its acknowledgement. */
    public record Churn(int count, double p50Ms, double p99Ms) {}
}
