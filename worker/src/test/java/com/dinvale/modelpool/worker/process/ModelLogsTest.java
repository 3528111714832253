package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.LogLine;
import com.dinvale.modelpool.api.proto.LogReply;
import com.dinvale.modelpool.api.proto.LogRequest;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ModelLogsTest {
    private final ModelLogs logs = new ModelLogs();

    private LogReply readLines(String model, long afterMicros) {
        return logs.answerRequest(LogRequest.newBuilder()
                .setModel(model)
                .setAfterMicros(afterMicros)
                .setLimit(10_000)
                .build());
    }

    @Test
    void floodOfOneModelDropsOnlyItsOwnOldestLines() {
        logs.addLine("quiet", "", 1, "started");
        for (int index = 0; index < 10_000; index++) {
            logs.addLine("verbose", "", 2, "line " + index);
        }

        assertThat(readLines("quiet", 0).getLinesList()).map(LogLine::getText).containsExactly("started");
        LogReply verbose = readLines("verbose", 0);
        assertThat(verbose.getTruncated()).isTrue();
        assertThat(verbose.getSerializedSize()).isLessThan(ModelLogs.MAX_MODEL_BYTES);
        LogReply next = readLines(
                "verbose", verbose.getLines(verbose.getLinesCount() - 2).getUnixMicros());
        assertThat(next.getLinesList()).map(LogLine::getText).containsExactly("line 9999");
        assertThat(next.getTruncated()).isFalse();
    }

    @Test
    void modelThatPrintedLongestAgoIsDropped() {
        for (int index = 0; index <= ModelLogs.MAX_MODEL_COUNT; index++) {
            logs.addLine("model-" + index, "", 1, "line");
            logs.addLine("model-0", "", 1, "line");
        }

        assertThat(readLines("model-1", 0).getLinesList()).isEmpty();
        assertThat(readLines("model-0", 0).getLinesList()).isNotEmpty();
    }

    @Test
    @Timeout(120)
    void eachProcessKeepsItsLinesAndItsLastWordsBeforeAKill() throws Exception {
        BlockingQueue<String> killedLines = new LinkedBlockingQueue<>();
        BlockingQueue<String> longLines = new LinkedBlockingQueue<>();
        try (ProcessLog log = new ProcessLog()) {
            log.startProcess(
                    new ProcessBuilder("sh", "-c", "printf 'a\\r\\n'; printf 'last' >&2; kill -9 $$"),
                    killedLines::add);
            log.startProcess(new ProcessBuilder("sh", "-c", "printf '%05000d\\n' 1"), longLines::add);

            assertThat(killedLines.take() + "|" + killedLines.take()).isEqualTo("a|last");
            assertThat(longLines.take()).hasSize(4096);
            assertThat(longLines.take()).hasSize(904).endsWith("1");
        }
    }
}
