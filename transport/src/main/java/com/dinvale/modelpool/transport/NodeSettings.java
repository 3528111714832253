package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Address;
import java.nio.file.Path;

/**
 * The settings that every role has.
 *
 * @param host the address on which the node listens
 * @param advertisedHost the name or address by which other nodes reach it
 * @param zone its failure zone; empty if it has none
 */
public record NodeSettings(
        String id,
        Path dataDirectory,
        String host,
        String advertisedHost,
        int httpPort,
        Security security,
        String zone) {
    /** Creates the settings of a node without a zone. */
    public NodeSettings(
            String id, Path dataDirectory, String host, String advertisedHost, int httpPort, Security security) {
        this(id, dataDirectory, host, advertisedHost, httpPort, security, "");
    }

    public Address getListenAddress(int port) {
        return new Address(host, port);
    }

    public Address getAdvertisedAddress(int port) {
        return new Address(advertisedHost, port);
    }
}
