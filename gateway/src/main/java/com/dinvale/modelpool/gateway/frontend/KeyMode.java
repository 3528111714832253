package com.dinvale.modelpool.gateway.frontend;

import java.net.InetSocketAddress;

/** When a caller needs a client key. Unless keys are {@link #IGNORED}, one that is presented must be valid. */
public enum KeyMode {
    REQUIRED,
    REQUIRED_IF_POOL_HAS_KEYS,
    OPTIONAL,
    /** For a backend that passes keys on, or has none. */
    IGNORED;

    /** Returns the mode of a gateway that listens on {@code host} and has no option for it. */
    public static KeyMode selectDefault(String host, boolean tls) {
        InetSocketAddress resolved = new InetSocketAddress(host, 0);
        if (resolved.isUnresolved() || !resolved.getAddress().isLoopbackAddress()) {
            return REQUIRED;
        }
        return tls ? REQUIRED_IF_POOL_HAS_KEYS : OPTIONAL;
    }
}
