package com.dinvale.modelpool.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * The inputs of one stream. Each is a tag that is unique to the request, and then random letters from an offset of its own
 * in a shared buffer, so bytes that a server takes from another request change the answer. Thread-safe.
 */
final class Payloads {
    private static final int OFFSET_COUNT = 64 << 10;

    private final int medianBytes;
    private final double sigma;
    private final int maxBytes;
    private final long seed;
    private final long streamTag;
    private final ByteBuffer letters;

    Payloads(Traffic traffic, long seed, int globalStream) {
        this.seed = seed;
        medianBytes = traffic.payloadBytes();
        sigma = traffic.computePayloadSigma();
        maxBytes = sigma == 0 ? medianBytes : Traffic.MAX_LOG_NORMAL_BYTES;
        streamTag = (long) globalStream << 40;
        letters = ByteBuffer.allocateDirect(maxBytes + OFFSET_COUNT);
        SplittableRandom random = new SplittableRandom(globalStream);
        for (int index = 0; index < letters.capacity(); index++) {
            letters.put(index, (byte) random.nextInt('a', 'z' + 1));
        }
    }

    /** Returns a view of the request's input, which is the same on every call. It need not be released. */
    ByteBuf createPayload(long requestIndex) {
        long tag = streamTag | requestIndex;
        SplittableRandom random = new SplittableRandom(seed + tag);
        int size = Math.clamp(Math.round(medianBytes * Math.exp(sigma * random.nextGaussian())), 1, maxBytes);
        // The low byte comes first, so that even a payload shorter than the tag differs from its neighbours.
        byte[] tagBytes = HexFormat.of().toHexDigits(Long.reverseBytes(tag)).getBytes(US_ASCII);
        int tagLength = Math.min(size, tagBytes.length);
        return Unpooled.wrappedBuffer(
                ByteBuffer.wrap(tagBytes, 0, tagLength), letters.slice(random.nextInt(OFFSET_COUNT), size - tagLength));
    }
}
