import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.transport.link.PersistentLink;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** One end of a dispatch link that does nothing else. {@code benchmarks/links/run} starts both. */
public final class LinkBenchmark {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int WINDOW_REQUESTS = 4;
    private static final long WARM_UP_MILLIS = 3000;
    private static final long MEASURED_MILLIS = 3000;

    private record Sample(long requestCount, long gatewayNanos, long routingNanos, long workerNanos) {}

    private LinkBenchmark() {}

    /** Arguments: worker or gateway, a TLS directory or "plaintext", the port, and for the gateway a payload size or mesh=COUNT. */
    public static void main(String[] arguments) throws InterruptedException, IOException {
        NodeLoop loop = new NodeLoop("main");
        Security security = arguments[1].equals("plaintext") ? Security.LOOPBACK : new Security(Path.of(arguments[1]), false);
        Transport transport = new Transport(loop, security, IoLoops.startLoops(loop, 0, 1));
        Address address = new Address("127.0.0.1", Integer.parseInt(arguments[2]));
        if (arguments[0].equals("worker")) {
            LinkProtocol.createDispatch().listen(transport, address, Receiver::new);
            System.out.println("listening");
            new CountDownLatch(1).await();
        }
        if (arguments[3].startsWith("mesh=")) {
            measureMesh(transport, address, Integer.parseInt(arguments[3].substring("mesh=".length())));
        } else {
            measureRequests(transport, address, Integer.parseInt(arguments[3]));
        }
    }

    /** Dials {@code linkCount} links at once, as a gateway does when it starts, and probes its loop meanwhile. */
    private static void measureMesh(Transport transport, Address address, int linkCount) throws InterruptedException, IOException {
        long startKibibytes = readResidentKibibytes();
        long startNanos = System.nanoTime();
        CountDownLatch unopened = new CountDownLatch(linkCount);
        LinkListener<WorkerMessage, GatewayMessage> listener = new LinkListener<>() {
            @Override
            public void onOpened(Link<GatewayMessage> link) {
                unopened.countDown();
            }

            @Override
            public void onMessage(WorkerMessage message, ByteBuf payload) {}

            @Override
            public void onClosed(String cause) {}
        };
        transport.getLoop().callAndWait(() -> IntStream.range(0, linkCount)
                .mapToObj(index -> new PersistentLink<>(transport, LinkProtocol.createDispatch(), address, listener))
                .toList());
        long longestWaitNanos = 0;
        while (!unopened.await(1, TimeUnit.MILLISECONDS) && System.nanoTime() - startNanos < 60_000_000_000L) {
            long probeNanos = System.nanoTime();
            longestWaitNanos = Math.max(longestWaitNanos, transport.getLoop().callAndWait(System::nanoTime) - probeNanos);
        }
        System.out.printf(
                "%d of %d links in %.1f s; loop: %d ms of CPU, longest wait %d ms; %d MiB more resident%n",
                linkCount - unopened.getCount(),
                linkCount,
                (System.nanoTime() - startNanos) / 1e9,
                transport.getLoop().callAndWait(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime) / 1_000_000,
                longestWaitNanos / 1_000_000,
                (readResidentKibibytes() - startKibibytes) >> 10);
    }

    private static long readResidentKibibytes() throws IOException {
        return 4 * Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ")[1]);
    }

    private static void measureRequests(Transport transport, Address address, int payloadBytes) throws InterruptedException {
        NodeLoop loop = transport.getLoop();
        Sender sender = new Sender(payloadBytes);
        if (payloadBytes > 32 << 10) {
            LinkProtocol.createDispatch().dialPayloadLink(transport, address, Priority.BULK, transport.getIoLoops().selectLoop(Priority.BULK), sender);
        } else {
            LinkProtocol.createDispatch().dial(transport, address, sender);
        }
        Thread.sleep(WARM_UP_MILLIS);
        Sample first = loop.callAndWait(sender::takeSample);
        Thread.sleep(MEASURED_MILLIS);
        Sample last = loop.callAndWait(sender::takeSample);
        double requestCount = last.requestCount - first.requestCount;
        System.out.printf(
                "%8d bytes: %7.0f requests/s; CPU us per request: gateway %7.1f (routing thread %6.1f), worker %7.1f%n",
                payloadBytes,
                requestCount * 1000 / MEASURED_MILLIS,
                (last.gatewayNanos - first.gatewayNanos) / requestCount / 1000,
                (last.routingNanos - first.routingNanos) / requestCount / 1000,
                (last.workerNanos - first.workerNanos) / requestCount / 1000);
    }

    private static long readProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static final class Sender implements LinkListener<WorkerMessage, GatewayMessage> {
        private final CompositeByteBuf payload = ByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE);
        private @Nullable Link<GatewayMessage> link;
        private long requestCount;
        private long workerNanos;

        Sender(int payloadBytes) {
            for (int offset = 0; offset < payloadBytes; offset += CHUNK_BYTES) {
                int byteCount = Math.min(CHUNK_BYTES, payloadBytes - offset);
                payload.addComponent(true, ByteBufAllocator.DEFAULT.directBuffer(byteCount).writeZero(byteCount));
            }
        }

        Sample takeSample() {
            return new Sample(requestCount, readProcessCpuNanos(), ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), workerNanos);
        }

        @Override
        public void onOpened(Link<GatewayMessage> opened) {
            link = opened;
            for (int index = 0; index < WINDOW_REQUESTS; index++) {
                sendRequest();
            }
        }

        private void sendRequest() {
            if (link != null) {
                link.send(GatewayMessage.newBuilder().setDispatch(Dispatch.getDefaultInstance()).build(), payload.retainedDuplicate());
            }
        }

        @Override
        public void onMessage(WorkerMessage message, ByteBuf result) {
            requestCount++;
            workerNanos = message.getCompleted().getServiceNanos();
            sendRequest();
        }

        @Override
        public void onClosed(String cause) {
            System.err.println("the link closed: " + cause);
        }
    }

    /** Each reply carries the process's CPU time, which is read at most every 20 ms. */
    private static final class Receiver implements LinkListener<GatewayMessage, WorkerMessage> {
        private @Nullable Link<WorkerMessage> link;
        private long sampleNanos = System.nanoTime();
        private long cpuNanos;

        @Override
        public void onOpened(Link<WorkerMessage> opened) {
            link = opened;
        }

        @Override
        public void onMessage(GatewayMessage message, ByteBuf payload) {
            if (System.nanoTime() - sampleNanos > 20_000_000) {
                sampleNanos = System.nanoTime();
                cpuNanos = readProcessCpuNanos();
            }
            if (link != null) {
                link.send(WorkerMessage.newBuilder().setCompleted(Completed.newBuilder().setServiceNanos(cpuNanos)).build());
            }
        }

        @Override
        public void onClosed(String cause) {}
    }
}
