package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.TIMEOUT;
import static com.dinvale.modelpool.worker.WorkerFixture.readCpuNanos;
import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code batching} and {@code threads} on real model processes. Needs {@code python3}. */
class BatchingTest {
    private static final int MAX_BATCH_SIZE = 8;
    private static final long REJECTED_VALUE = -1;
    private static final long CRASHING_VALUE = -2;

    @TempDir
    Path directory;

    @SuppressWarnings("ArrayRecordComponent") // No request is compared.
    private record Request(Tensor input, byte[] trailer, boolean cancelled) {}

    private static Tensor createInput(int rowCount, int width, long... values) {
        ByteBuffer data = ByteBuffer.allocate(Long.BYTES * values.length).order(ByteOrder.LITTLE_ENDIAN);
        data.asLongBuffer().put(values);
        return new Tensor("x", DataType.INT64, new long[] {rowCount, width}, data);
    }

    private static byte[] createTrailer(List<String> outputNames, int factor, String requestId) {
        ByteArrayOutputStream trailer = new ByteArrayOutputStream();
        trailer.writeBytes(TensorBatch.encodeOutputNames(outputNames));
        trailer.writeBytes(ParameterRecords.encodeParameters(
                List.of(new Parameter(Parameter.Scope.MESSAGE, "", "factor", factor))));
        trailer.writeBytes(ParameterRecords.encodeRequestId(requestId));
        return trailer.toByteArray();
    }

    private ModelPolicy.Builder createLookup(String name) throws IOException {
        return WorkerFixture.createModel(name, OnnxModels.writeLookup(directory.resolve(name)))
                .setRuntime("onnx")
                .setMemoryBytes(128 << 20);
    }

