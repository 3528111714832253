package com.dinvale.modelpool.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeLoopTest {
    private final NodeLoop loop = new NodeLoop("test");
    private final List<Object> events = new ArrayList<>();
    private final CompletableFuture<Long> finished = new CompletableFuture<>();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void timersOfTheLoopAndOfNettyWakeItInOrder() {
        long startNanos = loop.getNanos();
        loop.execute(() -> {
            loop.schedule(Long.MAX_VALUE, () -> events.add("never"));
            var _ = loop.getEventLoop().schedule(() -> events.add("netty"), 20, MILLISECONDS);
            loop.schedule(MILLISECONDS.toNanos(60), () -> finished.complete(loop.getNanos()));
            loop.schedule(-1, () -> events.add("overdue"));
        });
        assertThat(finished.join() - startNanos).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(60));
        // After a stall, all timers are due in one iteration.
        assertThat(loop.callAndWait(() -> List.copyOf(events))).containsExactlyInAnyOrder("overdue", "netty");
    }

    @Test
    void cancelledTimerDoesNotRunAlsoIfItIsDueOrAnotherThreadCancelsIt() {
        CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
        loop.execute(unblocked::join);
        loop.schedule(0, () -> events.add("cancelled by another thread")).cancel();
        loop.execute(() -> {
            List<Scheduler.Timer> timers = new ArrayList<>();
            loop.schedule(0, () -> timers.getFirst().cancel());
            timers.add(loop.schedule(0, () -> events.add("cancelled by an earlier timer")));
            loop.schedule(0, () -> finished.complete(0L));
        });
        unblocked.complete(true);
        finished.join();
        assertThat(events).isEmpty();
    }

    @Test
    void iterationEndsAfterItsTasksAndBeforeTheirTimersAlsoIfOneThrows() {
        loop.execute(() -> {
            loop.schedule(0, () -> finished.complete((long) events.size()));
            loop.runAtIterationEnd(() -> {
                throw new IllegalStateException("injected");
            });
            loop.runAtIterationEnd(() -> events.add("end"));
            loop.execute(() -> events.add("task"));
        });
        assertThat(finished.join()).isEqualTo(2);
        assertThat(events).containsExactly("task", "end");
    }

    @Test
    void floodedPipeKeepsItsOrderAndLetsAnotherPipePass() {
        try (NodeLoop source = new NodeLoop("source")) {
            TaskPipe flooded = new TaskPipe(source, loop);
            TaskPipe other = new TaskPipe(source, loop);
            CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
            loop.execute(unblocked::join);
            source.execute(() -> {
                IntStream.range(0, 10_000).forEach(index -> flooded.execute(() -> events.add(index)));
                flooded.execute(() -> finished.complete(0L));
                other.execute(() -> events.add("other"));
                source.runAtIterationEnd(() -> unblocked.complete(flooded.isBackedUp() && !other.isBackedUp()));
            });
            finished.join();
            assertThat(unblocked).as("only the flooded pipe was backed up").isCompletedWithValue(true);
            assertThat(flooded.isBackedUp()).isFalse();
        }
        assertThat(events.indexOf("other")).isBetween(0, 200);
        events.remove("other");
        assertThat(events).isEqualTo(IntStream.range(0, 10_000).boxed().toList());
    }
}
