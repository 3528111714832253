package com.dinvale.modelpool.cli.plan;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.core.capacity.BatchedPlan;
import com.dinvale.modelpool.core.capacity.ReserveGoal;
import com.dinvale.modelpool.core.capacity.ReservePlan;
import com.dinvale.modelpool.core.capacity.ServiceTimes;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code modelpool plan}. */
@Command(
        name = "plan",
        description = "Compute the smallest reserve that holds a critical model's p99 through a failure.")
public final class PlanCommand implements Callable<Integer> {
    /** Later inputs may need more memory than the measured ones. */
    private static final double MEMORY_HEADROOM_FACTOR = 1.25;

    @Option(names = "--rate", required = true, paramLabel = "N", description = "Peak requests per second.")
    double rate;

    @Option(
            names = "--profile",
            paramLabel = "FILE",
            description = "Output of 'measure --json' or 'describe --json'; - is standard input.")
    @Nullable
    Path profileFile;

    @Option(names = "--service-time", paramLabel = "DURATION", description = "Without a profile: mean time in a slot.")
    @Nullable
    Duration serviceTime;

    @Option(
            names = "--service-p99",
            paramLabel = "DURATION",
            description = "99th percentile of that time (default: the mean).")
    @Nullable
    Duration serviceP99;

    @Option(names = "--p99", required = true, paramLabel = "DURATION", description = "Latency budget at the client.")
    Duration budget = Duration.ZERO;

    @Option(
            names = "--failure-share",
            paramLabel = "F",
            description = "Share of the model's replicas that fail at once (default: ${DEFAULT-VALUE}).")
    double failureShare = 0.1;

    @Option(names = "--zones", paramLabel = "N", description = "Also hold the p99 through the loss of one of N zones.")
    @Nullable
    Integer zoneCount;

