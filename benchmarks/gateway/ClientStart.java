import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Times the first second of a new Java client. Arguments: gRPC address, model, and optionally an authority file. */
public final class ClientStart {
    private static final int REQUEST_COUNT = 3000;
    private static final Duration TIMEOUT = Duration.ofMillis(180);

    private ClientStart() {}

    public static void main(String[] arguments) {
        long buildStartNanos = System.nanoTime();
        ModelPoolClient.Builder builder = ModelPoolClient.builder(List.of(Address.parseAddress(arguments[0])));
        try (ModelPoolClient client = (arguments.length > 2 ? builder.useTls(Path.of(arguments[2])) : builder).build()) {
            long startNanos = System.nanoTime();
            long[] latencyNanos = new long[REQUEST_COUNT];
            CompletableFuture<?>[] replies = new CompletableFuture<?>[REQUEST_COUNT];
            for (int index = 0; index < REQUEST_COUNT; index++) {
                int requestIndex = index;
                long dueNanos = startNanos + index * 1_000_000_000L / REQUEST_COUNT;
                while (System.nanoTime() - dueNanos < 0) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
                List<Tensor> inputs = List.of(Tensor.createBytes("input", new byte[2048]));
                replies[index] = client.inferAsync(InferenceRequest.create(arguments[1], inputs, TIMEOUT))
                        .thenApply(reply -> {
                            latencyNanos[requestIndex] = System.nanoTime() - dueNanos;
                            return reply;
                        });
            }
            long missCount = Arrays.stream(replies)
                    .filter(reply -> !(reply.join() instanceof InferenceReply.Result))
                    .count();
            Arrays.sort(latencyNanos);
            System.out.printf(
                    "build %4d ms  without result %4d  p50 %6.1f ms  p99 %6.1f ms  maximum %6.1f ms%n",
                    (startNanos - buildStartNanos) / 1_000_000,
                    missCount,
                    latencyNanos[REQUEST_COUNT / 2] / 1e6,
                    latencyNanos[REQUEST_COUNT * 99 / 100] / 1e6,
                    latencyNanos[REQUEST_COUNT - 1] / 1e6);
        }
    }
}
