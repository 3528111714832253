package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class ModelConnectionTest implements ModelConnection.Listener {
    private final NodeLoop loop = new NodeLoop("worker");
    private final Random random = new Random(1);
    private final BlockingQueue<ByteBuf> bodies = new LinkedBlockingQueue<>();
    private final CompletableFuture<ModelConnection> connected = new CompletableFuture<>();
    private final CompletableFuture<Integer> bodyCountAtDisconnection = new CompletableFuture<>();
    private SocketChannel peer;

    @Override
    public void onConnected(ModelConnection connection, int threadIndex, int threadId) {
        connected.complete(connection);
    }

    @Override
    public void onFrame(ModelConnection connection, byte kind, ModelConnection.Cost cost, ByteBuf body) {
        bodies.add(body.retain());
    }

    @Override
    public void onDisconnected(ModelConnection connection) {
        bodyCountAtDisconnection.complete(bodies.size());
    }

    @BeforeEach
    void connect(@TempDir Path directory) throws IOException {
        String path = directory.resolve("socket").toString();
        loop.callAndWait(() -> {
            try {
                return new ModelSocket(loop, path, _ -> this);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        peer = SocketChannel.open(UnixDomainSocketAddress.of(path));
        peer.write(encodeFrame(ModelProtocol.HELLO, new byte[16]));
        connected.join();
    }

    @AfterEach
    void close() throws IOException {
        peer.close();
        loop.close();
    }

    private static ByteBuffer encodeFrame(byte kind, byte[] body) {
        return ByteBuffer.allocate(ModelProtocol.REPLY_PREFIX_BYTES + body.length)
                .putInt(0, body.length)
                .put(Integer.BYTES, kind)
                .put(ModelProtocol.REPLY_PREFIX_BYTES, body);
    }

    private byte[] createBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }

    @Test
    void largeResultIsNeverCopiedIntoOneBuffer() throws Exception {
        byte[] large = createBytes(3_000_001);

        peer.write(encodeFrame(ModelProtocol.RESULT, large));
        peer.write(encodeFrame(ModelProtocol.RESULT, new byte[] {7}));

        ByteBuf body = bodies.take();
        assertThat(body.nioBuffers()).allMatch(part -> part.remaining() <= 256 << 10);
        assertThat(ByteBufUtil.getBytes(body)).isEqualTo(large);
        assertThat(ByteBufUtil.getBytes(bodies.take())).containsExactly(7);
    }

    @Test
    void framesArriveInFullHoweverTheReadsDivideThem() throws Exception {
        List<byte[]> expected = new ArrayList<>();
        ByteBuffer stream = ByteBuffer.allocate(1 << 16);
        for (int index = 0; index < 200; index++) {
            expected.add(createBytes(random.nextInt(40)));
            stream.put(encodeFrame(ModelProtocol.RESULT, expected.getLast()));
        }

        for (int offset = 0; offset < stream.position(); ) {
            offset += peer.write(stream.slice(offset, Math.min(1 + random.nextInt(70), stream.position() - offset)));
            loop.callAndWait(() -> 0);
        }

        for (byte[] body : expected) {
            assertThat(ByteBufUtil.getBytes(bodies.take())).isEqualTo(body);
        }
    }

    @Test
    void writesKeepTheirOrderWhileThePeerDoesNotRead() throws IOException {
        List<byte[]> expected = new ArrayList<>();
        for (int byteCount : new int[] {0, 60_000, 60_000, 60_000, 60_000, 60_000, 5, 2_000_000, 65_531, 65_532, 1}) {
            expected.add(createBytes(byteCount));
        }

        loop.callAndWait(() -> {
            expected.forEach(body -> connected.join().writeFrame(ModelProtocol.LOAD, Unpooled.wrappedBuffer(body)));
            return 0;
        });

        DataInputStream input = new DataInputStream(Channels.newInputStream(peer));
        for (byte[] body : expected) {
            assertThat(input.readInt()).isEqualTo(body.length);
            assertThat(input.readByte()).isEqualTo(ModelProtocol.LOAD);
            assertThat(input.readNBytes(body.length)).isEqualTo(body);
        }
    }

    @Test
    void replyToAnEarlierBatchClosesTheConnection() throws IOException {
        loop.callAndWait(() -> {
            connected.join().writeBatch(0, 1, false, List.of(), Unpooled.EMPTY_BUFFER);
            return 0;
        });

        peer.write(encodeFrame(ModelProtocol.RESULT, new byte[] {1})
                .putLong(ModelProtocol.REPLY_PREFIX_BYTES - Long.BYTES, 1));
        peer.write(encodeFrame(ModelProtocol.RESULT, new byte[] {2}));

        assertThat(bodyCountAtDisconnection.join()).isEqualTo(1);
    }

    @Test
    void lastFrameOfAProcessIsDeliveredAfterAFailedWrite() {
        loop.callAndWait(() -> {
            try {
                peer.write(encodeFrame(ModelProtocol.DETAIL, new byte[] {1}));
                peer.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            connected.join().writeFrame(ModelProtocol.PROBE, Unpooled.EMPTY_BUFFER);
            return 0;
        });

        assertThat(bodyCountAtDisconnection.join()).isEqualTo(1);
    }
}
