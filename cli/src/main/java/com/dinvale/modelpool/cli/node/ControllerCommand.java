package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.pool.ModelSchema;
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
import java.util.TreeMap;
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
        Map<String, Address> addresses = new TreeMap<>();
        for (String peer : peers) {
            String[] parts = peer.strip().split("=", 2);
            if (parts.length != 2 || !ModelSchema.NAME.matcher(parts[0]).matches()) {
                throw new InvalidInputException("--peers has '" + peer + "'; expected ID=HOST:PORT");
            }
            Address address = Address.parseAddress(parts[1]);
            if (addresses.containsValue(address) || addresses.put(parts[0], address) != null) {
                throw new InvalidInputException("--peers repeats the id or the address of '" + peer + "'");
            }
        }
        if (!addresses.containsKey(id)) {
            throw new InvalidInputException("--peers has " + addresses.keySet() + ", but not --id " + id);
        }
        if (addresses.size() > MemberRoutes.MAX_MEMBERS) {
            throw new InvalidInputException(
                    "--peers has " + addresses.size() + " controllers; the limit is " + MemberRoutes.MAX_MEMBERS);
        }
        return addresses;
    }
}
