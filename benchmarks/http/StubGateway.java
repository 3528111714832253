import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.gateway.backend.InferenceBackend;
import com.dinvale.modelpool.gateway.frontend.Frontend;
import com.dinvale.modelpool.gateway.frontend.KeyMode;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A gateway's front end on one thread, without router or workers. The critical model "echo" returns its inputs, and
 * "label" a constant of 64 bytes.
 *
 * <p>Arguments: the HTTP port, the gRPC port, and optionally a TLS directory.
 */
public final class StubGateway implements InferenceBackend {
    static final byte[] LABEL = "0f".repeat(32).getBytes(StandardCharsets.US_ASCII);

    private static final String DIGEST = "sha256:" + "ab".repeat(32);

    private final ByteBuf labelBatch;
    private final PolicySnapshot policy;

    private StubGateway() {
        List<Tensor> outputs = List.of(Tensor.createBytes("output", LABEL));
        int batchBytes = TensorBatch.getEncodedSize(outputs);
        labelBatch = ByteBufAllocator.DEFAULT.directBuffer(batchBytes).writerIndex(batchBytes);
        TensorBatch.encodeTensors(outputs, labelBatch.nioBuffer());
        Policy.Builder builder = Policy.newBuilder().setRevision(1);
        for (String name : List.of("label", "echo")) {
            builder.addModelsBuilder()
                    .setName(name)
                    .setPriority(Priority.CRITICAL)
                    .setDeadlineNanos(Duration.ofSeconds(10).toNanos());
        }
        policy = new PolicySnapshot(builder.build());
    }

    public static void main(String[] arguments) throws InterruptedException {
        Security security = new Security(arguments.length > 2 ? Path.of(arguments[2]) : null, false);
        Frontend.start(
                new Transport(new NodeLoop("frontend"), security),
                new StubGateway(),
                new Frontend.Settings(
                        new Address("127.0.0.1", Integer.parseInt(arguments[0])),
                        new Address("127.0.0.1", Integer.parseInt(arguments[1])),
                        KeyMode.IGNORED,
                        Duration.ZERO),
                new NodeEndpoints(security, () -> true, registry -> {}));
        Thread.currentThread().join();
    }

    @Override
    public CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call) {
        CallHandle<ByteBuf> handle = new CallHandle<>() {
            @Override
            public void submitInputs(ByteBuf inputs) {
                call.onResult(DIGEST, call.getModelName().equals("echo") ? inputs : labelBatch, CallTrace.NONE);
                inputs.release();
            }

            @Override
            public void rejectInputs(Failure failure) {
                call.onFailure(failure, CallTrace.NONE);
            }

            @Override
            public void cancel() {}
        };
        call.onAdmitted(handle);
        return handle;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public PolicySnapshot getPolicy() {
        return policy;
    }

    @Override
    public boolean isModelReady(String modelName, String digest) {
        return true;
    }

    @Override
    public ModelSignature findSignature(String modelName, String digest) {
        return ModelSignature.getDefaultInstance();
    }
}
