package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives each node of a local cluster its address. A node of a restarted cluster keeps the one that it had. */
final class ClusterLayout implements AutoCloseable {
    /** Nodes that are added later never move a store, controller or gateway to another address. */
    private static final List<NodeRole> ROLE_ORDER =
            List.of(NodeRole.STORE, NodeRole.CONTROLLER, NodeRole.GATEWAY, NodeRole.WORKER);

    private static final int NAMESPACE_PORT = 8000;

    private final List<NodeLocation> locations = new ArrayList<>();
    private final @Nullable NamespaceNetwork network;
    private final PortReservation ports;

    ClusterLayout(ClusterSpec spec, @Nullable ClusterManifest previous) {
        Map<String, Address> previousAddresses = new HashMap<>();
        if (previous != null) {
            checkUnchanged("--controllers", previous.spec().controllers(), spec.controllers());
            checkUnchanged("--gateways", previous.spec().gateways(), spec.gateways());
            checkUnchanged("--namespaces", previous.spec().namespaces(), spec.namespaces());
            // A new store refills itself, but in a namespace it would take another node's address.
            if (spec.namespaces() || spec.stores() < previous.spec().stores()) {
                checkUnchanged("--stores", previous.spec().stores(), spec.stores());
            }
            previous.nodes().forEach(node -> previousAddresses.put(node.id(), node.parseHttpAddress()));
        }
        int nodeCount = ROLE_ORDER.stream().mapToInt(spec::countNodes).sum();
        if (spec.namespaces() && nodeCount > NamespaceNetwork.MAX_NODES) {
            throw new InvalidInputException(
                    "--namespaces allows " + NamespaceNetwork.MAX_NODES + " nodes, not " + nodeCount);
        }

        ports = new PortReservation(
                previousAddresses.values().stream().map(Address::port).collect(Collectors.toSet()));
        network =
                previous != null ? previous.network() : spec.namespaces() ? NamespaceNetwork.chooseUnused(ports) : null;
        for (NodeRole role : ROLE_ORDER) {
            for (int index = 0; index < spec.countNodes(role); index++) {
                String id = role.getLabel() + "-" + index;
                Address saved = previousAddresses.get(id);
                locations.add(
                        network != null
                                ? new NodeLocation(
                                        id,
                                        role,
                                        network.formatNodeAddress(locations.size()),
                                        NAMESPACE_PORT,
                                        network.formatNamespace(id))
                                : new NodeLocation(
                                        id,
                                        role,
                                        "127.0.0.1",
                                        saved != null ? saved.port() : ports.reservePorts(),
                                        null));
            }
        }
    }

    private static void checkUnchanged(String option, Object saved, Object requested) {
        if (!saved.equals(requested)) {
            throw new InvalidInputException(option + " is " + requested
                    + ", but the cluster in this directory was created with " + saved + "; use another --dir");
        }
    }

    List<NodeLocation> getLocations() {
        return locations;
    }

    @Nullable
    NamespaceNetwork getNetwork() {
        return network;
    }

    /** Ends the reservation of the ports. */
    @Override
    public void close() {
        ports.close();
    }
}
