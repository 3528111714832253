package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.core.slots.CpuMeter;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The CPUs of one machine, which its runnable threads share by their weights. A thread gets at most one. */
final class CpuHost {
    /** The kernel's weights of the nice values -10, 5 and 10. */
    final Rank critical = new Rank(9548);

    final Rank shared = new Rank(335);
    final Rank loading = new Rank(110);

    private final List<Rank> ranks = List.of(critical, shared, loading);
    private final Scheduler time;
    private double cpuCount;
    private boolean preempted;
    private long updateNanos;
    private double idleNanos;
    private long nextSequence;
    private Scheduler.@Nullable Timer timer;

    /** How long a hypervisor takes to run the CPU on which a thread wakes. The CPU counts as idle meanwhile. */
    LongSupplier wakeUpDelayNanos = () -> 0;

    CpuHost(Scheduler time, double cpuCount) {
        this.time = time;
        this.cpuCount = cpuCount;
    }

    /** Creates the meter of the worker whose event loop is {@code process}. */
    CpuMeter createMeter(NodeProcess process) {
        return new CpuMeter() {
            private long sampleNanos;
            private double hostIdleNanos;
            private long loopIdleNanos;

            @Override
            public int countCpus() {
                return (int) Math.ceil(cpuCount);
            }

            @Override
            public long readLoopBusyNanos() {
                return time.getNanos() - process.getIdleNanos();
            }

            @Override
            public double measureIdleShare() {
                double share =
                        Math.min(getIdleNanos() - hostIdleNanos, (double) (process.getIdleNanos() - loopIdleNanos))
                                / (double) (time.getNanos() - sampleNanos);
                sampleNanos = time.getNanos();
                hostIdleNanos = getIdleNanos();
                loopIdleNanos = process.getIdleNanos();
                return share;
            }
        };
    }

    void setCpuCount(double count) {
        changeThreads(() -> cpuCount = count);
    }

    /** While {@code value} is true, other processes have every CPU. */
    void setPreempted(boolean value) {
        changeThreads(() -> preempted = value);
    }

    /** Runs {@code task} after one of {@link #wakeUpDelayNanos}. */
    void wakeThread(Runnable task) {
        long delayNanos = wakeUpDelayNanos.getAsLong();
        if (delayNanos == 0) {
            task.run();
        } else {
            time.schedule(delayNanos, task);
        }
    }

    /** Returns the time for which a CPU has been idle, on average. */
    double getIdleNanos() {
        changeThreads(() -> {});
        return idleNanos;
    }

    private void changeThreads(Runnable change) {
        long elapsedNanos = time.getNanos() - updateNanos;
        updateNanos += elapsedNanos;
        double runnableCount = 0;
        for (Rank rank : ranks) {
            rank.receivedNanos += rank.speed * (double) elapsedNanos;
            runnableCount += rank.bursts.size();
        }
        idleNanos += preempted ? 0 : Math.max(0, 1 - runnableCount / cpuCount) * (double) elapsedNanos;
        change.run();
        double remainingCount = preempted ? 0 : cpuCount;
        double remainingWeight = 0;
        for (Rank rank : ranks) {
            remainingWeight += rank.weight * rank.bursts.size();
        }
        double delayNanos = Double.POSITIVE_INFINITY;
        for (Rank rank : ranks) {
            rank.speed = rank.bursts.isEmpty() ? 0 : Math.min(1, remainingCount * rank.weight / remainingWeight);
            remainingCount -= rank.speed * rank.bursts.size();
            remainingWeight -= rank.weight * rank.bursts.size();
            if (rank.speed > 0) {
                delayNanos = Math.min(delayNanos, rank.bursts.element().getRemainingNanos() / rank.speed);
            }
        }
        if (timer != null) {
            timer.cancel();
        }
        timer = Double.isFinite(delayNanos) ? time.schedule((long) delayNanos + 1, this::endBursts) : null;
    }

    private void endBursts() {
        changeThreads(() -> {});
        for (Rank rank : ranks) {
            while (!rank.bursts.isEmpty() && rank.bursts.element().getRemainingNanos() <= 0) {
                Rank.Burst burst = rank.bursts.element();
                burst.stopBurst();
                burst.onEnd.run();
            }
        }
    }

    /** The threads of one weight. */
    final class Rank {
        private final double weight;
        private final PriorityQueue<Burst> bursts = new PriorityQueue<>(
                Comparator.<Burst>comparingDouble(burst -> burst.endNanos).thenComparingLong(burst -> burst.sequence));

        /** The share of a CPU that each thread gets now. */
        private double speed;

        /** The CPU time of a thread that has always been runnable. */
        private double receivedNanos;

        private Rank(double weight) {
            this.weight = weight;
        }

        /** Runs {@code onEnd} once a thread has received {@code cpuNanos}. */
        Burst startBurst(long cpuNanos, Runnable onEnd) {
            Burst burst = new Burst(onEnd);
            changeThreads(() -> {
                burst.endNanos = receivedNanos + (double) cpuNanos;
                bursts.add(burst);
            });
            return burst;
        }

        /** The time for which one thread is runnable. */
        final class Burst {
            private final long sequence = nextSequence++;
            private final Runnable onEnd;
            private double endNanos;

            private Burst(Runnable onEnd) {
                this.onEnd = onEnd;
            }

            double getRemainingNanos() {
                return endNanos - receivedNanos - speed * (double) (time.getNanos() - updateNanos);
            }

            void stopBurst() {
                changeThreads(() -> bursts.remove(this));
            }
        }
    }
}
