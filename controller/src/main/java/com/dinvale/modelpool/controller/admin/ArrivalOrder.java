package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;

import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Keeps a slow request from reverting a later one for the same objects, which its caller may have sent after giving up. A subject
 * is the name of an object, such as a model. Lives for one term, and is used only by the decisions of writes, which run one at a time.
 */
public final class ArrivalOrder {
    /** Stands for every subject. */
    static final List<String> ALL_SUBJECTS = List.of("*");

    private static final long MAX_HISTORY_AGE_MILLIS = 86_400_000;

    private final long originNanos;

    /** The latest arrival of an accepted request, after {@link #originNanos}, by subject; least recently accepted first. */
    private final SequencedMap<String, Long> offsetsBySubject = new LinkedHashMap<>();

    /** Holds for every subject: that of a whole pool, or of a subject that no longer fits {@link #offsetsBySubject}. */
    private long poolOffsetNanos;

    private long latestOffsetNanos;

    /** Of the requests of earlier terms, only the history of {@code state} is known. Its last change counts for every subject. */
    public ArrivalOrder(ReplicatedState state, long nowNanos) {
        long lastChangeMillis = state.message().getHistoryList().reversed().stream()
                .filter(entry -> !entry.getAuthor().equals(Author.SYSTEM.name()))
                .mapToLong(HistoryEntry::getTimeMillis)
                .findFirst()
                .orElse(0);
        originNanos = nowNanos
                - Math.clamp(System.currentTimeMillis() - lastChangeMillis, 0, MAX_HISTORY_AGE_MILLIS) * 1_000_000;
    }

    /** Records a request that sets {@code subjects}. Throws if it {@code changes} anything, and a later one has overtaken it. */
    public void acceptRequest(List<String> subjects, long arrivalNanos, boolean changes) {
        long offsetNanos = arrivalNanos - originNanos;
        boolean all = subjects.equals(ALL_SUBJECTS);
        long acceptedOffsetNanos = all
                ? latestOffsetNanos
                : subjects.stream()
                        .mapToLong(subject -> offsetsBySubject.getOrDefault(subject, 0L))
                        .reduce(poolOffsetNanos, Math::max);
        if (changes && acceptedOffsetNanos - offsetNanos > ADMIN.maxReordering().toNanos()) {
            throw new AdminException(
                    503,
                    "nothing has changed, because a later request may have set the same objects while this one was waiting;"
                            + " repeat it only to replace that request's result");
        }
        latestOffsetNanos = Math.max(latestOffsetNanos, offsetNanos);
        if (all) {
            poolOffsetNanos = Math.max(poolOffsetNanos, offsetNanos);
            return;
        }
        for (String subject : subjects) {
            offsetsBySubject.putLast(subject, Math.max(offsetNanos, offsetsBySubject.getOrDefault(subject, 0L)));
            if (offsetsBySubject.size() > PoolFile.MAX_MODELS) {
                poolOffsetNanos = Math.max(
                        poolOffsetNanos, offsetsBySubject.pollFirstEntry().getValue());
            }
        }
    }
}
