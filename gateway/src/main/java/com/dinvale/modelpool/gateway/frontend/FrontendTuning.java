package com.dinvale.modelpool.gateway.frontend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The timeouts and thresholds of the front end. The limits that callers see are in {@code Limits} and {@link
 * BufferBudget}.
 *
 * @param sweepPeriodNanos one periodic sweep applies all timeouts, which spares each request a timer
 * @param transferTimeoutNanos how long a client may take to send one request or to read one reply
 * @param shortageTimeoutNanos replaces a timeout while the resource that it protects is exhausted
 * @param drainGraceNanos requests that were sent before the client saw GOAWAY arrive within this time
 * @param balancerDelayNanos a load balancer notices a new gateway within this time
 */
record FrontendTuning(
        long sweepPeriodNanos,
        long transferTimeoutNanos,
        long idleTimeoutNanos,
        long shortageTimeoutNanos,
        long drainGraceNanos,
        long balancerDelayNanos) {
    static final FrontendTuning DEFAULT = new FrontendTuning(
            MILLISECONDS.toNanos(250),
            SECONDS.toNanos(30),
            MINUTES.toNanos(15),
            SECONDS.toNanos(1),
            MILLISECONDS.toNanos(500),
            SECONDS.toNanos(5));
}
