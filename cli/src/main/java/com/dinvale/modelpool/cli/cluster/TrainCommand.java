package com.dinvale.modelpool.cli.cluster;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.worker.process.ModelTraining;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Creates the JVM's ahead-of-time caches. The launch script makes the worker and the client command that this command
 * starts record themselves.
 */
@Command(
        name = "train",
        description = "Create JVM caches with which workers, models and commands start faster and share memory.")
public final class TrainCommand implements Callable<Integer> {
    @Option(
            names = "--client-only",
            description =
                    "Create only the cache of the client commands. The first such command does this in the background.")
    boolean clientOnly;

    private interface TrainingRun {
        void recordRun(Installation installation, Path directory) throws IOException;
    }

    @Override
    public Integer call() throws IOException {
        Path cache = Directories.createDirectory(Path.of(System.getProperty("modelpool.cache")));
        if (!clientOnly) {
            createCache(cache, "worker", (installation, directory) -> {
                ModelTraining.createCache(cache);
                WorkerTraining.recordRun(installation, directory);
            });
        }
        createCache(cache, "client", ClientTraining::recordRun);
        System.out.println("The caches are in " + cache);
        return 0;
    }

    private static void createCache(Path cache, String role, TrainingRun run) throws IOException {
        Path file = cache.resolve(role + ".aot");
        if (Files.exists(file)) {
            return;
        }
        try (FileChannel lock =
                FileChannel.open(cache.resolve(role + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            if (!Files.exists(file)) {
                Path directory = Files.createTempDirectory("modelpool-train");
                run.recordRun(Installation.getCurrent(), directory);
                Path recording = cache.resolve(role + ".recording");
                if (!Files.exists(recording)) {
                    throw new OperationFailedException(
                            "the JVM has not written " + recording + "; see the logs under " + directory);
                }
                Files.move(recording, file, StandardCopyOption.ATOMIC_MOVE);
                Directories.deleteDirectory(directory);
            }
        }
    }
}
