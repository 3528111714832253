package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Address;
import java.nio.file.Path;

/**
 * The settings that every role has.
 *
 * @param host the address on which the node listens
 * @param advertisedHost the name or address by which other nodes reach it
 */
public record NodeSettings(
        String id, Path dataDirectory, String host, String advertisedHost, int httpPort, Security security) {
    public Address getListenAddress(int port) {
        return new Address(host, port);
    }

    public Address getAdvertisedAddress(int port) {
        return new Address(advertisedHost, port);
    }
}
