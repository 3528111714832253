import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtSession;
import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The client of cost.py. Each line of standard input is a JSON object that describes a run, and is answered by a line with
 * its counts and latencies. The process stays alive, so that its own code is compiled only once.
 */
public final class LoadGenerator {
    enum Outcome {
        CORRECT,
        WRONG,
        REFUSED
    }

    /** One way to reach a model. A caller has one request at a time. */
    interface Sender extends AutoCloseable {
        void sendRequest(int callerIndex, int sampleIndex, Consumer<Outcome> onReply);
    }

    private final Sender sender;
    private final int sampleCount;
    private final long endNanos;
    private final CountDownLatch activeCallers;
    private final Histogram latencyMicros = new ConcurrentHistogram(60_000_000, 3);
    private final AtomicInteger sentCount = new AtomicInteger();
    private final AtomicInteger wrongCount = new AtomicInteger();
    private final AtomicInteger refusedCount = new AtomicInteger();

    private LoadGenerator(Sender sender, int sampleCount, int callerCount, double seconds) {
        this.sender = sender;
        this.sampleCount = sampleCount;
        endNanos = System.nanoTime() + (long) (seconds * 1e9);
        activeCallers = new CountDownLatch(callerCount);
    }

    public static void main(String[] arguments) throws Exception {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        JsonNode target = null;
        List<Sample> samples = List.of();
        Sender sender = null;
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            JsonNode run = JsonMapper.shared().readTree(line);
            if (!run.path("target").equals(target)) {
                if (sender != null) {
                    sender.close();
                }
                target = run.path("target");
                samples = Sample.readSamples(Path.of(target.path("samples").asString()));
                sender = createSender(target, samples);
            }
            int callerCount = run.path("concurrency").asInt();
            System.out.println(new LoadGenerator(sender, samples.size(), callerCount, run.path("seconds").asDouble())
                    .runLoad(callerCount, (long) (run.path("pause_seconds").asDouble() * 1e9)));
        }
        System.exit(0);
    }

    private static Sender createSender(JsonNode target, List<Sample> samples) throws Exception {
        return switch (target.path("protocol").asString()) {
            case "in-process" -> new InProcessSender(target, samples);
            case "java" -> new ClientSender(target, samples);
            default -> new HttpSender(target, samples);
        };
    }

    /** With one caller, this thread sends, and pauses for {@code pauseNanos} after each reply. */
    private JsonNode runLoad(int callerCount, long pauseNanos) throws InterruptedException {
        long startNanos = System.nanoTime();
        if (callerCount == 1) {
            while (System.nanoTime() < endNanos) {
                CountDownLatch replied = new CountDownLatch(1);
                sendRequest(0, replied::countDown);
                awaitReplies(replied);
                LockSupport.parkNanos(pauseNanos);
            }
        } else {
            for (int callerIndex = 0; callerIndex < callerCount; callerIndex++) {
                continueCaller(callerIndex);
            }
            awaitReplies(activeCallers);
        }
        return JsonMapper.shared()
                .createObjectNode()
                .put("results", latencyMicros.getTotalCount())
                .put("wrong", wrongCount.get())
                .put("refused", refusedCount.get())
                .put("seconds", (System.nanoTime() - startNanos) / 1e9)
                .put("p50_us", latencyMicros.getValueAtPercentile(50))
                .put("p99_us", latencyMicros.getValueAtPercentile(99));
    }

    private void awaitReplies(CountDownLatch latch) throws InterruptedException {
        if (!latch.await(endNanos - System.nanoTime() + TimeUnit.SECONDS.toNanos(30), TimeUnit.NANOSECONDS)) {
            System.err.println("a request has had no reply for 30 s");
            System.exit(1);
        }
    }

    private void continueCaller(int callerIndex) {
        if (System.nanoTime() < endNanos) {
            sendRequest(callerIndex, () -> continueCaller(callerIndex));
        } else {
            activeCallers.countDown();
        }
    }

    private void sendRequest(int callerIndex, Runnable next) {
        long sendNanos = System.nanoTime();
        sender.sendRequest(callerIndex, sentCount.getAndIncrement() % sampleCount, outcome -> {
            switch (outcome) {
                case CORRECT -> latencyMicros.recordValue((System.nanoTime() - sendNanos) / 1000);
                case WRONG -> wrongCount.incrementAndGet();
                case REFUSED -> refusedCount.incrementAndGet();
            }
            next.run();
        });
    }

    /** The Java client. */
    private static final class ClientSender implements Sender {
        private final ModelPoolClient client;
        private final List<Sample> samples;
        private final List<InferenceRequest> requests = new ArrayList<>();

        ClientSender(JsonNode target, List<Sample> samples) {
            this.samples = samples;
            ModelPoolClient.Builder builder = ModelPoolClient.builder(
                            List.of(new Address("127.0.0.1", target.path("port").asInt())))
                    .setRetryOverloads(false)
                    .setCallbackExecutor(Runnable::run)
                    .setClientKey(target.path("key").asString());
            if (target.hasNonNull("authority")) {
                builder.useTls(Path.of(target.path("authority").asString()));
            }
            client = builder.build();
            for (Sample sample : samples) {
                List<Tensor> inputs = sample.inputs().stream()
                        .map(input -> new Tensor(
                                input.name(), DataType.valueOf(input.datatype()), input.shape(), input.contents()))
                        .toList();
                requests.add(InferenceRequest.create(target.path("model").asString(), inputs, Duration.ofSeconds(20))
                        .withOutputNames(List.of(sample.outputName())));
            }
        }

        @Override
        public void sendRequest(int callerIndex, int sampleIndex, Consumer<Outcome> onReply) {
            client.inferAsync(requests.get(sampleIndex))
                    .whenComplete((reply, _) -> onReply.accept(switch (reply) {
                        case InferenceReply.Result result ->
                            samples.get(sampleIndex).checkOutput(result.outputs().getFirst().getData());
                        case null -> Outcome.WRONG;
                        default -> Outcome.REFUSED;
                    }));
        }

        @Override
        public void close() {
            client.close();
        }
    }

    /** ONNX Runtime in this process, of the pool's version and with its default settings. It needs a concurrency of 1. */
    private static final class InProcessSender implements Sender {
        private final OrtSession session;
        private final List<Sample> samples;
        private final List<Map<String, OnnxTensor>> inputs = new ArrayList<>();

        InProcessSender(JsonNode target, List<Sample> samples) throws Exception {
            this.samples = samples;
            OrtEnvironment environment = OrtEnvironment.getEnvironment();
            environment.setTelemetry(false);
            OrtSession.SessionOptions options = new OrtSession.SessionOptions();
            options.setIntraOpNumThreads(target.path("threads").asInt());
            session = environment.createSession(target.path("file").asString(), options);
            for (Sample sample : samples) {
                Map<String, OnnxTensor> tensors = new HashMap<>();
                for (Sample.Input input : sample.inputs()) {
                    ByteBuffer contents = input.contents().duplicate().order(input.contents().order());
                    tensors.put(
                            input.name(),
                            input.datatype().equals("FP32")
                                    ? OnnxTensor.createTensor(environment, contents.asFloatBuffer(), input.shape())
                                    : OnnxTensor.createTensor(environment, contents.asLongBuffer(), input.shape()));
                }
                inputs.add(tensors);
            }
        }

        @Override
        public void sendRequest(int callerIndex, int sampleIndex, Consumer<Outcome> onReply) {
            Sample sample = samples.get(sampleIndex);
            try (OrtSession.Result result =
                    session.run(inputs.get(sampleIndex), Set.of(sample.outputName()))) {
                onReply.accept(sample.checkOutput(((OnnxTensor) result.get(0)).getByteBuffer()));
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        }

        @Override
        public void close() throws Exception {
            inputs.forEach(tensors -> tensors.values().forEach(OnnxTensor::close));
            session.close();
        }
    }
}
