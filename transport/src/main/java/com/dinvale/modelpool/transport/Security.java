package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.InvalidInputException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Whether a node's listeners and links use TLS, and whether they may go without it off loopback. */
public final class Security {
    /** Plaintext on loopback only. */
    public static final Security LOOPBACK = new Security(null, false);

    private final @Nullable TlsCredentials credentials;
    private final boolean plaintextAllowed;

    public Security(@Nullable Path tlsDirectory, boolean plaintextAllowed) {
        this(tlsDirectory, plaintextAllowed, /* hasLinks= */ true);
    }

    /** For a process whose certificate no node verifies, so that its key may have any algorithm that its callers accept. */
    public static Security createWithoutLinks(@Nullable Path tlsDirectory, boolean plaintextAllowed) {
        return new Security(tlsDirectory, plaintextAllowed, /* hasLinks= */ false);
    }

    private Security(@Nullable Path tlsDirectory, boolean plaintextAllowed, boolean hasLinks) {
        if (tlsDirectory != null && plaintextAllowed) {
            throw new InvalidInputException("--tls-dir and --plaintext exclude each other");
        }
        this.credentials = tlsDirectory == null ? null : new TlsCredentials(tlsDirectory, hasLinks);
        this.plaintextAllowed = plaintextAllowed;
    }

    /** Returns null if the node runs without TLS. */
    public @Nullable TlsCredentials getCredentials() {
        return credentials;
    }

    /** Throws unless a listener on {@code address} is on loopback, uses TLS, or may go without it. */
    public void checkListener(InetSocketAddress address) {
        if (address.isUnresolved()) {
            throw new InvalidInputException("listen host '" + address.getHostString() + "' does not resolve");
        }
        if (credentials == null && !plaintextAllowed && !address.getAddress().isLoopbackAddress()) {
            throw new InvalidInputException("listen host '" + address.getHostString()
                    + "' is not loopback: give --tls-dir (see 'modelpool certificates'), or --plaintext");
        }
    }
}
