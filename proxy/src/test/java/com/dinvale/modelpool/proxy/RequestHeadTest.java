package com.dinvale.modelpool.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.client.routing.GatewayRequest;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestHeadTest {
    private static byte[] compress(byte[] bytes, String encoding) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = switch (encoding) {
            case "gzip" -> new GZIPOutputStream(compressed);
            case "deflate" -> new DeflaterOutputStream(compressed);
            default -> compressed;
        }) {
            output.write(bytes);
        }
        return compressed.toByteArray();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip", "deflate"})
    void readsTheModelAndTimeoutFromTheStartOfAMessage(String encoding) throws IOException {
        byte[] contents = new byte[1 << 20];
        new Random(1).nextBytes(contents);
        byte[] message = ModelInferRequest.newBuilder()
                .setModelName("reçu")
                .putParameters(
                        "priority",
                        InferParameter.newBuilder().setUint64Param(1).build())
                .putParameters(
                        "timeout",
                        InferParameter.newBuilder().setInt64Param(180_000).build())
                .addRawInputContents(ByteString.copyFrom(contents))
                .build()
                .toByteArray();
        ByteBuf body = Unpooled.buffer()
                .writeBoolean(!encoding.equals("identity"))
                .writeInt(0)
                .writeBytes(compress(message, encoding));
        RequestHead head = new RequestHead();
        head.readGrpc(body.slice(0, 16_384), encoding);
        assertThat(head.modelName).isEqualTo("reçu");
        assertThat(head.timeoutNanos).isEqualTo(180_000_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"inputs": [{"parameters": {"timeout": 1}, "data": [NaN]}], "parameters": {"a": {}, "timeout": 5}} | 5000
            \uFEFF{"parameters": {"timeout": 5}}binary                                                         | 5000
            {"parameters": {"timeout": 0}}                                                                     |
            {"parameters": {"timeout": "5"}}                                                                   |
            {"parameters": {"timeout": 99999999999999999999}}                                                  |
            {"parameters": [                                                                                   |
            """)
    void readsTheTimeoutOfJson(String json, Long expectedNanos) throws IOException {
        for (String encoding : new String[] {"identity", "gzip"}) {
            RequestHead head = new RequestHead();
            head.readJson(Unpooled.wrappedBuffer(compress(json.getBytes(UTF_8), encoding)), encoding);
            assertThat(head.timeoutNanos).isEqualTo(expectedNanos == null ? GatewayRequest.NO_TIMEOUT : expectedNanos);
        }
    }

    @Property(seed = "1")
    void leavesAnyBodyUnread(@ForAll byte[] bytes, @ForAll boolean compressed) {
        ByteBuf body = Unpooled.buffer().writeBoolean(compressed).writeInt(0).writeBytes(bytes);
        new RequestHead().readGrpc(body, "deflate");
        new RequestHead().readJson(body, compressed ? "gzip" : null);
        assertThat(body.readableBytes()).isEqualTo(RequestHead.GRPC_PREFIX_BYTES + bytes.length);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"parameters\": {\"timeout\": 30",
                "{\"parameters\": {\"timeout\": 30, \"timeout\": 0}}",
                "{\"parameters\": {\"timeout\": 30}, \"parameters\": {\"timeout\": 0}}"
            })
    void takesNoTimeoutThatIsTruncatedOrReplaced(String json) {
        RequestHead head = new RequestHead();
        head.readJson(Unpooled.wrappedBuffer(json.getBytes(UTF_8)), null);
        assertThat(head.timeoutNanos).isEqualTo(GatewayRequest.NO_TIMEOUT);
    }

    @Test
    void keepsNoKeysOfEarlierRequests() {
        System.gc();
        long startBytes =
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        for (int index = 0; index < 400; index++) {
            String json = "{\"" + "k".repeat(49_000) + index + "\": 1}";
            new RequestHead().readJson(Unpooled.wrappedBuffer(json.getBytes(UTF_8)), null);
        }
        System.gc();
        assertThat(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() - startBytes)
                .isLessThan(16 << 20);
    }
}
