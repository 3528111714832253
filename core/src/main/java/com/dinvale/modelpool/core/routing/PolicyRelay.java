package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends policy excerpts to one worker while its revision stays behind this gateway's, as when it cannot reach a controller. */
final class PolicyRelay {
    private static final long RESEND_INTERVAL_NANOS = 3 * THRESHOLDS.relayDelayNanos() / 2;

    private final RoutingContext context;
    private final WorkerSession<?> session;
    private final ReplicaListing listing;
    private long workerRevision;

    /** The gateway's revision when the timer started. During rapid changes, a worker never has the newest. */
    private long awaitedRevision;

    private Scheduler.@Nullable Timer timer;

    PolicyRelay(RoutingContext context, WorkerSession<?> session, ReplicaListing listing) {
        this.listing = listing;
        this.context = context;
        this.session = session;
    }

    /** The leader reports that the worker has applied {@code revision}. */
    void confirmRevision(long revision) {
        workerRevision = Math.max(workerRevision, revision);
    }

    /** Must follow that, and every change of the policy or of the worker's table, which is null if it must get no policy. */
    void checkTable(@Nullable ReplicaTable current) {
        if (current != null) {
            confirmRevision(current.getPolicyRevision());
        }
        if (timer != null && (current == null || workerRevision >= awaitedRevision)) {
            timer.cancel();
            timer = null;
        }
        if (timer == null
                && current != null
                && workerRevision < context.getPolicy().getRevision()) {
            awaitedRevision = context.getPolicy().getRevision();
            // With jitter, the first gateway's excerpt makes those of the others unnecessary.
            long spreadNanos = (long)
                    ((double) RESEND_INTERVAL_NANOS * context.getSurplusGatewayShare() * context.random.nextDouble());
            timer = context.scheduler.schedule(THRESHOLDS.relayDelayNanos() + spreadNanos, this::sendExcerpt);
        }
    }

    private void sendExcerpt() {
        List<String> modelNames = List.copyOf(listing.getModels());
        session.sendMessage(
                GatewayMessage.newBuilder().setPolicyExcerpt(context.getPolicy().createRelayedExcerpt(modelNames)));
        timer = context.scheduler.schedule(RESEND_INTERVAL_NANOS, this::sendExcerpt);
    }
}
