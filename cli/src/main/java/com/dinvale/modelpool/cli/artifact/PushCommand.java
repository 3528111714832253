package com.dinvale.modelpool.cli.artifact;

import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.UploadSource;
import com.dinvale.modelpool.cli.options.ClusterOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import picocli.CommandLine.*;
import picocli.CommandLine.Model.CommandSpec;

@Command(name = "push", description = "Upload artifacts to the store and print their digests. This approves nothing.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class PushCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    StoreOptions storeOptions = new StoreOptions();

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "Artifact files.")
    List<Path> files;

    @Spec
    CommandSpec spec;

    @Override
    public void run() {
        files.forEach(UploadSource::checkFile);
        try (ArtifactStore store = storeOptions.openStore(cluster, StoreGrant.Access.WRITE)) {
            files.stream()
                    .gather(Gatherers.mapConcurrent(
                            ArtifactStore.CONCURRENT_TRANSFERS,
                            file -> store.pushFile(file).getDigest() + "  " + file))
                    .forEach(spec.commandLine().getOut()::println);
        }
    }
}
