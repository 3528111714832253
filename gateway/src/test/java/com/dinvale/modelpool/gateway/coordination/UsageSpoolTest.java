package com.dinvale.modelpool.gateway.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.UsageReport;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageSpoolTest {
    private static UsageReport createReport(long sequence, String rows) {
        return UsageReport.newBuilder()
                .setIncarnation(7)
                .setSequence(sequence)
                .setRows(ByteString.copyFromUtf8(rows))
                .build();
    }

    private static List<UsageReport> readReports(Path directory) {
        try (UsageSpool spool = new UsageSpool(directory)) {
            return spool.readReports();
        }
    }

    @Test
    void nextProcessReadsTheNewestFormOfEachRetainedReport(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("usage");
        try (UsageSpool spool = new UsageSpool(directory)) {
            spool.storeReport(createReport(1, "durable"));
            spool.storeReport(createReport(2, "first"));
            spool.flushChanges().join();
            spool.storeReport(createReport(2, "merged"));
            spool.deleteReport(createReport(1, "durable"));
            spool.flushChanges().join();
        }
        Files.writeString(directory.resolve("7-3.report"), "damaged");
        assertThat(readReports(directory)).containsExactly(createReport(2, "merged"));

        try (UsageSpool spool = new UsageSpool(directory)) {
            spool.readReports().forEach(spool::deleteReport);
            spool.flushChanges().join();
        }
        assertThat(readReports(directory)).isEmpty();
    }

    @Test
    void failedWriteIsRepeated(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("usage");
        Path obstacle = Files.createDirectories(directory.resolve("partial.tmp"));
        try (UsageSpool spool = new UsageSpool(directory)) {
            spool.storeReport(createReport(1, "rows"));
            spool.flushChanges().join();
            Files.delete(obstacle);
            spool.flushChanges().join();
        }

        assertThat(readReports(directory)).containsExactly(createReport(1, "rows"));
    }
}