    @Option(
            names = "--slots-per-replica",
            paramLabel = "N",
            description = "Slots that the model can use on each worker (default: its threads).")
    @Nullable
    Integer slotsPerReplica;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description =
                    "The model's threads, with which the service time was measured (default: the profile's, or 1).")
    @Nullable
    Integer threads;

    @Option(
            names = "--batching",
            description = "Also choose max_batch_size, from the batches in a profile of 'measure'.")
    boolean batching;

    @Option(names = "--round-trip", paramLabel = "DURATION", description = "Network round trip (default: 1ms).")
    Duration roundTrip = Duration.ofMillis(1);

    @Option(
            names = "--max-utilization",
            paramLabel = "F",
            description = "Limit on the busy share of the surviving slots (default: ${DEFAULT-VALUE}).")
    double maxUtilization = 0.95;

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            description = "Requests that clients send at the same instant (default: ${DEFAULT-VALUE}).")
    int batchSize = 1;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Override
    public Integer call() {
        ModelProfile profile = readProfile();
        int threadCount = threads != null ? threads : profile.threadCount();
        int slotCount = slotsPerReplica != null ? slotsPerReplica : threadCount;
        if (threadCount < 1 || threadCount > ModelSchema.MAX_THREADS) {
            throw new InvalidInputException(
                    "--threads is " + threadCount + "; expected 1 to " + ModelSchema.MAX_THREADS);
        }
        if (slotCount < threadCount) {
            throw new InvalidInputException(
                    "slots per replica is " + slotCount + "; expected at least the model's threads, " + threadCount);
        }
        if (batching && profile.batchTimeFactors().isEmpty()) {
            throw new InvalidInputException(
                    "--batching needs a --profile in which 'measure' has found the rows independent");
        }
        int concurrency = slotCount / threadCount;
        // The peak may be that of one request at a time, and the profile does not say which part of it requests share.
        long memoryMib =
                (long) Math.ceil(MEMORY_HEADROOM_FACTOR * concurrency * (double) profile.peakMemoryBytes() / (1 << 20));
        ReserveGoal goal = new ReserveGoal(
                rate,
                profile.serviceTimes(),
                budget.toNanos(),
                computeFailureShare(),
                concurrency,
                roundTrip.toNanos(),
                maxUtilization,
                batchSize);
        BatchedPlan batched = BatchedPlan.planReserve(goal, batching ? profile.batchTimeFactors() : new TreeMap<>());
        ReservePlan plan = batched.reserve().multiplySlots(threadCount);
        ExecutionShape shape = new ExecutionShape(
                batched.maxBatchSize() == 1 ? 1 : batched.maxBatchSize() * profile.rowsPerRequest(), threadCount);
        PrintWriter out = spec.commandLine().getOut();
        out.println(json ? formatJson(plan, shape, memoryMib) : formatText(plan, shape, memoryMib));
        out.flush();
        return 0;
    }

    /** The sizer rounds the lost replicas up, which gives those of the fullest zone. */
    private double computeFailureShare() {
        if (zoneCount != null && zoneCount < 2) {
            throw new InvalidInputException("--zones is " + zoneCount + "; expected at least 2");
        }
        return zoneCount == null || failureShare < 0 ? failureShare : Math.max(failureShare, 1.0 / zoneCount);
    }

    private ModelProfile readProfile() {
        if (profileFile != null && serviceTime == null && serviceP99 == null) {
            return ModelProfile.readFile(profileFile);
        }
        if (profileFile != null || serviceTime == null) {
            throw new InvalidInputException("give either --profile, or --service-time with an optional --service-p99");
        }
        Duration p99 = serviceP99 != null ? serviceP99 : serviceTime;
        return new ModelProfile(
                ServiceTimes.fitLogNormal(serviceTime.toNanos(), p99.toNanos()), 0, 1, new TreeMap<>(), 1);
    }

    private static String formatJson(ReservePlan plan, ExecutionShape shape, long memoryMib) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("slots", plan.slots())
                .put("replicas", plan.replicas())
                .put("threads", shape.threadCount())
                .put("max_batch_size", shape.maxBatchSize())
                .put("memory_bytes", memoryMib == 0 ? null : (Long) (memoryMib << 20))
                .put("usable_slots", plan.usableSlots())
                .put("busy_slots", plan.busySlots())
                .put("surviving_slots", plan.survivingSlots())
                .put("p99_ms", plan.p99Nanos() / 1e6)
                .put("p99_after_failure_ms", plan.p99AfterFailureNanos() / 1e6)
                .put("hedged_latency_ms", plan.hedgedLatencyNanos() / 1e6)
                .toPrettyString();
    }

    private String formatText(ReservePlan plan, ExecutionShape shape, long memoryMib) {
        return String.format(
                Locale.ROOT,
                """
                reserve: {slots: %d, replicas: %d}
                %s
                                 slots  utilization  predicted p99
                all replicas   %7d  %10.0f%%  %10.1f ms
                after failure  %7d  %10.0f%%  %10.1f ms

                A request that is running on a worker when it stops takes about %.0f ms%s.%s""",
                plan.slots(),
                plan.replicas(),
                (memoryMib == 0 ? "" : "memory: " + memoryMib + "MiB\n")
                        + (shape.threadCount() == 1 ? "" : "threads: " + shape.threadCount() + "\n")
                        + (shape.maxBatchSize() == 1
                                ? ""
                                : "batching: {max_batch_size: " + shape.maxBatchSize() + "}\n"),
                plan.usableSlots(),
                100 * plan.busySlots() / plan.usableSlots(),
                plan.p99Nanos() / 1e6,
                plan.survivingSlots(),
                100 * plan.busySlots() / plan.survivingSlots(),
                plan.p99AfterFailureNanos() / 1e6,
                plan.hedgedLatencyNanos() / 1e6,
                plan.hedgedLatencyNanos() > budget.toNanos() ? ", which is over the budget whatever the reserve" : "",
                profileFile == null && serviceP99 == null
                        ? "\nThis assumes that all requests take equally long. If they do not, give --profile."
                        : "");
    }
}
