package com.dinvale.modelpool.api;

import java.util.regex.Pattern;

/** A host name or IP address, and a port. */
public record Address(String host, int port) {
    private static final Pattern HOST_PATTERN = Pattern.compile("[^\\p{javaWhitespace}\\p{Cc}\\[\\]]+");

    public Address {
        host = host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host;
        if (!HOST_PATTERN.matcher(host).matches() || port < 0 || port > 65535) {
            throw new InvalidInputException("address '" + host + ":" + port
                    + "' needs a host without spaces or brackets, and a port up to 65535");
        }
    }

    /** Parses {@code HOST:PORT}; an IPv6 host is in square brackets. */
    public static Address parseAddress(String text) {
        String trimmed = text.strip();
        int separator = trimmed.lastIndexOf(':');
        if (separator < 0 || !trimmed.substring(separator + 1).matches("\\d{1,5}")) {
            throw new InvalidInputException("address '" + text + "' is not HOST:PORT");
        }
        return new Address(trimmed.substring(0, separator), Integer.parseInt(trimmed.substring(separator + 1)));
    }

    /** Returns whether {@link #parseAddress} accepts {@code text}. */
    public static boolean isValid(String text) {
        try {
            parseAddress(text);
            return true;
        } catch (InvalidInputException e) {
            return false;
        }
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
