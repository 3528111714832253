package com.dinvale.modelpool.bench.history;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** How an attempt ended. The ids are part of the history format. */
public enum ReplyCode {
    /** The right answer for the request. */
    RESULT(0, null),
    QUOTA_EXCEEDED(1, Reason.QUOTA_EXCEEDED),
    NO_CAPACITY(2, Reason.NO_CAPACITY),
    MODEL_LOADING(3, Reason.MODEL_LOADING),
    POLICY_STALE(4, Reason.POLICY_STALE),
    DRAINING(5, Reason.DRAINING),
    DEADLINE(6, Reason.DEADLINE),
    WORKER_LOST(7, Reason.WORKER_LOST),
    MODEL_FAILED(8, Reason.MODEL_FAILED),
    DIGEST_REVOKED(9, Reason.DIGEST_REVOKED),
    /** Any reason whose outcome is {@code invalid}. */
    INVALID(10, Reason.BAD_REQUEST),
    WRONG_ANSWER(11, null),
    /** A reply that cannot be parsed, or whose status, outcome, reason and pushback are not a documented combination. */
    MALFORMED_REPLY(12, null),
    /** A further reply after the terminal one. */
    DUPLICATE_REPLY(13, null),
    TRANSPORT_ERROR(14, null),
    /** Nothing arrived long after the model's deadline. */
    NO_REPLY(15, null),
    /** A retrying client cancelled the attempt after its own timeout. */
    CLIENT_TIMEOUT(16, null);

    private static final ReplyCode[] BY_ID = Arrays.stream(values())
            .sorted(Comparator.comparingInt(ReplyCode::getId))
            .toArray(ReplyCode[]::new);

    private final int id;
    private final @Nullable Reason reason;

    ReplyCode(int id, @Nullable Reason reason) {
        this.id = id;
        this.reason = reason;
    }

    public int getId() {
        return id;
    }

    public static ReplyCode getById(int id) {
        return BY_ID[id];
    }

    public static ReplyCode getByReason(Reason reason) {
        for (ReplyCode code : BY_ID) {
            if (code.reason == reason) {
                return code;
            }
        }
        return INVALID;
    }

    public boolean hasOutcome(Outcome outcome) {
        return reason != null && reason.getOutcome() == outcome;
    }

    /** Whether the reply proves that a gateway admitted the attempt. */
    public boolean provesAdmission() {
        return this == RESULT || this == WRONG_ANSWER || hasOutcome(Outcome.FALLBACK);
    }

    public boolean isLost() {
        return this == TRANSPORT_ERROR || this == NO_REPLY;
    }
}
