package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The event loops that move payload bytes. Critical models have loops that no other model uses. Thread-safe. */
public final class IoLoops implements AutoCloseable {
    private final List<NodeLoop> criticalLoops;
    private final List<NodeLoop> bulkLoops;
    private final AtomicInteger nextCriticalIndex = new AtomicInteger();
    private final AtomicInteger nextBulkIndex = new AtomicInteger();

    /** @param bulkLoops serve standard and bulk models */
    public IoLoops(List<NodeLoop> criticalLoops, List<NodeLoop> bulkLoops) {
        this.criticalLoops = List.copyOf(criticalLoops);
        this.bulkLoops = List.copyOf(bulkLoops);
    }

    /**
     * Starts the loops. With a {@code criticalCount} of 0, critical models use the bulk loops; with a {@code bulkCount}
     * of 0, the bulk loop is {@code mainLoop}, which {@link #close} then closes too.
     */
    public static IoLoops startLoops(NodeLoop mainLoop, int criticalCount, int bulkCount) {
        return startLoops("io", mainLoop, criticalCount, bulkCount);
    }

    /** The names of the threads contain {@code purpose}. */
    public static IoLoops startLoops(String purpose, NodeLoop mainLoop, int criticalCount, int bulkCount) {
        List<NodeLoop> bulk =
                bulkCount == 0 ? List.of(mainLoop) : createLoops("bulk-" + purpose, bulkCount, Thread.MIN_PRIORITY);
        return new IoLoops(
                criticalCount == 0 ? bulk : createLoops("critical-" + purpose, criticalCount, Thread.MAX_PRIORITY),
                bulk);
    }

    private static List<NodeLoop> createLoops(String threadName, int count, int threadPriority) {
        return Stream.generate(() -> new NodeLoop(threadName, threadPriority))
                .limit(count)
                .toList();
    }

    public List<NodeLoop> getCriticalLoops() {
        return criticalLoops;
    }

    public List<NodeLoop> getBulkLoops() {
        return bulkLoops;
    }

    /** Returns the loops of {@code priority} in turn. */
    public NodeLoop selectLoop(Priority priority) {
        return priority == Priority.CRITICAL
                ? selectNext(criticalLoops, nextCriticalIndex)
                : selectNext(bulkLoops, nextBulkIndex);
    }

    private static NodeLoop selectNext(List<NodeLoop> loops, AtomicInteger nextIndex) {
        return loops.get(Math.floorMod(nextIndex.getAndIncrement(), loops.size()));
    }

    /** Closes every loop. Must be called from another thread. */
    @Override
    public void close() {
        criticalLoops.forEach(NodeLoop::close);
        bulkLoops.forEach(NodeLoop::close);
    }
}
