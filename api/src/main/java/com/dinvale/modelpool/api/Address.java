package com.dinvale.modelpool.api;

/** A host name or IP address, and a port. */
public record Address(String host, int port) {
    public Address {
        if (host.isEmpty() || port < 0 || port > 65535) {
            throw new InvalidInputException("address '" + host + ":" + port + "' needs a host and a port up to 65535");
        }
    }

    /** Parses {@code HOST:PORT}; an IPv6 host is in square brackets. */
    public static Address parseAddress(String text) {
        String trimmed = text.strip();
        int separator = trimmed.lastIndexOf(':');
        if (separator < 0 || !trimmed.substring(separator + 1).matches("\\d{1,5}")) {
            throw new InvalidInputException("address '" + text + "' is not HOST:PORT");
        }
        return new Address(
                trimmed.substring(0, separator).replaceAll("^\\[|]$", ""),
                Integer.parseInt(trimmed.substring(separator + 1)));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
