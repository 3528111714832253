package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.ModelPolicy;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolChanged;
import com.dinvale.modelpool.bench.history.RunClock;
import java.util.ArrayList;
import java.util.List;

/** Each model's policies, with the times at which a client can know them to begin and end. */
final class PolicyTimeline {
    /** The time that P4 gives a change to reach every node. */
    static final long PROPAGATION_MICROS = 5 * RunClock.SECOND;

    private final List<List<Version>> versionsByModel = new ArrayList<>();

    /** A policy that can be in force from when it was sent until its successor was acknowledged. */
    record Version(ModelPolicy policy, long fromMicros, long replacementSentMicros, long replacedMicros) {}

    PolicyTimeline(History history) {
        long error = history.computeClockErrorMicros();
        history.getWorkload().getModels().forEach(model -> versionsByModel.add(new ArrayList<>()));
        for (PoolChanged change : history.selectEvents(PoolChanged.class)) {
            for (ModelPolicy policy : change.models()) {
                addVersion(policy, change.sentMicros() - error, change.acknowledgedMicros() + error);
            }
        }
        for (HistoryEvent.ModelChanged change : history.selectEvents(HistoryEvent.ModelChanged.class)) {
            addVersion(change.policy(), change.sentMicros() - error, change.acknowledgedMicros() + error);
        }
    }

    private void addVersion(ModelPolicy policy, long sentMicros, long acknowledgedMicros) {
        List<Version> versions = versionsByModel.get(policy.model());
        if (!versions.isEmpty()) {
            Version previous = versions.removeLast();
            versions.add(new Version(previous.policy, previous.fromMicros, sentMicros, acknowledgedMicros));
        }
        versions.add(new Version(policy, sentMicros, RunClock.NEVER, RunClock.NEVER));
    }

    List<Version> getVersions(int model) {
        return versionsByModel.get(model);
    }

    /** Whether {@code digest} can have been approved at some time in the interval. */
    boolean isPossiblyApproved(int model, String digest, long fromMicros, long toMicros) {
        for (Version version : getVersions(model)) {
            if (version.fromMicros <= toMicros
                    && fromMicros <= version.replacedMicros
                    && version.policy.approvedDigests().contains(digest)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the newest policy sent by {@code atMicros} approves {@code digest}. */
    boolean isApprovedByNewest(int model, String digest, long atMicros) {
        return getVersions(model).stream()
                .anyMatch(version -> version.fromMicros <= atMicros
                        && atMicros < version.replacementSentMicros
                        && version.policy.approvedDigests().contains(digest));
    }
}
