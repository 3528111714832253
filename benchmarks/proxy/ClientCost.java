import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Times the Java client or grpc-java against one gateway with TLS, both with a deadline and callbacks on the I/O thread.
 * Arguments: modelpool or grpc-java, the gRPC address, the authority file, and the model.
 */
public final class ClientCost {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int SECONDS = 2;
    private static final int WARM_UP_ROUNDS = 3;

    private record Load(int elementBytes, int rate) {}

    private static final List<Load> LOADS = List.of(new Load(2048, 10_000), new Load(2048, 3000), new Load(100_000, 750));

    private ClientCost() {}

    public static void main(String[] arguments) throws IOException {
        Address address = Address.parseAddress(arguments[1]);
        Function<Tensor, CompletableFuture<Boolean>> sender = arguments[0].equals("modelpool")
                ? createClient(address, Path.of(arguments[2]), arguments[3])
                : createGrpcJavaClient(address, Path.of(arguments[2]), arguments[3]);
        for (int round = 0; round < WARM_UP_ROUNDS; round++) {
            runLoad(sender, LOADS.get(round % 2 == 0 ? 0 : 2));
        }
        System.out.println(arguments[0] + LOADS.stream().map(load -> runLoad(sender, load)).toList());
    }

    private static Function<Tensor, CompletableFuture<Boolean>> createClient(
            Address address, Path authorityFile, String model) {
        ModelPoolClient client = ModelPoolClient.builder(List.of(address))
                .useTls(authorityFile)
                .setDiscovery(false)
                .setCallbackExecutor(Runnable::run)
                .build();
        return input -> client.inferAsync(InferenceRequest.create(model, List.of(input), TIMEOUT))
                .thenApply(InferenceReply.Result.class::isInstance);
    }

    private static Function<Tensor, CompletableFuture<Boolean>> createGrpcJavaClient(
            Address address, Path authorityFile, String model) throws IOException {
        ManagedChannel channel = NettyChannelBuilder.forAddress(address.host(), address.port())
                .sslContext(GrpcSslContexts.forClient().trustManager(authorityFile.toFile()).build())
                .directExecutor()
                .disableRetry()
                .build();
        var method = MethodDescriptor.newBuilder(
                        ProtoLiteUtils.marshaller(ModelInferRequest.getDefaultInstance()),
                        ProtoLiteUtils.marshaller(ModelInferResponse.getDefaultInstance()))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("inference.GRPCInferenceService/ModelInfer")
                .build();
        return input -> {
            ModelInferRequest request = ModelInferRequest.newBuilder()
                    .setModelName(model)
                    .addInputs(ModelInferRequest.InferInputTensor.newBuilder()
                            .setName(input.getName())
                            .setDatatype("BYTES")
                            .addShape(1))
                    .addRawInputContents(UnsafeByteOperations.unsafeWrap(input.getData()))
                    .build();
            CompletableFuture<Boolean> succeeded = new CompletableFuture<>();
            var call = channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT));
            ClientCalls.asyncUnaryCall(call, request, new StreamObserver<>() {
                @Override
                public void onNext(ModelInferResponse response) {}

                @Override
                public void onError(Throwable error) {
                    succeeded.complete(false);
                }

                @Override
                public void onCompleted() {
                    succeeded.complete(true);
                }
            });
            return succeeded;
        };
    }

    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Returns the process's CPU time per request, and the p99 from the scheduled send time. */
    private static String runLoad(Function<Tensor, CompletableFuture<Boolean>> sender, Load load) {
        Tensor input = Tensor.createBytes("input", new byte[load.elementBytes()]);
        long[] latencyNanos = new long[SECONDS * load.rate()];
        CompletableFuture<?>[] replies = new CompletableFuture<?>[latencyNanos.length];
        long startCpuNanos = readCpuNanos();
        long startNanos = System.nanoTime();
        for (int index = 0; index < replies.length; index++) {
            int requestIndex = index;
            long dueNanos = startNanos + index * 1_000_000_000L / load.rate();
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            replies[index] = sender.apply(input)
                    .thenAccept(ok -> latencyNanos[requestIndex] = ok ? System.nanoTime() - dueNanos : TIMEOUT.toNanos());
        }
        CompletableFuture.allOf(replies).join();
        Arrays.sort(latencyNanos);
        return "%d B %d/s: %.0f us CPU p99 %.1f ms"
                .formatted(
                        load.elementBytes(),
                        load.rate(),
                        (readCpuNanos() - startCpuNanos) / 1e3 / replies.length,
                        latencyNanos[replies.length * 99 / 100] / 1e6);
    }
}
