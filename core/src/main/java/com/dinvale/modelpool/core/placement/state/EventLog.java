package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The most recent events of one term, in a ring buffer. */
public final class EventLog {
    private static final int CAPACITY = 65_536;
    private static final int MAX_MESSAGE_LENGTH = 800;

    private final Scheduler scheduler;
    private final List<PlacementEvent> ring = new ArrayList<>();
    private final Map<PlacementEvent.Kind, Long> countsByKind = new EnumMap<>(PlacementEvent.Kind.class);
    private long lastSequence;

    public EventLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns the name of {@code value} as the admin API spells it. */
    public static String formatKeyword(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    void addEvent(PlacementEvent.Kind kind, Replica replica, String cause, String message) {
        String replicaClass = formatKeyword(replica.getReplicaClass());
        addEvent(
                kind,
                replica.getWorker().getId(),
                replica.getModel().getName(),
                replica.getDigest(),
                replicaClass,
                cause,
                message);
    }

    void addWorkerEvent(WorkerState worker, String cause, String message) {
        addEvent(PlacementEvent.Kind.WORKER, worker.getId(), "", "", "", cause, message);
    }

    PlacementEvent addEvent(
            PlacementEvent.Kind kind,
            String worker,
            String model,
            String digest,
            String replicaClass,
            String cause,
            String message) {
        String text = ErrorMessages.abbreviateMessage(message, MAX_MESSAGE_LENGTH);
        PlacementEvent event = new PlacementEvent(
                lastSequence + 1, scheduler.getNanos(), kind, worker, model, digest, replicaClass, cause, text);
        if (ring.size() < CAPACITY) {
            ring.add(event);
        } else {
            ring.set((int) (lastSequence % CAPACITY), event);
        }
        lastSequence++;
        countsByKind.merge(kind, 1L, Long::sum);
        return event;
    }

    public long getCount(PlacementEvent.Kind kind) {
        return countsByKind.getOrDefault(kind, 0L);
    }

    /** Returns the sequence of the oldest event that is still held. */
    public long getFirstSequence() {
        return lastSequence - ring.size() + 1;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    /** {@code sequence} must be between the first and the last sequence. */
    public PlacementEvent getEvent(long sequence) {
        return ring.get((int) ((sequence - 1) % CAPACITY));
    }
}
