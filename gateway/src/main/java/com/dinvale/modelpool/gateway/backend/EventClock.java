package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.transport.NodeLoop;

/**
 * Lets the routing loop's clocks stand still during one request's admission or one worker's message, in which the router,
 * the lease and the quota would read them about twelve times. A reading is never older than its event, which is all that
 * the lease's check needs. Confined to the loop.
 */
public final class EventClock {
    private final NodeLoop loop;
    private final Scheduler loopScheduler;
    private int depth;
    private long eventCount;

    public EventClock(NodeLoop loop) {
        this.loop = loop;
        loopScheduler = wrapScheduler(loop);
    }

    /** Returns the loop's own clock and timers. */
    public Scheduler getScheduler() {
        return loopScheduler;
    }

    /** Returns {@code source} with a clock that is read once per event. Its timers must be the loop's. */
    public Scheduler wrapScheduler(Scheduler source) {
        return new Scheduler() {
            private long readEventCount;
            private long eventNanos;

            @Override
            public long getNanos() {
                if (depth == 0) {
                    return source.getNanos();
                }
                if (readEventCount != eventCount) {
                    readEventCount = eventCount;
                    eventNanos = source.getNanos();
                }
                return eventNanos;
            }

            @Override
            public Timer schedule(long delayNanos, Runnable task) {
                return loop.scheduleFrom(loopScheduler.getNanos(), delayNanos, task);
            }
        };
    }

    /** Must be followed by {@link #endEvent}. */
    void startEvent() {
        depth++;
        eventCount++;
    }

    void endEvent() {
        depth--;
    }
}
