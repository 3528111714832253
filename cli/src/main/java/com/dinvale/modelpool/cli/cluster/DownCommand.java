package com.dinvale.modelpool.cli.cluster;

import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stops a local cluster. */
@Command(name = "down", description = "Stop a local cluster and remove its namespaces. Keeps its data.")
public final class DownCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Directory of the cluster.")
    Path directory = Path.of("");

    @Override
    public void run() {
        ClusterManifest manifest = ClusterManifest.readFrom(directory);
        LocalCluster.saveUsage(manifest);
        LocalCluster.stopCluster(manifest);
        System.out.println("The cluster in " + directory + " is stopped.");
    }
}
