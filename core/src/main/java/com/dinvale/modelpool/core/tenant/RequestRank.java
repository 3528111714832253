package com.dinvale.modelpool.core.tenant;

import org.jspecify.annotations.Nullable;

/** The precedence of one request among those of its model, and the way to count its outcome for its tenant. */
public final class RequestRank {
    /** Its tenant offers less than the fair share. */
    static final int WITHIN_SHARE = -2;

    /** Its tenant offers more, but has been admitted less than another. */
    static final int BEHIND = -1;

    /** No tenant has been admitted much more than this one. A tenant that is alone has this rank. */
    static final int AT_SHARE = 0;

    /** A bulk request has one of the same three ranks among the bulk requests, plus this. */
    static final int BULK_OFFSET = 3;

    public static final int MIN_VALUE = WITHIN_SHARE;
    public static final int COUNT = 2 * BULK_OFFSET;

    /** For a model whose requests have neither a tenant nor a priority. */
    public static final RequestRank DEFAULT = new RequestRank(null, AT_SHARE, 0, 0, 0, 0, 1, false);

    /** Receives the outcome. */
    interface Recorder {
        void recordAdmission();

        void withdrawOffer();

        void recordContention(boolean quota);

        void recordCost(long slotNanos);
    }

    /** A lower value goes first in a queue. There, {@link #BEHIND} counts as {@link #AT_SHARE}. */
    public final int value;

    /** Falls from 1, for a tenant without a recent request, to 0 at the fair share, with the logarithm of the tenant's demand. */
    public final double shareHeadroom;

    /** The part of the quota's bucket that the request must leave to the lower ranks. */
    public final double reserveFraction;

    /** The part of the admitted requests that go before this one, and the slots that they keep busy. */
    public final double precedingFraction;

    public final double precedingSlots;

    /** The part of a queue that the request does not overtake. */
    private final double queueFraction;

    /** Whether requests of a higher rank are a noticeable part of the traffic. */
    public final boolean overtakes;

    private final @Nullable Recorder recorder;
    private boolean contended;

    RequestRank(
            @Nullable Recorder recorder,
            int value,
            double shareHeadroom,
            double reserveFraction,
            double precedingFraction,
            double precedingSlots,
            double queueFraction,
            boolean overtakes) {
        this.recorder = recorder;
        this.value = value;
        this.shareHeadroom = shareHeadroom;
        this.reserveFraction = reserveFraction;
        this.precedingFraction = precedingFraction;
        this.precedingSlots = precedingSlots;
        this.queueFraction = queueFraction;
        this.overtakes = overtakes;
    }

    /** Whether {@link #recordContention} has been called for a request with a tenant or a priority. */
    public boolean isContended() {
        return contended;
    }

    public boolean isWithinShare() {
        return value == WITHIN_SHARE;
    }

    /** Whether the model has had requests of other ranks. */
    public boolean hasCompetitors() {
        return overtakes || precedingFraction > 0;
    }

    /** Converts the time in which a worker would start all that it has queued into the time for what this request does not overtake. */
    public long shortenWait(long queueNanos) {
        return (long) ((double) queueNanos * queueFraction);
    }

    public void recordAdmission() {
        if (recorder != null) {
            recorder.recordAdmission();
        }
    }

    /** The request is beyond its tenant's own quota, so it is no demand on the model. */
    public void withdrawOffer() {
        if (recorder != null) {
            recorder.withdrawOffer();
        }
    }

    /** The request is refused for lack of a token if {@code quota}; otherwise it is refused or waits for lack of slots. */
    public void recordContention(boolean quota) {
        if (recorder != null) {
            contended = true;
            recorder.recordContention(quota);
        }
    }

    /** An attempt of the request has held slots for {@code slotNanos} in all. */
    public void recordCost(long slotNanos) {
        if (recorder != null) {
            recorder.recordCost(slotNanos);
        }
    }
}
