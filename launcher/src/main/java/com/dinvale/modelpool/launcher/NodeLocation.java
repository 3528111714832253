package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import org.jspecify.annotations.Nullable;

/** Where a node listens. It has three ports from {@code httpPort}: HTTP, link, and gRPC, Raft or artifact by role. */
public record NodeLocation(
        String id,
        NodeRole role,
        String host,
        int httpPort,
        @Nullable String namespace) {
    public static final int PORT_COUNT = 3;

    public Address getHttpAddress() {
        return new Address(host, httpPort);
    }

    public Address getLinkAddress() {
        return new Address(host, httpPort + 1);
    }

    public Address getRoleAddress() {
        return new Address(host, httpPort + 2);
    }
}
