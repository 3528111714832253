package com.dinvale.modelpool.worker;

/**
 * What a worker's reserves leave for artifact transfers.
 *
 * @param spareCpus the CPUs that are neither exclusive nor busy with a reserved share now
 * @param idleCpus the CPUs that are neither exclusive nor busy with any request now
 * @param protectedWorker whether other workers should do the uploads
 */
record ReserveGuard(double spareCpus, double idleCpus, boolean protectedWorker) {
    static final long UPDATE_PERIOD_NANOS = 100_000_000;

    /** Transfers also cost kernel time outside their own threads, which this margin on the shares covers. */
    private static final double SHARE_MARGIN = 1.1;

    /** An upload at the rate of a gigabit link takes about this many CPUs with TLS. */
    private static final double MIN_UPLOADER_CPUS = 0.5;

    /** With two CPUs beyond its slots, a worker has one for the transfer loop and one for hashing at any time. */
    static boolean isNeeded(int cpuCount, int slotCount) {
        return cpuCount < slotCount + 2;
    }

    /** {@code exclusiveCount} and {@code reservedShare} are the sums over the ready replicas. */
    static ReserveGuard evaluate(
            int cpuCount, int slotCount, int exclusiveCount, double reservedShare, int busySlotCount) {
        // With fewer CPUs than slots, each slot has only a part of one.
        double cpusPerSlot = Math.min(1, (double) cpuCount / slotCount);
        double spareCpus =
                cpuCount - cpusPerSlot * (exclusiveCount + SHARE_MARGIN * Math.min(reservedShare, busySlotCount));
        double unreservedCpus = cpuCount - cpusPerSlot * (exclusiveCount + reservedShare);
        return new ReserveGuard(
                spareCpus,
                cpuCount - cpusPerSlot * Math.max(exclusiveCount, busySlotCount),
                (exclusiveCount > 0 && cpuCount <= slotCount) || unreservedCpus < MIN_UPLOADER_CPUS);
    }
}
