package com.dinvale.modelpool.cli.artifact;

import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.artifact.TransferSettings;
import com.dinvale.modelpool.cli.options.Converters;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a worker fetches and keeps artifacts. */
public final class TransferOptions extends StoreOptions {
    private static final int DEFAULT_CACHE_TO_MEMORY_RATIO = 4;

    @Option(
            names = "--artifact-port",
            paramLabel = "PORT",
            description = "Port for other workers' fetches (default: ${DEFAULT-VALUE}).")
    int port = 8202;

    @Option(
            names = "--artifact-bandwidth",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Cap on artifact bytes per second, in each direction (default: 0, no cap).")
    long bytesPerSecond;

    // A chain is nearest to the link rate and uses the least CPU, but runs at the rate of its slowest upstream link.
    // Force it where all links are equal. journal/artifact-transfer.md compares the schemes.
    @Option(
            names = "--transfer",
            paramLabel = "SCHEME",
            description =
                    "Where artifacts come from: chain, swarm, store, or auto, which is chain below 64 MiB and swarm from there on (default: auto).")
    TransferScheme scheme = TransferScheme.AUTO;

    @Option(
            names = "--cache-size",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Limit on the artifact cache, files in use included (default: 4 times --memory).")
    @Nullable
    Long cacheBytes;

    // Saves disk space, and is off because every restart and surge then fetches again, and nothing is prefetched.
    // Turn it on if the disk holds little more than the resident models: journal/cold-load-gains.md.
    @Option(names = "--no-artifact-cache", description = "Delete an artifact as soon as no replica uses it.")
    boolean cacheDisabled;

    // Lifts the limit of 256 KiB per connection and round trip, and is off because the queue that then forms delays
    // requests. Turn it on if workers are more than about 3 ms apart: journal/transfer-pacing.md.
    @Option(names = "--no-transfer-pacing", description = "Do not limit the bytes that an upload has in flight.")
    boolean pacingDisabled;

    // Shortens a surge's scale-out by several seconds, and is off because the transfers then delay critical requests.
    // Turn it on if the scale-out matters more than their tail: journal/swarm-leaves.md.
    @Option(
            names = "--no-transfer-leaves",
            description = "Forward artifacts and fetch them at full speed even while a slot is exclusive.")
    boolean leavesDisabled;

    public TransferSettings createSettings(long workerMemoryBytes) {
        return new TransferSettings(
                createLocation(),
                port,
                bytesPerSecond,
                scheme,
                cacheBytes != null
                        ? cacheBytes
                        : DEFAULT_CACHE_TO_MEMORY_RATIO
                                * Math.min(workerMemoryBytes, Long.MAX_VALUE / DEFAULT_CACHE_TO_MEMORY_RATIO),
                !cacheDisabled,
                !pacingDisabled,
                !leavesDisabled);
    }
}
