package com.dinvale.modelpool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.tensor.Tensor;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestParametersTest {
    private static final int PREFIX_BYTES = 5;
    private static final InferenceRequest REQUEST =
            InferenceRequest.create("model", List.of(Tensor.createBytes("x", new byte[1])), Duration.ofSeconds(1));

    @Test
    void requestCarriesItsParametersWithTheirTypes() throws IOException {
        InferenceRequest request = REQUEST.withParameter("threshold", 0.9)
                .withInputParameter("x", "content_type", "np")
                .withOutputNames(List.of("y"))
                .withOutputParameter("y", "top", 3)
                .withId("id");

        ModelInferRequest message = ModelInferRequest.parseFrom(
                ByteBufUtil.getBytes(WireFormat.encodeRequest(request).skipBytes(PREFIX_BYTES)));

        assertThat(message.getParametersOrThrow("threshold").getDoubleParam()).isEqualTo(0.9);
        assertThat(message.getInputs(0).getParametersOrThrow("content_type").getStringParam())
                .isEqualTo("np");
        assertThat(message.getOutputs(0).getParametersOrThrow("top").getInt64Param())
                .isEqualTo(3);
    }

    @Test
    void parameterThatWouldBeDroppedOrChangedIsRefused() {
        assertThatThrownBy(() -> REQUEST.withOutputParameter("y", "top", 3))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("tensor 'y'");
        assertThatThrownBy(() -> REQUEST.withParameter("labels", List.of("a"))).hasMessageContaining("'labels'");
        assertThatThrownBy(() -> REQUEST.withParameter("text", "\ud800")).hasMessageContaining("surrogate");
    }

    @Test
    void resultHasTheParametersOfItsResponse() {
        ModelInferResponse response = ModelInferResponse.newBuilder()
                .putParameters(
                        "count", InferParameter.newBuilder().setUint64Param(-1).build())
                .addOutputs(ModelInferResponse.InferOutputTensor.newBuilder()
                        .setName("y")
                        .putParameters(
                                "sorted",
                                InferParameter.newBuilder().setBoolParam(true).build()))
                .build();

        var result = new InferenceReply.Result("digest", new TracedOutputs(List.of(), RequestTrace.NONE, response));

        assertThat(result.getParameters()).isEqualTo(Map.of("count", new BigInteger("18446744073709551615")));
        assertThat(result.getOutputParameters("y")).isEqualTo(Map.of("sorted", true));
    }
}
