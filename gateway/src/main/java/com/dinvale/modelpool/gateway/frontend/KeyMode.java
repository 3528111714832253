package com.dinvale.modelpool.gateway.frontend;

import java.net.InetSocketAddress;

/** When a caller needs a client key. Unless keys are {@link #IGNORED}, one that is presented must be valid. */
public enum KeyMode {
    REQUIRED,
    /** From the creation of the pool's first key, and still after its last one is revoked. */
    REQUIRED_AFTER_FIRST_KEY,
    OPTIONAL,
    /** For a backend that passes keys on, or has none. */
    IGNORED;

    /** Returns the mode of a gateway that listens on {@code host} and has no option for it. */
    public static KeyMode selectDefault(String host) {
        InetSocketAddress resolved = new InetSocketAddress(host, 0);
        if (resolved.isUnresolved() || !resolved.getAddress().isLoopbackAddress()) {
            return REQUIRED;
        }
        return REQUIRED_AFTER_FIRST_KEY;
    }
}
