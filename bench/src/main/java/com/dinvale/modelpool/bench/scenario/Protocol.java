package com.dinvale.modelpool.bench.scenario;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.Locale;

/** How the client services call the pool. */
public enum Protocol {
    GRPC,
    REST,
    JAVA_CLIENT,
    /** gRPC without failover, to a {@code modelpool proxy} for each client service. */
    PROXY;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static Protocol parseProtocol(String text) {
        for (Protocol protocol : values()) {
            if (protocol.getLabel().equalsIgnoreCase(text)) {
                return protocol;
            }
        }
        throw new InvalidInputException("protocol is '" + text + "'; it must be grpc, rest, java-client or proxy");
    }
}
