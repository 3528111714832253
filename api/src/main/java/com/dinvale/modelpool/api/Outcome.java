package com.dinvale.modelpool.api;

import java.util.Locale;

/** The kinds of terminal reply other than a result. */
public enum Outcome {
    /** Refused at once; never queued or executed. */
    OVERLOAD,
    /** Admitted, but without a result by the deadline. */
    FALLBACK,
    /** The request itself is wrong. */
    INVALID;

    public static final String OUTCOME_HEADER = "modelpool-outcome";
    public static final String REASON_HEADER = "modelpool-reason";
    public static final String FALLBACK_HEADER = "modelpool-fallback";
    public static final String DEGRADED_HEADER = "modelpool-degraded";

    private final String headerValue = name().toLowerCase(Locale.ROOT);

    public String getHeaderValue() {
        return headerValue;
    }
}
