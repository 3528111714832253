package com.dinvale.modelpool.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.Json;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a history: a version line, then frames of a type byte, a length and a zlib stream. Compression and I/O happen on
 * a thread of its own. Thread-safe.
 */
public final class HistoryWriter implements AutoCloseable {
    public static final String FILE_NAME = "history.bin";
    static final String MAGIC = "modelpool-history ";
    static final int FORMAT_VERSION = 1;
    static final int HEADER_FRAME = 'H';
    static final int EVENTS_FRAME = 'E';
    static final int ATTEMPTS_FRAME = 'A';
    private static final int EVENTS_PER_FRAME = 256;
    private static final int MAX_QUEUED_FRAMES = 256;

    private final Path file;
    private final DataOutputStream output;
    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_FRAMES),
            Thread.ofPlatform().name("history").daemon().factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());
    private final List<HistoryEvent> events = new ArrayList<>();
    private volatile @Nullable Exception failure;

    public HistoryWriter(Path file, RunHeader header) {
        this.file = file;
        try {
            output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
            output.write((MAGIC + FORMAT_VERSION + "\n").getBytes(US_ASCII));
        } catch (IOException e) {
            throw new OperationFailedException("cannot write " + file + ": " + ErrorMessages.describeError(e), e);
        }
        submitFrame(HEADER_FRAME, () -> compressJson(header));
    }

    public void addBlock(AttemptBlock block) {
        submitFrame(ATTEMPTS_FRAME, block::compress);
    }

    public synchronized void addEvent(HistoryEvent event) {
        events.add(event);
        if (events.size() == EVENTS_PER_FRAME) {
            flushEvents();
        }
    }

    private synchronized void flushEvents() {
        HistoryEvent[] batch = events.toArray(HistoryEvent[]::new);
        events.clear();
        submitFrame(EVENTS_FRAME, () -> compressJson(batch));
    }

    private static byte[] compressJson(Object value) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream compressed = new DeflaterOutputStream(bytes)) {
            compressed.write(Json.MAPPER.writeValueAsBytes(value));
        }
        return bytes.toByteArray();
    }

    private void submitFrame(int type, Callable<byte[]> encoder) {
        executor.execute(() -> {
            try {
                byte[] payload = encoder.call();
                synchronized (output) {
                    output.writeByte(type);
                    output.writeInt(payload.length);
                    output.write(payload);
                    output.flush();
                }
            } catch (Exception e) {
                failure = e;
            }
        });
    }

    @Override
    public void close() {
        flushEvents();
        executor.close();
        try {
            output.close();
        } catch (IOException e) {
            failure = e;
        }
        Exception cause = failure;
        if (cause != null) {
            throw new OperationFailedException("cannot write " + file + ": " + cause, cause);
        }
    }
}
