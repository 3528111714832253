package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.cli.options.Converters;
import java.util.List;
import picocli.CommandLine.Option;

/** The links of a gateway or a worker: those that it dials, and the port on which it accepts gateways. */
final class LinkOptions {
    @Option(
            names = "--controllers",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            converter = Converters.ControllerLinkAddress.class,
            description = "Link addresses of the controllers (default port: 8101).")
    List<Address> controllers = List.of();

    @Option(
            names = "--link-port",
            paramLabel = "PORT",
            description = "Port for links from gateways (default: ${DEFAULT-VALUE}).")
    int port;

    LinkOptions(int defaultPort) {
        port = defaultPort;
    }
}
