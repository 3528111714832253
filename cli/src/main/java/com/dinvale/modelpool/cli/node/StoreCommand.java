package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.artifact.store.StoreNode;
import com.dinvale.modelpool.artifact.store.StoreSettings;
import com.dinvale.modelpool.cli.options.Converters;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "store", description = "Run an artifact store in the foreground.")
public final class StoreCommand extends NodeCommand {
    @Option(
            names = "--admin-token-file",
            required = true,
            paramLabel = "FILE",
            description = "File with the token for uploads and deletions, of mode 0600.")
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    Path tokenFile;

    @Option(
            names = "--bandwidth",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Cap on the bytes per second that the store sends to readers in all (default: 0, no cap).")
    long bytesPerSecond;

    @Option(
            names = "--store-peers",
            split = ",",
            paramLabel = "ID=HOST:PORT",
            description =
                    "HTTP addresses of all stores, this one included. A push then needs a majority (default: only this one).")
    List<String> peers = new ArrayList<>();

    // Lifts the limit of 256 KiB per connection and round trip, and is off because the queue that then forms delays the
    // readers' requests. Turn it on if the workers are more than about 3 ms away: journal/transfer-pacing.md.
    @Option(names = "--no-transfer-pacing", description = "Do not limit the bytes that a transfer has in flight.")
    boolean pacingDisabled;

    public StoreCommand() {
        super(NodeRole.STORE);
    }

    @Override
    RunningNode startNode(NodeSettings settings) {
        return new StoreNode(
                settings,
                new StoreSettings(
                        tokenFile,
                        bytesPerSecond,
                        !pacingDisabled,
                        peers.isEmpty() ? Map.of() : PeerLists.parsePeers("--store-peers", peers, settings.id())));
    }
}
