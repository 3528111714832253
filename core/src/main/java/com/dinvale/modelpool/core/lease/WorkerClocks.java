package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.core.WorkerClockListener;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/** The clocks of a gateway's workers, and the links that wait for a lease which their worker's clock can check. */
final class WorkerClocks {
    private record PendingLink(long firstContactNanos, Runnable onRoutable) {}

    private final ApprovalLease lease;
    private final Scheduler clock;
    private final Runnable requestRenewal;
    private final Map<String, WorkerClock> clocksByWorkerId = new HashMap<>();
    private final Queue<PendingLink> pendingLinks =
            new PriorityQueue<>(Comparator.comparingLong(PendingLink::firstContactNanos));

    WorkerClocks(ApprovalLease lease, Scheduler clock, Runnable requestRenewal) {
        this.lease = lease;
        this.clock = clock;
        this.requestRenewal = requestRenewal;
    }

    /** See {@link GatewayCoordinator#createClockListener}. */
    WorkerClockListener createListener(String workerId, long startNanos, Runnable onRoutable) {
        WorkerClock workerClock = clocksByWorkerId.compute(
                workerId,
                (_, known) -> (known != null && startNanos != 0 && known.processStartNanos == startNanos)
                        ? known
                        : new WorkerClock(startNanos, clock.getNanos()));
        PendingLink link = new PendingLink(workerClock.firstContactNanos, onRoutable);
        if (pendingLinks.isEmpty() && !isRoutable(link)) {
            requestRenewal.run();
        }
        if (isRoutable(link)) {
            onRoutable.run();
        } else {
            pendingLinks.add(link);
        }
        return (workerNanos, maxDelayNanos) ->
                workerClock.checkLease(lease, workerNanos, maxDelayNanos, clock.getNanos());
    }

    void removeWorker(String workerId) {
        clocksByWorkerId.remove(workerId);
    }

    /** Must be called after the lease may have been renewed. Links that opened during that renewal share the next one. */
    void releasePendingLinks() {
        boolean released = false;
        while (!pendingLinks.isEmpty() && isRoutable(pendingLinks.element())) {
            released = true;
            pendingLinks.remove().onRoutable().run();
        }
        if (released && !pendingLinks.isEmpty()) {
            requestRenewal.run();
        }
    }

    private boolean isRoutable(PendingLink link) {
        return link.firstContactNanos() <= lease.getStartNanos();
    }
}
