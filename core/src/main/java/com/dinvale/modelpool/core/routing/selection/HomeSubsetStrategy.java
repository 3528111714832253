package com.dinvale.modelpool.core.routing.selection;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Start-or-refuse for critical models: a worker starts the attempt at once, or refuses and says when it will be free.
 *
 * <p>A hash gives every exclusive slot a home gateway and a rank. A gateway fills its home slots from the lowest rank, so
 * the highest ranks of every home are usually idle. It overflows into those, ordered by how rarely they have refused it,
 * then into shared slots, and last into slow replicas. A gateway's subset thus follows its demand, and nothing is leased.
 * When a slot is known to become free sooner than further tries would take, the attempt queues there instead.
 *
 * <p>A slot's home is a gateway of its zone, if that has any. Attempts thus leave the zone only as overflow, and only
 * if no local shared slot is idle either.
 */
final class HomeSubsetStrategy implements DispatchStrategy {
    /** A tier plus a refusal rate orders the idle slots. Exclusive slots of other homes have tiers from 0 to 1.5. */
    private static final double HOME_TIER = -2;

    /** A slot in the gateway's zone goes before one outside of it, unless its refusal rate is higher by this. */
    private static final double REMOTE_PENALTY = 0.5;

    private static final double SHARED_TIER = 3;
    private static final double SLOW_TIER = 5;

    private final ModelContext model;
    private final RoutingContext gateway;
    private final Map<Replica, List<Slot>> slotsByReplica = new HashMap<>();
    private final NavigableSet<Slot> idleSlots =
            new TreeSet<>(Comparator.<Slot>comparingDouble(slot -> slot.tier + slot.refusalRate)
                    .thenComparingLong(slot -> slot.id));

    /** Slots that hold attempts of this gateway; they stay here until the worker answers. */
    private final NavigableSet<Slot> ownSlots = new TreeSet<>(HomeSubsetStrategy::compareFreeTimes);

    /** Slots that are busy for another gateway until their free time. */
    private final NavigableSet<Slot> foreignSlots = new TreeSet<>(HomeSubsetStrategy::compareFreeTimes);

    /** The shared slots in this gateway's zone; empty if it has none. */
    private final Set<Slot> localSharedSlots = new LinkedHashSet<>();

    private long nextSlotId;

    HomeSubsetStrategy(ModelContext model) {
        this.model = model;
        gateway = model.gateway;
    }

    private static int compareFreeTimes(Slot first, Slot second) {
        int order = Long.signum(first.freeNanos - second.freeNanos);
        return order != 0 ? order : Long.compare(first.id, second.id);
    }

    @Override
    public void addReplica(Replica replica) {
        long nowNanos = gateway.scheduler.getNanos();
        int gatewayIndex = gateway.getGatewayIndex();
        // Every gateway derives the same sequence from the names.
        SplittableRandom hashes = new SplittableRandom(31L * replica.workerId.hashCode() + model.name.hashCode());
        // Many gateways that overflowed in one order would collide, so each prefers its own sample of the other homes.
        double foreignTier = gateway.getSurplusGatewayShare()
                * new SplittableRandom((long) replica.workerId.hashCode() << 32 | gatewayIndex).nextDouble();
        RoutingContext.GatewayGroup homes = gateway.findGroup(replica.zone);
        double penalty = gateway.isRemote(replica.zone) ? REMOTE_PENALTY : 0;
        List<Slot> slots = new ArrayList<>(replica.getSlotCount());
        for (int index = 0; index < replica.getSlotCount(); index++) {
            boolean home = (int) (hashes.nextDouble() * homes.size()) == homes.ownIndex();
            double rank = hashes.nextDouble();
            double tier = index >= replica.slots.exclusiveCount()
                    ? SHARED_TIER + penalty
                    : home ? HOME_TIER : foreignTier + penalty;
            slots.add(new Slot(
                    nextSlotId++,
                    replica,
                    index,
                    replica.health.isSlow() ? SLOW_TIER : tier,
                    home ? rank + penalty : 1 - rank));
            insertSlot(slots.getLast(), nowNanos, nowNanos);
            if (slots.getLast().tier == SHARED_TIER && !gateway.getZone().isEmpty()) {
                localSharedSlots.add(slots.getLast());
            }
        }
        slotsByReplica.put(replica, slots);
    }

