package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.DispatchMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order in which replicas get the shared slots: first those within their reserve, then by priority, and within a
 * priority the replica that has had the least slot time.
 */
final class FairOrder<P> {
    private static final int RESERVE_RANK = 0;

    private final Scheduler scheduler;
    private final List<SlotReplica<P>> replicas;
    private final long[] virtualNanosByRank = new long[4];

    /** {@code replicas} is the scheduler's live list. */
    FairOrder(Scheduler scheduler, List<SlotReplica<P>> replicas) {
        this.scheduler = scheduler;
        this.replicas = replicas;
    }

    /** Returns the replica whose queued attempt gets the next shared slot. */
    @Nullable
    SlotReplica<P> selectReplica() {
        SlotReplica<P> selected = null;
        int selectedRank = Integer.MAX_VALUE;
        long selectedOrder = 0;
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            if (replica.queue.isEmpty() || replica.queue.element().dispatch.getMode() == DispatchMode.START_EXCLUSIVE) {
                continue;
            }
            int rank = getRank(replica);
            long order = rank == RESERVE_RANK
                    ? replica.queue.element().arrivalNanos
                    : Math.max(replica.virtualNanos, virtualNanosByRank[rank]);
            if (rank < selectedRank
                    || (rank == selectedRank
                            && (order < selectedOrder
                                    || (order == selectedOrder
                                            && selected != null
                                            && replica.virtualNanos < selected.virtualNanos)))) {
                selected = replica;
                selectedRank = rank;
                selectedOrder = order;
            }
        }
        return selected;
    }

    /** Returns how many queued attempts of {@code other} get a shared slot before the next one of {@code replica}. */
    int countPreceding(SlotReplica<P> other, SlotReplica<P> replica) {
        if (other == replica
                || other.queue.isEmpty()
                || other.queue.element().dispatch.getMode() == DispatchMode.START_EXCLUSIVE) {
            return 0;
        }
        int rankDifference = getRank(other) - getRank(replica);
        return rankDifference < 0
                ? other.queue.size()
                : rankDifference == 0 ? Math.min(other.queue.size(), replica.queue.size() + 1) : 0;
    }

    /** Charges {@code replica} its expected service time for an attempt that starts in the shared {@code slot}. */
    void chargeStart(Slot<P> slot, SlotReplica<P> replica) {
        int rank = getRank(replica);
        slot.reserved = rank == RESERVE_RANK;
        if (!slot.reserved) {
            // Start-time fair queueing: an idle replica does not save up slot time.
            replica.virtualNanos = Math.max(replica.virtualNanos, virtualNanosByRank[rank]);
            virtualNanosByRank[rank] = replica.virtualNanos;
        }
        slot.chargedNanos = replica.getServiceNanos();
        replica.chargeSlotTime(slot.reserved, slot.chargedNanos);
    }

    /** Corrects the charge of {@link #chargeStart} to the measured {@code serviceNanos}. */
    void chargeFinish(Slot<P> slot, SlotReplica<P> replica, long serviceNanos) {
        // The cap keeps a pause of the worker from costing the replica its turn for as long again.
        replica.chargeSlotTime(
                slot.reserved, Math.min(serviceNanos, 4 * slot.chargedNanos + 1_000_000) - slot.chargedNanos);
    }

    private int getRank(SlotReplica<P> replica) {
        if (replica.isWithinReserve(scheduler.getNanos())) {
            return RESERVE_RANK;
        }
        return switch (replica.priority) {
            case CRITICAL -> 1;
            case BULK -> 3;
            default -> 2;
        };
    }
}
