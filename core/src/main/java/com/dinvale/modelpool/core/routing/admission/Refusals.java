package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;
import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.tenant.RequestRank;
import java.math.BigDecimal;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Builds the overload and fallback replies of one model. */
public final class Refusals {
    private final ModelContext model;
    private final BooleanSupplier impaired;
    private final BooleanSupplier degraded;
    private double formattedQuotaRate = -1;
    private String quotaMessage = "";

    /** {@code impaired} turns a critical model's refusals into failovers; {@code degraded} marks the other failures. */
    public Refusals(ModelContext model, BooleanSupplier impaired, BooleanSupplier degraded) {
        this.degraded = degraded;
        this.model = model;
        this.impaired = impaired;
    }

    /** Creates a refusal on which clients try another gateway. */
    public static Failure createFailover(Reason reason, String message, String fallback, RandomGenerator random) {
        return new Failure(
                reason,
                reason + ": " + message + "; try another",
                fallback,
                drawPushbackMillis(THRESHOLDS.failoverPushbackNanos(), random));
    }

    /** Keeps its message, because a flood is refused through it. */
    public Failure createQuotaRefusal(long retryAfterNanos) {
        if (formattedQuotaRate != model.getPolicy().getQuotaRate()) {
            formattedQuotaRate = model.getPolicy().getQuotaRate();
            quotaMessage =
                    formatMessage(Reason.QUOTA_EXCEEDED, "is over its quota of " + formatRate(formattedQuotaRate));
        }
        return createRefusal(Reason.QUOTA_EXCEEDED, quotaMessage, retryAfterNanos);
    }

    public Failure createTenantRefusal(String tenant, double quotaRate, long retryAfterNanos) {
        return createOverload(
                Reason.QUOTA_EXCEEDED,
                "is refused to tenant '" + tenant + "', which is over its quota of " + formatRate(quotaRate)
                        + " for all models",
                retryAfterNanos);
    }

    private static String formatRate(double rate) {
        return BigDecimal.valueOf(rate).stripTrailingZeros().toPlainString() + " requests/s";
    }

    /** Adds the tenant to a refusal for lack of tokens or of idle slots. */
    public static Failure nameTenant(Failure refusal, Caller caller, RequestRank rank) {
        if (!rank.isContended()
                || (caller.tenant().isEmpty() && !caller.bulk())
                || (refusal.reason() != Reason.QUOTA_EXCEEDED && refusal.reason() != Reason.NO_CAPACITY)) {
            return refusal;
        }
        String tenant = caller.tenant().isEmpty() ? "" : " of tenant '" + caller.tenant() + "'";
        String detail = caller.bulk()
                ? "; bulk requests" + tenant + " get only what the others leave"
                : rank.isWithinShare()
                        ? "; the requests" + tenant + " are within its fair share"
                        : "; the requests" + tenant + " have reached its fair share";
        return refusal.withDetail(detail);
    }

    public Failure createFallback(Reason reason, String detail) {
        // Inputs on which the model fails would fail behind another gateway too.
        return new Failure(
                reason,
                formatMessage(reason, detail),
                model.getPolicy().getFallback(),
                0,
                reason != Reason.MODEL_FAILED && degraded.getAsBoolean());
    }

    public Failure createOverload(Reason reason, String detail, long retryAfterNanos) {
        return createRefusal(reason, formatMessage(reason, detail), retryAfterNanos);
    }

    /** A critical request cannot wait for this gateway to recover, so it is refused in a way that clients fail over on. */
    private Failure createRefusal(Reason reason, String message, long retryAfterNanos) {
        String fallback = model.getPolicy().getFallback();
        if (model.isCritical() && impaired.getAsBoolean()) {
            String cause = "model '" + model.name + "' cannot be served by gateway '" + model.gateway.gatewayId
                    + "', which is cut off or recovering";
            return createFailover(Reason.POLICY_STALE, cause, fallback, model.gateway.random);
        }
        return new Failure(
                reason,
                message,
                fallback,
                drawPushbackMillis(retryAfterNanos, model.gateway.random),
                degraded.getAsBoolean());
    }

    private String formatMessage(Reason reason, String detail) {
        return reason + ": model '" + model.name + "' " + detail;
    }

    /** Returns between one and two times {@code retryAfterNanos}, so that refused callers do not return together. */
    private static int drawPushbackMillis(long retryAfterNanos, RandomGenerator random) {
        int millis = Math.clamp(Math.ceilDiv(retryAfterNanos, MILLISECOND), 20, 3_600_000);
        return millis + random.nextInt(millis);
    }
}