    @Override
    public void removeReplica(Replica replica) {
        getSlots(replica).forEach(Slot::detach);
        getSlots(replica).forEach(localSharedSlots::remove);
        slotsByReplica.remove(replica);
    }

    @Override
    public @Nullable Target selectTarget(ReplicaCriteria criteria, long nowNanos) {
        while (!foreignSlots.isEmpty() && foreignSlots.first().freeNanos - nowNanos <= 0) {
            insertSlot(foreignSlots.first(), nowNanos, nowNanos);
        }
        long roundTripNanos = gateway.roundTrip.getMeanNanos();
        boolean searching = criteria.getRefusalCount() < THRESHOLDS.maxCriticalRefusals();
        Slot idle = findAccepted(idleSlots, criteria, nowNanos);
        if (idle != null && gateway.isRemote(idle.replica.zone) && criteria.getRefusalCount() == 0) {
            idle = Objects.requireNonNullElse(findIdleLocalSharedSlot(criteria, nowNanos), idle);
        }
        if (idle != null && idle.tier == HOME_TIER && !idle.replica.health.isSuspect() && searching) {
            return createTarget(idle, 0, roundTripNanos);
        }
        Target queued = Target.selectBetter(
                evaluateSlot(findAccepted(foreignSlots, criteria, nowNanos), nowNanos),
                evaluateSlot(findAccepted(ownSlots, criteria, nowNanos), nowNanos));
        if (idle == null || (idle.replica.health.isSuspect() && queued != null)) {
            return queued;
        }
        if (queued == null || queued.replica().health.isSuspect()) {
            return createTarget(
                    idle, 0, roundTripNanos << Math.min(criteria.getRefusalCount(), THRESHOLDS.maxCriticalRefusals()));
        }
        // Finding an idle slot takes 1 / (1 - refusalRate) tries, of which the last is not wasted.
        double refusalRate = Math.min(idle.refusalRate, 0.9);
        long searchNanos = (long) ((double) roundTripNanos * refusalRate / (1 - refusalRate));
        long queueNanos = queued.waitNanos();
        // In a queue, a slow replica's penalty counts as a wait, for which admission may refuse the request.
        return (queueNanos <= searchNanos + idle.replica.getPenaltyNanos()
                                && !queued.replica().health.isSlow())
                        || !searching
                ? queued
                : createTarget(idle, 0, Math.min(queueNanos, roundTripNanos + searchNanos));
    }

    /** A busy one is left out, because preempting its request would waste the capacity of the idle exclusive slots. */
    private @Nullable Slot findIdleLocalSharedSlot(ReplicaCriteria criteria, long nowNanos) {
        return localSharedSlots.stream()
                .limit(THRESHOLDS.minPoolCount())
                .filter(slot -> slot.isIdle(nowNanos)
                        && slot.replica.hasIdleSharedSlot()
                        && !slot.replica.health.isSuspect()
                        && slot.isAccepted(criteria, nowNanos))
                .findFirst()
                .orElse(null);
    }

    /** Returns the first slot that {@code criteria} accepts, preferably one whose replica is not suspect. */
    private static @Nullable Slot findAccepted(Iterable<Slot> slots, ReplicaCriteria criteria, long nowNanos) {
        Slot suspect = null;
        int count = 0;
        for (Slot slot : slots) {
            if (slot.isAccepted(criteria, nowNanos)) {
                if (!slot.replica.health.isSuspect()) {
                    return slot;
                }
                suspect = suspect == null ? slot : suspect;
            }
            if (++count == THRESHOLDS.minPoolCount() + slot.replica.getSlotCount()) {
                break;
            }
        }
        return suspect;
    }

    @Override
    public @Nullable Target evaluateReplica(Replica replica, ReplicaCriteria criteria, long nowNanos) {
        Target best = null;
        for (Slot slot : getSlots(replica)) {
            best = slot.isAccepted(criteria, nowNanos) ? Target.selectBetter(evaluateSlot(slot, nowNanos), best) : best;
        }
        return best;
    }

