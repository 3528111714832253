package com.dinvale.modelpool.bench.host;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.history.RunClock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Optional;

/**
 * The offset of the first host's clock from this one's. The first host's reading lies between a probe's departure and
 * return, so half the shortest round trip bounds the error.
 */
record ClockComparison(long offsetMicros, long errorMicros) {
    /** A run's tag, the prober's time and the first host's time. */
    private static final int PACKET_BYTES = 24;

    private static final int PROBE_COUNT = 16;
    private static final int PROBE_TIMEOUT_MILLIS = 200;

    /** Answers the probes that carry {@code runTag} with the time, until the thread is interrupted. */
    static void answerProbes(InetSocketAddress address, long runTag, RunClock clock) throws InterruptedException {
        try (DatagramChannel channel = DatagramChannel.open().bind(address)) {
            ByteBuffer packet = ByteBuffer.allocate(PACKET_BYTES);
            while (true) {
                SocketAddress sender = channel.receive(packet.clear());
                if (!packet.hasRemaining() && packet.getLong(0) == runTag) {
                    channel.send(packet.putLong(16, clock.readMicros()).flip(), sender);
                }
            }
        } catch (IOException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            throw new OperationFailedException(
                    "cannot answer clock probes on UDP " + address + ": " + ErrorMessages.describeError(e), e);
        }
    }

    /** Returns nothing if the first host does not answer. */
    static Optional<ClockComparison> measureOffset(InetSocketAddress firstHost, long runTag, RunClock clock) {
        ClockComparison best = null;
        try (DatagramSocket socket = new DatagramSocket()) {

            socket.setSoTimeout(PROBE_TIMEOUT_MILLIS);
            ByteBuffer packet = ByteBuffer.allocate(PACKET_BYTES).putLong(0, runTag);
            for (int probe = 0; probe < PROBE_COUNT; probe++) {
                socket.send(
                        new DatagramPacket(packet.putLong(8, clock.readMicros()).array(), PACKET_BYTES, firstHost));
                socket.receive(new DatagramPacket(packet.array(), PACKET_BYTES));
                if (packet.getLong(0) != runTag) {
                    break;
                }
                long errorMicros = (clock.readMicros() - packet.getLong(8)) / 2 + 1;
                if (best == null || errorMicros < best.errorMicros) {
                    best = new ClockComparison(packet.getLong(16) - packet.getLong(8) - errorMicros, errorMicros + 1);
                }
            }
        } catch (IOException e) {
            // The first host has not started, or a fault has cut this one off. Earlier probes still count.
        }
        return Optional.ofNullable(best);
    }
}
