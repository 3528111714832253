package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import tools.jackson.databind.json.JsonMapper;

/** Round trips through the generated protobuf classes and Jackson's tree model, and mutations of valid requests. */
class CodecPropertiesTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

    private static List<Tensor> createTensors(Random random, boolean halfPrecision) {
        List<Tensor> tensors = new ArrayList<>();
        for (int remaining = 1 + random.nextInt(3); remaining > 0; ) {
            DataType dataType = List.of(DataType.values()).get(random.nextInt(DataType.values().length));
            if (halfPrecision || (dataType != DataType.FP16 && dataType != DataType.BF16)) {
                long[] shape = random.nextInt(50) == 0
                        ? new long[] {20_000}
                        : random.longs(random.nextInt(4), 0, 5).toArray();
                tensors.add(new Tensor(
                        "ténsor" + remaining--,
                        dataType,
                        shape,
                        createContents(random, dataType, Tensor.countElements("", shape))));
            }
        }
        return tensors;
    }

    private static ByteBuffer createContents(Random random, DataType dataType, int elementCount) {
        ByteBuf data = Unpooled.buffer();
        for (int index = 0; index < elementCount; index++) {
            switch (dataType) {
                case BOOL -> data.writeBoolean(random.nextBoolean());
                case FP16, BF16 -> data.writeShortLE(random.nextInt() & 0xbfff);
                case FP32 -> data.writeIntLE(Float.floatToIntBits(Float.intBitsToFloat(random.nextInt())));
                case FP64 -> data.writeLongLE(Double.doubleToLongBits(Double.longBitsToDouble(random.nextLong())));
                case BYTES -> {
                    byte[] text = (Character.toString(random.nextInt(0x800)) + (random.nextBoolean() ? "\"\\" : "😀"))
                            .repeat(random.nextInt(3))
                            .getBytes(UTF_8);
                    data.writeIntLE(text.length).writeBytes(text);
                }
                default -> random.ints(dataType.getElementBytes()).forEach(data::writeByte);
            }
        }
        return data.nioBuffer();
    }

    private static byte[] encodeBatch(List<Tensor> tensors) {
        byte[] encoded = new byte[TensorBatch.getEncodedSize(tensors)];
        TensorBatch.encodeTensors(tensors, ByteBuffer.wrap(encoded));
        return encoded;
    }

    private byte[] decodeRequest(RequestCodec codec, byte[] request) {
        ByteBuf body = allocator.directBuffer().writeBytes(request);
        ByteBuf batch = Unpooled.EMPTY_BUFFER;
        try {
            codec.readHead(body);
            batch = codec.decodeInputs(body, allocator);
            assertThat(batch.isDirect()).as("the batch has no heap component").isTrue();
            return ByteBufUtil.getBytes(batch);
        } finally {
            batch.release();
            body.release();
            assertThat(allocator.metric().usedDirectMemory()).as("leaked bytes").isZero();
        }
    }

    private static byte[] encodeResult(RequestCodec codec, List<Tensor> tensors) {
        ByteBuf result = Unpooled.buffer();
        codec.encodeResult("digest", tensors, List.of(), result);
        return ByteBufUtil.getBytes(result);
    }

    private byte[] createGrpcRequest(List<Tensor> tensors, boolean raw) throws IOException {
        GrpcCodec codec = new GrpcCodec();
        var seed = ModelInferRequest.newBuilder()
                .addInputs(ModelInferRequest.InferInputTensor.newBuilder()
                        .setDatatype("BOOL")
                        .addShape(0));
        decodeRequest(
                codec,
                (raw ? seed.addRawInputContents(com.google.protobuf.ByteString.EMPTY) : seed)
                        .build()
                        .toByteArray());
        ModelInferResponse response = ModelInferResponse.parseFrom(encodeResult(codec, tensors));
        assertThat(response.getRawOutputContentsCount()).isEqualTo(raw ? tensors.size() : 0);
        var request = ModelInferRequest.newBuilder()
                .setModelName("model")
                .setId("id")
                .addAllRawInputContents(response.getRawOutputContentsList())
                .putParameters(
                        "timeout", InferParameter.newBuilder().setInt64Param(5).build());
        for (var output : response.getOutputsList()) {
            request.addInputs(ModelInferRequest.InferInputTensor.parseFrom(output.toByteString()));
        }
        return request.build().toByteArray();
    }

    private static byte[] createJsonRequest(List<Tensor> tensors) {
        String result = new String(encodeResult(createJsonCodec(), tensors), UTF_8);
        assertThat(JsonMapper.shared().readTree(result).path("outputs").size()).isEqualTo(tensors.size());
        return result.replaceFirst("\"parameters\":", "\"unknown\":")
                .replace("\"outputs\":", "\"inputs\":")
                .getBytes(UTF_8);
    }

    private static JsonCodec createJsonCodec() {
        return new JsonCodec("model", "", JsonCodec.WHOLE_BODY);
    }

    @Property(tries = 500, seed = "1")
    void grpcPreservesTypedAndRawTensors(@ForAll long seed, @ForAll boolean raw) throws IOException {
        List<Tensor> tensors = createTensors(new Random(seed), raw);
        assertThat(decodeRequest(new GrpcCodec(), createGrpcRequest(tensors, raw)))
                .isEqualTo(ByteBufUtil.getBytes(
                        Unpooled.wrappedBuffer(encodeBatch(tensors), ParameterRecords.encodeRequestId("id"))));
    }

    @Property(tries = 500, seed = "2")
    void jsonPreservesEveryDatatype(@ForAll long seed) {
        List<Tensor> tensors = createTensors(new Random(seed), true);
        assertThat(decodeRequest(createJsonCodec(), createJsonRequest(tensors))).isEqualTo(encodeBatch(tensors));
    }

    @Property(tries = 300, seed = "5")
    void jsonStringsAreReadWithAndWithoutASecondPass(@ForAll long seed, @ForAll boolean escaped) {
        Random random = new Random(seed);
        String text = "é€x".repeat(random.nextInt(random.nextBoolean() ? 3 : 20_000));
        String space = " \n".repeat(random.nextInt(3));
        String json = (random.nextBoolean() ? "\ufeff" : "") + """
                {"inputs":[{"data":%1$s[%1$s"%2$s"%1$s],"name":"a","datatype":"BYTES","shape":[1]},
                {"name":"b","datatype":"BYTES","shape":[1],"data":["%3$s"]}]}""".formatted(space, text, escaped ? "\\\"" : "");
        assertThat(decodeRequest(createJsonCodec(), json.getBytes(UTF_8)))
                .isEqualTo(encodeBatch(List.of(
                        Tensor.createBytes("a", text.getBytes(UTF_8)),
                        Tensor.createBytes("b", (escaped ? "\"" : "").getBytes(UTF_8)))));
    }

    @Property(tries = 200, seed = "3")
    void typedValuesAreThoseOfTheGeneratedClasses(@ForAll byte signed, @ForAll int unsigned, @ForAll double real) {
        var request = ModelInferRequest.newBuilder();
        request.addInputsBuilder()
                .setName("a")
                .setDatatype("INT8")
                .getContentsBuilder()
                .addIntContents(signed);
        request.addInputsBuilder()
                .setName("b")
                .setDatatype("UINT32")
                .getContentsBuilder()
                .addUintContents(unsigned);
        request.addInputsBuilder()
                .setName("c")
                .setDatatype("FP64")
                .getContentsBuilder()
                .addFp64Contents(real);
        List<Tensor> tensors = TensorBatch.decodeTensors(
                ByteBuffer.wrap(decodeRequest(new GrpcCodec(), request.build().toByteArray())));
        assertThat(tensors.get(0).getData().get()).isEqualTo(signed);
        assertThat(tensors.get(1).getData().getInt()).isEqualTo(unsigned);
        assertThat(tensors.get(2).getData().getDouble()).isEqualTo(real);
    }

    @Property(tries = 600, seed = "4")
    void mutatedRequestsAreValidOrRefusedAsInvalid(@ForAll long seed, @ForAll boolean json, @ForAll boolean raw)
            throws IOException {
        Random random = new Random(seed);
        List<Tensor> tensors = createTensors(random, raw);
        byte[] valid = json ? createJsonRequest(tensors) : createGrpcRequest(tensors, raw);
        for (int iteration = 0; iteration < (valid.length < 2000 ? 100 : 2); iteration++) {
            byte[] mutated =
                    Arrays.copyOf(valid, random.nextInt(8) == 0 ? 1 + random.nextInt(valid.length) : valid.length);
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                mutated[random.nextInt(mutated.length)] =
                        random.nextBoolean() ? (byte) random.nextInt() : valid[random.nextInt(valid.length)];
            }
            byte[] batch;
            try {
                batch = decodeRequest(json ? createJsonCodec() : new GrpcCodec(), mutated);
            } catch (InvalidInputException e) {
                assertThat(e.getMessage()).isNotBlank();
                continue;
            }
            TensorBatch decoded = TensorBatch.decodeBatch(ByteBuffer.wrap(batch));
            assertThat(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                            ByteBuffer.wrap(encodeBatch(decoded.tensors())),
                            ByteBuffer.wrap(TensorBatch.encodeOutputNames(decoded.outputNames())),
                            decoded.parameterRecords().order(ByteOrder.BIG_ENDIAN))))
                    .isEqualTo(batch);
        }
    }

    @Example
    void grpcTextsAreLimitedInCharactersAndMustBeUtf8() {
        byte[] request =
                ModelInferRequest.newBuilder().setId("€".repeat(1024)).build().toByteArray();
        GrpcCodec codec = new GrpcCodec();
        decodeRequest(codec, request);
        assertThat(codec.getRequestId()).isEqualTo("€".repeat(1024));
        byte[] malformed = ModelInferRequest.newBuilder().setId("id").build().toByteArray();
        malformed[malformed.length - 1] = (byte) 0xff;
        assertThatThrownBy(() -> decodeRequest(new GrpcCodec(), malformed)).hasMessageContaining("UTF-8");
    }
}