    private @Nullable Target evaluateSlot(@Nullable Slot slot, long nowNanos) {
        if (slot == null) {
            return null;
        }
        long roundTripNanos = gateway.roundTrip.getMeanNanos();
        // An attempt that is late is expected to take as long again as it is late.
        long minWaitNanos = slot.isOwn() ? Math.max(1, nowNanos - slot.freeNanos - roundTripNanos) : 0;
        long waitNanos = Math.max(minWaitNanos, slot.freeNanos - nowNanos);
        // Once every slot has a queue, searching for a shorter one would only multiply the attempts.
        long serviceNanos = model.serviceTime.getMeanNanos();
        return createTarget(
                slot,
                waitNanos,
                waitNanos
                        + roundTripNanos
                        + (waitNanos > serviceNanos ? serviceNanos : serviceNanos / THRESHOLDS.waitSlackDivisor()));
    }

    private Target createTarget(Slot slot, long waitNanos, long maxWaitNanos) {
        int position = (int) Math.ceilDiv(waitNanos, Math.max(1, model.serviceTime.getMeanNanos()));
        return new Target(
                slot.replica,
                DispatchMode.START_ANY,
                position,
                waitNanos + slot.replica.getPenaltyNanos(),
                maxWaitNanos,
                slot.index);
    }

    @Override
    public void onAttemptSent(Target target, long nowNanos) {
        Slot slot = getSlots(target.replica()).get(target.slotIndex());
        // Queued attempts share a batch.
        double batchSize = target.queuePosition() == 0 ? 1 : model.getMeanBatchSize();
        long serviceNanos = (long) ((double) model.serviceTime.getMeanNanos() / batchSize);
        insertSlot(slot, nowNanos + target.waitNanos() + serviceNanos, nowNanos);
    }

    @Override
    public void onAttemptEnded(Target target, SlotReport report, long nowNanos) {
        long freeNanos = nowNanos + report.freeInNanos();
        for (Slot slot : getSlots(target.replica())) {
            boolean used = slot.index == target.slotIndex();
            if (used && slot.tier != HOME_TIER && target.queuePosition() == 0) {
                slot.detach();
                slot.refusalRate += THRESHOLDS.refusalWeight() * ((report.refusedBusy() ? 1 : 0) - slot.refusalRate);
            }
            if (used && (!slot.isOwn() || report.refusedBusy())) {
                insertSlot(slot, freeNanos, nowNanos);
            } else if (used || (report.freeInNanos() > 0 && slot.freeNanos - freeNanos < 0)) {
                // None of the replica's slots is free sooner.
                insertSlot(slot, slot.freeNanos - freeNanos > 0 ? slot.freeNanos : freeNanos, nowNanos);
            }
        }
    }

    private List<Slot> getSlots(Replica replica) {
        return slotsByReplica.getOrDefault(replica, List.of());
    }

    private void insertSlot(Slot slot, long freeNanos, long nowNanos) {
        slot.detach();
        slot.freeNanos = freeNanos;
        slot.container = slot.isOwn() ? ownSlots : freeNanos - nowNanos > 0 ? foreignSlots : idleSlots;
        slot.container.add(slot);
    }

    /** This gateway's estimate of one slot. The worker does not know which of its slots an attempt was meant for. */
    private static final class Slot {
        final long id;
        final Replica replica;
        final int index;
        final double tier;
        double refusalRate;
        long freeNanos;

        @Nullable
        NavigableSet<Slot> container;

        Slot(long id, Replica replica, int index, double tier, double refusalRate) {
            this.id = id;
            this.replica = replica;
            this.index = index;
            this.tier = tier;
            this.refusalRate = refusalRate;
        }

        boolean isOwn() {
            return replica.getAttemptCount(index) > 0;
        }

        boolean isIdle(long nowNanos) {
            return !isOwn() && freeNanos - nowNanos <= 0;
        }

        boolean isAccepted(ReplicaCriteria criteria, long nowNanos) {
            return criteria.acceptsReplica(replica, nowNanos)
                    && !(index < replica.slots.exclusiveCount() ? criteria.isSharedOnly() : criteria.isExclusiveOnly());
        }

        /** Must precede every change to the fields by which a slot is sorted. */
        void detach() {
            if (container != null) {
                container.remove(this);
                container = null;
            }
        }
    }
}
