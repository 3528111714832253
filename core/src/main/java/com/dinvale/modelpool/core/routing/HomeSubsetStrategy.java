package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.DispatchMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Start-or-refuse for critical models: a worker starts the attempt at once, or refuses and says when it will be free.
 *
 * <p>A hash gives every exclusive slot a home gateway and a rank. A gateway fills its home slots from the lowest rank, so
 * the highest ranks of every home are usually idle. It overflows into those, ordered by how rarely they have refused it,
 * and then into shared slots. A gateway's subset thus follows its demand, and nothing is leased. When a slot is known to
 * become free sooner than further tries would take, the attempt queues there instead.
 */
final class HomeSubsetStrategy<P> implements DispatchStrategy<P> {
    private static final double LEARNING_RATE = 0.125;
    private static final double HOME_TIER = -2;
    private static final double SHARED_TIER = 2;
    /** Sends at most about this many attempts before it settles for the shortest known wait. */
    private static final int MAX_REFUSALS = 24;

    private static final int MAX_SCANNED_SLOTS = 32;

    private final ModelRoute<P> route;
    private final RoutingContext<P> context;
    private final Map<Replica<P>, List<Slot>> slotsByReplica = new HashMap<>();
    private final NavigableSet<Slot> idleSlots =
            new TreeSet<>(Comparator.<Slot>comparingDouble(slot -> slot.tier + slot.refusalRate)
                    .thenComparingLong(slot -> slot.id));
    /** Slots that hold attempts of this gateway; they stay here until the worker answers. */
    private final NavigableSet<Slot> ownSlots = new TreeSet<>(this::compareFreeTimes);
    /** Slots that are busy for another gateway until their free time. */
    private final NavigableSet<Slot> foreignSlots = new TreeSet<>(this::compareFreeTimes);

    private long nextSlotId;

    HomeSubsetStrategy(ModelRoute<P> route) {
        this.route = route;
        context = route.context;
    }

    private int compareFreeTimes(Slot first, Slot second) {
        int order = Long.signum(first.freeNanos - second.freeNanos);
        return order != 0 ? order : Long.compare(first.id, second.id);
    }

    @Override
    public void addReplica(Replica<P> replica) {
        long nowNanos = context.scheduler.getNanos();
        // Every gateway derives the same sequence from the names.
        SplittableRandom hashes =
                new SplittableRandom(31L * replica.worker.workerId.hashCode() + route.name.hashCode());
        List<Slot> slots = new ArrayList<>(replica.getSlotCount());
        double foreignTier = computeForeignTier(replica);
        for (int index = 0; index < replica.getSlotCount(); index++) {
            boolean home = (int) (hashes.nextDouble() * context.gatewayCount) == context.gatewayIndex;
            double rank = hashes.nextDouble();
            double tier = index >= replica.exclusiveSlots ? SHARED_TIER : home ? HOME_TIER : foreignTier;
            slots.add(new Slot(replica, index, tier, home ? rank : 1 - rank, nowNanos));
        }
        for (Attempt<P> attempt : replica.attempts) {
            slots.get(attempt.target.slotIndex()).attemptCount++;
        }
        slots.forEach(slot -> insertSlot(slot, nowNanos));
        slotsByReplica.put(replica, slots);
    }

    /** Many gateways that overflowed in one order would collide, so each prefers its own sample of the other homes. */
    private double computeForeignTier(Replica<P> replica) {
        long seed = (long) replica.worker.workerId.hashCode() << 32 | context.gatewayIndex;
        return context.getSurplusGatewayShare() * new SplittableRandom(seed).nextDouble();
    }

    @Override
    public void removeReplica(Replica<P> replica) {
        getSlots(replica).forEach(this::detachSlot);
        slotsByReplica.remove(replica);
    }

    @Override
    public @Nullable Target<P> selectTarget(Call<P> call, long nowNanos) {
        while (!foreignSlots.isEmpty() && foreignSlots.first().freeNanos - nowNanos <= 0) {
            Slot slot = foreignSlots.first();
            detachSlot(slot);
            insertSlot(slot, nowNanos);
        }
        long roundTripNanos = context.roundTrip.getMeanNanos();
        Slot idle = findAccepted(idleSlots, call, nowNanos);
        if (idle != null && idle.tier == HOME_TIER && !idle.replica.suspect && call.refusalCount < MAX_REFUSALS) {
            return createTarget(idle, 0, roundTripNanos);
        }
        Target<P> queued = evaluateBusy(ownSlots, call, nowNanos, null);
        queued = evaluateBusy(foreignSlots, call, nowNanos, queued);
        if (idle == null || (idle.replica.suspect && queued != null)) {
            return queued;
        }
        if (queued == null || queued.replica().suspect) {
            return createTarget(idle, 0, roundTripNanos << Math.min(call.refusalCount, MAX_REFUSALS));
        }
        // Finding an idle slot takes 1 / (1 - refusalRate) tries, of which the last is not wasted.
        double refusalRate = Math.min(idle.refusalRate, 0.9);
        long searchNanos = (long) (roundTripNanos * refusalRate / (1 - refusalRate));
        // A queued attempt also inherits the variation of the service time ahead of it.
        long queueNanos = queued.waitNanos() + route.serviceTime.getExcessNanos() / 4;
        return queueNanos <= searchNanos || call.refusalCount >= MAX_REFUSALS
                ? queued
                : createTarget(idle, 0, Math.min(queueNanos, roundTripNanos + searchNanos));
    }

