package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scenario.Retry;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import com.dinvale.modelpool.bench.scenario.Workload;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Runs a scenario's client services. No two share a thread or a connection, so that one's flood cannot delay another. */
public final class LoadGenerator implements AutoCloseable {
    private static final double MAX_REQUESTS_PER_THREAD = 15_000;
    private static final double MAX_ATTEMPTS_PER_THREAD = 50_000;
    /** About a quarter of what one thread can encrypt and write. */
    private static final double MAX_BYTES_PER_THREAD = 300e6;

    private static final int MAX_THREADS_PER_SERVICE = 16;
    private static final long MAX_TOUCHED_BYTES = 768L << 20;
    private static final int MAX_PRINTED_SERVICES = 6;

    private final List<EventLoopGroup> loops = new ArrayList<>();
    private final List<LiveCounters> counters = new ArrayList<>();
    private final List<ClientService> services = new ArrayList<>();
    private final CompletableFuture<Void> finished;

    record Context(
            Workload workload,
            Protocol protocol,
            LoadTarget target,
            RunClock clock,
            HistoryWriter history,
            AnswerKey answerKey) {}

    /** Starts sending the share of generator {@code generatorIndex}, at the initial rates until {@code clock} has a start. */
    public LoadGenerator(
            Workload workload,
            Protocol protocol,
            LoadTarget target,
            RunClock clock,
            HistoryWriter history,
            int generatorIndex,
            int generatorCount) {
        Context context = new Context(workload, protocol, target, clock, history, new AnswerKey(workload, history));

        for (Traffic traffic : workload.getScenario().traffic()) {
            int trafficIndex = counters.size();
            counters.add(new LiveCounters(traffic.model()));
            Retry retry = traffic.retry();
            double peakRate = traffic.computePeakRate() / generatorCount;
            int threadCount = Math.clamp(
                    (long) Math.ceil(Math.max(
                            Math.max(
                                    peakRate / MAX_REQUESTS_PER_THREAD,
                                    traffic.computePeakByteRate() / generatorCount / MAX_BYTES_PER_THREAD),
                            peakRate * (retry == null ? 1 : retry.maxAttempts()) / MAX_ATTEMPTS_PER_THREAD)),
                    1,
                    MAX_THREADS_PER_SERVICE);
            for (int thread = 0; thread < threadCount; thread++) {
                int stream = loops.size();
                loops.add(new MultiThreadIoEventLoopGroup(
                        1, new DefaultThreadFactory("load-" + trafficIndex, true), EpollIoHandler.newFactory()));
                // The clients stand for other machines, so the pool must not starve them.
                loops.getLast().execute(ThreadScheduling::raiseCurrentThread);
                services.add(new ClientService(
                        context,
                        trafficIndex,
                        1.0 / generatorCount / threadCount,
                        stream,
                        stream * generatorCount + generatorIndex,
                        loops.getLast().next(),
                        counters.getLast()));
            }
        }
        finished = CompletableFuture.allOf(
                services.stream().map(ClientService::start).toArray(CompletableFuture[]::new));
    }

    /** Makes the heap touch its pages now, because a first touch can stall a virtual machine for a long time. */
    public static void touchMemory(Workload workload) {
        double peakRate = workload.getScenario().traffic().stream()
                .mapToDouble(Traffic::computePeakRate)
                .sum();
        long bytes = Math.min(
                Math.min(MAX_TOUCHED_BYTES, Runtime.getRuntime().maxMemory() / 3), (long) (peakRate * 100_000));
        int arrayBytes = 64 << 10;
        List<byte[]> arrays = new ArrayList<>();
        while ((long) arrays.size() * arrayBytes < bytes) {
            arrays.add(new byte[arrayBytes]);
        }
        arrays.clear();
        System.gc();
    }

    /** Completes when the scenario's duration has passed and every request has ended. */
    public CompletableFuture<Void> getFinished() {
        return finished;
    }

    /** Formats the figures since the previous call. */
    public String takeProgress() {
        long lagMicros = counters.stream()
                .mapToLong(LiveCounters::takeMaxLagMicros)
                .max()
                .orElse(0);
        return counters.stream()
                        .limit(MAX_PRINTED_SERVICES)
                        .map(LiveCounters::takeSummary)
                        .collect(Collectors.joining(" | "))
                + String.format(Locale.ROOT, " | lag %.1fms", lagMicros / 1000.0);
    }

    @Override
    public void close() {
        loops.forEach(loop -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
        loops.forEach(loop -> loop.terminationFuture().awaitUninterruptibly());
        services.forEach(ClientService::close);
    }
}
