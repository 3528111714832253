package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends policy excerpts to one worker while its revision stays behind this gateway's, as when it cannot reach a controller. */
final class PolicyRelay {
    private static final long RESEND_INTERVAL_NANOS = 3 * THRESHOLDS.relayDelayNanos();

    private final RoutingContext context;
    private final WorkerSession<?> session;
    private ReplicaTable table = ReplicaTable.getDefaultInstance();
    private Scheduler.@Nullable Timer timer;

    PolicyRelay(RoutingContext context, WorkerSession<?> session) {
        this.context = context;
        this.session = session;
    }

    /** Must follow every change of the policy or of the worker's table, which is null if it must get no policy. */
    void checkTable(@Nullable ReplicaTable current) {
        if (current != null && current.getPolicyRevision() < context.getPolicy().getRevision()) {
            table = current;
            if (timer == null) {
                // With jitter, the first gateway's excerpt makes those of the others unnecessary.
                long spreadNanos = (long) ((double) RESEND_INTERVAL_NANOS
                        * context.getSurplusGatewayShare()
                        * context.random.nextDouble());
                timer = context.scheduler.schedule(THRESHOLDS.relayDelayNanos() + spreadNanos, this::sendExcerpt);
            }
        } else if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void sendExcerpt() {
        List<String> modelNames = table.getReplicasList().stream()
                .map(ReplicaStatus::getModel)
                .distinct()
                .toList();
        session.sendMessage(
                GatewayMessage.newBuilder().setPolicyExcerpt(context.getPolicy().createExcerpt(modelNames)));
        timer = context.scheduler.schedule(RESEND_INTERVAL_NANOS, this::sendExcerpt);
    }
}