    private ModelPolicy.Builder createProgram(String name) throws IOException {
        Path archive = directory.resolve(name);
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive))) {
            zip.putNextEntry(new ZipEntry("modelpool.json"));
            zip.write("{\"protocol_version\": 1, \"command\": [\"python3\", \"model.py\"]}".getBytes(UTF_8));
            zip.putNextEntry(new ZipEntry("model.py"));
            zip.write(Files.readAllBytes(Path.of("src/test/python/row_program.py")));
        }
        return WorkerFixture.createModel(name, archive).setRuntime("process").setMemoryBytes(64 << 20);
    }

    /** Returns a few kinds of requests, so that many can be joined. One in 16 has {@code badValue}, and one in 8 is cancelled. */
    private static List<Request> createBurst(SplittableRandom random, List<List<String>> outputChoices, long badValue) {
        int[] kinds = random.ints(1 + random.nextInt(3), 0, 1 << 16).toArray();
        List<Request> requests = new ArrayList<>();
        for (int count = random.nextInt(2, 24); count > 0; count--) {
            SplittableRandom kind = new SplittableRandom(kinds[random.nextInt(kinds.length)]);
            int rowCount = kind.nextInt(3) == 0 ? kind.nextInt(6) : 1;
            int width = 1 + kind.nextInt(4);
            long[] values = random.longs((long) rowCount * width, 0, OnnxModels.LOOKUP_SIZE)
                    .toArray();
            if (values.length > 0 && random.nextInt(16) == 0) {
                values[random.nextInt(values.length)] = badValue;
            }
            byte[] trailer = createTrailer(
                    outputChoices.get(kind.nextInt(outputChoices.size())),
                    1 + kind.nextInt(3),
                    random.nextBoolean() ? "" : "id-" + count);
            requests.add(new Request(createInput(rowCount, width, values), trailer, random.nextInt(8) == 0));
        }
        return requests;
    }

    /** The worker receives all requests before any of them has ended. */
    private static List<Reply> sendBurst(WorkerFixture worker, String model, List<Request> requests) {
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        long firstId = worker.getLastMessageId() + 1;
        worker.runOnLoop(_ -> requests.forEach(
                request -> replies.add(worker.sendRequest(model, TIMEOUT, request.trailer(), request.input()))));
        // Later requests are queued or running by then.
        replies.getFirst().join();
        for (int index = 0; index < requests.size(); index++) {
            if (requests.get(index).cancelled()) {
                worker.sendCancel(firstId + index);
            }
        }
        return replies.stream().map(CompletableFuture::join).toList();
    }

    private static String describeReply(Reply reply) {
        StringBuilder text = new StringBuilder(reply.message().getBodyCase() + " "
                + reply.message().getCompleted().getStatus() + " " + reply.parameters());
        for (Tensor output : reply.outputs()) {
            byte[] contents = new byte[output.getByteCount()];
            output.getData().get(contents);
            text.append(" ")
                    .append(output.getName())
                    .append(Arrays.toString(output.getShape()))
                    .append(HexFormat.of().formatHex(contents));
        }
        return text.toString();
    }

    private void checkRandomBursts(
            ModelPolicy.Builder batched,
            ModelPolicy.Builder unbatched,
            List<List<String>> outputChoices,
            long badValue,
            int seedCount) {
        try (WorkerFixture worker = new WorkerFixture(directory, 2)) {
            worker.loadModel(batched.setMaxBatchSize(MAX_BATCH_SIZE));
            worker.loadModel(unbatched);
            List<Completed> completions = new ArrayList<>();
            for (int seed = 0; seed < seedCount; seed++) {
                List<Request> requests = createBurst(new SplittableRandom(seed), outputChoices, badValue);
                List<Reply> replies = sendBurst(worker, batched.getName(), requests);
                for (int index = 0; index < requests.size(); index++) {
                    Request request = requests.get(index);
                    Reply reply = replies.get(index);
                    if (request.cancelled() && reply.message().getRefused().getCause() == Refused.Cause.CANCELLED) {
                        continue;
                    }
                    Reply expected = worker.sendRequest(
                                    unbatched.getName(), TIMEOUT, request.trailer(), request.input())
                            .join();
                    assertThat(describeReply(reply))
                            .as("seed %d, request %d", seed, index)
                            .isEqualTo(describeReply(expected));
                    completions.add(reply.message().getCompleted());
                }
            }
            assertThat(completions)
                    .allMatch(completed -> completed.getBatchSize() <= MAX_BATCH_SIZE)
                    .filteredOn(completed -> completed.getBatchSize() > 1)
                    .hasSizeGreaterThan(completions.size() / 4)
                    .extracting(Completed::getStatus)
                    .containsOnly(Completed.Status.OK, Completed.Status.INVALID_INPUT);
        }
    }

    @Test
    void batchedOnnxResultsEqualUnbatchedOnes() throws IOException {
        // The first dimension of "transposed" and of "constant" often equals the number of rows by chance.
        List<List<String>> outputChoices = List.of(
                List.of("value"),
                List.of("text", "value"),
                List.of("value", "transposed"),
                List.of("constant"),
                List.of());
        checkRandomBursts(createLookup("batched"), createLookup("unbatched"), outputChoices, 1 << 20, 300);
    }

    @Test
    void batchedProgramResultsEqualUnbatchedOnes() throws IOException {
        checkRandomBursts(
                createProgram("batched"),
                createProgram("unbatched"),
                List.of(List.of(), List.of("value", "threads")),
                REJECTED_VALUE,
                40);
    }

    private static List<Reply> sendRows(WorkerFixture worker, String outputName, long... values) {
        return sendBurst(
                worker,
                "model",
                Arrays.stream(values)
                        .mapToObj(value ->
                                new Request(createInput(1, 1, value), createTrailer(List.of(outputName), 1, ""), false))
                        .toList());
    }

    private static List<Long> readValues(List<Reply> replies) {
        return replies.stream()
                .map(reply -> reply.requireOutput().getData().getLong())
                .toList();
    }

    @Test
    void changesApplyToARunningProgram() throws IOException {
        try (WorkerFixture worker = new WorkerFixture(directory, 2)) {
            ModelPolicy.Builder model = createProgram("model").setThreads(2);
            worker.loadModel(model);
            assertThat(readValues(sendRows(worker, "row_count", new long[6]))).containsOnly(1L);
            assertThat(readValues(sendRows(worker, "threads", 0))).containsOnly(2L);

            worker.changeModel(model.setMaxBatchSize(4));
            // The first request finds the slots idle, and the second shows what a result looks like.
            assertThat(readValues(sendRows(worker, "row_count", new long[9])))
                    .containsExactly(1L, 1L, 3L, 3L, 3L, 4L, 4L, 4L, 4L);

            worker.changeModel(model.setThreads(1));
            waitUntil(
                    "the reload",
                    () -> readValues(sendRows(worker, "threads", 0)).contains(1L));
            assertThat(worker.failures).isEmpty();
        }
    }

    @Test
    void crashNamesTheBatchSoThatGatewaysRepeatItsRequestsAlone() throws IOException {
        try (WorkerFixture worker = new WorkerFixture(directory, 1)) {
            worker.loadModel(createProgram("model").setMaxBatchSize(4));

            List<Reply> replies = sendRows(worker, "value", 1, 2, 3, CRASHING_VALUE);

            assertThat(replies.subList(1, 4))
                    .extracting(reply -> reply.message().getCompleted())
                    .allMatch(completed -> completed.getCrashed() && completed.getBatchSize() == 3);
        }
    }

    @Test
    void onnxRequestsComputeOnHelperThreads() throws IOException {
        try (WorkerFixture worker = new WorkerFixture(directory, 4)) {
            worker.loadModel(WorkerFixture.createModel("model", OnnxModels.writeSquare(directory.resolve("model")))
                    .setRuntime("onnx")
                    .setMemoryBytes(256 << 20)
                    .setThreads(2));
            ByteBuffer shape = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            Tensor input = new Tensor(
                    "shape",
                    DataType.INT64,
                    new long[] {2},
                    shape.putLong(2000).putLong(2000).flip());

            List<CompletableFuture<Reply>> replies = new ArrayList<>();
            int busySlotCount = worker.sendAndRead(
                    () -> IntStream.range(0, 3).forEach(_ -> replies.add(worker.sendRequest("model", input))),
                    worker::countBusySlots);
            assertThat(busySlotCount).isEqualTo(4);

            assertThat(replies).allSatisfy(reply -> reply.join().requireOutput());
            long minCpuNanos = replies.stream()
                    .mapToLong(reply -> reply.join().message().getCompleted().getCpuNanos())
                    .min()
                    .orElseThrow();
            long pid = worker.listProcesses().getFirst().pid();
            // Two request threads and a helper for each; the JVM's main thread has loaded the model.
            assertThat(ProcessTree.listThreads(pid))
                    .filteredOn(threadId -> readCpuNanos(pid, threadId) > minCpuNanos / 4)
                    .filteredOn(threadId -> ProcessTree.readFile(pid, "task/" + threadId + "/comm")
                            .equals("java\n"))
                    .hasSizeGreaterThanOrEqualTo(3);
        }
    }
}
