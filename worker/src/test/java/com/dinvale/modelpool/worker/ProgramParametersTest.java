package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.api.tensor.Parameter.Scope.INPUT;
import static com.dinvale.modelpool.api.tensor.Parameter.Scope.MESSAGE;
import static com.dinvale.modelpool.api.tensor.Parameter.Scope.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The program declares no tensors. It returns its inputs and all parameters, after the edit in the parameter {@code code}. */
class ProgramParametersTest extends ProgramFixture {
    private static final String SOURCE = """
            import http.server, json, os, socketserver

            class Handler(http.server.BaseHTTPRequestHandler):
                def do_GET(self, value={"inputs": [], "outputs": []}):
                    self.wfile.write(b"HTTP/1.0 200 \\r\\n\\r\\n" + json.dumps(value).encode())

                def do_POST(self):
                    if int(self.headers["Content-Length"]) > 1 << 20:
                        self.wfile.write(b"HTTP/1.0 400 \\r\\nContent-Length: 9\\r\\n\\r\\ntoo large")
                        return
                    request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                    outputs, parameters = request["inputs"], request.get("parameters", {})
                    for output, requested in zip(outputs, request.get("outputs", [])):
                        output["parameters"].update(requested["parameters"])
                    exec(parameters.pop("code", ""))
                    self.do_GET({"id": request["id"], "outputs": outputs, "parameters": parameters})

            socketserver.ThreadingUnixStreamServer(os.environ["MODELPOOL_SOCKET"], Handler).serve_forever()
            """;

    @BeforeEach
    void loadEchoProgram() throws IOException {
        worker.loadModel(createModel(
                "modelpool.json",
                "{\"protocol_version\": 1, \"command\": [\"python3\", \"echo.py\"]}",
                "echo.py",
                SOURCE));
    }

    private Reply sendRequest(byte[]... trailerParts) {
        byte[] trailer = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(trailerParts));
        return worker.sendRequest("model", WorkerFixture.TIMEOUT, trailer, Tensor.createBytes("x", new byte[] {'a'}))
                .join();
    }

    private Completed sendParameter(String key, Object value) {
        return sendRequest(ParameterRecords.encodeParameters(List.of(new Parameter(MESSAGE, "", key, value))))
                .message()
                .getCompleted();
    }

    @Test
    void rejectionBeforeTheEndOfTheBodyReachesTheCaller() {
        Tensor input = new Tensor("x", DataType.INT8, new long[] {1 << 20}, ByteBuffer.allocate(1 << 20));

        Completed completed =
                worker.sendRequest("model", input).join().message().getCompleted();

        assertThat(completed.getStatus()).isEqualTo(Completed.Status.INVALID_INPUT);
        assertThat(completed.getErrorMessage()).endsWith("too large");
    }

    @Test
    void parametersReachTheProgramAndReturnWithTheirTypes() {
        List<Parameter> parameters = List.of(
                new Parameter(MESSAGE, "", "flag", false),
                new Parameter(MESSAGE, "", "whole", 1.0),
                new Parameter(MESSAGE, "", "small", Long.MIN_VALUE),
                new Parameter(MESSAGE, "", "large", new BigInteger("18446744073709551615")),
                new Parameter(MESSAGE, "", "text", "\"😀\n"),
                new Parameter(MESSAGE, "", "nested", new Parameter.Json("{\"a\":[1.5,null,true]}")),
                new Parameter(OUTPUT, "x", "top", 3));

        Reply reply = sendRequest(
                TensorBatch.encodeOutputNames(List.of("x")),
                ParameterRecords.encodeParameters(parameters),
                ParameterRecords.encodeParameters(List.of(new Parameter(INPUT, "x", "content_type", "str"))),
                ParameterRecords.encodeRequestId("caller"));

        reply.requireOutput();
        assertThat(reply.parameters())
                .containsAll(parameters)
                .contains(new Parameter(OUTPUT, "x", "content_type", "str"))
                .contains(new Parameter(MESSAGE, "", Parameter.REQUEST_ID, "caller"))
                .hasSize(parameters.size() + 2);
    }

    @Test
    void integersBeyond64BitsStayNumbers() {
        String digits = BigInteger.TEN.shiftLeft(Long.SIZE).toString();
        List<Parameter> parameters = List.of(
                new Parameter(MESSAGE, "", "number", new Parameter.Json(digits)),
                new Parameter(MESSAGE, "", "long", new Parameter.Json("-" + "7".repeat(2000))),
                new Parameter(MESSAGE, "", "text", digits),
                new Parameter(MESSAGE, "", "nested", new Parameter.Json("[" + digits + ",\"" + digits + "\"]")));

        Reply reply = sendRequest(ParameterRecords.encodeParameters(parameters));

        reply.requireOutput();
        assertThat(reply.parameters()).containsAll(parameters);
    }

    @Test
    void whatCannotPassUnchangedFailsWithItsCause() {
        assertThat(sendParameter("scale", Double.NaN))
                .returns(Completed.Status.INVALID_INPUT, Completed::getStatus)
                .returns("parameter 'scale' is NaN, which JSON cannot carry to a program", Completed::getErrorMessage);
        assertThat(sendParameter("code", "parameters['note'] = 'a' * 70000"))
                .returns(Completed.Status.MODEL_FAILED, Completed::getStatus)
                .matches(completed -> completed.getErrorMessage().contains("exceed the limit"));
        assertThat(sendParameter("code", "outputs.append(outputs[0])").getErrorMessage())
                .contains("output 'x' twice");
    }
}
