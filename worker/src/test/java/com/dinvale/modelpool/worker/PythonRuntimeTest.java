package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.api.tensor.Parameter.Scope.MESSAGE;
import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The model runs its input {@code BYTES} as code, which sets {@code text} or {@code outputs}. Needs NumPy. */
class PythonRuntimeTest extends ProgramFixture {
    private static final String SOURCE = """
            import modelpool, numpy as np, os, threading, time

            class Model:
                def load(self, directory):
                    self.loader_pid = os.getpid()
                    %s

                def predict(self, inputs, context):
                    scope = {**globals(), **locals(), "text": ""}
                    exec(inputs.pop("BYTES").flat[0], scope)
                    return scope.get("outputs", {"text": str(scope["text"])})
            """;

    private ModelPolicy.Builder createClass(String loadCode) throws IOException {
        return WorkerFixture.createModel(
                        "model", Files.writeString(directory.resolve("model.py"), SOURCE.formatted(loadCode)))
                .setRuntime("python")
                .setMemoryBytes(256 << 20);
    }

    private static Tensor createCode(String code) {
        return Tensor.createBytes("BYTES", code.getBytes(UTF_8));
    }

    private Completed runToFailure(String code) {
        return sendCommand(code).join().message().getCompleted();
    }

    private static String readText(Reply reply) {
        return UTF_8.decode(reply.requireOutput().getData().position(Integer.BYTES))
                .toString();
    }

    private Reply takeChildCall() {
        waitUntil("a call to another model", () -> !worker.childCalls.isEmpty());
        return worker.childCalls.removeFirst();
    }

    @Test
    void tensorsParametersAndErrorsPassBothWays() throws IOException {
        worker.loadModel(createClass("pass"));
        List<Tensor> inputs = new ArrayList<>();
        Random random = new Random(1);
        for (DataType type : DataType.values()) {
            for (int rowCount :
                    type == DataType.BYTES || type == DataType.BF16 ? new int[0] : new int[] {0, 3, 20_000}) {
                byte[] data = new byte[rowCount * 2 * type.getElementBytes()];
                random.nextBytes(data);
                for (int index = 0; type == DataType.BOOL && index < data.length; index++) {
                    data[index] &= 1;
                }
                inputs.add(new Tensor(type + "é" + rowCount, type, new long[] {rowCount, 2}, ByteBuffer.wrap(data)));
            }
        }
        inputs.add(Tensor.createBytes("binary", new byte[] {-1, 0, 0}));
        List<Tensor> expectedOutputs = List.copyOf(inputs);
        inputs.add(createCode("""
                assert all(array.flags.aligned and array.flags.writeable for array in inputs.values())
                assert 0 < context.deadline - time.monotonic() <= 60
                outputs = inputs
                context.response_parameters.update(context.parameters, tenant=context.tenant, count=np.int32(2))
                """));
        Parameter threshold = new Parameter(MESSAGE, "", "threshold", 1.0);

        Reply reply = worker.sendRequest(
                        "model",
                        WorkerFixture.TIMEOUT,
                        ParameterRecords.encodeParameters(List.of(threshold)),
                        inputs.toArray(Tensor[]::new))
                .join();

        assertThat(reply.outputs())
                .as("%s", reply.message())
                .map(PythonRuntimeTest::listFields)
                .isEqualTo(expectedOutputs.stream()
                        .map(PythonRuntimeTest::listFields)
                        .toList());
        assertThat(reply.parameters())
                .containsExactly(
                        threshold,
                        new Parameter(MESSAGE, "", "tenant", "tenant-1"),
                        new Parameter(MESSAGE, "", "count", 2));
        assertThat(runToFailure("inputs['absent']")).satisfies(completed -> {
            assertThat(completed.getStatus()).isEqualTo(Completed.Status.INVALID_INPUT);
            assertThat(completed.getErrorMessage()).contains("tensor 'absent' is missing");
        });
        assertThat(runToFailure("1 / 0")).satisfies(completed -> {
            assertThat(completed.getStatus()).isEqualTo(Completed.Status.MODEL_FAILED);
            assertThat(completed.getErrorMessage())
                    .isEqualTo("ZeroDivisionError: division by zero (model.py, line 10)");
        });
        assertThat(sendCommand("context.response_parameters['p'] = np.nan")
                        .join()
                        .parameters())
                .containsExactly(new Parameter(MESSAGE, "", "p", "NaN"));
        assertThat(runToFailure("context.infer('child', {}, parameters={'p': np.inf})")
                        .getErrorMessage())
                .contains("a parameter is NaN, infinite or circular");
        assertThat(runToFailure("outputs = {'y': '\\ud800'}").getStatus()).isEqualTo(Completed.Status.MODEL_FAILED);
        // The child would answer first.
        assertThat(runCommand("pid = os.fork(); text = 'parent' if pid and os.waitpid(pid, 0) else 'child'"))
                .isEqualTo("parent");
        assertThat(runToFailure("outputs = [1]").getErrorMessage()).contains("expected a dict of names and arrays");
        assertThat(runToFailure("outputs = {'y': np.zeros(80 << 20, np.uint8)}").getOutputsTooLarge())
                .isTrue();
        assertThat(runToFailure("os.abort()").getErrorMessage()).contains("the interpreter has crashed");
        assertThat(runCommand("text = self.loader_pid != os.getpid()")).isEqualTo("True");
        assertThat(worker.failures).isEmpty();
    }

