package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;

/** Refuses reserves that rise beyond the live workers. What does not rise passes, however few workers are left. */
public final class ReserveCheck {
    /** Absorbs the rounding of sums of fractional slots. */
    private static final double TOLERANCE = 1e-6;

    private final PolicySnapshot current;
    private final List<ModelPolicy> models;
    private final List<WorkerSpec> workers;

    private ReserveCheck(PolicySnapshot current, List<ModelPolicy> models, List<WorkerSpec> workers) {
        this.current = current;
        this.models = models;
        this.workers = workers;
    }

    /** The reserves do not fit the live workers. */
    public static final class CapacityException extends ChangeRefusedException {
        public CapacityException(String message) {
            super(message);
        }
    }

    public static void checkReserves(PolicySnapshot current, List<ModelPolicy> models, List<WorkerSpec> liveWorkers) {
        List<ModelPolicy> requested =
                models.stream().map(model -> discountTakeover(model, current)).toList();
        ReserveCheck check = new ReserveCheck(current, requested, liveWorkers);
        requested.forEach(check::checkModel);
        DoubleFunction<Object> formatCount = value -> ModelSchema.formatNumber(Math.rint(value * 1000) / 1000);
        check.checkTotal("reserve.slots", ReserveCheck::getReservedSlots, WorkerSpec::getSlotCount, formatCount);
        check.checkTotal("reserve.replicas", ModelPolicy::getReserveReplicas, WorkerSpec::getMaxModels, formatCount);
        check.checkTotal(
                "reserve.replicas x memory",
                model -> (double) model.getReserveReplicas() * model.getMemoryBytes(),
                worker -> (double) worker.getMemoryBytes(),
                bytes -> (long) bytes + " bytes");
    }

    /**
     * Leaves out the rise of memory on a return to a proven version, and that of a derived memory when the active digest
     * is revoked or its rollout is undone, so that a shortage of workers never keeps a bad digest in service.
     */
    private static ModelPolicy discountTakeover(ModelPolicy model, PolicySnapshot current) {
        ModelPolicy previous = current.findModel(model.getName());
        if (previous == null
                || model.getMemoryBytes() <= previous.getMemoryBytes()
                || current.findApproval(model.getName(), model.getActiveDigest()) == null) {
            return model;
        }
        boolean proven = RolloutRecords.findLastProven(
                        RolloutRecords.getRecord(previous),
                        RolloutRecords.createVersion(model, model.getActiveDigest())::equals)
                != null;
        boolean derived = previous.getMemoryDerived()
                && model.getMemoryDerived()
                && previous.getRuntime().equals(model.getRuntime());
        boolean takeover = proven
                || // Stored data of release 0.3.0 does not show whether the previous version is proven.
                (!previous.hasRollout()
                        && previous.getPreviousVersion()
                                .equals(RolloutRecords.createVersion(model, model.getActiveDigest())))
                || (derived
                        && (!ModelSchema.listDigests(model).contains(previous.getActiveDigest())
                                || model.getActiveDigest().equals(previous.getPreviousDigest())));
        return takeover
                ? model.toBuilder()
                        .setMemoryBytes(Math.min(model.getMemoryBytes(), previous.getMemoryBytes()))
                        .build()
                : model;
    }

    /** Returns {@code model} without the rise of threads on a return to a proven version, for the same reason. */
    public static ModelPolicy discountThreads(ModelPolicy model, PolicySnapshot current) {
        ModelPolicy previous = current.findModel(model.getName());
        return previous != null
                        && model.getThreads() > previous.getThreads()
                        && VersionDefinitions.findLastProven(
                                        previous,
                                        proven -> proven.getThreads() == model.getThreads()
                                                && proven.getVersion()
                                                        .getDigest()
                                                        .equals(model.getActiveDigest()))
                                != null
                ? model.toBuilder().setThreads(previous.getThreads()).build()
                : model;
    }

    /** Exclusive slots come in multiples of the model's threads. */
    static double getReservedSlots(ModelPolicy model) {
        return model.getPriority() == Priority.CRITICAL
                ? ExecutionShape.fromPolicy(model).roundUpSlots(model.getReserveSlots())
                : model.getReserveSlots();
    }

    private ModelPolicy getPrevious(ModelPolicy model) {
        ModelPolicy previous = current.findModel(model.getName());
        return previous == null ? ModelPolicy.getDefaultInstance() : previous;
    }

    /** A worker holds at most one replica of a model, and exclusive slots are on the workers of its pinned replicas. */
    private void checkModel(ModelPolicy model) {
        ModelPolicy previous = getPrevious(model);
        boolean replicasRise = model.getReserveReplicas() > previous.getReserveReplicas()
                || model.getMemoryBytes() > previous.getMemoryBytes();
        boolean exclusiveSlotsRise = model.getPriority() == Priority.CRITICAL
                && (previous.getPriority() != Priority.CRITICAL
                        || model.getThreads() > Math.max(1, previous.getThreads())
                        || getReservedSlots(model) > getReservedSlots(previous));
        if (model.getReserveReplicas() == 0 || !(replicasRise || exclusiveSlotsRise)) {
            return;
        }
        long workerCount = workers.stream()
                .filter(worker -> worker.getMemoryBytes() >= model.getMemoryBytes())
                .limit(model.getReserveReplicas())
                .count();
        String path = "models[" + model.getName() + "].reserve.";
        if (replicasRise && workerCount < model.getReserveReplicas()) {
            throw new CapacityException(path + "replicas is " + model.getReserveReplicas() + "; the limit is "
                    + workerCount + ", the number of live workers (of " + workers.size()
                    + ") with memory for a replica of " + ByteSizes.formatSize(model.getMemoryBytes()));
        }
        if (exclusiveSlotsRise) {
            long slotCount = -workers.stream()
                    .filter(worker -> worker.getMemoryBytes() >= model.getMemoryBytes())
                    .mapToLong(
                            worker -> (long) -ExecutionShape.fromPolicy(model).roundDownSlots(worker.getSlotCount()))
                    .sorted()
                    .limit(model.getReserveReplicas())
                    .sum();
            if (getReservedSlots(model) > slotCount) {
                throw new CapacityException(path + "slots is " + ModelSchema.formatNumber(model.getReserveSlots())
                        + "; the limit is " + slotCount + ", the slots of the " + workerCount
                        + " largest live workers, one for each of reserve.replicas"
                        + (model.getThreads() > 1 ? ", in multiples of its " + model.getThreads() + " threads" : ""));
            }
        }
    }

    private void checkTotal(
            String field,
            ToDoubleFunction<ModelPolicy> demand,
            ToDoubleFunction<WorkerSpec> supply,
            DoubleFunction<Object> format) {
        double required = models.stream().mapToDouble(demand).sum();
        double available = workers.stream().mapToDouble(supply).sum();
        double before =
                current.listReservedModels().stream().mapToDouble(demand).sum();
        if (required > Math.max(available, before) + TOLERANCE) {
            ModelPolicy raised = models.stream()
                    .filter(model -> demand.applyAsDouble(model) > demand.applyAsDouble(getPrevious(model)))
                    .findFirst()
                    .orElseThrow();
            throw new CapacityException(
                    "models[" + raised.getName() + "]." + field + " is " + format.apply(demand.applyAsDouble(raised))
                            + ", and the total of all models rises to " + format.apply(required) + "; the limit is "
                            + format.apply(available)
                            + " on the " + workers.size() + " live workers");
        }
    }
}
