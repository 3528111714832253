package com.dinvale.modelpool.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the reads of a client's connection, and tells when their bytes arrived at this machine, so that a node without CPU
 * time does not give an old request a new deadline (journal/bugs/starved-proxy-replies-late.md). A backlog is read in
 * parts that arrived at about the same time. Confined to the channel's thread.
 */
public final class ArrivalTimes extends AdaptiveRecvByteBufAllocator {
    /** A smaller delay is not measured. That bounds the cost to one system call per connection in this time. */
    public static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    public static final int MIN_READ_BYTES = 1024;
    public static final int MAX_READ_BYTES = 256 << 10;

    private final EpollSocketChannel channel;
    private boolean started;
    private boolean catchingUp = true;
    private @Nullable IntSupplier readLimit;
    private IntSupplier iterationLimit = () -> MAX_READ_BYTES;
    private long readStartNanos = System.nanoTime();

    /** How much more the current iteration may read, if its last read has left a younger part of the backlog; else 0. */
    private int remainingBytes;

    /** When the oldest unread byte was last found to be younger than the resolution. */
    private long timelyNanos;

    private long arrivalNanos = System.nanoTime();

    private ArrivalTimes(EpollSocketChannel channel) {
        super(MIN_READ_BYTES, 4096, MAX_READ_BYTES);
        this.channel = channel;
    }

    /** Must precede the first read, including that of a TLS handshake, because a channel keeps its first allocator. */
    public static void install(Channel channel) {
        channel.config().setRecvByteBufAllocator(new ArrivalTimes((EpollSocketChannel) channel));
    }

    /** Starts to measure on a channel that {@link #install} has got, and limits it to one read per loop iteration. */
    public static ArrivalTimes start(Channel channel) {
        ArrivalTimes times = channel.config().getRecvByteBufAllocator();
        // Connections take turns.
        times.maxMessagesPerRead(1);
        times.started = true;
        times.timelyNanos = System.nanoTime() - RESOLUTION_NANOS;
        SocketTimestamps.enable(times.channel);
        return times;
    }

    /** Returns the {@link System#nanoTime} by which every byte that has been read had arrived. */
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    /**
     * By default an iteration reads parts of a backlog until they amount to one full read. Otherwise it reads one part, which
     * leaves more time for other connections, but lets the backlog grow to eight iterations.
     */
    public void setCatchingUp(boolean catchingUp) {
        this.catchingUp = catchingUp;
    }

    /** Before the first read of a loop iteration, {@code iterationLimit} gives the most bytes of that iteration's reads. */
    public void setIterationLimit(IntSupplier iterationLimit) {
        this.iterationLimit = iterationLimit;
    }

    /** Returns the {@link System#nanoTime} at which the latest iteration's first read began. */
    public long getReadStartNanos() {
        return readStartNanos;
    }

    /** Before each read, {@code readLimit} gives the most bytes that it may have. Does nothing without {@link #install}. */
    public static void setReadLimit(Channel channel, IntSupplier readLimit) {
        RecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
        if (allocator instanceof ArrivalTimes times) {
            times.readLimit = readLimit;
        }
    }

    /** Whether bytes wait in the socket of {@code channel}, and its thread is going to read them. */
    public static boolean isReadDue(Channel channel) {
        if (!channel.isActive() || !channel.config().isAutoRead()) {
            return false;
        }
        SocketTimestamps timestamps = SocketTimestamps.getForCurrentThread();
        timestamps.peekAgeNanos((EpollSocketChannel) channel, 1);
        return timestamps.getPeekedBytes() > 0;
    }

    /** Returns the size of the next read, at most {@code requestedBytes}. */
    private int prepareRead(int requestedBytes) {
        long nowNanos = System.nanoTime();
        arrivalNanos = nowNanos;
        int allowedBytes = remainingBytes;
        if (allowedBytes == 0) {
            readStartNanos = nowNanos;
            allowedBytes = iterationLimit.getAsInt();
        }
        int maxBytes = Math.min(requestedBytes, Math.max(MIN_READ_BYTES, allowedBytes));
        remainingBytes = 0;
        if (!started || nowNanos - timelyNanos < RESOLUTION_NANOS) {
            return maxBytes;
        }
        SocketTimestamps timestamps = SocketTimestamps.getForCurrentThread();
        long oldestAgeNanos = timestamps.peekAgeNanos(channel, 1);
        if (oldestAgeNanos == SocketTimestamps.UNKNOWN) {
            setArrivalAge(readLastDataAgeNanos());
        }
        if (oldestAgeNanos < RESOLUTION_NANOS) {
            timelyNanos = arrivalNanos;
            return maxBytes;
        }
        int readBytes = maxBytes;
        long ageNanos = timestamps.peekAgeNanos(channel, readBytes);
        while (ageNanos < oldestAgeNanos - Math.max(RESOLUTION_NANOS, oldestAgeNanos / 8)
                && readBytes > MIN_READ_BYTES) {
            readBytes = Math.max(MIN_READ_BYTES, readBytes / 4);
            ageNanos = timestamps.peekAgeNanos(channel, readBytes);
        }
        setArrivalAge(Math.max(0, ageNanos));
        remainingBytes = catchingUp && readBytes < maxBytes ? Math.max(0, allowedBytes - readBytes) : 0;
        // Bytes that arrive meanwhile are left to the next read.
        return Math.max(1, timestamps.getPeekedBytes());
    }

    /** Reads the clock after the age, so that a wait for a CPU in between makes no request older than it is. */
    private void setArrivalAge(long ageNanos) {
        arrivalNanos = System.nanoTime() - ageNanos;
    }

    /** For bytes that arrived while no socket of the machine had timestamps. The kernel counts in ticks of up to 10 ms. */
    private long readLastDataAgeNanos() {
        try {
            return TimeUnit.MILLISECONDS.toNanos(Math.max(0, channel.tcpInfo().lastDataRecv() - 10));
        } catch (ChannelException closed) {
            return 0;
        }
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's interface has no other return type.
    public Handle newHandle() {
        return new TimedHandle((ExtendedHandle) super.newHandle());
    }

    private final class TimedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle sizes;

        TimedHandle(ExtendedHandle sizes) {
            super(sizes);
            this.sizes = sizes;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.ioBuffer(
                    prepareRead(readLimit == null ? guess() : Math.min(guess(), readLimit.getAsInt())));
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return hasRemainingPart() || sizes.continueReading(mayHaveMoreData);
        }

        @Override
        public boolean continueReading() {
            return hasRemainingPart() || sizes.continueReading();
        }

        private boolean hasRemainingPart() {
            return remainingBytes > 0 && channel.config().isAutoRead();
        }
    }
}
