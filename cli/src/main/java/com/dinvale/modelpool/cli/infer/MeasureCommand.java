package com.dinvale.modelpool.cli.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.cli.plan.ModelProfile;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Times a model through the Java client, without queueing of its own. */
@Command(
        name = "measure",
        description = "Send requests one after another, and print their latency, service time and peak memory.")
public final class MeasureCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int QUANTILE_COUNT = 200;

    @Mixin
    GatewayOptions gateways = new GatewayOptions();

    @Parameters(paramLabel = "MODEL", description = "Name of the model.")
    String model = "";

    @Option(
            names = {"-f", "--request-file"},
            arity = "1..*",
            paramLabel = "FILE",
            description = "Requests in the JSON format of the REST API.")
    List<Path> requestFiles = new ArrayList<>();

    @Option(
            names = "--data-file",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Files to send, each as the only element of a BYTES tensor.")
    List<Path> dataFiles = new ArrayList<>();

    @Option(
            names = "--input-name",
            paramLabel = "NAME",
            description = "Name of that tensor. Default: ${DEFAULT-VALUE}.")
    String inputName = "input";

    @Option(
            names = "--input-size",
            paramLabel = "SIZE",
            description = "Without files: size of a random input. Default: ${DEFAULT-VALUE}.")
    String inputSize = "2KiB";

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "Least measured time, after a warm-up of the same length. Default: 3s.")
    Duration duration = Duration.ofSeconds(3);

    @Option(names = "--json", description = "Print JSON, which 'plan --profile' reads.")
    boolean json;

    private final Histogram latencyNanos = new Histogram(3);
    private final Histogram serviceNanos = new Histogram(3);
    private final Map<Reason, Integer> failureCounts = new TreeMap<>();

    @Override
    public Integer call() throws InterruptedException {
        List<Supplier<InferenceRequest>> inputs = listInputs();
        try (ModelPoolClient client =
                gateways.createClientBuilder().setRetryOverloads(false).build()) {
            sendRequests(client, inputs, 1);
            latencyNanos.reset();
            serviceNanos.reset();
            failureCounts.clear();
            sendRequests(client, inputs, inputs.size());
        }
        long peakMemoryBytes = readPeakMemory();
        System.out.println(json ? formatJson(peakMemoryBytes) : formatText(peakMemoryBytes));
        return latencyNanos.getTotalCount() > 0 ? 0 : 1;
    }

    /** Files are read for each request, so that any number of them fits in memory. */
    private List<Supplier<InferenceRequest>> listInputs() {
        List<Supplier<InferenceRequest>> inputs = new ArrayList<>();
        requestFiles.forEach(file -> inputs.add(
                () -> InputFiles.readRequest(file, new JsonCodec(model, "", JsonCodec.WHOLE_BODY), TIMEOUT)));
        dataFiles.forEach(file ->
                inputs.add(() -> InferenceRequest.create(model, InputFiles.readData(file, inputName), TIMEOUT)));
        if (inputs.isEmpty()) {
            long inputBytes = ByteSizes.parseSize(inputSize);
            if (inputBytes > ModelSchema.MAX_REQUEST_BYTES) {
                throw new InvalidInputException("--input-size " + inputSize + " exceeds the limit of "
                        + ByteSizes.formatSize(ModelSchema.MAX_REQUEST_BYTES));
            }
            byte[] element = new byte[(int) inputBytes];
            new Random().nextBytes(element);
            List<Tensor> tensors = List.of(Tensor.createBytes(inputName, element));
            inputs.add(() -> InferenceRequest.create(model, tensors, TIMEOUT));
        }
        return inputs;
    }

    /** Sends {@code inputs} in turn until the duration has passed and the request count is a multiple of {@code step}. */
    private void sendRequests(ModelPoolClient client, List<Supplier<InferenceRequest>> inputs, int step)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        for (int index = 0; index % step != 0 || System.nanoTime() - startNanos < duration.toNanos(); index++) {
            InferenceRequest request = inputs.get(index % inputs.size()).get();
            long sendNanos = System.nanoTime();
            switch (client.infer(request)) {
                case InferenceReply.Result result -> {
                    latencyNanos.recordValue(System.nanoTime() - sendNanos);
                    serviceNanos.recordValue(1000 * result.getTrace().modelMicros());
                }
                case InferenceReply.Fallback fallback -> {
                    failureCounts.merge(fallback.failure().reason(), 1, Integer::sum);
                    if (fallback.failure().reason() == Reason.DEADLINE) {
                        // Leaving the slowest inputs out would make the model look faster than it is.
                        serviceNanos.recordValue(System.nanoTime() - sendNanos);
                    }
                }
                case InferenceReply.Overload overload -> {
                    failureCounts.merge(overload.failure().reason(), 1, Integer::sum);
                    Thread.sleep(Math.min(overload.failure().retryAfterMillis(), duration.toMillis()));
                }
            }
        }
    }

    /** Returns 0 without access to the admin API. */
    private long readPeakMemory() {
        if (!gateways.cluster.hasControllers()) {
            return 0;
        }
        try (AdminClient client = gateways.cluster.createAdminClient()) {
            return client.getJson("/v1/models/" + URLEncoder.encode(model, UTF_8))
                    .findPath(ModelProfile.MEMORY_KEY)
                    .asLong(0);
        }
    }

    private String formatText(long peakMemoryBytes) {
        return String.format(
                Locale.ROOT,
                "%d results  %s  failures %s%nservice time  %s  mean %.2f ms%npeak memory  %s",
                latencyNanos.getTotalCount(),
                formatPercentiles(latencyNanos),
                failureCounts,
                formatPercentiles(serviceNanos),
                serviceNanos.getMean() / 1e6,
                peakMemoryBytes == 0 ? "unknown" : Math.ceilDiv(peakMemoryBytes, 1 << 20) + " MiB");
    }

    private static String formatPercentiles(Histogram nanos) {
        return String.format(
                Locale.ROOT,
                "p50 %.2f ms  p99 %.2f ms  max %.2f ms",
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6,
                nanos.getMaxValue() / 1e6);
    }

    private String formatJson(long peakMemoryBytes) {
        ObjectNode report = JsonMapper.shared().createObjectNode().put("result_count", latencyNanos.getTotalCount());
        report.putPOJO("failure_counts", failureCounts);
        putPercentiles(report.putObject("latency_ms"), latencyNanos);
        putPercentiles(report.putObject("service_ms"), serviceNanos);
        report.put(ModelProfile.MEMORY_KEY, peakMemoryBytes == 0 ? null : (Long) peakMemoryBytes);
        ArrayNode samples = report.putArray(ModelProfile.SAMPLES_KEY);
        for (int index = 0; index < QUANTILE_COUNT && serviceNanos.getTotalCount() > 0; index++) {
            samples.add(serviceNanos.getValueAtPercentile(100 * (index + 0.5) / QUANTILE_COUNT) / 1e6);
        }
        return report.toPrettyString();
    }

    private static void putPercentiles(ObjectNode target, Histogram nanos) {
        for (int percent : List.of(50, 90, 99)) {
            target.put("p" + percent, nanos.getValueAtPercentile(percent) / 1e6);
        }
        target.put("max", nanos.getMaxValue() / 1e6);
    }
}