    /** Returns the first slot that {@code call} accepts, preferably one whose replica is not suspect. */
    private @Nullable Slot findAccepted(NavigableSet<Slot> slots, Call<P> call, long nowNanos) {
        Slot suspect = null;
        int count = 0;
        for (Slot slot : slots) {
            if (call.acceptsReplica(slot.replica, nowNanos)) {
                if (!slot.replica.suspect) {
                    return slot;
                }
                suspect = suspect == null ? slot : suspect;
            }
            if (++count == MAX_SCANNED_SLOTS + slot.replica.getSlotCount()) {
                break;
            }
        }
        return suspect;
    }

    private @Nullable Target<P> evaluateBusy(
            NavigableSet<Slot> slots, Call<P> call, long nowNanos, @Nullable Target<P> other) {
        Slot slot = findAccepted(slots, call, nowNanos);
        return slot == null ? other : evaluateSlot(slot, nowNanos).selectBetter(other);
    }

    @Override
    public Target<P> evaluateReplica(Replica<P> replica, long nowNanos) {
        Target<P> best = evaluateSlot(getSlots(replica).getFirst(), nowNanos);
        for (Slot slot : getSlots(replica)) {
            best = evaluateSlot(slot, nowNanos).selectBetter(best);
        }
        return best;
    }

    private Target<P> evaluateSlot(Slot slot, long nowNanos) {
        long roundTripNanos = context.roundTrip.getMeanNanos();
        long waitNanos = slot.freeNanos - nowNanos;
        if (slot.attemptCount > 0) {
            // An attempt that is late is expected to take as long again as it is late.
            waitNanos = Math.max(1, waitNanos >= -roundTripNanos ? waitNanos : -waitNanos - roundTripNanos);
        }
        waitNanos = Math.max(0, waitNanos);
        // Once every slot has a queue, searching for a shorter one would only multiply the attempts.
        long serviceNanos = route.serviceTime.getMeanNanos();
        return createTarget(
                slot,
                waitNanos,
                waitNanos + roundTripNanos + (waitNanos > serviceNanos ? serviceNanos : serviceNanos / 16));
    }

    private Target<P> createTarget(Slot slot, long waitNanos, long maxWaitNanos) {
        int position = (int) Math.ceilDiv(waitNanos, Math.max(1, route.serviceTime.getMeanNanos()));
        return new Target<>(slot.replica, DispatchMode.START_ANY, position, waitNanos, maxWaitNanos, slot.index);
    }

    @Override
    public void onAttemptSent(Attempt<P> attempt) {
        Slot slot = findSlot(attempt);
        if (slot != null) {
            detachSlot(slot);
            slot.attemptCount++;
            slot.freeNanos = attempt.sentNanos + attempt.target.waitNanos() + route.serviceTime.getMeanNanos();
            insertSlot(slot, attempt.sentNanos);
        }
    }

    @Override
    public void onAttemptAccepted(Attempt<P> attempt, long waitNanos) {

        Slot slot = findSlot(attempt);
        if (slot != null && slot.attemptCount == 1 && waitNanos != attempt.target.waitNanos()) {
            detachSlot(slot);
            slot.freeNanos = attempt.sentNanos + waitNanos + route.serviceTime.getMeanNanos();
            insertSlot(slot, attempt.sentNanos);
        }
    }

    @Override
    public void onAttemptEnded(Attempt<P> attempt) {
        Slot used = findSlot(attempt);
        if (used == null) {
            return;
        }
        long nowNanos = context.scheduler.getNanos();
        // A free time is when to send an attempt so that it arrives as the slot becomes free.
        long freeNanos = nowNanos
                + attempt.reportedFreeInNanos
                - (attempt.reportedFreeInNanos > 2 * context.roundTrip.getMeanNanos()
                        ? context.roundTrip.getMeanNanos()
                        : 0);
        detachSlot(used);
        used.attemptCount--;
        if (used.tier != HOME_TIER && attempt.target.queuePosition() == 0) {
            used.refusalRate += LEARNING_RATE * ((attempt.refusedBusy ? 1 : 0) - used.refusalRate);
        }
        if (used.attemptCount == 0 || attempt.refusedBusy) {
            used.freeNanos = freeNanos;
        }
        insertSlot(used, nowNanos);
        if (attempt.reportedFreeInNanos > 0) {
            for (Slot slot : getSlots(attempt.replica)) {
                if (slot.freeNanos - freeNanos < 0) {
                    detachSlot(slot);
                    slot.freeNanos = freeNanos;
                    insertSlot(slot, nowNanos);
                }
            }
        }
    }

    private List<Slot> getSlots(Replica<P> replica) {
        return slotsByReplica.getOrDefault(replica, List.of());
    }

    private @Nullable Slot findSlot(Attempt<P> attempt) {
        List<Slot> slots = getSlots(attempt.replica);
        return slots.isEmpty() ? null : slots.get(attempt.target.slotIndex());
    }

    private void insertSlot(Slot slot, long nowNanos) {
        slot.container = slot.attemptCount > 0 ? ownSlots : slot.freeNanos - nowNanos > 0 ? foreignSlots : idleSlots;
        slot.container.add(slot);
    }

    /** Must precede every change to the fields by which a slot is sorted. */
    private void detachSlot(Slot slot) {
        slot.container.remove(slot);
    }

    /** This gateway's estimate of one slot. The worker does not know which of its slots an attempt was meant for. */
    private final class Slot {
        final long id = nextSlotId++;
        final Replica<P> replica;
        final int index;
        final double tier;
        double refusalRate;
        int attemptCount;
        long freeNanos;
        NavigableSet<Slot> container = idleSlots;

        Slot(Replica<P> replica, int index, double tier, double refusalRate, long nowNanos) {
            this.replica = replica;
            this.index = index;
            this.tier = tier;
            this.refusalRate = refusalRate;
            freeNanos = nowNanos;
        }
    }
}
