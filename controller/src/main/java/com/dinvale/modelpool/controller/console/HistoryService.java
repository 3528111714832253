package com.dinvale.modelpool.controller.console;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.placement.PlacementService;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.controller.service.NodeSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Feeds the {@link PoolHistory} of one term. The history has a thread of its own, so the planner's event loop only
 * passes references to reports, and copies a few numbers of each worker once per step.
 */
public final class HistoryService implements LeaderService, ConsoleRoutes.Source {
    private static final long BATCH_PERIOD_NANOS = 100_000_000;

    /** While the thread is this many batches behind, further ones are dropped, so that they cannot fill the heap. */
    private static final int MAX_QUEUED_BATCHES = 50;

    private final LeaderContext context;
    private final PlacementService placement;
    private final Executor loop;
    private final long startNanos;
    private final Scheduler.Timer timer;
    private final PoolHistory history = new PoolHistory(System.currentTimeMillis());
    private final Semaphore batchPermits = new Semaphore(MAX_QUEUED_BATCHES);
    private final Map<String, Float> busySlotsByWorker = new HashMap<>();

    /** Its thread ends when it is idle, which is soon after the term. */
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("history").daemon().factory());

    private List<DemandReport> reports = new ArrayList<>();
    private long step;

    public HistoryService(LeaderContext context, PlacementService placement, Executor loop) {
        this.context = context;
        this.placement = placement;
        this.loop = loop;
        startNanos = context.getScheduler().getNanos();
        timer = context.getScheduler().scheduleRepeating(BATCH_PERIOD_NANOS, this::submitBatch);
    }

    @Override
    public void registerRoutes(AdminRoutes routes) {
        new ConsoleRoutes(context, placement, this, loop).registerRoutes(routes);
    }

    @Override
    public void onMessage(NodeSession session, NodeMessage message) {
        if (message.hasBusySlots()) {
            busySlotsByWorker.put(session.getHello().getNodeId(), message.getBusySlots());
        } else if (message.getDemandReport().getModelsCount() > 0) {
            reports.add(message.getDemandReport());
        }
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        busySlotsByWorker.remove(session.getHello().getNodeId());
    }

    private void submitBatch() {
        if (!reports.isEmpty()) {
            List<DemandReport> batch = reports;
            reports = new ArrayList<>();
            if (batchPermits.tryAcquire()) {
                executor.execute(() -> {
                    batchPermits.release();
                    batch.forEach(history::addReport);
                });
            }
        }
        long nextStep = TimeUnit.NANOSECONDS.toSeconds(context.getScheduler().getNanos() - startNanos)
                / Resolution.STEP_SECONDS;
        if (nextStep > step) {
            step = nextStep;
            List<WorkerUtilization> workers = listWorkers();
            executor.execute(() -> history.endSteps(nextStep, workers));
        }
    }

    @Override
    public List<WorkerUtilization> listWorkers() {
        return placement.createInspector().listWorkerLoads().stream()
                .map(load -> WorkerUtilization.convertLoad(load, busySlotsByWorker.get(load.id())))
                .toList();
    }

    @Override
    public <T> CompletableFuture<T> readHistory(Function<PoolHistory, T> reader) {
        return CompletableFuture.supplyAsync(() -> reader.apply(history), executor);
    }

    @Override
    public void close() {
        timer.cancel();
    }
}
