package com.dinvale.modelpool.launcher;

import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Picks free loopback ports below the ephemeral range, so that no outgoing connection takes the port of a node that is
 * down. Ports come in blocks; holding a block's first port keeps a cluster that starts at the same time out of it.
 */
public final class PortReservation implements AutoCloseable {
    private static final int FIRST_PORT = 10_240;
    private static final int BLOCK_SIZE = 1 + 21 * NodeLocation.PORT_COUNT;
    private static final int DEFAULT_END_PORT = 32_768;
    private static final int MIN_BLOCK_COUNT = 64;
    private static final int END_PORT = selectEndPort(Path.of("/proc/sys/net/ipv4/ip_local_port_range"));
    private static final int BLOCK_COUNT = (END_PORT - FIRST_PORT) / BLOCK_SIZE;

    private final Set<Integer> assignedPorts;
    private final List<ServerSocket> heldSockets = new ArrayList<>();
    private final int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    private int triedBlockCount;
    private int nextPort;
    private int blockEnd;

    /** {@code assignedPorts} are the first ports of nodes that keep their ports while they are down. This holds their blocks too. */
    public PortReservation(Set<Integer> assignedPorts) {
        this.assignedPorts = assignedPorts;
        assignedPorts.stream()
                .filter(port -> port > FIRST_PORT && port < END_PORT)
                .map(port -> port - (port - FIRST_PORT) % BLOCK_SIZE)
                .distinct()
                .filter(blockStart -> IntStream.range(0, NodeLocation.PORT_COUNT)
                        .noneMatch(offset -> assignedPorts.contains(blockStart - offset)))
                .forEach(this::holdPort);
    }

    /** Returns false if {@code port} is in use. */
    private boolean holdPort(int port) {
        try {
            heldSockets.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns where the ephemeral range of {@code rangeFile} begins, or the default if that leaves too few ports. */
    static int selectEndPort(Path rangeFile) {
        try {
            int firstEphemeralPort =
                    Integer.parseInt(Files.readAllLines(rangeFile).getFirst().replaceFirst("\\s.*", ""));
            return firstEphemeralPort < FIRST_PORT + MIN_BLOCK_COUNT * BLOCK_SIZE
                    ? DEFAULT_END_PORT
                    : Math.min(firstEphemeralPort, DEFAULT_END_PORT);
        } catch (IOException e) {
            return DEFAULT_END_PORT;
        }
    }

    /** Returns the first of {@link NodeLocation#PORT_COUNT} consecutive free ports. */
    public int reservePorts() {
        while (nextPort == blockEnd) {
            if (triedBlockCount == BLOCK_COUNT) {
                throw new OperationFailedException("too few free ports from " + FIRST_PORT + " to " + (END_PORT - 1));
            }
            claimBlock(FIRST_PORT + (firstBlock + triedBlockCount++) % BLOCK_COUNT * BLOCK_SIZE);
        }
        nextPort += NodeLocation.PORT_COUNT;
        return nextPort - NodeLocation.PORT_COUNT;
    }

    /** Keeps a cluster that starts at the same time from the subnet, by holding a port that stands for it. */
    boolean claimSubnet(int subnetIndex) {
        return holdPort(FIRST_PORT - NamespaceNetwork.SUBNET_COUNT + subnetIndex);
    }

    private void claimBlock(int blockStart) {
        if (assignedPorts.stream().anyMatch(port -> port > blockStart && port < blockStart + BLOCK_SIZE)) {
            return;
        }
        try {
            heldSockets.add(new ServerSocket(blockStart, 1, InetAddress.getLoopbackAddress()));
            for (int port = blockStart + 1; port < blockStart + BLOCK_SIZE; port++) {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            }
            nextPort = blockStart + 1;
            blockEnd = blockStart + BLOCK_SIZE;
        } catch (IOException e) {
            // A port of the block is in use, so the caller tries the next block.
        }
    }

    @Override
    public void close() {
        try {
            for (ServerSocket socket : heldSockets) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
