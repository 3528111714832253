package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Starts a load only when its peak fits the memory that the worker really has, beside all that the other replicas may
 * still take. A load waits for earlier ones, but a critical one cancels those of lower priorities. If it does not fit after
 * that, it is limited to what is left. In a container, the kernel would otherwise kill every replica at once. Confined to the worker's loop.
 */
final class LoadReservations {
    /** For the worker's own buffers. */
    private static final long BUFFER_BYTES = 32 << 20;

    private static final List<Priority> PRIORITY_ORDER = List.of(Priority.CRITICAL, Priority.STANDARD, Priority.BULK);

    /** A replica's memory. */
    interface Reservation {
        /** Returns how much the replica may still add to what it has resident. */
        long getUnusedBytes();

        default boolean isLoading() {
            return false;
        }
    }

    /** The memory of a replica that has yet to load. */
    interface Load extends Reservation {
        long getLoadPeakBytes();

        /** Offers {@code unreservedBytes} of the {@code freeBytes} that nothing has resident. */
        void grantLoad(long unreservedBytes, long freeBytes);
    }

    /** Holds unreserved memory only until a load needs it. */
    interface Reclaimable {
        /** Returns whether memory is being released. {@link #grantWaitingLoads} follows when it is free. */
        boolean releaseMemory();
    }

    /** The failure of a load that is cancelled. */
    static final String CANCELLED =
            "a critical model's load needs the memory that the worker's cgroup or machine has left";

    private record Waiting(Priority priority, Runnable startAction, Runnable cancelAction) {}

    private final LongSupplier availableMemory;
    private final List<Reclaimable> reclaimables = new ArrayList<>();
    private final List<Reservation> granted = new ArrayList<>();
    private final Map<Load, Waiting> waiting = new LinkedHashMap<>();

    /** The granted loads that are not critical, in the order of their grants. It may still hold some that have ended. */
    private final SequencedMap<Load, Waiting> cancellableLoads = new LinkedHashMap<>();

    LoadReservations(LongSupplier availableMemory) {
        this.availableMemory = availableMemory;
    }

    void addReclaimable(Reclaimable reclaimable) {
        reclaimables.add(reclaimable);
    }

    /** Returns the memory that no replica has or may still take. */
    long measureUnreservedBytes() {
        return measureFreeBytes() - sumUnusedBytes();
    }

    /** Returns the memory that nothing has resident. */
    long measureFreeBytes() {
        return availableMemory.getAsLong() - BUFFER_BYTES;
    }

    boolean hasWaitingLoad() {
        return !waiting.isEmpty();
    }

    private long sumUnusedBytes() {
        return granted.stream().mapToLong(Reservation::getUnusedBytes).sum();
    }

    /** {@code startAction} follows the grant, which may be during this call. {@code cancelAction} must end the load after
     * its own call has returned, and may run repeatedly.
     */
    void requestLoad(Load reservation, Priority priority, Runnable startAction, Runnable cancelAction) {
        waiting.put(reservation, new Waiting(priority, startAction, cancelAction));
        grantWaitingLoads();
    }

    /** Adds memory that does not wait for a grant. */
    void addReservation(Reservation reservation) {
        granted.add(reservation);
    }

    /** The replica's process has exited, or will not start. */
    void removeReservation(Reservation reservation) {
        waiting.remove(reservation);
        granted.remove(reservation);
        cancellableLoads.remove(reservation);
        grantWaitingLoads();
    }

    /** Must follow the end of a load. No load overtakes an earlier one of its priority, or one of a higher priority. */
    void grantWaitingLoads() {
        while (!waiting.isEmpty()) {
            Map.Entry<Load, Waiting> next = waiting.entrySet().stream()
                    .min(Comparator.comparingInt(entry -> PRIORITY_ORDER.indexOf(entry.getValue().priority)))
                    .orElseThrow();
            Load reservation = next.getKey();
            Waiting request = next.getValue();
            boolean critical = request.priority == Priority.CRITICAL;
            long freeBytes = measureFreeBytes();
            long unreservedBytes = freeBytes - sumUnusedBytes();
            if (unreservedBytes < reservation.getLoadPeakBytes()
                    && (reclaimables.stream().anyMatch(Reclaimable::releaseMemory)
                            || (critical && cancelLeastImportantLoad())
                            || granted.stream().anyMatch(Reservation::isLoading))) {
                return;
            }
            waiting.remove(reservation);
            granted.add(reservation);
            if (!critical) {
                cancellableLoads.put(reservation, request);
            }
            reservation.grantLoad(unreservedBytes, freeBytes);
            request.startAction.run();
        }
    }

    /** Selects the same load, the latest of the lowest priority, until its process has exited. Returns whether there is one. */
    private boolean cancelLeastImportantLoad() {
        cancellableLoads.keySet().removeIf(load -> !load.isLoading());
        cancellableLoads.sequencedValues().reversed().stream()
                .max(Comparator.comparingInt(request -> PRIORITY_ORDER.indexOf(request.priority)))
                .ifPresent(request -> request.cancelAction.run());
        return !cancellableLoads.isEmpty();
    }
}
