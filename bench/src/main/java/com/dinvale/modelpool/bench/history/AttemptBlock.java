package com.dinvale.modelpool.bench.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/** Attempts of one stream in the order of their ends, stored by column as differences, which compress to a few bytes. */
public final class AttemptBlock {
    /** Send times are rounded down to this, and end times up, so the recorded interval contains the real one. */
    public static final int TICK_MICROS = 10;

    static final int CAPACITY = 8192;
    private static final int COLUMN_COUNT = 12;
    /** Releases up to 0.4.0 wrote only these. */
    private static final int REQUIRED_COLUMN_COUNT = 8;

    private final int stream;
    private final long[][] columns = new long[COLUMN_COUNT][CAPACITY];
    private int size;
    private long previousEnd;
    private long previousRequest;

    public AttemptBlock(int stream) {
        this.stream = stream;
    }

    /** Returns whether the block is now full. */
    public boolean addAttempt(Attempt attempt) {
        long sent = Math.floorDiv(attempt.sentMicros, TICK_MICROS);
        long end = Math.ceilDiv(attempt.endMicros, TICK_MICROS);
        columns[0][size] = end - previousEnd;
        columns[1][size] = end - sent;
        columns[2][size] = sent - Math.floorDiv(attempt.scheduledMicros, TICK_MICROS);
        columns[3][size] = attempt.requestIndex - previousRequest;
        columns[4][size] = attempt.model;
        columns[5][size] = attempt.gateway;
        columns[6][size] = 2L * attempt.attemptIndex + (attempt.last ? 1 : 0);
        columns[7][size] = 32L * attempt.digestIndex + attempt.code.getId();
        columns[8][size] = attempt.tenant;
        columns[9][size] = attempt.gatewayMicros / TICK_MICROS;
        columns[10][size] = attempt.queueMicros / TICK_MICROS;
        columns[11][size] = attempt.modelMicros / TICK_MICROS;
        previousEnd = end;
        previousRequest = attempt.requestIndex;
        return ++size == CAPACITY;
    }

    /** Returns a zlib stream. Each column gets Huffman codes of its own; they are too random for string matches. */
    byte[] compress() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater();
                DeflaterOutputStream compressed = new DeflaterOutputStream(bytes, deflater, true)) {
            deflater.setStrategy(Deflater.FILTERED);
            CodedOutputStream output = CodedOutputStream.newInstance(compressed);
            output.writeUInt32NoTag(stream);
            output.writeUInt32NoTag(size);
            for (long[] column : columns) {
                for (int index = 0; index < size; index++) {
                    output.writeSInt64NoTag(column[index]);
                }
                output.flush();
                compressed.flush();
            }
        }
        return bytes.toByteArray();
    }

    static void decodeAttempts(byte[] uncompressed, int source, Consumer<Attempt> consumer) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(uncompressed);
        Attempt attempt = new Attempt();
        attempt.source = source;
        attempt.stream = input.readUInt32();
        int size = input.readUInt32();
        if (size < 0 || size > CAPACITY) {
            throw new IOException("a block claims " + size + " attempts; the limit is " + CAPACITY);
        }
        long[][] columns = new long[COLUMN_COUNT][size];
        for (int column = 0; column < REQUIRED_COLUMN_COUNT || (column < COLUMN_COUNT && !input.isAtEnd()); column++) {
            for (int index = 0; index < size; index++) {
                columns[column][index] = input.readSInt64();
            }
        }
        for (int index = 0; index < size; index++) {
            attempt.endMicros += columns[0][index] * TICK_MICROS;
            attempt.sentMicros = attempt.endMicros - columns[1][index] * TICK_MICROS;
            attempt.scheduledMicros = attempt.sentMicros - columns[2][index] * TICK_MICROS;
            attempt.requestIndex += columns[3][index];
            attempt.model = (int) columns[4][index];
            attempt.gateway = (int) columns[5][index];
            attempt.attemptIndex = (int) (columns[6][index] / 2);
            attempt.last = columns[6][index] % 2 == 1;
            attempt.digestIndex = (int) (columns[7][index] / 32);
            attempt.code = ReplyCode.getById((int) (columns[7][index] % 32));
            attempt.tenant = (int) columns[8][index];
            attempt.gatewayMicros = columns[9][index] * TICK_MICROS;
            attempt.queueMicros = columns[10][index] * TICK_MICROS;
            attempt.modelMicros = columns[11][index] * TICK_MICROS;
            consumer.accept(attempt);
        }
    }
}
