package com.dinvale.modelpool.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.SplittableRandom;

/** The inputs of one stream: random letters that start with a tag unique to the request. Not thread-safe. */
final class Payloads {
    private static final int TAG_LENGTH = 16;
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

    private final byte[] bytes;
    private final long streamTag;

    Payloads(int size, int globalStream) {
        bytes = new byte[size];
        streamTag = (long) globalStream << 40;
        SplittableRandom random = new SplittableRandom(globalStream);
        for (int index = 0; index < size; index++) {
            bytes[index] = (byte) random.nextInt('a', 'z' + 1);
        }
    }

    /** Returns the input of a request, in an array that the next call overwrites. */
    byte[] getPayload(long requestIndex) {
        long tag = streamTag | requestIndex;
        for (int index = 0; index < Math.min(TAG_LENGTH, bytes.length); index++) {
            bytes[index] = HEX_DIGITS[(int) (tag >>> (4 * index)) & 15];
        }
        return bytes;
    }
}
