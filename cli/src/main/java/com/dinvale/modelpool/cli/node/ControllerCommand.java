package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.cli.artifact.StoreOptions;
import com.dinvale.modelpool.controller.ControllerNode;
import com.dinvale.modelpool.controller.ControllerSettings;
import com.dinvale.modelpool.controller.admin.MemberRoutes;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a controller. */
@Command(name = "controller", description = "Run a controller in the foreground.")
public final class ControllerCommand extends NodeCommand {
    @Option(
            names = "--link-port",
            paramLabel = "PORT",
            description = "Port for workers and gateways (default: ${DEFAULT-VALUE}).")
    int linkPort = 8101;

    @Option(
            names = "--raft-port",
            paramLabel = "PORT",
            description = "Port for the other controllers (default: ${DEFAULT-VALUE}).")
    int raftPort = 8102;

    @Option(
            names = "--peers",
            split = ",",
            paramLabel = "ID=HOST:PORT",
            description = "Raft addresses of all controllers, this one included: 1, 3 or 5 (default: only this one).")
    List<String> peers = new ArrayList<>();

    @Option(
            names = "--admin-token-file",
            required = true,
            paramLabel = "FILE",
            description = "File with the root admin token, of mode 0600.")
    Path adminTokenFile = Path.of("");

    @Mixin
    StoreOptions store = new StoreOptions();

    public ControllerCommand() {
        super(NodeRole.CONTROLLER);
    }

    @Override
    RunningNode startNode(NodeSettings settings) {
        Map<String, Address> addresses = parsePeers(settings);
        ArtifactStore artifacts = ArtifactStores.open(store.createLocation(), settings.security(), null);
        return new ControllerNode(new ControllerSettings(
                settings,
                linkPort,
                raftPort,
                addresses,
                adminTokenFile,
                store.describeLocation(),
                artifacts::findArtifacts,
                artifacts));
    }

    private Map<String, Address> parsePeers(NodeSettings settings) {
        if (peers.isEmpty()) {
            return Map.of(id, settings.getAdvertisedAddress(raftPort));
        }
        Map<String, Address> addresses = PeerLists.parsePeers("--peers", peers, id);
        if (addresses.size() > MemberRoutes.MAX_MEMBERS) {
            throw new InvalidInputException(
                    "--peers has " + addresses.size() + " controllers; the limit is " + MemberRoutes.MAX_MEMBERS);
        }
        return addresses;
    }
}
