package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A loop's timers, with a clock that stands still during each {@linkplain NodeLoop#startEvent event}. A gateway's router,
 * lease and quota would read the clock about twelve times for one message. A reading is never older than its event,
 * which is all that the lease's check needs. Confined to the loop.
 */
public final class EventClock implements Scheduler {
    private final NodeLoop loop;
    private final Scheduler source;

    /** The one that reads the loop's own clock; null if that is this one. */
    private final @Nullable EventClock loopClock;

    private long readEventNumber;
    private long eventNanos;

    public EventClock(NodeLoop loop) {
        this(loop, loop, null);
    }

    private EventClock(NodeLoop loop, Scheduler source, @Nullable EventClock loopClock) {
        this.loop = loop;
        this.source = source;
        this.loopClock = loopClock;
    }

    /** Returns the same for the clock of {@code other}, whose timers must be the loop's. */
    public EventClock wrapClock(Scheduler other) {
        return new EventClock(loop, other, this);
    }

    @Override
    public long getNanos() {
        long eventNumber = loop.getEventNumber();
        if (eventNumber == 0) {
            return source.getNanos();
        }
        if (eventNumber != readEventNumber) {
            readEventNumber = eventNumber;
            eventNanos = source.getNanos();
        }
        return eventNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return loopClock != null
                ? loopClock.schedule(delayNanos, task)
                : loop.scheduleFrom(getNanos(), delayNanos, task);
    }
}
