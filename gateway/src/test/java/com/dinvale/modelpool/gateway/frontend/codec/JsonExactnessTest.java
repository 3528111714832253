package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares what the JSON codec reads with exact decimal arithmetic, and with the nesting of the data. */
class JsonExactnessTest {
    private static final BigDecimal TWO = BigDecimal.TWO;

    /** A binary floating-point format. */
    enum Format {
        FP16(10, 5),
        BF16(7, 8),
        FP32(23, 8),
        FP64(52, 11);

        final int fractionBits;
        final int exponentBits;

        Format(int fractionBits, int exponentBits) {
            this.fractionBits = fractionBits;
            this.exponentBits = exponentBits;
        }

        /** Returns the exact value of the non-negative, finite {@code bits}. */
        BigDecimal computeValue(long bits) {
            int exponent = (int) (bits >>> fractionBits);
            long significand = (bits & ((1L << fractionBits) - 1)) | (exponent == 0 ? 0 : 1L << fractionBits);
            int power = Math.max(exponent, 1) - ((1 << (exponentBits - 1)) - 1) - fractionBits;
            BigDecimal value = BigDecimal.valueOf(significand);
            return power < 0 ? value.divide(TWO.pow(-power)) : value.multiply(TWO.pow(power));
        }
    }

    /** Each character of {@code data} stands for one byte. */
    private static ByteBuffer decodeData(String dataType, String shape, String data) {
        String json = "{\"inputs\":[{\"name\":\"x\",\"data\":%s,\"datatype\":\"%s\",\"shape\":%s}]}"
                .formatted(data, dataType, shape);
        ByteBuf body = Unpooled.wrappedBuffer(json.getBytes(ISO_8859_1));
        JsonCodec codec = new JsonCodec("model", "", JsonCodec.WHOLE_BODY);
        codec.readHead(body);
        ByteBuf batch = codec.decodeInputs(body, UnpooledByteBufAllocator.DEFAULT);
        try {
            return TensorBatch.decodeTensors(ByteBuffer.wrap(ByteBufUtil.getBytes(batch)))
                    .getFirst()
                    .getData();
        } finally {
            batch.release();
        }
    }

    private static long decodeBits(String dataType, String number) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(decodeData(dataType, "[1]", "[" + number + "]"))
                .getLong(0);
    }

    @Property(tries = 3000, seed = "1")
    void decimalsAroundAMidpointAreRoundedOnce(@ForAll Format format, @ForAll long seed, @ForAll boolean negative) {
        Random random = new Random(seed);
        long lowerBits = random.nextLong((((1L << format.exponentBits) - 1) << format.fractionBits) - 1);
        BigDecimal halfStep = format.computeValue(lowerBits + 1)
                .subtract(format.computeValue(lowerBits))
                .divide(TWO);
        BigDecimal midpoint = format.computeValue(lowerBits).add(halfStep);
        BigDecimal offset = halfStep.compareTo(TWO) >= 0 && random.nextBoolean()
                ? BigDecimal.ONE
                : halfStep.movePointLeft(random.nextInt(30));
        long signBit = negative ? 1L << (format.fractionBits + format.exponentBits) : 0;
        for (int side = -1; side <= 1; side++) {
            String number = (negative ? "-" : "") + midpoint.add(offset.multiply(BigDecimal.valueOf(side)));
            long expectedBits = lowerBits + (side == 0 ? lowerBits & 1 : Math.max(side, 0));
            assertThat(decodeBits(format.name(), number)).as(number).isEqualTo(signBit | expectedBits);
        }
    }

    @Property(tries = 500, seed = "2")
    void integersArriveExactly(@ForAll long value) {
        assertThat(decodeBits("INT64", Long.toString(value))).isEqualTo(value);
        assertThat(decodeBits("UINT64", Long.toUnsignedString(value))).isEqualTo(value);
    }

    @ParameterizedTest
    @EnumSource
    void zeroKeepsItsSign(Format format) {
        assertThat(decodeBits(format.name(), "0")).isZero();
        for (String number : List.of("-0", "-0.0", "-0e0", "-1e-999")) {
            assertThat(decodeBits(format.name(), number))
                    .as(number)
                    .isEqualTo(1L << (format.fractionBits + format.exponentBits));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            []      | [1]
            [2,2]   | [1,2,3,4]
            [2,1,2] | [[[1,2]],[[3,4]]]
            [1,2,2] | [[1,2],[3,4]]
            [1,2,2] | [[1,2,3,4]]
            [2,0,3] | [[],[]]
            """)
    void acceptsNestingThatFollowsTheShape(String shape, String data) {
        assertThat(decodeData("INT8", shape, data).remaining())
                .isEqualTo(data.replaceAll("\\D", "").length());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [2,3] | [[1,2],[3,4],[5,6]]
            [2,2] | [[1],[2,3,4]]
            [2,2] | [[1,2],3,4]
            [2,1] | [1,[2]]
            [2,1] | [[1],2]
            [2,1] | [[1,2]]
            [1,2] | [[1],[2]]
            [4]   | [[1,2],[3,4]]
            [2,2] | [[1,2],[3,4],[]]
            [1,1] | [[],1]
            [2,0] | [[]]
            """)
    void refusesNestingThatContradictsTheShape(String shape, String data) {
        assertThatThrownBy(() -> decodeData("INT8", shape, data))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("nesting");
    }

    @Test
    void refusesAnOverlongEncodingBesideAnEscape() {
        assertThatThrownBy(() -> decodeData("BYTES", "[1]", "[\"\\n\u00c1\u0081\"]"))
                .isInstanceOf(InvalidInputException.class);
    }
}
