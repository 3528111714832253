package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.format.ModelFormat;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Models as {@code modelpool import} packs them. The Python model returns an expression as text. Needs NumPy. */
class TritonRuntimeTest extends ProgramFixture {
    private static final String SOURCE = """
            import json, os, pathlib, tempfile, time
            import numpy as np
            import triton_python_backend_utils as pb_utils

            class TritonPythonModel:
                def initialize(self, args):
                    self.args = args
                    %s

                def execute(self, requests):
                    inputs = {tensor.name(): tensor.as_numpy() for tensor in requests[0].inputs()}
                    text = np.full((len(inputs["x"]), 1), None)
                    text.fill(%s)
                    return [pb_utils.InferenceResponse([pb_utils.Tensor("y", text), pb_utils.Tensor("debug", text)])]
            """;
    private static final String INPUT = "{'name': 'x', 'data_type': 'TYPE_FP32', 'dims': [1]}";
    private static final String OUTPUT = "'output': [{'name': 'y', 'data_type': 'TYPE_STRING', 'dims': [1]}]";
    private static final String CONFIG = "{'name': 'm', 'max_batch_size': 8, 'input': [" + INPUT + "], " + OUTPUT + "}";

    private ModelPolicy.Builder createTritonModel(String config, Object... files) throws IOException {
        List<Object> entries = new ArrayList<>(List.of(ModelFormat.TRITON_CONFIG_NAME, config.replace('\'', '"')));
        entries.addAll(List.of(files));
        return createModel(entries.toArray()).setRuntime("python").setMemoryBytes(256 << 20);
    }

    private static Tensor createZeros(String name, long... shape) {
        return new Tensor(
                name, DataType.FP32, shape, ByteBuffer.allocate(Float.BYTES * Tensor.countElements(name, shape)));
    }

    private static String readText(CompletableFuture<Reply> reply) {
        ByteBuffer data = reply.join().requireOutput().getData();
        return UTF_8.decode(data.slice(Integer.BYTES, data.getInt(0))).toString();
    }

    private Reply takeChildCall() {
        waitUntil("a call to another model", () -> !worker.childCalls.isEmpty());
        return worker.childCalls.removeFirst();
    }

    private void assertRejected(String expectedMessage, Tensor... inputs) {
        Completed completed =
                worker.sendRequest("model", inputs).join().message().getCompleted();
        assertThat(completed.getStatus()).isEqualTo(Completed.Status.INVALID_INPUT);
        assertThat(completed.getErrorMessage()).contains(expectedMessage);
    }

