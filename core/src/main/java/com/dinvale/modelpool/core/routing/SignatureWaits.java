package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.core.routing.state.RoutingThresholds;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The metadata calls that wait for a replica of one model, because only a loaded model tells its tensors. */
final class SignatureWaits {
    /** A model's deadline is meant for inference, and may be shorter than any load. */
    private static final long MIN_TIMEOUT_NANOS = 10 * RoutingThresholds.SECOND;

    private final Scheduler scheduler;
    private final Set<Wait> waits = new LinkedHashSet<>();

    private final class Wait {
        final String digest;
        final Consumer<@Nullable Failure> onEnded;
        final Scheduler.Timer timer;

        Wait(String digest, long timeoutNanos, Supplier<Failure> timeout, Consumer<@Nullable Failure> onEnded) {
            this.digest = digest;
            this.onEnded = onEnded;
            timer = scheduler.schedule(timeoutNanos, () -> {
                waits.remove(this);
                onEnded.accept(timeout.get());
            });
        }
    }

    SignatureWaits(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    boolean isEmpty() {
        return waits.isEmpty();
    }

    int countWaits() {
        return waits.size();
    }

    /** {@code onEnded} runs once, in {@link #endWaits} or with the result of {@code timeout}, unless the returned action cancels the wait. */
    Runnable addWait(
            String digest, long deadlineNanos, Supplier<Failure> timeout, Consumer<@Nullable Failure> onEnded) {
        Wait wait = new Wait(digest, Math.max(MIN_TIMEOUT_NANOS, deadlineNanos), timeout, onEnded);
        waits.add(wait);
        return () -> {
            if (waits.remove(wait)) {
                wait.timer.cancel();
            }
        };
    }

    void endWaits(Predicate<String> digestFilter, @Nullable Failure failure) {
        for (Wait wait : List.copyOf(waits)) {
            if (digestFilter.test(wait.digest) && waits.remove(wait)) {
                wait.timer.cancel();
                wait.onEnded.accept(failure);
            }
        }
    }
}
