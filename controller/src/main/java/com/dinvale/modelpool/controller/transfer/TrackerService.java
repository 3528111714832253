package com.dinvale.modelpool.controller.transfer;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.controller.*;
import com.dinvale.modelpool.core.transfer.Tracker;
import com.dinvale.modelpool.transport.link.LeaderLink;
import java.util.Set;
import java.util.SplittableRandom;

/** Connects the workers' sessions to the {@link Tracker} of one term. */
public final class TrackerService implements LeaderService {
    /** A worker that has missed two heartbeats gets no new peers. */
    private static final long SILENCE_NANOS = 2 * LeaderLink.HEARTBEAT_NANOS + 100_000_000;

    private final Scheduler scheduler;
    private final Tracker tracker;

    public TrackerService(LeaderContext context) {
        scheduler = context.getScheduler();
        tracker = new Tracker(scheduler, new SplittableRandom());
    }

    /** Returns the ids of the connected workers that have the whole artifact on disk, as a read-only view. */
    public Set<String> getCachingWorkers(String digest) {
        return tracker.getCachingWorkers(digest);
    }

    @Override
    public void onSessionOpened(NodeSession session) {
        NodeHello hello = session.getHello();
        if (hello.hasWorker()) {
            tracker.addWorker(
                    hello.getNodeId(),
                    hello.getWorker().getArtifactAddress(),
                    () -> scheduler.getNanos() - session.getLastMessageNanos() < SILENCE_NANOS,
                    reply -> session.send(
                            ControllerMessage.newBuilder().setTracker(reply).build()));
        }
    }

    @Override
    public void onMessage(NodeSession session, NodeMessage message) {
        if (message.hasTracker()) {
            tracker.onRequest(session.getHello().getNodeId(), message.getTracker());
        }
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        if (session.getHello().hasWorker()) {
            tracker.removeWorker(session.getHello().getNodeId());
        }
    }

    @Override
    public void close() {}
}
