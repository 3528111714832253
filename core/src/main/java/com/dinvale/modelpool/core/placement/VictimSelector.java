package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the replicas to evict for a load. It never chooses a pinned one. */
final class VictimSelector {
    static final long MIN_RESIDENCY_NANOS = 5_000_000_000L;

    /** An elastic replica yields only to this many times its own model's pressure. */
    private static final double HYSTERESIS = 2;

    /** A standby load leaves alone the only replica of a model that was requested this recently. */
    private static final long RECENT_USE_NANOS = 300_000_000_000L;

    private static final double STANDBY_COST = 2;
    private static final double ELASTIC_COST = 40;

    /** Losing a replica that its model needs costs more than any bad packing in {@link CandidateScorer}. */
    private static final double MISSED_SLOT_COST = 300;

    private record Victim(Replica replica, double cost) {}

    /** The replicas to evict, and the cost of losing them. */
    record Selection(List<Replica> replicas, double cost) {
        static final Selection NONE = new Selection(List.of(), 0);
    }

    private VictimSelector() {}

    /** Returns null if the replica does not fit even after every permitted eviction. */
    static @Nullable Selection selectVictims(WorkerState worker, ReplicaRequest request, long nowNanos) {
        long missingBytes = request.model().getMemoryBytes() - worker.spec.getMemoryBytes();
        for (int index = 0; index < worker.replicas.size(); index++) {
            missingBytes += worker.replicas.get(index).memoryBytes;
        }
        int missingCount = worker.replicas.size() + 1 - worker.spec.getMaxModels();
        if (missingBytes <= 0 && missingCount <= 0) {
            return Selection.NONE;
        }
        List<Victim> eligible = new ArrayList<>(worker.replicas.size());
        for (Replica replica : worker.replicas) {
            if (isEvictable(replica, request, nowNanos)) {
                eligible.add(new Victim(replica, computeCost(replica, nowNanos)));
            }
        }
        eligible.sort(Comparator.comparingDouble(Victim::cost));
        int count = 0;
        for (; count < eligible.size() && (missingBytes > 0 || missingCount > 0); count++) {
            missingBytes -= eligible.get(count).replica().memoryBytes;
            missingCount--;
        }
        if (missingBytes > 0 || missingCount > 0) {
            return null;
        }
        List<Replica> victims = new ArrayList<>(count);
        double cost = 0;
        double pressure = 0;
        for (int index = count - 1; index >= 0; index--) {
            Replica replica = eligible.get(index).replica();
            // A large victim can make a cheaper one unnecessary.
            if (missingCount < 0 && missingBytes + replica.memoryBytes <= 0) {
                missingCount++;
                missingBytes += replica.memoryBytes;
            } else {
                victims.add(replica);
                cost += eligible.get(index).cost();
                pressure += replica.isStandby() || replica.model == request.model()
                        ? 0
                        : replica.model.computePressureAfterEviction();
            }
        }
        ModelState model = request.model();
        boolean justified = request.isPinned() || pressure == 0 || model.computePressure() > HYSTERESIS * pressure;
        return justified ? new Selection(victims, cost) : null;
    }

    private static boolean isEvictable(Replica replica, ReplicaRequest request, long nowNanos) {
        if (replica.isPinned() || replica.sentClass == ReplicaClass.PINNED) {
            return false;
        }
        if (replica.model == request.model()) {
            // An unpinned replica gives way to a successor, unless a busy model would be left without any.
            ModelState model = replica.model;
            return !request.isStandby()
                    && model.isOutdated(replica)
                    && !replica.digest.equals(request.digest())
                    && (model.busySlots == 0 || model.replicas.size() > 1);
        }
        if (request.isStandby()) {
            return replica.isStandby() && yieldsToStandby(replica, request.model(), nowNanos);
        }
        if (replica.isStandby() || request.isPinned()) {
            return true;
        }
        return replica.isReady()
                && !replica.isCanary()
                && nowNanos - replica.readyNanos >= Math.max(MIN_RESIDENCY_NANOS, 2 * replica.model.loadNanos);
    }

    private static boolean yieldsToStandby(Replica replica, ModelState claimant, long nowNanos) {
        ModelState owner = replica.model;
        if (owner.replicas.size() == 1 && owner.demand.wasRequestedWithin(RECENT_USE_NANOS, nowNanos)) {
            return false;
        }
        // Evening out two models that both have standby replicas is not worth a load.
        boolean deprived = 2 * claimant.standbyCount < claimant.standbyTarget;
        return (deprived && owner.standbyCount > owner.standbyTarget + owner.standbyTarget / 4)
                || StandbyPlanner.getRank(owner, owner.standbyCount)
                        < StandbyPlanner.getRank(claimant, claimant.standbyCount + 1);
    }

    /** The cost rises with the time to load the replica again, and with the requests that would miss it. */
    private static double computeCost(Replica replica, long nowNanos) {
        ModelState model = replica.model;
        double sizeCost = (double) replica.memoryBytes / replica.worker.spec.getMemoryBytes();
        if (!replica.isStandby()) {
            double slots = model.residentSlots / model.replicas.size();
            double missedSlots =
                    Math.clamp(model.requiredSlots - (model.residentSlots - slots), 0, Math.clamp(slots, 0, 2));
            return ELASTIC_COST * (1 + 4 * sizeCost + (model.replicas.size() == 1 ? 4 : 0))
                    + MISSED_SLOT_COST * (1 + model.getPriorityRank()) * missedSlots;
        }
        double requestsPerMinute = 60 * model.demand.popularity.getRate(nowNanos);
        double useCost = model.replicas.size() == 1
                ? 1 + 20 * requestsPerMinute / (4 + requestsPerMinute)
                : 1.0 / model.replicas.size();
        return STANDBY_COST + 4 * sizeCost + useCost + (model.isCritical() ? 10 : 0);
    }
}
