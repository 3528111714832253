package com.dinvale.modelpool.client.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The calls of a shard, and when each next needs a check. The times are in one array, so that a check period reads no call
 * that is only waiting for its result. Confined to the shard's event loop.
 */
final class CheckSchedule {
    static final int NO_INDEX = -1;

    private final List<RoutedCall> calls = new ArrayList<>();
    private long[] dueNanos = new long[64];

    boolean isEmpty() {
        return calls.isEmpty();
    }

    /** {@code call} is due at once. */
    void addCall(RoutedCall call) {
        if (calls.size() == dueNanos.length) {
            dueNanos = Arrays.copyOf(dueNanos, 2 * dueNanos.length);
        }
        call.scheduleIndex = calls.size();
        calls.add(call);
        requestCheck(call);
    }

    void removeCall(RoutedCall call) {
        int index = call.scheduleIndex;
        if (index == NO_INDEX) {
            return;
        }
        RoutedCall last = calls.removeLast();
        if (index < calls.size()) {
            calls.set(index, last);
            dueNanos[index] = dueNanos[calls.size()];
            last.scheduleIndex = index;
        }
        call.scheduleIndex = NO_INDEX;
    }

    /** Makes {@code call} due at once. */
    void requestCheck(RoutedCall call) {
        setDueNanos(call, call.getStartNanos());
    }

    /** Does nothing after {@link #removeCall}. */
    void setDueNanos(RoutedCall call, long nanos) {
        if (call.scheduleIndex != NO_INDEX) {
            dueNanos[call.scheduleIndex] = nanos;
        }
    }

    /** Returns the oldest call first. */
    List<RoutedCall> listDueCalls(long nowNanos) {
        List<RoutedCall> due = new ArrayList<>();
        for (int index = 0; index < calls.size(); index++) {
            if (nowNanos - dueNanos[index] >= 0) {
                due.add(calls.get(index));
            }
        }
        due.sort(Comparator.comparingLong(RoutedCall::getStartNanos));
        return due;
    }

    List<RoutedCall> listCalls() {
        return List.copyOf(calls);
    }
}
