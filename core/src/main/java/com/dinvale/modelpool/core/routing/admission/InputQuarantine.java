package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The inputs that have crashed several of a model's replicas, so that a client's retries crash no more of them. */
public final class InputQuarantine {
    private final Scheduler scheduler;
    private final Map<Integer, Set<Long>> checksumsBySize = new HashMap<>();

    public InputQuarantine(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void addInput(int byteCount, long checksum) {
        Set<Long> checksums = checksumsBySize.computeIfAbsent(byteCount, _ -> new HashSet<>());
        if (checksums.add(checksum)) {
            scheduler.schedule(THRESHOLDS.quarantineNanos(), () -> {
                if (checksums.remove(checksum) && checksums.isEmpty()) {
                    checksumsBySize.remove(byteCount, checksums);
                }
            });
        }
    }

    /** Calls {@code checksum} only if an input of {@code byteCount} bytes is quarantined. */
    public boolean containsInput(int byteCount, LongSupplier checksum) {
        Set<Long> checksums = checksumsBySize.isEmpty() ? null : checksumsBySize.get(byteCount);
        return checksums != null && checksums.contains(checksum.getAsLong());
    }

    /** Another digest may handle the inputs. */
    public void clear() {
        checksumsBySize.clear();
    }
}
