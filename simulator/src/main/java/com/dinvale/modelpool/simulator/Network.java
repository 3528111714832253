package com.dinvale.modelpool.simulator;

import java.util.ArrayDeque;
import java.util.Queue;

/** Delays, loses, duplicates and reorders messages, and blocks them between nodes, separately in each direction. */
final class Network {
    private static final int MAX_NODES = 512;
    private static final long RETRANSMISSION_NANOS = 200 * Environment.MILLISECOND;

    private final Environment environment;

    /** For each sender, how many partitions block each receiver. */
    private final byte[][] blockCounts = new byte[MAX_NODES][];

    long delayNanos = 100_000;
    double lossChance;

    /** The chance that a message is up to 3 s late, and that one between gateways arrives twice. */
    double stallChance;

    /** Whether messages between gateways may overtake one another. */
    boolean reordering;

    Network(Environment environment) {
        this.environment = environment;
    }

    void changeBlock(Node sender, Node receiver, int change) {
        if (blockCounts[sender.index] == null) {
            blockCounts[sender.index] = new byte[MAX_NODES];
        }
        blockCounts[sender.index][receiver.index] = (byte) (blockCounts[sender.index][receiver.index] + change);
    }

    boolean isBlocked(Node sender, Node receiver) {
        return blockCounts[sender.index] != null && blockCounts[sender.index][receiver.index] > 0;
    }

    boolean canConnect(Node first, Node second) {
        return !isBlocked(first, second) && !isBlocked(second, first);
    }

    /** Sends to whichever process runs on {@code receiver} when the message arrives. */
    void sendDatagram(Node sender, Node receiver, Runnable handler) {
        if (isBlocked(sender, receiver) || environment.drawChance(lossChance)) {
            return;
        }
        for (int copyCount = environment.drawChance(stallChance) ? 2 : 1; copyCount > 0; copyCount--) {
            environment.time.schedule(reordering ? drawDelayNanos() : delayNanos, () -> {
                NodeProcess process = receiver.getProcess();
                if (process != null) {
                    process.deliverMessage(handler);
                }
            });
        }
    }

    private long drawDelayNanos() {
        return environment.drawChance(stallChance)
                ? environment.random.nextLong(3 * Environment.SECOND)
                : environment.random.nextLong(delayNanos / 2, 3 * delayNanos / 2);
    }

    /** One direction of a TCP connection: it keeps the order, and retransmits what is lost or blocked. */
    final class Stream {
        private final NodeProcess sender;
        private final NodeProcess receiver;
        private final Queue<Runnable> handlers = new ArrayDeque<>();
        private long lastArrivalNanos;

        Stream(NodeProcess sender, NodeProcess receiver) {
            this.sender = sender;
            this.receiver = receiver;
        }

        void sendMessage(Runnable handler) {
            long transitNanos = drawDelayNanos() + (environment.drawChance(lossChance) ? RETRANSMISSION_NANOS : 0);
            lastArrivalNanos = Math.max(lastArrivalNanos, environment.getNanos() + transitNanos);
            handlers.add(handler);
            environment.time.schedule(lastArrivalNanos - environment.getNanos(), this::deliverNext);
        }

        private void deliverNext() {
            if (!isBlocked(sender.node, receiver.node)) {
                receiver.deliverMessage(handlers.remove());
            } else if (!sender.isKilled() && !receiver.isKilled()) {
                environment.time.schedule(RETRANSMISSION_NANOS, this::deliverNext);
            }
        }
    }
}
