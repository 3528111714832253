package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.artifact.transfer.WorkerArtifacts;

/** Lends the memory that no replica may need to the images of prefetched artifacts. Confined to the worker's loop. */
final class ResidentImageMemory implements LoadReservations.Reclaimable {
    /** The images leave space for what other processes take in between. */
    static final long UPDATE_PERIOD_NANOS = 5_000_000_000L;

    private final LoadReservations reservations;
    private final WorkerArtifacts artifacts;

    ResidentImageMemory(LoadReservations reservations, WorkerArtifacts artifacts) {
        this.reservations = reservations;
        this.artifacts = artifacts;
    }

    void updateLimit() {
        if (!reservations.hasWaitingLoad()) {
            artifacts.setUnreservedBytes(
                    artifacts.getResidentImageBytes() + reservations.measureUnreservedBytes(), () -> {});
        }
    }

    @Override
    public boolean releaseMemory() {
        boolean held = artifacts.getResidentImageBytes() > 0;
        artifacts.setUnreservedBytes(0, held ? this::onReleased : () -> {});
        return held;
    }

    /** An image that an earlier call is closing is left to the watchdog's next tick. */
    private void onReleased() {
        if (artifacts.getResidentImageBytes() == 0) {
            reservations.grantWaitingLoads();
        }
    }
}
