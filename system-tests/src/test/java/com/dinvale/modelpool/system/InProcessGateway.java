package com.dinvale.modelpool.system;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.tensor.DataType;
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
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A gateway's front end before a scripted backend. Model "hold" never answers, "large" returns 16 MiB, and any other echoes. */
final class InProcessGateway implements InferenceBackend, AutoCloseable {
    static final int LARGE_BYTES = 16 << 20;

    final AtomicInteger heldCount = new AtomicInteger();
    final Frontend frontend;
    private final NodeLoop loop = new NodeLoop("in-process-gateway");
    private final PolicySnapshot policy;

    InProcessGateway(Security security) {
        Policy.Builder builder = Policy.newBuilder().setRevision(1);
        for (String name : List.of("echo", "hold", "large")) {
            builder.addModelsBuilder()
                    .setName(name)
                    .setFallback("manual-review")
                    .setDeadlineNanos(TimeUnit.MINUTES.toNanos(10));
        }
        policy = new PolicySnapshot(builder.build());
        Address anyPort = new Address("127.0.0.1", 0);
        frontend = Frontend.start(
                new Transport(loop, security),
                this,
                new Frontend.Settings(anyPort, anyPort, KeyMode.OPTIONAL, Duration.ZERO),
                new NodeEndpoints(security, () -> true, _ -> {}));
    }

    @Override
    public CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call) {
        CallHandle<ByteBuf> handle = new CallHandle<>() {
            @Override
            public void submitInputs(ByteBuf inputs) {
                loop.execute(() -> answerCall(inputs));
            }

            private void answerCall(ByteBuf inputs) {
                if (call.getModelName().equals("hold")) {
                    heldCount.incrementAndGet();
                } else {
                    call.onResult(
                            "digest",
                            call.getModelName().equals("large") ? createLargeOutputs() : inputs,
                            CallTrace.NONE);
                }
                inputs.release();
            }

            @Override
            public void rejectInputs(Failure failure) {
                call.onFailure(failure, CallTrace.NONE);
            }

            @Override
            public void cancel() {
                heldCount.decrementAndGet();
            }
        };
        call.onAdmitted(handle);
        return handle;
    }

    private static ByteBuf createLargeOutputs() {
        List<Tensor> outputs = List.of(
                new Tensor("output", DataType.UINT8, new long[] {LARGE_BYTES}, ByteBuffer.allocate(LARGE_BYTES)));
        ByteBuffer encoded = ByteBuffer.allocate(TensorBatch.getEncodedSize(outputs));
        TensorBatch.encodeTensors(outputs, encoded);
        return Unpooled.wrappedBuffer(encoded.array());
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

    @Override
    public void close() {
        frontend.close();
        loop.close();
    }
}
