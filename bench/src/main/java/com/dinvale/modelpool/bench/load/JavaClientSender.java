package com.dinvale.modelpool.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends through the project's Java client, which chooses gateways, fails over and keeps its own deadline timer. */
final class JavaClientSender implements Sender {
    private final ModelPoolClient client;
    private final EventLoop loop;

    JavaClientSender(Gateways gateways, String zone, @Nullable String clientKey, EventLoop loop) {
        this.loop = loop;
        ModelPoolClient.Builder builder = ModelPoolClient.builder(gateways.getEndpoints().stream()
                        .map(Gateways.Endpoint::grpc)
                        .toList())
                .setCallbackExecutor(Runnable::run)
                .setZone(zone)
                .setRetryOverloads(false);
        if (clientKey != null) {
            builder.setClientKey(clientKey);
        }
        Path authorityFile = gateways.findAuthorityFile();
        client = (authorityFile == null ? builder : builder.useTls(authorityFile)).build();
    }

    @Override
    public void sendCall(Call call) {
        long timeoutMicros = call.service.getClientTimeoutMicros() > 0
                ? call.service.getClientTimeoutMicros()
                : call.service.getDeadlineMicros();
        InferenceRequest request = InferenceRequest.create(
                        call.modelName,
                        List.of(Tensor.createBytes("input", ByteBufUtil.getBytes(call.service.createPayload(call)))),
                        Duration.ofNanos(1000 * timeoutMicros))
                .withId(call.requestId)
                .withTenant(call.tenant > 0 ? call.formatTenant() : "");
        client.inferAsync(request).whenCompleteAsync((reply, failure) -> completeCall(call, reply), loop);
    }

    private static String readElement(Tensor tensor) {
        ByteBuffer data = tensor.getData();
        return UTF_8.decode(data.position(Math.min(data.limit(), data.position() + Integer.BYTES)))
                .toString();
    }

    private static void completeCall(Call call, @Nullable InferenceReply reply) {
        switch (reply) {
            case null -> call.complete(ReplyCode.INVALID);
            case InferenceReply.Overload overload ->
                call.complete(ReplyCode.getByReason(overload.failure().reason()));
            case InferenceReply.Fallback fallback ->
                call.complete(ReplyCode.getByReason(fallback.failure().reason()));
            case InferenceReply.Result result -> {
                RequestTrace trace = result.getTrace();
                call.gatewayMicros = trace.gatewayMicros();
                call.queueMicros = trace.queueMicros();
                call.modelMicros = trace.modelMicros();
                call.service.completeWithAnswer(
                        call,
                        result.digest(),
                        result.outputs().size() == 1
                                ? readElement(result.outputs().getFirst())
                                : "");
            }
        }
    }

    @Override
    public CompletableFuture<Void> getConnected() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean selectsGateways() {
        return true;
    }

    @Override
    public void close() {
        client.close();
    }
}
