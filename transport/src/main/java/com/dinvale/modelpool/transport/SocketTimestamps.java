package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Libc;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;

/** Reads the kernel's receive timestamps of a TCP socket without consuming its bytes. Confined to one thread. */
final class SocketTimestamps {
    static final long UNKNOWN = -1;

    private static final ThreadLocal<SocketTimestamps> INSTANCES = ThreadLocal.withInitial(SocketTimestamps::new);
    private static final int SO_TIMESTAMPNS = 35;
    private static final ChannelOption<Integer> OPTION =
            new IntegerUnixChannelOption("SO_TIMESTAMPNS", 1, SO_TIMESTAMPNS);
    private static final MemorySegment RECVMSG = Libc.findFunction("recvmsg");

    /** MSG_PEEK, MSG_TRUNC, with which TCP copies nothing, and MSG_DONTWAIT. */
    private static final int FLAGS = 0x2 | 0x20 | 0x40;

    // A struct msghdr, then its struct iovec, then a struct cmsghdr with a struct timespec.
    private static final int VECTOR_POINTER_OFFSET = 16;
    private static final int VECTOR_COUNT_OFFSET = 24;
    private static final int CONTROL_POINTER_OFFSET = 32;
    private static final int CONTROL_LENGTH_OFFSET = 40;
    private static final int VECTOR_OFFSET = 56;
    private static final int CONTROL_OFFSET = 72;
    private static final int CONTROL_BYTES = 32;

    private final ByteBuffer message =
            ByteBuffer.allocateDirect(CONTROL_OFFSET + CONTROL_BYTES).order(ByteOrder.nativeOrder());
    private final long address = MemorySegment.ofBuffer(message).address();
    private int peekedBytes;

    private SocketTimestamps() {
        message.putLong(VECTOR_POINTER_OFFSET, address + VECTOR_OFFSET)
                .putLong(VECTOR_COUNT_OFFSET, 1)
                .putLong(CONTROL_POINTER_OFFSET, address + CONTROL_OFFSET);
    }

    static SocketTimestamps getForCurrentThread() {
        return INSTANCES.get();
    }

    static void enable(EpollSocketChannel channel) {
        try {
            channel.config().setOption(OPTION, 1);
        } catch (ChannelException closedOrUnsupported) {
            // Every age is then unknown.
        }
    }

    /**
     * Returns a lower bound on the age of the first {@code maxBytes} unread bytes, or {@link #UNKNOWN}. Packets that the
     * kernel has merged have the timestamp of the last one.
     */
    long peekAgeNanos(EpollSocketChannel channel, int maxBytes) {
        message.putLong(VECTOR_OFFSET + Long.BYTES, maxBytes).putLong(CONTROL_LENGTH_OFFSET, CONTROL_BYTES);
        long nowNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
        peekedBytes = Libc.callFunction(RECVMSG, channel.fd().intValue(), address, FLAGS, 0);
        if (peekedBytes <= 0) {
            return 0;
        }
        if (message.getLong(CONTROL_LENGTH_OFFSET) < CONTROL_BYTES
                || message.getInt(CONTROL_OFFSET + 12) != SO_TIMESTAMPNS) {
            return UNKNOWN;
        }
        long seconds = message.getLong(CONTROL_OFFSET + 16);
        return Math.max(0, nowNanos - TimeUnit.SECONDS.toNanos(seconds) - message.getLong(CONTROL_OFFSET + 24));
    }

    /** Returns the bytes to which the last age applies; not positive if there were none. */
    int getPeekedBytes() {
        return peekedBytes;
    }
}
