package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.load.ClientZones;
import com.dinvale.modelpool.bench.load.LoadGenerator;
import com.dinvale.modelpool.bench.load.LoadTarget;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** What the parts of a run share: its clock, history, output and background tasks. Thread-safe. */
public final class RunContext implements AutoCloseable {
    private final RunHeader header;
    private final Workload workload;
    private final RunClock clock = new RunClock();
    private final ClientZones clientZones;
    private final HistoryWriter history;
    private final PrintStream output;
    private final ExecutorService tasks = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("bench-task").daemon().factory());

    private volatile boolean failed;

    public interface Task {
        void runTask() throws InterruptedException;
    }

    public RunContext(RunHeader header, Path directory, PrintStream output) {
        this.header = header;
        this.output = output;
        workload = header.createWorkload();
        clientZones =
                new ClientZones(header.external() ? 0 : header.scenario().pool().zones());
        history = new HistoryWriter(directory.resolve(HistoryWriter.FILE_NAME), header);
    }

    public RunHeader getHeader() {
        return header;
    }

    public Workload getWorkload() {
        return workload;
    }

    public ClientZones getClientZones() {
        return clientZones;
    }

    public RunClock getClock() {
        return clock;
    }

    public HistoryWriter getHistory() {
        return history;
    }

    /** Prints {@code text}, unless it is empty, after the scenario's time. */
    public void printProgress(String text) {
        if (text.isEmpty()) {
            return;
        }
        long start = clock.getStartMicros();
        long now = clock.readMicros();
        output.println((start == RunClock.NEVER
                        ? String.format(Locale.ROOT, "[%4d] ", now / RunClock.SECOND)
                        : String.format(Locale.ROOT, "%5ds ", Math.round((double) (now - start) / RunClock.SECOND)))
                + text);
    }

    public boolean hasErrors() {
        return failed;
    }

    public void recordError(String message) {
        failed = true;
        history.addEvent(new HistoryEvent.RunError(clock.readMicros(), message));
        printProgress("ERROR " + message);
    }

    /** Runs {@code task} on a thread of its own until it ends or the tasks are stopped. A failure fails the run. */
    public Future<?> startTask(Task task) {
        return tasks.submit(() -> {
            try {
                task.runTask();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                if (!tasks.isShutdown()) {
                    recordError(String.valueOf(e.getMessage() == null ? e : e.getMessage()));
                }
            }
        });
    }

    /** Starts sending the share of generator {@code generatorIndex}. */
    public LoadGenerator startLoad(LoadTarget target, int generatorIndex, int generatorCount) {
        return new LoadGenerator(workload, header.protocol(), target, clock, history, generatorIndex, generatorCount);
    }

    /** Interrupts the background tasks and waits for them. */
    public void stopTasks() {
        tasks.shutdownNow();
        tasks.close();
    }

    @Override
    public void close() {
        stopTasks();
        history.close();
    }
}
