package com.dinvale.modelpool.transport.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FramePropertiesTest {
    private static final Transport TRANSPORT = new Transport(new NodeLoop("test"), Security.LOOPBACK);

    private final LinkTest.Recorder<GatewayMessage, WorkerMessage> receiver = new LinkTest.Recorder<>();

    @Property(tries = 200, seed = "1")
    void messagesSurviveAnySplitOfTheStream(
            @ForAll @Size(max = 6) List<@IntRange(max = 200_000) Integer> payloadSizes, @ForAll long seed) {
        Random random = new Random(seed);
        LinkTest.Recorder<GatewayMessage, WorkerMessage> recorder = new LinkTest.Recorder<>();
        EmbeddedChannel channel = createChannel(recorder);
        ByteBuf stream = encodeStream(payloadSizes);
        while (stream.isReadable()) {
            channel.writeInbound(
                    stream.readBytes(Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(18)))));
        }
        assertThat(recorder.received).hasSameSizeAs(payloadSizes).allSatisfy(entry -> {
            int size = (int) ((GatewayMessage) entry.get(0)).getCancel().getAttemptId();
            assertThat((byte[]) entry.get(1)).isEqualTo(createPayload(size));
        });
        channel.finishAndReleaseAll();
    }

    @Property(tries = 3000, seed = "2")
    void corruptStreamClosesOnlyItsLinkAndReleasesItsBuffers(@ForAll long seed) {
        Random random = new Random(seed);
        ByteBuf stream = encodeStream(List.of(0, 3, 9));
        for (int index = random.nextInt(3); index >= 0; index--) {
            stream.setByte(random.nextInt(stream.readableBytes()), random.nextInt(256));
        }
        LinkTest.Recorder<GatewayMessage, WorkerMessage> recorder = new LinkTest.Recorder<>();
        EmbeddedChannel channel = createChannel(recorder);
        channel.writeInbound(stream);
        channel.finishAndReleaseAll();
        assertThat(recorder.closed).isCompleted();
        assertThat(recorder.closed.join()).doesNotContain("Exception");
        assertThat(stream.refCnt()).isZero();
    }

    @Property(tries = 50, seed = "3")
    void oversizedFrameIsRefusedFromItsPrefix(@ForAll @IntRange(min = Link.MAX_MESSAGE_BYTES + 1) int bodyBytes) {
        EmbeddedChannel channel = createChannel(receiver);
        channel.writeInbound(encodeStream(List.of()).writeInt(bodyBytes).writeByte(Link.UNFRAGMENTED));
        assertThat(channel.isOpen()).isFalse();
        channel.finishAndReleaseAll();
    }

    private static EmbeddedChannel createChannel(LinkListener<GatewayMessage, WorkerMessage> listener) {
        return new EmbeddedChannel(new LinkHandler<>(TRANSPORT, 2, GatewayMessage.parser(), Set.of(), listener));
    }

    private static ByteBuf encodeStream(List<Integer> payloadSizes) {
        NodeLoop loop = TRANSPORT.getLoop();
        ByteBuf stream = Unpooled.buffer()
                .writeInt(LinkHandler.MAGIC)
                .writeShort(LinkHandler.WIRE_VERSION)
                .writeShort(2);
        // The memory of a fragment is valid only until its write completes.
        EmbeddedChannel channel = loop.callAndWait(() -> new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object written, ChannelPromise promise) {
                stream.writeBytes(((ByteBuf) written).duplicate());
                context.write(written, promise);
            }
        }));
        Link<GatewayMessage> link = new Link<>(channel, loop, loop, null);
        payloadSizes.forEach(
                size -> link.send(LinkTest.createMessage(size), Unpooled.wrappedBuffer(createPayload(size))));
        CompletableFuture<Long> pendingBytes;
        do {
            CompletableFuture<Long> measured = new CompletableFuture<>();
            loop.execute(() -> loop.runAtIterationEnd(() -> measured.complete(link.getPendingBytes())));
            pendingBytes = measured;
        } while (pendingBytes.join() > 0);
        loop.callAndWait(channel::finishAndReleaseAll);
        return stream;
    }

    private static byte[] createPayload(int size) {
        byte[] payload = new byte[size];
        new Random(size).nextBytes(payload);
        return payload;
    }
}
