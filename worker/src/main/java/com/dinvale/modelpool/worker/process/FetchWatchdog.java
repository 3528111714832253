package com.dinvale.modelpool.worker.process;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Notices that an image makes no progress. The timeouts of a fetch run on the thread that a stalled disk blocks. */
final class FetchWatchdog {
    private final ArtifactImage image;
    private final long timeoutNanos;
    private long progress;
    private long stalledNanos;

    FetchWatchdog(ArtifactImage image, Duration loadTimeout) {
        this.image = image;
        timeoutNanos = Math.min(ProcessLimits.DEFAULT.stalledTimeoutNanos(), loadTimeout.toNanos());
    }

    /** Counts a tick of {@code elapsedNanos}, and returns the message of the failure once the timeout has expired. */
    @Nullable
    String checkProgress(long elapsedNanos) {
        long previous = progress;
        progress = image.sampleProgress();
        stalledNanos = progress == previous ? stalledNanos + elapsedNanos : 0;
        return stalledNanos <= timeoutNanos
                ? null
                : "the artifact cache has made no progress for "
                        + Duration.ofNanos(stalledNanos).toSeconds() + " s; its disk may be stalled";
    }
}