    private static List<Object> listFields(Tensor tensor) {
        return List.of(tensor.getName(), tensor.getDataType(), Arrays.toString(tensor.getShape()), tensor.getData());
    }

    @Test
    void eachRequestOfASequenceHasItsOwnOutcome() throws IOException {
        worker.loadModel(createClass("pass"));
        List<String> codes = List.of(
                "text = 0", "text = 1", "1 / 0", "text = '3' * 5000", "text = 4", "os.abort()", "text = 6", "text = 7");

        Map<Integer, RequestOutcome<ByteBuf>> outcomes = new HashMap<>();
        while (outcomes.size() < codes.size()) {
            // A split gives some requests up, which a gateway would send again.
            List<Integer> indexes = IntStream.range(0, codes.size())
                    .filter(index -> !outcomes.containsKey(index))
                    .boxed()
                    .toList();
            worker.runBatch(
                            indexes.stream()
                                    .map(index -> createCode(codes.get(index)))
                                    .toList(),
                            () -> {})
                    .forEach((position, outcome) -> outcomes.put(indexes.get(position), outcome));
        }

        for (int index : List.of(0, 1, 3, 4, 6, 7)) {
            assertThat(outcomes.get(index).output().toString(UTF_8)).endsWith(Integer.toString(index));
        }
        assertThat(outcomes.get(2).errorMessage()).startsWith("ZeroDivisionError");
        assertThat(outcomes.get(5).errorMessage()).contains("the interpreter has crashed");
    }

    @Test
    void slowRequestReleasesTheOthersOfItsSequence() throws IOException {
        worker.loadModel(createClass("pass"));
        String slowCode = "while not os.path.exists(os.environ['HOME'] + '/go'): time.sleep(0.01)";
        Path signal = directory.resolve("run/1/home/go");

        Map<Integer, RequestOutcome<ByteBuf>> outcomes = worker.runBatch(
                List.of(createCode("text = 0"), createCode(slowCode), createCode("text = 2")),
                () -> signal.toFile().mkdir());

        assertThat(outcomes).containsKey(0).doesNotContainKey(2);
        assertThat(outcomes.get(0).output().toString(UTF_8)).endsWith("0");
    }

    @Test
    void declaredInputsAreChecked() throws IOException {
        worker.loadModel(createClass("self.inputs = {'BYTES': ('BYTES', [1]), 'x': (np.float32, [-1, 2])}"));

        assertThat(runToFailure("pass").getErrorMessage()).isEqualTo("input 'x' is missing");
    }

    @Test
    void failedLoadNamesItsException() throws IOException {
        worker.startLoad(createClass("import absent_library"));

        assertThat(worker.waitForFailure().getMessage())
                .contains("ModuleNotFoundError: No module named 'absent_library' (model.py, line 6)");
    }

