package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.runtime.ModelRuntime;
import java.io.IOException;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's side of a model process. Confined to the worker's loop; what may block runs on the launcher. */
final class ChildProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ChildProcess.class);

    private final ProcessContext context;
    private final ModelPolicy model;
    private final long launchId;
    private @Nullable Process process;
    private boolean killed;

    ChildProcess(ProcessContext context, ModelPolicy model, long launchId) {
        this.context = context;
        this.model = model;
        this.launchId = launchId;
    }

    /** Both listeners run on the loop. {@code exitListener} gets a predicate for "the model process", exactly once. */
    void startProcess(Priority priority, Runnable spawnListener, Consumer<String> exitListener) {
        context.launcher().execute(() -> {
            Process child;
            try {
                child = context.command()
                        .createBuilder(ModelRuntime.parseName(model.getRuntime()), model.getMemoryBytes(), launchId)
                        .redirectOutput(context.log().getRedirect())
                        .redirectError(context.log().getRedirect())
                        .start();
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                context.loop().execute(() -> exitListener.accept("cannot be started: " + e.getMessage()));
                return;
            }
            applyPriority(child, priority, priority == Priority.CRITICAL ? null : CpuRank.LOADING);
            context.loop().execute(() -> {
                process = child;
                if (killed) {
                    killProcess();
                }
                spawnListener.run();
            });
            child.onExit().thenRunAsync(() -> exitListener.accept(describeExit(child.exitValue())), context.loop());
        });
    }

    private static String describeExit(int status) {
        return status > 128 ? "was killed by signal " + (status - 128) : "exited with status " + status;
    }

    boolean isSpawned() {
        return process != null;
    }

    long getPid() {
        return Objects.requireNonNull(process).pid();
    }

    ProcessThrottle createThrottle() {
        return new ProcessThrottle(Objects.requireNonNull(process), context.isolation());
    }

    /** Returns whether a signal or a debugger has stopped the process. */
    boolean isStopped() {
        try {
            return process != null && ProcessSample.readSample(process.pid()).stopped();
        } catch (IOException expected) {
            // The process has exited, which the exit listener reports.
            return false;
        }
    }

    void setPriority(Priority priority, CpuRank rank) {
        Process child = Objects.requireNonNull(process);
        context.launcher().execute(() -> applyPriority(child, priority, rank));
    }

    private void applyPriority(Process child, Priority priority, @Nullable CpuRank rank) {
        if (!child.isAlive()) {
            return;
        }
        if (rank != null && !context.isolation().setProcessRank(child.pid(), rank) && rank == CpuRank.CRITICAL) {
            LOG.warn(
                    "model {} is now critical, but its process keeps a low CPU priority until it is reloaded,"
                            + " because the worker lacks CAP_SYS_NICE",
                    model.getName());
        }
        try {
            MemoryLimit.setOomScore(child.pid(), priority);
        } catch (IOException e) {
            LOG.debug("cannot set oom_score_adj of model {}", model.getName(), e);
        }
    }

    /** Binds every thread but {@code excludedThreadIds} to {@code slots}, and then runs {@code onDone} on the loop. */
    void bindThreads(BitSet slots, Set<Integer> excludedThreadIds, Runnable onDone) {
        Process child = process;
        if (child != null) {
            context.launcher().execute(() -> {
                if (child.isAlive()) {
                    context.isolation().bindProcess(child.pid(), slots, excludedThreadIds);
                    context.loop().execute(onDone);
                }
            });
        }
    }

    /** Also applies to a process that is still being spawned. */
    void killProcess() {
        killed = true;
        if (process != null) {
            process.destroyForcibly();
        }
    }
}
