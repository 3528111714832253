package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.core.placement.Planner;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.link.LeaderLink;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;

/**
 * The thread that reads, writes, encrypts and parses the messages of workers and gateways, and its bounded queue to the
 * controller's event loop (journal/leader-threads.md). Thread-safe.
 */
final class LinkThread implements AutoCloseable {

    /** The heap that a queued event takes besides its message. */
    private static final int EVENT_BYTES = 128;

    private final NodeLoop ioLoop = new NodeLoop("links");
    private final NodeLoop mainLoop;
    private final Semaphore freeQueueBytes = new Semaphore(SESSIONS.maxQueuedBytes());
    private volatile long polledNanos = ioLoop.getNanos();

    /** When the main loop last ran an event. */
    private volatile long progressNanos = ioLoop.getNanos();

    /** When the running event was posted, or the first one after the queue was empty. No queued event is older. */
    private volatile long oldestPostedNanos = ioLoop.getNanos();

    /** The links of sessions. Confined to the I/O loop. */
    private final Set<NodeLink> sessionLinks = new LinkedHashSet<>();

    LinkThread(NodeLoop mainLoop) {
        this.mainLoop = mainLoop;
        ioLoop.execute(() -> {
            ioLoop.scheduleRepeating(Planner.ROUND_NANOS, () -> polledNanos = ioLoop.getNanos());
            ioLoop.scheduleRepeating(SESSIONS.tickPeriod().toNanos(), this::sendHeartbeats);
        });
    }

    /** Makes this thread send heartbeats on {@code link} until it closes. */
    void startHeartbeats(NodeLink link) {
        ioLoop.execute(() -> sessionLinks.add(link));
    }

    /** A busy main loop delays no heartbeat. A stuck one ends them, because it would not notice that it no longer leads. */
    private void sendHeartbeats() {
        long nowNanos = ioLoop.getNanos();
        if (isProgressing(nowNanos) || isQueueEmpty()) {
            sessionLinks.removeIf(link -> !link.sendDueHeartbeat(nowNanos));
        }
    }

    private boolean isProgressing(long nowNanos) {
        return nowNanos - progressNanos < LeaderLink.LEADER_HEARTBEAT_NANOS;
    }

    private boolean isQueueEmpty() {
        return freeQueueBytes.availablePermits() == SESSIONS.maxQueuedBytes();
    }

    NodeLoop getIoLoop() {
        return ioLoop;
    }

    NodeLoop getMainLoop() {
        return mainLoop;
    }

    /** Returns for how long this thread has been too busy or stalled to read the sockets; normally 0. */
    long getLagNanos() {
        return Math.max(0, ioLoop.getNanos() - polledNanos - 2 * Planner.ROUND_NANOS);
    }

    /** Returns the age of the queue's oldest event. It is 0 while the main loop is stuck, when no node may hear from this controller. */
    long getQueueDelayNanos() {
        long nowNanos = ioLoop.getNanos();
        return isQueueEmpty() || !isProgressing(nowNanos) ? 0 : nowNanos - oldestPostedNanos;
    }

    /** Runs {@code event} on the main loop after the earlier ones. While the queue is full, this blocks, so that TCP slows the nodes. */
    void postEvent(Runnable event) {
        postTask(EVENT_BYTES, true, event);
    }

    /** As {@link #postEvent}, for an event that retains {@code message}. A heartbeat does not wake the main loop, but precedes its next task. */
    void postMessage(NodeMessage message, Runnable event) {
        postTask(
                Math.min(EVENT_BYTES + message.getSerializedSize(), SESSIONS.maxQueuedBytes()),
                message.getBodyCase() != NodeMessage.BodyCase.BODY_NOT_SET,
                event);
    }

    private void postTask(int byteCount, boolean wakeUp, Runnable event) {
        long postedNanos = ioLoop.getNanos();
        if (isQueueEmpty()) {
            oldestPostedNanos = postedNanos;
        }
        freeQueueBytes.acquireUninterruptibly(byteCount);
        Runnable task = () -> {
            freeQueueBytes.release(byteCount);
            progressNanos = mainLoop.getNanos();
            oldestPostedNanos = postedNanos;
            event.run();
        };
        try {
            if (wakeUp) {
                mainLoop.execute(task);
            } else {
                ((AbstractEventExecutor) mainLoop.getEventLoop()).lazyExecute(task);
            }
        } catch (RejectedExecutionException e) {
            // The controller is stopping.
            freeQueueBytes.release(byteCount);
        }
    }

    /** Must follow the end of the main loop, which runs the queued events. */
    @Override
    public void close() {
        ioLoop.close();
    }
}
