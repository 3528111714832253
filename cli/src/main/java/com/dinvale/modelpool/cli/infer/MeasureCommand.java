package com.dinvale.modelpool.cli.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorRows;
import com.dinvale.modelpool.cli.plan.ModelProfile;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Times a model through the Java client, without queueing of its own. */
@Command(
        name = "measure",
        description = "Time requests one after another, report the peak memory, and advise on batching and threads.")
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
            description =
                    "Without files, the model's inputs are random: the size of a BYTES element. Default: ${DEFAULT-VALUE}.")
    String inputSize = "2KiB";

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "Least measured time, after a warm-up of the same length. Default: 3s.")
    Duration duration = Duration.ofSeconds(3);

    @Option(
            names = "--try-threads",
            split = ",",
            paramLabel = "N",
            description = "Also time the first request with these numbers of threads, each on a temporary copy of the"
                    + " model. Needs the admin API, and a client key for every model.")
    List<Integer> threadCounts = new ArrayList<>();

    @Option(names = "--json", description = "Print JSON, which 'plan --profile' reads.")
    boolean json;

    private final Histogram latencyNanos = new Histogram(3);
    private final Histogram serviceNanos = new Histogram(3);
    private final Map<Reason, Integer> failureCounts = new TreeMap<>();

    @Override
    public Integer call() throws InterruptedException {
        List<Supplier<InferenceRequest>> inputs = listInputs();
        if (!threadCounts.isEmpty() && !gateways.cluster.hasControllers()) {
            throw new InvalidInputException(
                    "--try-threads needs the admin API; give --dir, or the controllers and a token");
        }
        try (AdminClient admin = gateways.cluster.hasControllers() ? gateways.cluster.createAdminClient() : null;
                ModelPoolClient client =
                        gateways.createClientBuilder().setRetryOverloads(false).build()) {
            sendRequests(client, inputs, 1);
            latencyNanos.reset();
            serviceNanos.reset();
            failureCounts.clear();
            sendRequests(client, inputs, inputs.size());
            // Before the batches, which a model without batching never runs.
            long peakMemoryBytes = queryAdmin(admin, "/v1/models/")
                    .findPath(ModelProfile.MEMORY_KEY)
                    .asLong(0);
            JsonNode entry = queryAdmin(admin, "/v1/pool/models/");
            Advice advice = latencyNanos.getTotalCount() == 0
                    ? null
                    : createAdvice(RequestTimer.create(client), admin, entry, inputs);
            if (json) {
                ObjectNode report = createReport(peakMemoryBytes)
                        .put(
                                ModelProfile.THREADS_KEY,
                                entry.isMissingNode()
                                        ? null
                                        : (Integer) entry.path("threads").asInt(1));
                System.out.println((advice == null ? report : advice.addTo(report)).toPrettyString());
            } else {
                System.out.println(formatText(peakMemoryBytes) + (advice == null ? "" : advice.formatText()));
            }
            return advice == null ? 1 : 0;
        }
    }

    private Advice createAdvice(
            RequestTimer timer, @Nullable AdminClient admin, JsonNode entry, List<Supplier<InferenceRequest>> inputs)
            throws InterruptedException {
        InferenceRequest first = inputs.getFirst().get();
        BatchMeasurement batches = new BatchMeasurement(timer, first);
        inputs.forEach(input -> batches.addInputs(input.get().inputs()));
        // A request may wait for one batch and run in the next, and the queue needs time too.
        double maxBatchMillis =
                (double) Durations.parseDuration(entry.path("deadline").asString("1s"))
                                .toNanos()
                        / 1e6
                        / 4;
        return new Advice(
                batches.runMeasurement(duration, maxBatchMillis),
                TensorRows.countRows(first.inputs()),
                admin == null || entry.isMissingNode() || threadCounts.isEmpty()
                        ? ThreadMeasurement.estimateThreads(serviceNanos.getMean() / 1e6)
                        : ThreadMeasurement.measureThreads(admin, timer, entry, first, threadCounts, duration));
    }

    private record Advice(BatchMeasurement.Result batches, long rowsPerRequest, ThreadMeasurement threads) {
        String formatText() {
            Boolean independent = batches.independent();
            return String.format(
                    "%nrows  %s%nbatching  %s: %s%nthreads  %s: %s",
                    independent == null
                            ? "not checked"
                            : independent ? "independent in these requests" : "cannot be joined",
                    batches.maxBatchSize() == 1 ? "off" : "{max_batch_size: " + batches.maxBatchSize() + "}",
                    batches.explanation(),
                    threads.threadCount() == 0 ? "not measured" : Integer.toString(threads.threadCount()),
                    threads.explanation());
        }

        ObjectNode addTo(ObjectNode report) {
            report.putObject("batching_advice")
                    .put("independent_rows", batches.independent())
                    .put("max_batch_size", batches.maxBatchSize())
                    .put("explanation", batches.explanation())
                    .put(ModelProfile.ROWS_KEY, rowsPerRequest)
                    .putPOJO(ModelProfile.BATCH_TIMES_KEY, batches.millisByRequestCount());
            report.putObject("threads_advice")
                    .put("thread_count", threads.threadCount() == 0 ? null : (Integer) threads.threadCount())
                    .put("explanation", threads.explanation())
                    .putPOJO("service_ms_by_thread_count", threads.millisByThreadCount());
            return report;
        }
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
            List<Tensor> tensors;
            try (ModelPoolClient client = gateways.createClientBuilder().build()) {
                tensors = RandomInputs.createTensors(
                        client.fetchMetadata(model, TIMEOUT)
                                .map(ModelMetadataResponse::getInputsList)
                                .orElse(List.of()),
                        inputName,
                        (int) inputBytes);
            }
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

    /** Returns a missing node without access to the admin API. The model's name follows {@code pathPrefix}. */
    private JsonNode queryAdmin(@Nullable AdminClient admin, String pathPrefix) {
        AdminReply reply =
                admin == null ? null : admin.sendRequest("GET", pathPrefix + URLEncoder.encode(model, UTF_8), null);
        // A controller of 0.4.0 does not serve single entries.
        return reply == null || reply.status() == 404 ? MissingNode.getInstance() : reply.requireSuccess();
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

    private ObjectNode createReport(long peakMemoryBytes) {
        ObjectNode report = JsonMapper.shared().createObjectNode().put("result_count", latencyNanos.getTotalCount());
        report.putPOJO("failure_counts", failureCounts);
        putPercentiles(report.putObject("latency_ms"), latencyNanos);
        putPercentiles(report.putObject("service_ms"), serviceNanos);
        report.put(ModelProfile.MEMORY_KEY, peakMemoryBytes == 0 ? null : (Long) peakMemoryBytes);
        ArrayNode samples = report.putArray(ModelProfile.SAMPLES_KEY);
        for (int index = 0; index < QUANTILE_COUNT && serviceNanos.getTotalCount() > 0; index++) {
            samples.add(serviceNanos.getValueAtPercentile(100 * (index + 0.5) / QUANTILE_COUNT) / 1e6);
        }
        return report;
    }

    private static void putPercentiles(ObjectNode target, Histogram nanos) {
        for (int percent : List.of(50, 90, 99)) {
            target.put("p" + percent, nanos.getValueAtPercentile(percent) / 1e6);
        }
        target.put("max", nanos.getMaxValue() / 1e6);
    }
}
