package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.runtime.ModelProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ModelConnectionTest implements ModelConnection.Listener {
    private final List<ByteBuf> bodies = new ArrayList<>();

    @Override
    public void onConnected(ModelConnection connection, int threadIndex, int threadId) {}

    @Override
    public void onFrame(ModelConnection connection, byte kind, ModelConnection.Cost cost, ByteBuf body) {
        bodies.add(body.retain());
    }

    @Override
    public void onDisconnected(ModelConnection connection) {}

    private static void writeFrame(EmbeddedChannel channel, byte kind, byte[] body) {
        ByteBuf frame = Unpooled.buffer()
                .writeInt(body.length)
                .writeByte(kind)
                .writeLong(0)
                .writeLong(0)
                .writeBytes(body);
        while (frame.isReadable()) {
            channel.writeInbound(frame.readBytes(Math.min(frame.readableBytes(), 60_000)));
        }
    }

    @Test
    void largeResultIsNeverCopiedIntoOneBuffer() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new ModelConnection(channel, _ -> this));
        byte[] large = new byte[3_000_001];
        new Random(1).nextBytes(large);

        writeFrame(channel, ModelProtocol.HELLO, new byte[16]);
        writeFrame(channel, ModelProtocol.RESULT, large);
        writeFrame(channel, ModelProtocol.RESULT, new byte[] {7});

        assertThat(bodies.getFirst().nioBuffers()).allMatch(part -> part.remaining() <= 256 << 10);
        assertThat(bodies.stream().map(ByteBufUtil::getBytes)).containsExactly(large, new byte[] {7});
        assertThat(channel.finish()).isFalse();
        bodies.forEach(ByteBuf::release);
    }
}
