package com.dinvale.modelpool.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;

/**
 * Runs a gateway on io_uring, for measurements. It saves a tenth of the CPU time of HTTP/1.1 and costs gRPC as much, so
 * it is off; turn it on to compare on another kernel (journal/gateway-cpu.md).
 */
final class IoUringTrial {
    static final boolean ENABLED = Boolean.getBoolean("modelpool.ioUring") && IoUring.isAvailable();
    private static final boolean MULTISHOT = ENABLED && Boolean.getBoolean("modelpool.ioUring.multishot");
    private static final short BUFFER_GROUP_ID = 1;

    private IoUringTrial() {}

    static IoHandlerFactory createFactory() {
        return IoUringIoHandler.newFactory(new IoUringIoHandlerConfig()
                .setRingSize(1024)
                .setBufferRingConfig(IoUringBufferRingConfig.builder()
                        .bufferGroupId(BUFFER_GROUP_ID)
                        .bufferRingSize((short) 512)
                        .batchSize(256)
                        .allocator(new IoUringFixedBufferRingAllocator(16384))
                        .build()));
    }

    static void configureChannel(Channel channel) {
        if (MULTISHOT) {
            channel.config().setOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, BUFFER_GROUP_ID);
        }
    }
}
