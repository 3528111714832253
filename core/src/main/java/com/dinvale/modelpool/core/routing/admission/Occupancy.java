package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The admitted requests of one model, or of the whole gateway, and the bytes of their inputs. */
public final class Occupancy {
    private final @Nullable Occupancy gateway;
    private int callCount;
    private long inputBytes;

    /** {@code gateway} is the total that this one is part of; null for the total itself. */
    public Occupancy(@Nullable Occupancy gateway) {
        this.gateway = gateway;
    }

    public int getCallCount() {
        return callCount;
    }

    public void addUsage(int calls, long bytes) {
        callCount += calls;
        inputBytes += bytes;
        if (gateway != null) {
            gateway.addUsage(calls, bytes);
        }
    }

    /** Returns why the model may not add a request, or null if it may. One that {@code overtakes} others finds capacity that those leave. */
    @Nullable
    String describeExcess(boolean critical, boolean overtakes) {
        double scale = overtakes ? 1.25 : 1;
        Occupancy total = Objects.requireNonNullElse(gateway, this);
        return exceedsShare(
                                total.inputBytes,
                                inputBytes,
                                (long) (scale * (double) THRESHOLDS.maxInputBytes()),
                                critical)
                        || exceedsShare(
                                total.callCount, callCount, (long) (scale * THRESHOLDS.maxActiveCalls()), critical)
                ? "has " + callCount + " requests with " + inputBytes
                        + " input bytes at this gateway, which is at its limit"
                : null;
    }

    /** Past {@code limit}, only models that hold little may add to it, so one model cannot shut out the others. */
    private static boolean exceedsShare(long gatewayTotal, long modelTotal, long limit, boolean critical) {
        return critical
                ? modelTotal > limit / 2 || gatewayTotal > 2 * limit
                : gatewayTotal > limit && (modelTotal > limit / 64 || gatewayTotal > limit + limit / 2);
    }
}
