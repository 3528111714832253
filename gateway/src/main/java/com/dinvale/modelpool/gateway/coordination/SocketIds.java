package com.dinvale.modelpool.gateway.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Identifies a listening socket across machines, which its address does not: two of them can have the same one. */
final class SocketIds {
    private static final Logger LOG = LoggerFactory.getLogger(SocketIds.class);

    private SocketIds() {}

    static String readBootId() throws IOException {
        return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    }

    /** Returns a value that only processes with this kernel and network namespace get for {@code address}; 0 if unknown. */
    static long computeSocketId(Address address) {
        try {
            String identity = readBootId() + Files.readSymbolicLink(Path.of("/proc/self/ns/net")) + " " + address;
            return ByteBuffer.wrap(Digests.createSha256().digest(identity.getBytes(UTF_8)))
                    .getLong();
        } catch (IOException e) {
            LOG.warn(
                    "cannot identify this machine, so another process with this gateway's id and address would go unnoticed: {}",
                    e.toString());
            return 0;
        }
    }
}
