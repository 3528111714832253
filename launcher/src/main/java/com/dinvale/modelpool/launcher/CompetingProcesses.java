package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A busy loop on each of some CPUs, which together take a given amount of CPU time. They die with the creating thread. */
public final class CompetingProcesses implements AutoCloseable {
    private static final long PERIOD_NANOS = 20_000_000;

    /** The priorities need root. Without them the loops may get less than their share, which {@link #measureCpus} shows. */
    private static final String SCRIPT = "echo -20 >/proc/self/autogroup; renice -n -20 -p $$; while :; do :; done";

    private final List<Process> processes = new ArrayList<>();
    private final double takenCpus;
    private final long startNanos = System.nanoTime();

    public CompetingProcesses(BitSet cpus, double takenCpus) {
        this.takenCpus = takenCpus;
        try {
            for (int cpu : cpus.stream().toArray()) {
                processes.add(new ProcessBuilder(
                                "setpriv",
                                "--pdeathsig",
                                "KILL",
                                "taskset",
                                "--cpu-list",
                                Integer.toString(cpu),
                                "setsid",
                                "bash",
                                "-c",
                                SCRIPT)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start());
            }
        } catch (IOException e) {
            close();
            throw new OperationFailedException("cannot start a competing process: " + e.getMessage(), e);
        }
    }

    /** Runs the loops for as much of one period as makes up their total, and stops them for the rest. */
    public void runPeriod() throws InterruptedException {
        double owedNanos =
                takenCpus * (double) (System.nanoTime() - startNanos + PERIOD_NANOS) - (double) readCpuNanos();
        long runNanos = Math.clamp(Math.round(owedNanos / processes.size()), 0, PERIOD_NANOS);
        signalAndSleep(Posix.SIGCONT, runNanos);
        signalAndSleep(Posix.SIGSTOP, PERIOD_NANOS - runNanos);
    }

    private void signalAndSleep(int signal, long nanos) throws InterruptedException {
        if (nanos > 0) {
            processes.stream().filter(Process::isAlive).forEach(process -> Posix.sendSignal(process.pid(), signal));
            Thread.sleep(Duration.ofNanos(nanos));
        }
    }

    /** Returns the mean number of CPUs that the loops have used. */
    public double measureCpus() {
        return (double) readCpuNanos() / (double) (System.nanoTime() - startNanos);
    }

    private long readCpuNanos() {
        long nanos = 0;
        for (Process process : processes) {
            try {
                nanos += Long.parseLong(Files.readString(Path.of("/proc/" + process.pid() + "/schedstat"))
                        .split(" ", -1)[0]);
            } catch (IOException e) {
                throw new OperationFailedException(
                        "cannot read the CPU time of competing process " + process.pid() + ": "
                                + ErrorMessages.describeError(e),
                        e);
            }
        }
        return nanos;
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
    }
}
