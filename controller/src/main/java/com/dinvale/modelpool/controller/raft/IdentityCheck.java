package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Checks that this process is the one that the other controllers reach under its id. */
final class IdentityCheck {
    private final String id;
    private final long incarnation;
    private OptionalLong failureStartNanos = OptionalLong.empty();
    private volatile String lastingFailure = "";

    IdentityCheck(String id, long incarnation) {
        this.id = id;
        this.incarnation = incarnation;
    }

    /** Returns why {@link #recordPoll} has failed for {@code RAFT.callTimeout()}; empty otherwise. Thread-safe. */
    String getLastingFailure() {
        return lastingFailure;
    }

    /** As {@link #checkIdIsUnique}. Once that keeps failing, the members that do reach this one must not wait for it. */
    void recordPoll(Map<String, MemberStatus> statuses, long pollNanos) {
        try {
            checkIdIsUnique(statuses);
        } catch (OperationFailedException e) {
            long firstNanos = failureStartNanos.orElse(pollNanos);
            failureStartNanos = OptionalLong.of(firstNanos);
            if (pollNanos - firstNanos > RAFT.callTimeout().toNanos()) {
                lastingFailure = String.valueOf(e.getMessage());
            }
            throw e;
        }
        failureStartNanos = OptionalLong.empty();
        lastingFailure = "";
    }

    /** Throws if the others reach another process under this id, as they do if this one runs on a copy of its directory. */
    void checkIdIsUnique(Map<String, MemberStatus> statuses) {
        for (MemberStatus status : statuses.values()) {
            if (status.getPeerIncarnationsOrDefault(id, incarnation) != incarnation) {
                throw new OperationFailedException(status.getId() + " reaches another running controller under the id "
                        + id + "; a copy of a cluster needs an empty --data-dir and its own --peers");
            }
        }
        if (!isReachedByMembers(statuses)) {
            throw new OperationFailedException("the running members do not reach this process as " + id
                    + "; if it has moved, update their --peers");
        }
    }

    /** Returns false if running members poll this controller's id, and none of them has had an answer. */
    boolean isReachedByMembers(Map<String, MemberStatus> statuses) {
        List<MemberStatus> callers = statuses.values().stream()
                .filter(status -> !status.getId().equals(id)
                        && status.getPhase() == MemberStatus.Phase.RUNNING
                        && RecoveryRule.hasUsableStorage(status)
                        && RecoveryRule.isMember(id, status.getGroup()))
                .toList();
        return callers.isEmpty() || callers.stream().anyMatch(status -> status.containsPeerIncarnations(id));
    }
}
