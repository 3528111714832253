package com.dinvale.modelpool.gateway.frontend.codec;

import static com.dinvale.modelpool.api.tensor.Parameter.Scope.INPUT;
import static com.dinvale.modelpool.api.tensor.Parameter.Scope.MESSAGE;
import static com.dinvale.modelpool.api.tensor.Parameter.Scope.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.tensor.GrpcParameters;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.transport.link.PayloadChecksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CodecParametersTest {
    private static final BigInteger MAX_UINT64 = new BigInteger("18446744073709551615");
    private static final List<Tensor> OUTPUTS = List.of(Tensor.createBytes("y", new byte[] {'a'}));
    private static final List<Parameter> RESULT_PARAMETERS = List.of(
            new Parameter(MESSAGE, "", "digest", "forged"),
            new Parameter(MESSAGE, "", "score", 1.0),
            new Parameter(MESSAGE, "", "count", MAX_UINT64),
            new Parameter(MESSAGE, "", "spans", new Parameter.Json("[1,2]")),
            new Parameter(OUTPUT, "y", "binary_data_size", 9),
            new Parameter(OUTPUT, "y", "content_type", "str"));

    private static JsonCodec createJsonCodec() {
        return new JsonCodec("model", "", JsonCodec.WHOLE_BODY);
    }

    private static ByteBuf decodeRequest(RequestCodec codec, byte[] request) {
        ByteBuf body = Unpooled.wrappedBuffer(request);
        codec.readHead(body);
        ByteBuf batch = codec.decodeInputs(body, UnpooledByteBufAllocator.DEFAULT);
        try {
            return Unpooled.copiedBuffer(batch);
        } finally {
            batch.release();
        }
    }

    private static ByteBuf decodeJson(String json) {
        return decodeRequest(createJsonCodec(), json.getBytes(UTF_8));
    }

    private static List<Parameter> listParameters(ByteBuf batch) {
        return ParameterRecords.decodeParameters(TensorBatch.decodeBatch(ByteBuffer.wrap(ByteBufUtil.getBytes(batch)))
                .parameterRecords());
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16"})
    void jsonParametersKeepTheirTypes(String charset) {
        byte[] request = """
                {"inputs": [{"parameters": {"content_type": "np"}, "name": "x", "datatype": "BOOL", "shape": [1], "data": [true]}],
                 "outputs": [{"parameters": {"binary_data": true, "top": 3}, "name": "y"}], "id": "a€",
                 "parameters": {"timeout": 5, "binary_data_output": false, "sequence_id": 0, "absent": null, "flag": true,
                                "whole": 1.0, "large": 18446744073709551615, "larger": 18446744073709551616, "text": "😀",
                                "nested": {"a": [0.10000000000000000001, null, "b"]}}}
                """.getBytes(Charset.forName(charset));

        assertThat(listParameters(decodeRequest(createJsonCodec(), request)))
                .containsExactly(
                        new Parameter(INPUT, "x", "content_type", "np"),
                        new Parameter(OUTPUT, "y", "top", 3),
                        new Parameter(MESSAGE, "", "flag", true),
                        new Parameter(MESSAGE, "", "whole", 1.0),
                        new Parameter(MESSAGE, "", "large", MAX_UINT64),
                        new Parameter(MESSAGE, "", "larger", new Parameter.Json("18446744073709551616")),
                        new Parameter(MESSAGE, "", "text", "😀"),
                        new Parameter(
                                MESSAGE,
                                "",
                                "nested",
                                new Parameter.Json("{\"a\":[0.10000000000000000001,null,\"b\"]}")),
                        new Parameter(MESSAGE, "", Parameter.REQUEST_ID, "a€"));
    }

    @Test
    void grpcParametersKeepTheirTypes() {
        ModelInferRequest request = ModelInferRequest.newBuilder()
                .putParameters("timeout", GrpcParameters.encodeValue(5L))
                .putParameters(
                        "large", InferParameter.newBuilder().setUint64Param(-1).build())
                .putParameters("flag", GrpcParameters.encodeValue(false))
                .addInputs(ModelInferRequest.InferInputTensor.newBuilder()
                        .setName("x")
                        .setDatatype("BOOL")
                        .addShape(0)
                        .putParameters("scale", GrpcParameters.encodeValue(0.1)))
                .addOutputs(ModelInferRequest.InferRequestedOutputTensor.newBuilder()
                        .setName("y")
                        .putParameters("format", GrpcParameters.encodeValue("")))
                .build();

        assertThat(listParameters(decodeRequest(new GrpcCodec(), request.toByteArray())))
                .containsExactlyInAnyOrder(
                        new Parameter(MESSAGE, "", "large", MAX_UINT64),
                        new Parameter(MESSAGE, "", "flag", false),
                        new Parameter(INPUT, "x", "scale", 0.1),
                        new Parameter(OUTPUT, "y", "format", ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "note": "TEXT"                | exceed the limit of 65536 bytes
            "modelpool_request_id": "a"   | is reserved
            "note": "\\ud800"             | unpaired surrogate
            """)
    void parametersThatCannotPassAreRefusedOnlyByAModelThatReadsThem(String entry, String expectedMessage) {
        ByteBuf batch = decodeJson("{\"parameters\": {" + entry.replace("TEXT", "a".repeat(70_000)) + "}}");

        assertThatThrownBy(() -> listParameters(batch)).hasMessageContaining(expectedMessage);
    }

    @Test
    void inputIsRecognizedWithAnotherIdButNotWithOtherParameters() {
        String template = """
                {"inputs": [{"name": "x", "datatype": "BOOL", "shape": [1], "data": [true]}], "outputs": [{"name": "y"}],
                 "id": "%s", "parameters": {"threshold": %d}}""";
        ByteBuf first = decodeJson(template.formatted("a", 1));
        ByteBuf retry = decodeJson(template.formatted("longer", 1));

        assertThat(PayloadChecksums.countInputBytes(retry)).isEqualTo(PayloadChecksums.countInputBytes(first));
        assertThat(PayloadChecksums.computeChecksum(first))
                .isEqualTo(PayloadChecksums.computeChecksum(retry))
                .isNotEqualTo(PayloadChecksums.computeChecksum(decodeJson(template.formatted("a", 2))));
    }

    @Test
    void jsonResultHasTheParametersOfTheProgramButNoForgedOne() {
        ByteBuf result = Unpooled.buffer();
        createJsonCodec().encodeResult("sha256:1", OUTPUTS, RESULT_PARAMETERS, result);

        assertThat(result.toString(UTF_8))
                .contains("\"digest\":\"sha256:1\"", "\"score\":1.0,\"count\":18446744073709551615,\"spans\":[1,2]}")
                .contains("\"parameters\":{\"content_type\":\"str\"}")
                .doesNotContain("forged", "binary_data_size");
    }

    @Test
    void grpcResultHasTheParametersOfTheProgramButNoForgedOne() throws IOException {
        ByteBuf result = Unpooled.buffer();
        new GrpcCodec().encodeResult("sha256:1", OUTPUTS, RESULT_PARAMETERS, result);

        ModelInferResponse response = ModelInferResponse.parseFrom(result.nioBuffer());
        assertThat(response.getParametersOrThrow("digest").getStringParam()).isEqualTo("sha256:1");
        assertThat(response.getParametersOrThrow("score").getDoubleParam()).isEqualTo(1.0);
        assertThat(response.getParametersOrThrow("count").getUint64Param()).isEqualTo(-1);
        assertThat(response.getParametersOrThrow("spans").getStringParam()).isEqualTo("[1,2]");
        assertThat(response.getOutputs(0).getParametersMap()).containsOnlyKeys("content_type");
    }
}
