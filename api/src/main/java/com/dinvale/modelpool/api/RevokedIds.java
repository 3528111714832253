package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.Policy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** The list {@code Policy.revoked_digest_ids}, and the differences in which it is sent. */
public final class RevokedIds {
    public static final int MAX_REVOCATIONS = 50_000;

    /** A revocation has two ids. */
    static final int MAX_COUNT = 2 * MAX_REVOCATIONS;

    private RevokedIds() {}

    /** Returns the newest {@link #MAX_COUNT} ids of {@code base} and {@code addedIds}, each at its last position. */
    public static List<Long> appendIds(Policy base, List<Long> addedIds) {
        if (addedIds.isEmpty()) {
            return base.getRevokedDigestIdsList();
        }
        SequencedSet<Long> added = new LinkedHashSet<>();
        addedIds.forEach(added::addLast);
        List<Long> ids = Stream.concat(
                        base.getRevokedDigestIdsList().stream().filter(id -> !added.contains(id)), added.stream())
                .toList();
        return ids.subList(Math.max(0, ids.size() - MAX_COUNT), ids.size());
    }

    /** Returns the shortest list with which {@link #appendIds} turns the ids of {@code base} into those of {@code next}. */
    static List<Long> listAddedIds(Policy base, Policy next) {
        int retainedCount = 0;
        for (int index = 0;
                index < base.getRevokedDigestIdsCount() && retainedCount < next.getRevokedDigestIdsCount();
                index++) {
            if (base.getRevokedDigestIds(index) == next.getRevokedDigestIds(retainedCount)) {
                retainedCount++;
            }
        }
        return next.getRevokedDigestIdsList().subList(retainedCount, next.getRevokedDigestIdsCount());
    }
}
