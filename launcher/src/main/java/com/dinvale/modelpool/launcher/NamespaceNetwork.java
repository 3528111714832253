package com.dinvale.modelpool.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network namespace for each node, joined to each other and to the host by a router in one more namespace. Routing
 * avoids the address-resolution broadcasts of a bridge, and leaves the host's forwarding and firewall alone.
 *
 * @param name prefix of the namespace names
 * @param subnetIndex which /21 of 198.18.0.0/15, the range reserved for benchmarks, the cluster uses
 */
public record NamespaceNetwork(String name, int subnetIndex) {
    static final int SUBNET_COUNT = 64;
    private static final int SUBNET_SIZE = 2048;
    private static final int ROUTER_OFFSET = 1;
    private static final int HOST_OFFSET = 2;
    private static final int FIRST_NODE_OFFSET = 3;
    static final int MAX_NODES = SUBNET_SIZE - FIRST_NODE_OFFSET - 1;
    /**
     * Both ends of every link have this address, so they need no ARP. Namespaces inherit {@code arp_ignore} from the
     * host, and with a value of 1 the kernel answers no request for a point-to-point address.
     */
    private static final String MAC_ADDRESS = "02:00:00:00:00:01";

    private static final Pattern COUNTER = Pattern.compile("bytes (\\d+) comment \"(\\w+)\"");
    private static final Path NAMESPACE_DIRECTORY = Path.of("/run/netns");

    /** Whether this process can create namespaces, which needs root and iproute2. */
    public static boolean isSupported() {
        try {
            runCommand(List.of("unshare", "--net", "ip", "link", "add", "probe", "type", "veth"), List.of());
            return true;
        } catch (OperationFailedException e) {
            return false;
        }
    }