    @Test
    void cancellationEndsTheInterpreterAndNotTheReplica() throws IOException {
        worker.loadModel(createClass("pass"));
        String pid = runCommand("text = os.getpid()");
        sendCommand("open(os.environ['HOME'] + '/started', 'w').close()\nwhile True: pass");
        waitUntil("the request to start", () -> Files.exists(directory.resolve("run/1/home/started")));

        worker.sendCancel(worker.getLastMessageId());

        waitUntil(
                "the interpreter to end",
                () -> ProcessHandle.of(Long.parseLong(pid)).isEmpty());
        assertThat(runCommand("text = os.getpid()")).isNotEqualTo(pid);
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void requestThatExceedsTheMemoryFailsAlone() throws IOException {
        worker.loadModel(createClass("pass").setMemoryBytes(32 << 20));
        CompletableFuture<Reply> waiting = sendCommand("context.infer('child', {}); text = 'unharmed'");
        Reply call = takeChildCall();

        Completed excessive = runToFailure("data = b'x' * (200 << 20); time.sleep(60)");

        assertThat(excessive.getErrorMessage()).contains("needs more than the model's memory of 32");
        worker.answerChildCall(call, "");
        assertThat(readText(waiting.join())).isEqualTo("unharmed");
        assertThat(worker.failures).isEmpty();
    }

    /** Forks would share the file's offset. */
    @Test
    void modelWithAnOpenFileIsLoadedByEachInterpreter() throws IOException {
        worker.loadModel(createModel(
                        "top/model.py", SOURCE.formatted("self.file = open(directory + '/data')"), "top/data", "abc")
                .setRuntime("python")
                .setMemoryBytes(256 << 20));
        String code = "context.infer('child', {}); text = self.file.read(1), self.loader_pid == os.getpid()";

        List<CompletableFuture<Reply>> replies = List.of(sendCommand(code), sendCommand(code));

        List.of(takeChildCall(), takeChildCall()).forEach(call -> worker.answerChildCall(call, ""));
        assertThat(replies).map(reply -> readText(reply.join())).containsOnly("('a', True)");
    }

    @Test
    void requestsThatWaitForOtherModelsHoldNoSlot() throws IOException {
        worker.loadModel(createClass("pass"));
        List<CompletableFuture<Reply>> replies = IntStream.range(0, 3)
                .mapToObj(index -> sendCommand("""
                        calls = [('small', {'x': [%d]}, '7', {'p': 1}), ('large', {'x': np.full(100_000, %1$d)})]
                        text = [int(outputs['x'].sum()) for outputs in context.infer_all(calls)]
                        """.formatted(index)))
                .toList();

        // All three requests make their calls on the worker's one slot.
        List<Reply> calls = IntStream.range(0, 6).mapToObj(_ -> takeChildCall()).toList();

        assertThat(worker.countBusySlots()).isZero();
        assertThat(calls.getFirst().message().getChildCall().getModel()).isEqualTo("small");
        assertThat(calls.getFirst().message().getChildCall().getVersion()).isEqualTo("7");
        assertThat(calls.getFirst().parameters()).containsExactly(new Parameter(MESSAGE, "", "p", 1));
        calls.reversed().forEach(call -> worker.answerChildCall(call, ""));
        assertThat(replies)
                .map(reply -> readText(reply.join()))
                .containsExactly("[0, 0]", "[1, 100000]", "[2, 200000]");

        CompletableFuture<Reply> unhandled = sendCommand("context.infer('child', {})");
        worker.answerChildCall(
                takeChildCall(),
                "DEPENDENCY_FAILED: model 'child' failed, because its call to model 'middle' has no result:"
                        + " DEPENDENCY_FAILED: QUOTA_EXCEEDED: too many");
        assertThat(unhandled.join().message().getCompleted()).satisfies(completed -> {
            assertThat(completed.getDependencyFailed()).isTrue();
            assertThat(completed.getErrorMessage())
                    .isEqualTo("its call to model 'child' has no result: DEPENDENCY_FAILED: QUOTA_EXCEEDED: too many");
        });

        CompletableFuture<Reply> handled =
                sendCommand("try: context.infer('child', {})\nexcept modelpool.InferenceError as e: text = e.reason");
        worker.answerChildCall(takeChildCall(), "QUOTA_EXCEEDED: too many");
        assertThat(readText(handled.join())).isEqualTo("QUOTA_EXCEEDED");

        CompletableFuture<Reply> cancelled = sendCommand("context.infer('child', {})");
        Reply abandoned = takeChildCall();
        worker.sendCancel(abandoned.message().getChildCall().getAttemptId());
        assertThat(cancelled.join().message().hasRefused()).isTrue();
        worker.answerChildCall(abandoned, "");
        assertThat(runCommand("text = 'next'")).isEqualTo("next");
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void joinedRequestsMakeTheirCallsAlone() throws IOException {
        worker.loadModel(createClass("pass").setMaxBatchSize(8));
        CompletableFuture<Reply> blocker =
                sendCommand("while not os.path.exists(os.environ['HOME'] + '/go'): time.sleep(0.01)");
        waitUntil("the slot to be busy", () -> worker.countBusySlots() == 1);
        List<CompletableFuture<Reply>> replies = IntStream.range(0, 3)
                .mapToObj(index -> sendCommand("text = context.infer('child', {'x': [%d]})['x'][0]".formatted(index)))
                .toList();
        worker.getLastMessageId();

        Files.createFile(directory.resolve("run/1/home/go"));

        assertThat(readText(blocker.join())).isEmpty();
        IntStream.range(0, 3).forEach(_ -> worker.answerChildCall(takeChildCall(), ""));
        assertThat(replies).map(reply -> readText(reply.join())).containsExactly("0", "1", "2");
        assertThat(worker.childCalls).isEmpty();
    }

    @Test
    void joinedRunThatCallsAModelHasNoResult() throws IOException {
        worker.loadModel(createClass("pass").setMaxBatchSize(8));
        String code = """
                outputs = {'y': ['own'] * len(inputs['x'])}
                try:
                    if len(inputs['x']) > 1: context.infer('child', {})
                except BaseException: outputs = {'y': ['default'] * len(inputs['x'])}
                """;

        List<Reply> replies = sendBurst(4, createCode(code), createColumn("x"));

        assertThat(replies).map(PythonRuntimeTest::readText).containsOnly("own");
        assertThat(replies).anyMatch(reply -> reply.message().getCompleted().getBatchSize() > 1);
        assertThat(worker.childCalls).isEmpty();
    }

    @Test
    void batchMayHaveMoreTensorsThanFitTheHeap() throws IOException {
        worker.loadModel(createClass("pass").setMaxBatchSize(256));
        List<Tensor> inputs = new ArrayList<>(List.of(createCode("outputs = inputs")));
        IntStream.range(0, 1000).forEach(index -> inputs.add(createColumn("column" + index)));

        List<Reply> replies = sendBurst(257, inputs.toArray(Tensor[]::new));

        assertThat(replies).allMatch(reply -> reply.outputs().size() == 1000);
        assertThat(replies).anyMatch(reply -> reply.message().getCompleted().getBatchSize() > 1);
        assertThat(worker.failures).isEmpty();
    }

    private static Tensor createColumn(String name) {
        return new Tensor(name, DataType.INT8, new long[] {1}, ByteBuffer.allocate(1));
    }

    /** The worker receives all requests before the first has ended. */
    private List<Reply> sendBurst(int requestCount, Tensor... inputs) {
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        worker.runOnLoop(
                _ -> IntStream.range(0, requestCount).forEach(_ -> replies.add(worker.sendRequest("model", inputs))));
        return replies.stream().map(CompletableFuture::join).toList();
    }

    @Test
    void interruptedCallLeavesNoResultForLaterCallsOrRequests() throws IOException {
        worker.loadModel(createClass("pass"));
        Path home = directory.resolve("run/1/home");
        long pid = Long.parseLong(runCommand("text = os.getpid()"));
        CompletableFuture<Reply> interrupted = sendCommand("""
                import signal
                signal.signal(signal.SIGTERM, lambda *_: (signal.signal(signal.SIGTERM, lambda *_: None), 1 / 0))
                try: context.infer('child', {'x': [1]})
                except ZeroDivisionError: open(os.environ['HOME'] + '/interrupted', 'w').close()
                text = context.infer('child', {'x': [2]})['x'][0]
                """);
        Reply abandoned = takeChildCall();

        // Python misses a signal that arrives just before it blocks.
        waitUntil("the signal's handler to run", () -> {
            ProcessHandle.of(pid).orElseThrow().destroy();
            return Files.exists(home.resolve("interrupted"));
        });
        worker.answerChildCall(abandoned, "");
        worker.answerChildCall(takeChildCall(), "");

        assertThat(readText(interrupted.join())).isEqualTo("2");
        assertThat(runCommand("text = os.getpid()")).isEqualTo(Long.toString(pid));
    }

    @Test
    void surplusReplyReachesNoOtherRequest() throws IOException {
        worker.loadModel(createClass("pass"));
        String early = runCommand("""
                parts = modelpool.tensors.encode_tensors({'text': 'early'})
                context._channel.send_frame(context._request_number, modelpool.context.RESULT, b'', parts)
                while not os.path.exists(os.environ['HOME'] + '/go'): time.sleep(0.01)
                os.read(context._channel.connection.fileno(), 1 << 16)
                text = 'surplus'
                """);
        Files.createFile(directory.resolve("run/1/home/go"));

        assertThat(early).isEqualTo("early");
        assertThat(runToFailure("text = 'second'").getErrorMessage()).contains("a frame for request 1; expected 2");
        assertThat(runCommand("text = 'third'")).isEqualTo("third");
    }

    @Test
    void parametersOfWaitingRequestsMayExceedTheHeap() throws IOException {
        worker.loadModel(createClass("pass").setMemoryBytes(1 << 30));
        String code = "text = len(context.infer_all([('child', {}, '', {'p': 'x' * 60_000})] * 16))";

        List<CompletableFuture<Reply>> replies =
                IntStream.range(0, 24).mapToObj(_ -> sendCommand(code)).toList();

        IntStream.range(0, 24 * 16)
                .mapToObj(_ -> takeChildCall())
                .toList()
                .forEach(call -> worker.answerChildCall(call, ""));
        assertThat(replies).map(reply -> readText(reply.join())).containsOnly("16");
    }

    @Test
    void everyNonzeroBooleanIsOne() throws IOException {
        worker.loadModel(createClass("pass"));
        Tensor mask = new Tensor("x", DataType.BOOL, new long[] {3}, ByteBuffer.wrap(new byte[] {0, 1, -1}));

        Reply reply = worker.sendRequest("model", mask, createCode("text = list(inputs['x'].tobytes())"))
                .join();

        assertThat(readText(reply)).isEqualTo("[0, 1, 1]");
    }

    @Test
    void longErrorKeepsItsCause() throws IOException {
        worker.loadModel(createClass("pass"));

        Completed completed = runToFailure("float('x' * 2_000_000)");

        assertThat(completed.getStatus()).isEqualTo(Completed.Status.INVALID_INPUT);
        assertThat(completed.getErrorMessage()).startsWith("ValueError: could not convert string to float");
    }

    @Test
    void outputsMatchTheirDeclaration() throws IOException {
        worker.loadModel(createClass("self.outputs = {'y': ('FP32', [-1])}"));

        Tensor output = sendCommand("outputs = {'y': np.float64(0.5)}").join().requireOutput();

        assertThat(output.getShape()).containsExactly(1);
        assertThat(output.getData().getFloat()).isEqualTo(0.5f);
        assertThat(runToFailure("outputs = {'y': np.ones((2, 2))}").getErrorMessage())
                .isEqualTo("output 'y' has datatype FP64 and shape [2, 2], but the model declares FP32 and [-1]");
    }
}
