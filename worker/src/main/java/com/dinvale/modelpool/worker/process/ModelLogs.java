package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.LogLine;
import com.dinvale.modelpool.api.proto.LogReply;
import com.dinvale.modelpool.api.proto.LogRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** The last lines of the models that have most recently printed, whether or not their processes still run. Thread-safe. */
public final class ModelLogs {
    static final int MAX_MODEL_COUNT = 64;
    static final int MAX_MODEL_BYTES = 64 << 10;

    /** What a line takes on the heap besides its text. */
    private static final int LINE_OVERHEAD_BYTES = 100;

    private final LinkedHashMap<String, Tail> tailsByModel = new LinkedHashMap<>();
    private long lastMicros;

    private static final class Tail {
        final ArrayDeque<LogLine> lines = new ArrayDeque<>();
        int byteCount;
        long droppedMicros;
    }

    synchronized void addLine(String model, String digest, long pid, String text) {
        lastMicros = Math.max(lastMicros + 1, System.currentTimeMillis() * 1000);
        Tail tail = tailsByModel.getOrDefault(model, new Tail());
        tailsByModel.putLast(model, tail);
        tail.lines.add(LogLine.newBuilder()
                .setUnixMicros(lastMicros)
                .setDigest(digest)
                .setPid(pid)
                .setText(text)
                .build());
        tail.byteCount += text.length() + LINE_OVERHEAD_BYTES;
        while (tail.byteCount > MAX_MODEL_BYTES) {
            LogLine dropped = tail.lines.remove();
            tail.byteCount -= dropped.getText().length() + LINE_OVERHEAD_BYTES;
            tail.droppedMicros = dropped.getUnixMicros();
        }
        if (tailsByModel.size() > MAX_MODEL_COUNT) {
            tailsByModel.pollFirstEntry();
        }
    }

    public synchronized LogReply answerRequest(LogRequest request) {
        Tail tail = tailsByModel.getOrDefault(request.getModel(), new Tail());
        List<LogLine> lines = new ArrayList<>(tail.lines);
        lines.removeIf(line -> line.getUnixMicros() <= request.getAfterMicros());
        int skippedCount = Math.clamp((long) lines.size() - request.getLimit(), 0, lines.size());
        return LogReply.newBuilder()
                .setId(request.getId())
                .addAllLines(lines.subList(skippedCount, lines.size()))
                .setTruncated(skippedCount > 0 || tail.droppedMicros > request.getAfterMicros())
                .build();
    }
}
