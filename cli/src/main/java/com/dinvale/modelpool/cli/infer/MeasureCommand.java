package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times a model through the Java client, without queueing of its own. */
@Command(name = "measure", description = "Send requests one after another, and print their latency.")
public final class MeasureCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Mixin
    GatewayOptions gateways = new GatewayOptions();

    @Parameters(paramLabel = "MODEL", description = "Name of a model whose input is the BYTES tensor 'input'.")
    String model = "";

    @Option(
            names = "--input-size",
            paramLabel = "SIZE",
            description = "Size of the random input. Default: ${DEFAULT-VALUE}.")
    String inputSize = "2KiB";

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "Measured time, after a warm-up of the same length. Default: 3s.")
    Duration duration = Duration.ofSeconds(3);

    @Override
    public Integer call() throws InterruptedException {
        long inputBytes = ByteSizes.parseSize(inputSize);
        if (inputBytes > 64 << 20) {
            throw new InvalidInputException("--input-size " + inputSize + " exceeds the limit of 64MiB");
        }
        byte[] element = new byte[(int) inputBytes];
        new Random().nextBytes(element);
        InferenceRequest request =
                InferenceRequest.create(model, List.of(Tensor.createBytes("input", element)), TIMEOUT);
        Histogram latencyNanos = new Histogram(3);
        Map<Reason, Integer> failureCounts = new TreeMap<>();
        try (ModelPoolClient client =
                gateways.createClientBuilder().setRetryOverloads(false).build()) {
            sendRequests(client, request, new Histogram(3), new TreeMap<>());
            sendRequests(client, request, latencyNanos, failureCounts);
        }
        System.out.printf(
                Locale.ROOT,
                "%d results  p50 %.2f ms  p99 %.2f ms  max %.2f ms  failures %s%n",
                latencyNanos.getTotalCount(),
                latencyNanos.getValueAtPercentile(50) / 1e6,
                latencyNanos.getValueAtPercentile(99) / 1e6,
                latencyNanos.getMaxValue() / 1e6,
                failureCounts);
        return latencyNanos.getTotalCount() > 0 ? 0 : 1;
    }

    private void sendRequests(
            ModelPoolClient client,
            InferenceRequest request,
            Histogram latencyNanos,
            Map<Reason, Integer> failureCounts)
            throws InterruptedException {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < duration.toNanos(); ) {
            long sendNanos = System.nanoTime();
            switch (client.infer(request)) {
                case InferenceReply.Result result -> latencyNanos.recordValue(System.nanoTime() - sendNanos);
                case InferenceReply.Fallback fallback ->
                    failureCounts.merge(fallback.failure().reason(), 1, Integer::sum);
                case InferenceReply.Overload overload -> {
                    failureCounts.merge(overload.failure().reason(), 1, Integer::sum);
                    Thread.sleep(Math.min(overload.failure().retryAfterMillis(), duration.toMillis()));
                }
            }
        }
    }
}
