package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The recent crashes of one model's replicas, and the inputs that caused them, so that retries crash no more replicas.
 *
 * <p>A crash is attributed to the input that has been in more crashes than every other input in the process. An input is
 * quarantined after one fatal signal, or after {@code maxModelFailures} other crashes. A result clears its record.
 */
public final class InputQuarantine {
    private static final class Crash {
        final Set<InputChecksum> suspects;
        /** How much the crash counts towards {@code maxModelFailures}. */
        int weight;

        Crash(List<InputChecksum> suspects, int weight) {
            this.suspects = new HashSet<>(suspects);
            this.weight = weight;
        }
    }

    private final Scheduler scheduler;
    private final Map<ReplicaCrash, Crash> crashes = new HashMap<>();
    private final Set<Integer> suspectSizes = new HashSet<>();
    private final Map<InputChecksum, Integer> weightsByInput = new HashMap<>();

    public InputQuarantine(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** {@code hasOtherDigest}: a retry may run on another digest, which may handle the input. */
    public void recordCrash(ReplicaCrash report, boolean hasOtherDigest) {
        int weight = switch (report.getCause()) {
            case FATAL_SIGNAL -> report.getInputsCount() == 1 && !hasOtherDigest ? THRESHOLDS.maxModelFailures() : 1;
            case EXIT -> 1;
            default -> 0;
        };
        if (crashes.putIfAbsent(report, new Crash(report.getInputsList(), weight)) == null) {
            attributeCrashes();
            scheduler.schedule(THRESHOLDS.quarantineNanos(), () -> {
                crashes.remove(report);
                attributeCrashes();
            });
        }
    }

    /** Crashes have followed one request from replica to replica, so those with an external cause count too. */
    public void recordRepeatedCrash(int byteCount, LongSupplier checksum) {
        InputChecksum input = findSuspect(byteCount, checksum);
        for (Crash crash : crashes.values()) {
            if (crash.suspects.contains(input)) {
                crash.weight = Math.max(1, crash.weight);
            }
        }
        attributeCrashes();
    }

    /** The model has answered the input without a crash. */
    public void recordCompletion(int byteCount, LongSupplier checksum) {
        InputChecksum input = findSuspect(byteCount, checksum);
        if (input != null) {
            crashes.values().forEach(crash -> crash.suspects.remove(input));
            attributeCrashes();
        }
    }

    /** Whether any input was in a recent crash. Otherwise a request needs no check. */
    public boolean hasSuspects() {
        return !suspectSizes.isEmpty();
    }

    public boolean containsInput(int byteCount, LongSupplier checksum) {
        InputChecksum input = findSuspect(byteCount, checksum);
        return input != null && weightsByInput.getOrDefault(input, 0) >= THRESHOLDS.maxModelFailures();
    }

    /** Another digest may handle the inputs. */
    public void clear() {
        crashes.clear();
        attributeCrashes();
    }

    /** Returns the input if it was in a crash. Calls {@code checksum} only if one of {@code byteCount} bytes was. */
    private @Nullable InputChecksum findSuspect(int byteCount, LongSupplier checksum) {
        if (!suspectSizes.contains(byteCount)) {
            return null;
        }
        InputChecksum input = InputChecksum.newBuilder()
                .setByteCount(byteCount)
                .setChecksum(checksum.getAsLong())
                .build();
        return weightsByInput.containsKey(input) ? input : null;
    }

    private void attributeCrashes() {
        Map<InputChecksum, Integer> crashCounts = new HashMap<>();
        crashes.values().forEach(crash -> crash.suspects.forEach(input -> crashCounts.merge(input, 1, Integer::sum)));
        suspectSizes.clear();
        weightsByInput.clear();
        for (Crash crash : crashes.values()) {
            for (InputChecksum input : crash.suspects) {
                boolean attributed = crash.suspects.stream()
                        .allMatch(other -> other.equals(input)
                                || crashCounts.getOrDefault(other, 0) < crashCounts.getOrDefault(input, 0));
                suspectSizes.add(input.getByteCount());
                weightsByInput.merge(input, attributed ? crash.weight : 0, Integer::sum);
            }
        }
    }
}
