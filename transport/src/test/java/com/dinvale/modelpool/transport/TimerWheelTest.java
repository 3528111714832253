package com.dinvale.modelpool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TimerWheelTest {
    private static final class RecordedEntry extends TimerWheel.Entry {
        final long expectedNanos;
        private final List<RecordedEntry> expiredEntries;

        RecordedEntry(long dueNanos, List<RecordedEntry> expiredEntries) {
            super(dueNanos);
            expectedNanos = dueNanos;
            this.expiredEntries = expiredEntries;
        }

        @Override
        void expire() {
            expiredEntries.add(this);
        }
    }

    @Property(tries = 200, seed = "1")
    void wheelAgreesWithASortedList(@ForAll long seed) {
        Random random = new Random(seed);
        TimerWheel wheel = new TimerWheel();
        List<RecordedEntry> pendingEntries = new ArrayList<>();
        List<RecordedEntry> expiredEntries = new ArrayList<>();
        long nowNanos = 0;
        for (int step = 0; step < 500; step++) {
            // From equal times to several revolutions.
            long intervalNanos = random.nextLong(1L << random.nextInt(34));
            int action = random.nextInt(4);
            if (action < 2) {
                long dueNanos = Math.max(0, nowNanos + (random.nextInt(8) == 0 ? -intervalNanos : intervalNanos));
                pendingEntries.add(new RecordedEntry(dueNanos, expiredEntries));
                wheel.addEntry(pendingEntries.getLast());
                pendingEntries.sort(Comparator.comparingLong(entry -> entry.expectedNanos));
            } else if (action == 2 && !pendingEntries.isEmpty()) {
                wheel.removeEntry(pendingEntries.remove(random.nextInt(pendingEntries.size())));
            } else {
                long limitNanos = nowNanos + intervalNanos;
                nowNanos = limitNanos;
                List<RecordedEntry> dueEntries = pendingEntries.stream()
                        .filter(entry -> entry.expectedNanos <= limitNanos)
                        .toList();
                assertThat(wheel.hasDueEntry(nowNanos)).isEqualTo(!dueEntries.isEmpty());
                wheel.expireEntries(nowNanos);
                assertThat(expiredEntries).isEqualTo(dueEntries);
                pendingEntries.removeAll(dueEntries);
                expiredEntries.clear();
            }
            if (random.nextBoolean()) {
                assertThat(wheel.findNextDueNanos())
                        .isEqualTo(
                                pendingEntries.isEmpty() ? TimerWheel.NEVER : pendingEntries.getFirst().expectedNanos);
            }
        }
    }
}
