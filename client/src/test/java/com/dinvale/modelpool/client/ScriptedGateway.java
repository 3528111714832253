package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.gateway.backend.InferenceBackend;
import com.dinvale.modelpool.gateway.frontend.Frontend;
import com.dinvale.modelpool.gateway.frontend.KeyMode;
import com.dinvale.modelpool.testing.ResponsiveClock;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A real front end whose backend returns the inputs, fails, or never answers, and whose thread can be paused. */
final class ScriptedGateway implements InferenceBackend, AutoCloseable {
    static final String DIGEST = "sha256:" + "cd".repeat(32);
    private static final PolicySnapshot POLICY =
            new PolicySnapshot(Policy.newBuilder().setRevision(1).build());

    final NodeLoop loop = new NodeLoop("scripted-gateway");
    final IoLoops ioLoops;
    final List<Long> arrivalNanos = new CopyOnWriteArrayList<>();
    final AtomicInteger cancelCount = new AtomicInteger();
    final AtomicInteger heldCount = new AtomicInteger();
    final Frontend frontend;
    final Address address;
    volatile Failure failure;
    volatile boolean holding;
    volatile int delayMillis;
    volatile long lastTimeoutNanos;
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();
    private final ResponsiveClock clock;
    private boolean closed;

    ScriptedGateway(ResponsiveClock clock, int port, Security security) {
        this(clock, port, security, /* ioLoopCount= */ 0);
    }

    ScriptedGateway(ResponsiveClock clock, int port, Security security, int ioLoopCount) {
        ioLoops = IoLoops.startLoops(loop, 0, ioLoopCount);
        this.clock = clock;
        clock.addLoop(loop);
        frontend = Frontend.start(
                new Transport(loop, security, ioLoops),
                this,
                new Frontend.Settings(
                        new Address("127.0.0.1", 0), new Address("127.0.0.1", port), KeyMode.IGNORED, Duration.ZERO),
                new NodeEndpoints(security, () -> true, registry -> {}));
        address = new Address("127.0.0.1", frontend.getGrpcPort());
    }

    /** Blocks the event loop, as SIGSTOP does. */
    void pause() {
        clock.removeLoop(loop);
        CompletableFuture<Void> paused = new CompletableFuture<>();
        loop.execute(() -> {
            paused.complete(null);
            resumed.join();
        });
        paused.join();
    }

    void resume() {
        clock.addLoop(loop);
        resumed.complete(null);
    }

    @Override
    public CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call) {
        lastTimeoutNanos = call.getTimeoutNanos();
        Failure scripted = failure;
        boolean held = holding;
        CallHandle<ByteBuf> handle = new CallHandle<ByteBuf>() {
            @Override
            public void submitInputs(ByteBuf inputs) {
                if (held) {
                    heldCount.incrementAndGet();
                    inputs.release();
                    return;
                }
                loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> {
                    call.onResult(DIGEST, inputs, CallTrace.NONE);
                    inputs.release();
                });
            }

            @Override
            public void rejectInputs(Failure invalid) {
                call.onFailure(invalid, CallTrace.NONE);
            }

            @Override
            public void cancel() {
                cancelCount.incrementAndGet();
            }
        };
        arrivalNanos.add(System.nanoTime());
        if (scripted == null) {
            call.onAdmitted(handle);
        } else {
            call.onFailure(scripted, CallTrace.NONE);
        }
        return handle;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public PolicySnapshot getPolicy() {
        return POLICY;
    }

    @Override
    public boolean isModelReady(String modelName, String digest) {
        return true;
    }

    @Override
    public ModelSignature findSignature(String modelName, String digest) {
        return null;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            resume();
            clock.removeLoop(loop);
            frontend.close();
            loop.close();
            ioLoops.close();
        }
    }
}
