package com.dinvale.modelpool.controller.console;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The last hour of the slots of each zone. */
final class CapacitySeries {
    /** With more zones, such as one for each machine, all workers count as the zone "". */
    private static final int MAX_ZONE_COUNT = 12;

    /** {@code liveSlots} are those of the workers that take new replicas. */
    record Point(double liveSlots, double busySlots, double reservedSlots) {
        private static final Point ZERO = new Point(0, 0, 0);

        private Point addPoint(Point other, double weight) {
            return new Point(
                    liveSlots + weight * other.liveSlots,
                    busySlots + weight * other.busySlots,
                    reservedSlots + weight * other.reservedSlots);
        }
    }

    private record Sample(long step, Map<String, Point> pointsByZone) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    void addSample(long step, List<WorkerUtilization> workers) {
        boolean zoned = workers.stream().map(WorkerUtilization::zone).distinct().count() <= MAX_ZONE_COUNT;
        samples.add(new Sample(
                step,
                workers.stream()
                        .collect(Collectors.toMap(
                                worker -> zoned ? worker.zone() : "",
                                worker -> new Point(
                                        worker.state().equals("live") ? worker.slots() : 0,
                                        worker.busySlots() == null ? 0 : worker.busySlots(),
                                        worker.reservedSlots()),
                                (first, second) -> first.addPoint(second, 1)))));
        while (Resolution.HOUR.getIndex(samples.getFirst().step()) < Resolution.HOUR.getFirstIndex(step + 1)) {
            samples.remove();
        }
    }

    /** Returns the sum of the zones in the last complete step. */
    Point sumRecentPoints() {
        return samples.isEmpty()
                ? Point.ZERO
                : samples.getLast().pointsByZone().values().stream()
                        .reduce(Point.ZERO, (sum, point) -> sum.addPoint(point, 1));
    }

    /** Returns the mean of each interval before {@code step}, oldest first. */
    Map<String, List<Point>> listPointsByZone(Resolution resolution, long step) {
        long firstIndex = resolution.getFirstIndex(step);
        int pointCount = (int) (resolution.getEndIndex(step) - firstIndex);
        Map<String, List<Point>> result = new TreeMap<>();
        for (Sample sample : samples) {
            long index = resolution.getIndex(sample.step());
            if (index >= firstIndex) {
                double weight = (double) Resolution.STEP_SECONDS / (double) resolution.getElapsedSeconds(index, step);
                int offset = (int) (index - firstIndex);
                sample.pointsByZone().forEach((zone, point) -> {
                    List<Point> points = result.computeIfAbsent(
                            zone, _ -> new ArrayList<>(Collections.nCopies(pointCount, Point.ZERO)));
                    points.set(offset, points.get(offset).addPoint(point, weight));
                });
            }
        }
        return result;
    }
}
