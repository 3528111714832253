import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.gateway.backend.InferenceBackend;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.gateway.frontend.Frontend;
import com.dinvale.modelpool.gateway.frontend.KeyMode;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import io.grpc.ServerCall;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.LogManager;

/**
 * A front end without router or workers: it refuses the model "refused", and answers any other with 64 bytes.
 *
 * <p>Arguments: {@code netty} (the gateway's own front end) or {@code grpc-java}, the HTTP port and the gRPC port.
 */
public final class StandaloneFrontend implements InferenceBackend {
    private static final String DIGEST = "sha256:" + "ab".repeat(32);
    private static final String REFUSAL = "QUOTA_EXCEEDED: model 'refused' is over its quota of 1 requests/s";
    private static final ByteBuf OUTPUTS = encodeBatch(List.of(Tensor.createBytes("output", "0f".repeat(32).getBytes())));

    public static void main(String[] arguments) throws Exception {
        NodeLoop loop = new NodeLoop("frontend");
        Address http = new Address("127.0.0.1", Integer.parseInt(arguments[1]));
        Address grpc = new Address("127.0.0.1", Integer.parseInt(arguments[2]));
        if (arguments[0].equals("grpc-java")) {
            startGrpcJava(loop, grpc);
        } else {
            Frontend.start(
                    new Transport(loop, Security.LOOPBACK),
                    new StandaloneFrontend(),
                    new Frontend.Settings(http, grpc, KeyMode.IGNORED, Duration.ZERO),
                    new NodeEndpoints(Security.LOOPBACK, () -> true, registry -> {}));
        }
        Thread.currentThread().join();
    }

    private static ByteBuf encodeBatch(List<Tensor> tensors) {
        int byteCount = TensorBatch.getEncodedSize(tensors);
        ByteBuf batch = ByteBufAllocator.DEFAULT.directBuffer(byteCount).writerIndex(byteCount);
        TensorBatch.encodeTensors(tensors, batch.nioBuffer());
        return batch;
    }

    private static Failure createRefusal() {
        return new Failure(Reason.QUOTA_EXCEEDED, REFUSAL, "manual-review", ThreadLocalRandom.current().nextInt(50, 150));
    }

    /** The fastest form of grpc-java: one epoll loop, the direct executor, and no stub layer. */
    private static void startGrpcJava(NodeLoop loop, Address address) throws Exception {
        // h2load disconnects with calls in flight, and each would be logged.
        LogManager.getLogManager().reset();
        var method = MethodDescriptor.newBuilder(
                        ProtoLiteUtils.marshaller(ModelInferRequest.getDefaultInstance()),
                        ProtoLiteUtils.marshaller(ModelInferResponse.getDefaultInstance()))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("inference.GRPCInferenceService/ModelInfer")
                .build();
        NettyServerBuilder.forAddress(new InetSocketAddress(address.host(), address.port()))
                .channelType(EpollServerSocketChannel.class)
                .bossEventLoopGroup(loop.getEventLoop())
                .workerEventLoopGroup(loop.getEventLoop())
                .directExecutor()
                .addService(ServerServiceDefinition.builder("inference.GRPCInferenceService")
                        .addMethod(method, (call, headers) -> {
                            call.request(1);
                            return new ServerCall.Listener<>() {
                                @Override
                                public void onMessage(ModelInferRequest request) {
                                    answerWithGrpcJava(request, call);
                                }
                            };
                        })
                        .build())
                .build()
                .start();
    }

    private static final List<Metadata.Key<String>> TRAILER_KEYS = List.of(
                    Outcome.OUTCOME_HEADER, Outcome.REASON_HEADER, Outcome.FALLBACK_HEADER, "grpc-retry-pushback-ms")
            .stream()
            .map(name -> Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER))
            .toList();

    private static void answerWithGrpcJava(ModelInferRequest request, ServerCall<ModelInferRequest, ModelInferResponse> call) {
        Metadata trailers = new Metadata();
        if (request.getModelName().equals("refused")) {
            Failure failure = createRefusal();
            trailers.put(TRAILER_KEYS.get(0), failure.reason().getOutcome().getHeaderValue());
            trailers.put(TRAILER_KEYS.get(1), failure.reason().name());
            trailers.put(TRAILER_KEYS.get(2), failure.fallback());
            trailers.put(TRAILER_KEYS.get(3), Integer.toString(failure.retryAfterMillis()));
            call.close(Status.RESOURCE_EXHAUSTED.withDescription(failure.message()), trailers);
            return;
        }
        var input = request.getInputs(0);
        ByteBuffer contents = request.getRawInputContents(0).asReadOnlyByteBuffer();
        long[] shape = {input.getShape(0)};
        encodeBatch(List.of(new Tensor(input.getName(), DataType.parseName(input.getDatatype()), shape, contents))).release();
        Tensor output = TensorBatch.decodeTensors(OUTPUTS.nioBuffer()).getFirst();
        call.sendHeaders(new Metadata());
        call.sendMessage(ModelInferResponse.newBuilder()
                .setModelName(request.getModelName())
                .setModelVersion(DIGEST)
                .putParameters("digest", InferParameter.newBuilder().setStringParam(DIGEST).build())
                .addOutputs(ModelInferResponse.InferOutputTensor.newBuilder()
                        .setName(output.getName())
                        .setDatatype(output.getDataType().name())
                        .addShape(output.getShape()[0]))
                .addRawOutputContents(ByteString.copyFrom(output.getData()))
                .build());
        call.close(Status.OK, trailers);
    }

    @Override
    public CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call) {
        CallHandle<ByteBuf> handle = new CallHandle<ByteBuf>() {
            @Override
            public void submitInputs(ByteBuf inputs) {
                inputs.release();
                call.onResult(DIGEST, OUTPUTS, CallTrace.NONE);
            }

            @Override
            public void rejectInputs(Failure failure) {
                call.onFailure(failure, CallTrace.NONE);
            }

            @Override
            public void cancel() {}
        };
        if (call.getModelName().equals("refused")) {
            call.onFailure(createRefusal(), CallTrace.NONE);
        } else {
            call.onAdmitted(handle);
        }
        return handle;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public PolicySnapshot getPolicy() {
        return PolicySnapshot.NONE;
    }

    @Override
    public boolean isModelReady(String modelName, String digest) {
        return true;
    }

    @Override
    public ModelSignature findSignature(String modelName, String digest) {
        return null;
    }
}
