package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.sun.management.ThreadMXBean;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** The heap that the texts of a request take, during its decoding and afterwards. */
class CodecMemoryTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private static ByteBuf createBody(String json) {
        return Unpooled.wrappedBuffer(json.getBytes(UTF_8));
    }

    private static String joinEntries(int entryCount, IntFunction<String> entry) {
        return IntStream.range(0, entryCount).mapToObj(entry).collect(Collectors.joining(","));
    }

    private static JsonCodec readHead(ByteBuf body) {
        JsonCodec codec = new JsonCodec("model", "", JsonCodec.WHOLE_BODY);
        codec.readHead(body);
        return codec;
    }

    private static long measureLiveHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingCallsKeepTheirTensorNamesOffTheHeap(boolean decoded) {
        String entries = joinEntries(
                1024,
                index -> "{\"name\":\"€" + "a".repeat(1000) + index
                        + "\",\"datatype\":\"INT8\",\"shape\":[1],\"data\":[1]}");
        ByteBuf body = createBody("{\"inputs\":[" + entries + "],\"outputs\":[" + entries + "]}");
        long startBytes = measureLiveHeap();
        List<JsonCodec> codecs = Stream.generate(() -> readHead(body)).limit(20).toList();
        if (decoded) {
            codecs.forEach(codec ->
                    codec.decodeInputs(body, UnpooledByteBufAllocator.DEFAULT).release());
        }
        assertThat(measureLiveHeap() - startBytes).isLessThan(20 << 20);
        codecs.forEach(JsonCodec::release);
    }

    @Test
    void keysOfEarlierRequestsAreNotKept() {
        long startBytes = measureLiveHeap();
        for (int count = 0; count < 58; count++) {
            String prefix = "€" + "k".repeat(1000) + count;
            readHead(createBody("{" + joinEntries(100, index -> "\"" + prefix + "-" + index + "\":1") + "}"));
        }
        assertThat(measureLiveHeap() - startBytes).isLessThan(8 << 20);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"{KEYS}", "{\"parameters\":{KEYS}}", "{\"a\":[{KEYS}]}", "{\"inputs\":[{\"data\":[{KEYS}]}]}"})
    void refusesKeysBeyondTheirLimit(String template) {
        ByteBuf body = createBody(template.replace(
                "KEYS", joinEntries(600, index -> "\"" + "k".repeat(1000) + index + "\":null")));
        assertThatThrownBy(() -> readHead(body))
                .isInstanceOf(TooLargeException.class)
                .hasMessageContaining("keys");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"parameters":{"note":"TEXT"}}                                 | true
            {"parameters":{"sequence_id":"TEXT"}}                          | false
            {"id":"TEXT"}                                                  | false
            {"number":TEXT}                                                | false
            {"inputs":[{"datatype":"FP32","shape":[1],"data":["TEXT"]}]}   | false
            """)
    void longTokensAreNotCopiedToTheHeap(String template, boolean expectedValid) {
        ByteBuf body = createBody(template.replace("TEXT", "1".repeat(12 << 20)));
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        boolean valid = true;
        try {
            readHead(body).decodeInputs(body, UnpooledByteBufAllocator.DEFAULT).release();
        } catch (InvalidInputException e) {
            valid = false;
        }
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(20 << 20);
        assertThat(valid).isEqualTo(expectedValid);
    }

    @Test
    void longTextOfAResultIsNotCopiedToTheHeap() {
        String text = "a😀é\"€".repeat(1 << 20);
        List<Tensor> outputs = List.of(Tensor.createBytes("output", text.getBytes(UTF_8)));
        ByteBuf reply = Unpooled.buffer(32 << 20);
        JsonCodec codec = readHead(createBody("{}"));
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        codec.encodeResult("digest", outputs, List.of(), reply);
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 << 20);
        assertThat(JsonMapper.shared()
                        .readTree(reply.toString(UTF_8))
                        .at("/outputs/0/data/0")
                        .asString()
                        .equals(text))
                .isTrue();
    }

    @Test
    void growingReplyIsNotCopied() {
        AtomicLong allocatedBytes = new AtomicLong();
        ByteBufAllocator allocator = new AbstractByteBufAllocator(true) {
            @Override
            protected ByteBuf newHeapBuffer(int initialBytes, int maxBytes) {
                return new UnpooledHeapByteBuf(this, initialBytes, maxBytes) {
                    @Override
                    protected byte[] allocateArray(int byteCount) {
                        allocatedBytes.addAndGet(byteCount);
                        return new byte[byteCount];
                    }
                };
            }

            @Override
            protected ByteBuf newDirectBuffer(int initialBytes, int maxBytes) {
                return newHeapBuffer(initialBytes, maxBytes);
            }

            @Override
            public boolean isDirectBufferPooled() {
                return false;
            }
        };
        JsonCodec codec = readHead(createBody("{}"));
        ByteBuf reply = codec.encodeReply("digest", createBooleanOutputs(4 << 20), 0, allocator);
        assertThat(allocatedBytes).hasValueLessThan(reply.readableBytes() + (8L << 20));
        assertThatThrownBy(() -> codec.encodeReply("digest", createBooleanOutputs(14 << 20), 0, allocator))
                .isInstanceOf(TooLargeException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"parameters":{"binary_data_output":true}}                                          | false
            {"outputs":[{"name":"other","parameters":{"binary_data":true}},{"name":"output"}]} | true
            """)
    void resultInPartsIsNotCopiedToTheHeap(String json, boolean expectsText) {
        byte[] contents = new byte[12 << 20];
        Arrays.fill(contents, (byte) 7);
        List<Tensor> outputs = List.of(
                new Tensor("output", DataType.UINT8, new long[] {contents.length}, ByteBuffer.wrap(contents)),
                Tensor.createBytes("other", new byte[] {'a'}));
        ByteBuffer encoded = ByteBuffer.allocateDirect(TensorBatch.getEncodedSize(outputs));
        TensorBatch.encodeTensors(outputs, encoded);
        ByteBuf batch = Unpooled.wrappedBuffer(
                encoded.slice(0, 7),
                encoded.slice(7, 5 << 20),
                encoded.position(7 + (5 << 20)).slice());
        ByteBuf body = createBody(json);
        JsonCodec codec = readHead(body);
        codec.decodeInputs(body, UnpooledByteBufAllocator.DEFAULT).release();

        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        ByteBuf reply = codec.encodeReply("digest", batch, 0, UnpooledByteBufAllocator.DEFAULT);
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4 << 20);
        assertThat(reply.toString(UTF_8)
                        .contains(expectsText ? "7,".repeat(contents.length - 1) + "7]" : "\7".repeat(contents.length)))
                .isTrue();
        reply.release();
    }

    private static ByteBuf createBooleanOutputs(int elementCount) {
        List<Tensor> outputs = List.of(
                new Tensor("output", DataType.BOOL, new long[] {elementCount}, ByteBuffer.allocate(elementCount)));
        byte[] encoded = new byte[TensorBatch.getEncodedSize(outputs)];
        TensorBatch.encodeTensors(outputs, ByteBuffer.wrap(encoded));
        return Unpooled.wrappedBuffer(encoded);
    }

    @Test
    void duplicateOutputsCountAgainstTheLimit() {
        IntFunction<ByteBuf> createRequest = entryCount ->
                createBody("{\"inputs\":[],\"outputs\":[" + joinEntries(entryCount, _ -> "{\"name\":\"y\"}") + "]}");
        ByteBuf largest = createRequest.apply(Limits.MAX_TENSOR_COUNT);
        readHead(largest)
                .decodeInputs(largest, UnpooledByteBufAllocator.DEFAULT)
                .release();
        assertThatThrownBy(() -> readHead(createRequest.apply(Limits.MAX_TENSOR_COUNT + 1)))
                .isInstanceOf(TooLargeException.class)
                .hasMessage("'outputs' has more than 1024 entries");
    }
}
