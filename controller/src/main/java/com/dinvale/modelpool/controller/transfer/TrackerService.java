package com.dinvale.modelpool.controller.transfer;

import com.dinvale.modelpool.controller.LeaderContext;
import com.dinvale.modelpool.controller.LeaderService;
import java.util.Set;

/** Knows which workers have which artifacts, and tells each fetch where to read. */
public final class TrackerService implements LeaderService {
    public TrackerService(LeaderContext context) {}

    /** Returns the ids of the connected workers that have the whole artifact on disk, as a read-only view. */
    public Set<String> getCachingWorkers(String digest) {
        return Set.of();
    }

    @Override
    public void close() {}
}