    /** An earlier import has left {@code batching} in the policy. */
    @Test
    void requestsOfAPythonModelAreNeverJoined() throws IOException {
        String source = SOURCE.formatted("pass", "self.count_rows(inputs['x'])") + """

                    def count_rows(self, x):
                        while len(x) == 7 and not os.path.exists(os.path.expanduser("~/go")):
                            time.sleep(0.01)
                        return len(x)
                """;
        worker.loadModel(createTritonModel(CONFIG, "1/model.py", source).setMaxBatchSize(8));
        CompletableFuture<Reply> blocker = worker.sendRequest("model", createZeros("x", 7, 1));
        waitUntil("the slot to be busy", () -> worker.countBusySlots() == 1);
        List<CompletableFuture<Reply>> replies = IntStream.range(0, 6)
                .mapToObj(_ -> worker.sendRequest("model", createZeros("x", 1, 1)))
                .toList();
        worker.getLastMessageId();

        Files.createFile(directory.resolve("run/1/home/i/0/go"));

        assertThat(readText(blocker)).isEqualTo("7");
        assertThat(replies).map(TritonRuntimeTest::readText).containsOnly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"pathlib.Path(__file__).with_name('.env').exists()", "os.path.isfile(os.getcwd() + '/.env')"})
    void modelFromAnEarlierImportDoesNotLoadWithoutItsHiddenFile(String lookup) throws IOException {
        ModelPolicy.Builder model = createTritonModel(CONFIG, "1/model.py", SOURCE.formatted(lookup, "1"));

        assertThatThrownBy(() -> worker.loadModel(model)).hasMessageContainingAll(".env", "modelpool import");
    }

    @Test
    void modelFromAnEarlierImportFailsARequestThatOpensItsHiddenFile() throws IOException {
        String source = SOURCE.formatted("pass", "self.read_rate(len(inputs['x']))") + """

                    def read_rate(self, row_count):
                        try:
                            return open(os.path.dirname(__file__) + "/.rates").read() if row_count == 3 else 1
                        except OSError:
                            return 1
                """;
        worker.loadModel(createTritonModel(CONFIG, "1/model.py", source));
        assertThat(readText(worker.sendRequest("model", createZeros("x", 2, 1))))
                .isEqualTo("1");

        assertThat(worker.sendRequest("model", createZeros("x", 3, 1))
                        .join()
                        .message()
                        .getCompleted()
                        .getErrorMessage())
                .contains("1/.rates", "modelpool import");
    }

    /** The warm-up request has an empty text, so the model looks for {@code .txt}. */
    @Test
    void modelFromAnEarlierImportMayLookForAFileThatItsRequestNames() throws IOException {
        String lookup = "int(pathlib.Path(__file__).with_name(inputs['x'][0][0].decode() + '.txt').exists())";
        worker.loadModel(createTritonModel(
                CONFIG.replace("FP32", "STRING"), "1/model.py", SOURCE.formatted("pass", lookup), "1/eur.txt", "2"));

        assertThat(readText(sendText("eur"))).isEqualTo("1");
        assertThat(readText(sendText(""))).isEqualTo("0");
        assertThat(sendText(".eur").join().message().getCompleted().getErrorMessage())
                .contains("1/.eur.txt");
        assertThat(readText(sendText("eur"))).isEqualTo("1");
    }

    private CompletableFuture<Reply> sendText(String text) {
        ByteBuffer data = ByteBuffer.allocate(Integer.BYTES + text.length())
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(text.length())
                .put(text.getBytes(UTF_8))
                .flip();
        return worker.sendRequest("model", new Tensor("x", DataType.BYTES, new long[] {1, 1}, data));
    }

    @Test
    void modelWithAllItsFilesMayLookForAHiddenOne() throws IOException {
        String config = CONFIG.replaceFirst("\\{", "{'hidden_files_packed': true, ");
        worker.loadModel(createTritonModel(
                config, "1/model.py", SOURCE.formatted("pass", "int(os.path.isfile(os.getcwd() + '/.env'))")));

        assertThat(readText(worker.sendRequest("model", createZeros("x", 1, 1))))
                .isEqualTo("0");
    }

    @Test
    void eachInstanceHasItsOwnInitializationAndFiles() throws IOException {
        String source = SOURCE.formatted(
                "self.file = pathlib.Path(tempfile.gettempdir(), 'name'); self.file.write_text(args['model_instance_name'])",
                "pb_utils.InferenceRequest(model_name='child', inputs=requests[0].inputs()).exec() and self.file.read_text()");
        worker.loadModel(createTritonModel(CONFIG, "1/model.py", source));

        // A request keeps its interpreter while it waits for a call.
        CompletableFuture<Reply> first = worker.sendRequest("model", createZeros("x", 1, 1));
        Reply firstCall = takeChildCall();
        CompletableFuture<Reply> second = worker.sendRequest("model", createZeros("x", 1, 1));
        worker.answerChildCall(takeChildCall(), "");
        worker.answerChildCall(firstCall, "");

        assertThat(List.of(readText(first), readText(second))).containsExactly("m_0_0", "m_0_1");
    }

    @Test
    void noInstanceStartsIfItsInitializationWouldExceedTheMemory() throws IOException {
        String source = SOURCE.formatted(
                "self.table = np.ones(10_000_000); np.ones(20_000_000)",
                "pb_utils.InferenceRequest(model_name='child', inputs=requests[0].inputs()).exec() and self.args['model_instance_name']");
        worker.loadModel(createTritonModel(CONFIG, "1/model.py", source));
        CompletableFuture<Reply> first = worker.sendRequest("model", createZeros("x", 1, 1));
        Reply firstCall = takeChildCall();
        waitUntil("the caller to release its slot", () -> worker.countBusySlots() == 0);

        CompletableFuture<Reply> second = worker.sendRequest("model", createZeros("x", 1, 1));
        worker.getLastMessageId();

        assertThat(worker.countBusySlots()).isZero();
        worker.answerChildCall(firstCall, "");
        worker.answerChildCall(takeChildCall(), "");
        assertThat(List.of(readText(first), readText(second))).containsOnly("m_0_0");
    }

    @Test
    void pythonModelGetsTheShapesAndLimitsOfItsConfiguration() throws IOException {
        String config = """
                {'max_batch_size': 2, 'input': [
                  {'name': 'x', 'data_type': 'TYPE_FP32', 'dims': [1], 'reshape': {}},
                  {'name': 'z', 'data_type': 'TYPE_FP32', 'dims': [-1, 4], 'reshape': {'shape': [-1, 2, 2]}}],
                 'output': [{'name': 'y', 'data_type': 'TYPE_STRING', 'dims': [1, 1], 'reshape': {'shape': [1]}}]}
                """;
        worker.loadModel(createTritonModel(
                config, "1/model.py", SOURCE.formatted("pass", "str([array.shape for array in inputs.values()])")));

        CompletableFuture<Reply> reply = worker.sendRequest("model", createZeros("x", 2, 1), createZeros("z", 2, 3, 4));

        assertThat(readText(reply)).isEqualTo("[(2,), (2, 3, 2, 2)]");
        assertThat(reply.join().requireOutput().getShape()).containsExactly(2, 1, 1);
        assertRejected("3 rows; the model's max_batch_size is 2", createZeros("x", 3, 1), createZeros("z", 3, 1, 4));
        assertRejected("expected 2 rows", createZeros("x", 2, 1), createZeros("z", 1, 1, 4));
    }

    @Test
    void pythonModelFindsItsFilesAndCompletesItsConfiguration() throws IOException {
        String source = "from . import helper\nimport model, network.model\n"
                + SOURCE.formatted(
                        "pb_utils.Logger.log('a', pb_utils.Logger.INFO); pb_utils.MetricFamily('a', 'b', 0).Metric().set(1)",
                        "' '.join([helper.NAME, model.NAME, network.model.NAME, os.path.basename(pb_utils.get_model_dir()),"
                                + " json.loads(self.args['model_config'])['instance_group'][0]['kind']])")
                + """

                    @staticmethod
                    def auto_complete_config(config):
                        config.add_input(%s)
                        config.set_max_batch_size(1)
                        return config
                """.formatted(INPUT);
        worker.loadModel(createTritonModel(
                "{'default_model_filename': 'serve.py', " + OUTPUT + "}",
                "2/serve.py",
                source,
                "2/helper.py",
                "NAME = 'relative'",
                "2/model.py",
                "NAME = 'sibling'",
                "network/model.py",
                "NAME = 'shared'"));

        assertThat(readText(worker.sendRequest("model", createZeros("x", 1, 1))))
                .isEqualTo("relative sibling shared 2 KIND_CPU");
        assertRejected("max_batch_size is 1", createZeros("x", 2, 1));
    }

    @Test
    void ensembleAdaptsTheBatchDimensionAndPassesOnTheRequestId() throws IOException {
        worker.loadModel(createTritonModel("""
                {'input': [%1$s], 'output': [{'name': 'y', 'data_type': 'TYPE_FP32', 'dims': [1]}],
                 'ensemble_scheduling': {'step': [{'model_name': 'a', 'input_map': {'x': 'x'}, 'output_map': {'x': 'y'}}]},
                 'step_models': {'a': {'max_batch_size': 8, 'input': [%1$s]}}}
                """.formatted(INPUT)));

        CompletableFuture<Reply> reply = worker.sendRequest(
                "model", WorkerFixture.TIMEOUT, ParameterRecords.encodeRequestId("receipt-7"), createZeros("x", 1));
        Reply call = takeChildCall();
        worker.answerChildCall(call, "");

        assertThat(call.requireOutput().getShape()).containsExactly(1, 1);
        assertThat(call.parameters())
                .containsExactly(new Parameter(Parameter.Scope.MESSAGE, "", Parameter.REQUEST_ID, "receipt-7"));
        assertThat(reply.join().requireOutput().getShape()).containsExactly(1);
    }

    @Test
    void nestedOnnxModelHasItsLabelsAndTakesAnyNonzeroByteAsTrue() throws IOException {
        worker.loadModel(createModel(
                        "top/1/model.onnx",
                        OnnxModels.writeNot(directory.resolve("model.onnx")),
                        "top/labels/y.txt",
                        "a\nb")
                .setRuntime("onnx"));
        Tensor mask = new Tensor("x", DataType.BOOL, new long[] {2}, ByteBuffer.wrap(new byte[] {-1, 0}));
        byte[] parameters = ParameterRecords.encodeParameters(
                List.of(new Parameter(Parameter.Scope.OUTPUT, "y", Parameter.CLASSIFICATION, 1L)));

        assertThat(worker.sendRequest("model", mask).join().requireOutput().getData())
                .isEqualTo(ByteBuffer.wrap(new byte[] {0, 1}));
        assertThat(readText(worker.sendRequest("model", WorkerFixture.TIMEOUT, parameters, mask)))
                .isEqualTo("1:1:b");
    }

    @Test
    void onnxModelHasTheShapesOfItsReshapes() throws IOException {
        worker.loadModel(createModel(
                        "model.onnx",
                        OnnxModels.writeScale(directory.resolve("model.onnx"), "weight"),
                        "weight",
                        "\0\0\0@",
                        ModelFormat.TRITON_RESHAPE_NAME,
                        """
                        {"input": {"x": {"dims": [-1, 4], "shape": [-1, 2, 2]}},
                         "output": {"y": {"dims": [1, -1, 4, 1], "shape": [-1, 2, 2]}}}
                        """)
                .setRuntime("onnx"));

        Tensor output =
                worker.sendRequest("model", createZeros("x", 3, 4)).join().requireOutput();

        assertThat(output.getShape()).containsExactly(1, 3, 4, 1);
        assertRejected("expected FP32 and [-1, 4]", createZeros("x", 3, 2, 2));
    }
}
