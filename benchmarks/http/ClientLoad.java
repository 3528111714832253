import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Calls the model "label" of a {@link StubGateway} through the Java client, from one thread, and checks every result.
 *
 * <p>Arguments: the gRPC address, and optionally an authority file. Each input line has the number of requests, the number
 * in flight and the bytes of each, and is answered with the number of wrong replies.
 */
public final class ClientLoad {
    private static final ByteBuffer EXPECTED_OUTPUT =
            Tensor.createBytes("output", StubGateway.LABEL).getData();

    private ClientLoad() {}

    public static void main(String[] arguments) throws IOException {
        ModelPoolClient.Builder builder = ModelPoolClient.builder(List.of(Address.parseAddress(arguments[0])))
                .setDiscovery(false)
                .setWarmupLimit(Duration.ZERO)
                .setCallbackExecutor(Runnable::run);
        if (arguments.length > 1) {
            builder.useTls(Path.of(arguments[1]));
        }
        try (ModelPoolClient client = builder.build()) {
            for (Scanner input = new Scanner(System.in); input.hasNextInt(); ) {
                System.out.println(sendRequests(client, input.nextInt(), input.nextInt(), input.nextInt()));
            }
        }
    }

    private static int sendRequests(ModelPoolClient client, int requestCount, int inFlightCount, int elementBytes) {
        List<Tensor> inputs = List.of(Tensor.createBytes("input", new byte[elementBytes]));
        Semaphore permits = new Semaphore(inFlightCount);
        AtomicInteger wrongCount = new AtomicInteger();
        for (int index = 0; index < requestCount; index++) {
            permits.acquireUninterruptibly();
            client.inferAsync(InferenceRequest.create("label", inputs, Duration.ofSeconds(10)))
                    .whenComplete((reply, error) -> {
                        if (!(reply instanceof InferenceReply.Result result
                                && result.outputs().getFirst().getData().equals(EXPECTED_OUTPUT))) {
                            wrongCount.incrementAndGet();
                        }
                        permits.release();
                    });
        }
        permits.acquireUninterruptibly(inFlightCount);
        return wrongCount.get();
    }
}
