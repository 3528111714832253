package com.dinvale.modelpool.bench.host;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.launcher.NodeLocation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The hosts of a run and their roles, from a list such as {@code host0=store+generator,host[1-40]=worker*2}. */
public final class HostList {
    /** Ports from here up may be in use for outgoing connections. */
    private static final int PORT_LIMIT = 16_384;

    private static final Pattern ENTRY = Pattern.compile("([\\w.-]*)(?:\\[(\\d{1,5})-(\\d{1,5})]([\\w.-]*))?=(.+)");
    private static final Pattern ROLE = Pattern.compile("([a-z]+)(?:\\*([1-9]\\d{0,3}))?");

    private final List<String> hosts = new ArrayList<>();
    private final List<String> generators = new ArrayList<>();
    private final List<NodeLocation> locations = new ArrayList<>();
    private final Map<NodeRole, Integer> nodeCounts = new EnumMap<>(NodeRole.class);
    private final int basePort;

    /** The first host answers clock probes on {@code basePort}; each host's nodes take the ports above it. */
    public HostList(String text, int basePort) {
        this.basePort = basePort;
        for (String entry : text.strip().toLowerCase(Locale.ROOT).split("[,\\s]+", -1)) {
            Matcher matcher = ENTRY.matcher(entry);
            if (!matcher.matches() || entry.startsWith("=")) {
                throw new InvalidInputException(
                        "--hosts has the entry '" + entry + "'; it must be like host7=gateway or host[8-47]=worker*2");
            }
            if (matcher.group(2) == null) {
                addHost(matcher.group(1), matcher.group(5));
                continue;
            }
            for (int number = Integer.parseInt(matcher.group(2));
                    number <= Integer.parseInt(matcher.group(3));
                    number++) {
                addHost(
                        matcher.group(1)
                                + "0"
                                        .repeat(Math.max(
                                                0,
                                                matcher.group(2).length()
                                                        - Integer.toString(number)
                                                                .length()))
                                + number
                                + matcher.group(4),
                        matcher.group(5));
            }
        }
        if (countNodes(NodeRole.STORE) != 1
                || countNodes(NodeRole.CONTROLLER) != Scenario.CONTROLLER_COUNT
                || countNodes(NodeRole.GATEWAY) == 0
                || countNodes(NodeRole.WORKER) == 0
                || generators.isEmpty()) {
            throw new InvalidInputException(
                    "--hosts has " + nodeCounts.toString().toLowerCase(Locale.ROOT) + " and " + generators.size()
                            + " generators; it needs 1 store, 3 controllers, and at least one gateway, worker and generator");
        }
    }

    private void addHost(String host, String roles) {
        if (hosts.contains(host)) {
            throw new InvalidInputException("--hosts lists " + host + " twice; join its roles with +");
        }
        hosts.add(host);
        int port = basePort + 1;
        for (String item : roles.split("\\+", -1)) {
            if (item.equals("generator") && !generators.contains(host)) {
                generators.add(host);
                continue;
            }
            Matcher matcher = ROLE.matcher(item);
            NodeRole role = ScenarioFile.FAULT_ROLES.stream()
                    .filter(candidate ->
                            matcher.matches() && candidate.getLabel().equals(matcher.group(1)))
                    .findFirst()
                    .orElseThrow(
                            () -> new InvalidInputException(
                                    "--hosts gives " + host + " the role '" + item
                                            + "'; it must be store, controller, gateway or worker with an optional *COUNT, or one generator"));
            for (int count = matcher.group(2) == null ? 1 : Integer.parseInt(matcher.group(2)); count > 0; count--) {
                locations.add(new NodeLocation(
                        Workload.formatNodeId(role, nodeCounts.merge(role, 1, Integer::sum) - 1),
                        role,
                        host,
                        port,
                        null));
                port += NodeLocation.PORT_COUNT;
            }
        }
        if (basePort < 1 || port > PORT_LIMIT) {
            throw new InvalidInputException(host + " needs the ports " + basePort + " to " + (port - 1)
                    + "; they must be from 1 to " + (PORT_LIMIT - 1));
        }
    }

    public int countNodes(NodeRole role) {
        return nodeCounts.getOrDefault(role, 0);
    }

    List<String> getHosts() {
        return hosts;
    }

    List<String> getGenerators() {
        return generators;
    }

    List<NodeLocation> getLocations() {
        return locations;
    }

    int getClockPort() {
        return basePort;
    }

    List<String> listNodeIds(String host) {
        return locations.stream()
                .filter(location -> location.host().equals(host))
                .map(NodeLocation::id)
                .toList();
    }
}