    static NamespaceNetwork chooseUnused(PortReservation reservation) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int firstIndex = random.nextInt(SUBNET_COUNT);
        String name = "modelpool-" + HexFormat.of().toHexDigits(random.nextInt());
        return IntStream.range(0, SUBNET_COUNT)
                .mapToObj(offset -> new NamespaceNetwork(name, (firstIndex + offset) % SUBNET_COUNT))
                .filter(network -> !Files.exists(Path.of("/sys/class/net", network.formatHostInterface())))
                .filter(network -> reservation.claimSubnet(network.subnetIndex))
                .findFirst()
                .orElseThrow(() ->
                        new OperationFailedException("all " + SUBNET_COUNT + " subnets for local clusters are in use"));
    }

    static Path getNamespaceFile(String namespace) {
        return NAMESPACE_DIRECTORY.resolve(namespace);
    }

    boolean hasNamespaces() {
        return Files.exists(getNamespaceFile(formatNamespace("router")));
    }

    String formatNamespace(String nodeId) {
        return name + "-" + nodeId;
    }

    String formatNodeAddress(int nodeIndex) {
        return formatAddress(FIRST_NODE_OFFSET + nodeIndex);
    }

    private String formatAddress(int offset) {
        int address = subnetIndex * SUBNET_SIZE + offset;
        return "198." + (18 + (address >> 16)) + "." + (address >> 8 & 0xff) + "." + (address & 0xff);
    }

    private String formatHostInterface() {
        return "modelpool" + subnetIndex;
    }

    void createNamespaces(List<NodeLocation> locations) {
        String router = formatNamespace("router");
        String routerAddress = formatAddress(ROUTER_OFFSET);
        String subnet = formatAddress(0) + "/21";
        List<String> hostCommands = new ArrayList<>(List.of(
                "netns add " + router,
                "link add " + formatHostInterface() + " type veth peer name host netns " + router));
        hostCommands.addAll(configureInterface(formatHostInterface(), formatAddress(HOST_OFFSET), routerAddress));
        hostCommands.add("route add " + subnet + " via " + routerAddress);
        List<String> routerCommands =
                new ArrayList<>(configureInterface("host", routerAddress, formatAddress(HOST_OFFSET)));
        for (NodeLocation location : locations) {
            hostCommands.add("netns add " + location.namespace());
            routerCommands.add("link add " + location.id() + " type veth peer name eth0 netns " + location.namespace());
            routerCommands.addAll(configureInterface(location.id(), routerAddress, location.host()));
        }
        runCommand(List.of("ip", "-batch", "-"), hostCommands);
        runInNamespace(router, routerCommands);
        runCommand(
                List.of("nsenter", "--net=" + getNamespaceFile(router), "tee", "/proc/sys/net/ipv4/ip_forward"),
                List.of("1"));
        locations.parallelStream()
                .forEach(location -> runInNamespace(
                        Objects.requireNonNull(location.namespace()),
                        Stream.concat(
                                        configureInterface("eth0", location.host(), routerAddress).stream(),
                                        Stream.of("link set lo up", "route add " + subnet + " via " + routerAddress))
                                .toList()));
    }

    private static List<String> configureInterface(String device, String address, String peerAddress) {
        return List.of(
                "link set dev " + device + " addrgenmode none arp off address " + MAC_ADDRESS,
                "address add " + address + " peer " + peerAddress + " dev " + device,
                "link set dev " + device + " up");
    }

    /** Makes the router drop, or stop dropping, every packet to and from {@code nodes}, without a reply. */
    void setPartitioned(Collection<ClusterNode> nodes, boolean partitioned) {
        String verb = partitioned ? "add" : "delete";
        runInNamespace(
                formatNamespace("router"),
                nodes.stream()
                        .map(node -> node.parseHttpAddress().host())
                        .flatMap(host -> Stream.of(
                                "rule " + verb + " from " + host + " blackhole",
                                "rule " + verb + " to " + host + " blackhole"))
                        .toList());
    }

    /** Creates or replaces the nftables table {@code table} of the router, whose {@code rules} see every forwarded packet. */
    public void setRules(String table, List<String> rules) {
        List<String> lines = new ArrayList<>(List.of("add table ip " + table, "flush table ip " + table));
        if (!rules.isEmpty()) {
            lines.add("add chain ip " + table + " forward { type filter hook forward priority 0; }");
            rules.forEach(rule -> lines.add("add rule ip " + table + " forward " + rule));
        }
        runNft(List.of("--file", "-"), lines);
    }

    /** Returns the bytes of the table's counters, summed by the comments of their rules. */
    public Map<String, Long> readCounters(String table) {
        return COUNTER.matcher(runNft(List.of("list", "table", "ip", table), List.of()))
                .results()
                .collect(Collectors.toMap(
                        counter -> counter.group(2), counter -> Long.parseLong(counter.group(1)), Long::sum));
    }

    /** Whether {@link #setRules} works, which also needs nftables. */
    public static boolean supportsRules() {
        try {
            runCommand(List.of("unshare", "--net", "nft", "add", "table", "ip", "probe"), List.of());
            return isSupported();
        } catch (OperationFailedException e) {
            return false;
        }
    }

    /** Formats the addresses of {@code nodes}, of which there must be one, as a set for a rule. */
    public static String formatAddressSet(Stream<ClusterNode> nodes) {
        return nodes.map(node -> node.parseHttpAddress().host()).collect(Collectors.joining(", ", "{ ", " }"));
    }

    private String runNft(List<String> arguments, List<String> inputLines) {
        return runCommand(
                Stream.concat(
                                Stream.of("nsenter", "--net=" + getNamespaceFile(formatNamespace("router")), "nft"),
                                arguments.stream())
                        .toList(),
                inputLines);
    }

    void deleteNamespaces() {
        String[] names = NAMESPACE_DIRECTORY.toFile().list((directory, namespace) -> namespace.startsWith(name + "-"));
        if (names == null || names.length == 0) {
            return;
        }
        String router = formatNamespace("router");
        // The kernel removes a namespace's devices later; the host's device must be gone before a restart.
        if (List.of(names).contains(router)
                && runInNamespace(router, List.of("link show")).contains(" host@")) {
            runInNamespace(router, List.of("link delete host"));
        }
        runCommand(
                List.of("ip", "-batch", "-"),
                Stream.of(names).map(namespace -> "netns delete " + namespace).toList());
    }

    private static String runInNamespace(String namespace, List<String> ipCommands) {
        return runCommand(List.of("nsenter", "--net=" + getNamespaceFile(namespace), "ip", "-batch", "-"), ipCommands);
    }

    private static String runCommand(List<String> command, List<String> inputLines) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            try (Writer input = process.outputWriter(UTF_8)) {
                for (String line : inputLines) {
                    input.write(line + "\n");
                }
            }
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(output.strip());
            }
            return output;
        } catch (IOException e) {
            throw new OperationFailedException(
                    "network namespaces need root and iproute2; '" + String.join(" ", command) + "' failed: "
                            + e.getMessage(),
                    e);
        }
    }
}
