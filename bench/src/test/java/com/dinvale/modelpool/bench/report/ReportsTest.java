package com.dinvale.modelpool.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.bench.check.HistoryBuilder;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.ReplyCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportsTest {
    @TempDir
    Path directory;

    @Test
    void requestWithoutAResultIsInfinitelyLateAndGoodputCountsAtCompletion() {
        HistoryBuilder history = new HistoryBuilder(directory, "test");
        history.addRequests(HistoryBuilder.RECEIPTS, 50, -1, -0.5, 0.5 - 0.02, ReplyCode.RESULT);
        history.addRequests(HistoryBuilder.RECEIPTS, 99, 0.98, 0.99, 0.03, ReplyCode.RESULT);
        history.addRequests(HistoryBuilder.RECEIPTS, 1, 5, 5, 0.002, ReplyCode.NO_CAPACITY);
        Report report = Reports.createReport(history.finishHistory());
        Report.Group receipts = report.groups().getFirst();
        assertThat(receipts.offered()).isEqualTo(100);
        assertThat(receipts.successRatio()).isEqualTo(0.99);
        assertThat(receipts.p99Ms()).isCloseTo(30, within(0.05));
        assertThat(receipts.p999Ms()).isInfinite();
        assertThat(receipts.worstSecond()).isEqualTo(5);
        assertThat(receipts.refusalP99Ms()).isCloseTo(2, within(0.02));
        assertThat(receipts.series().goodput()).startsWith(0, 99, 0);
        assertThat(report.expectations()).extracting(Report.Goal::met).containsExactly(true, false);
        assertThat(report.passed()).isFalse();
    }

    @Test
    void goalWithoutRequestsIsNotMet() {
        assertThat(Reports.createReport(new HistoryBuilder(directory, "test").finishHistory())
                        .expectations())
                .extracting(Report.Goal::met)
                .containsExactly(false, false);
    }

    @Test
    void namesStayTextInThePageAndThePlot() throws IOException {
        Reports.writeReport(
                Reports.createReport(new HistoryBuilder(directory, "<script>&").finishHistory()), directory);
        for (String name : List.of("report.html", "plot.svg")) {
            assertThat(Files.readString(directory.resolve(name)))
                    .contains("&lt;script&gt;&amp;")
                    .doesNotContain("<script>", "NaN");
        }
    }

    @Test
    void damagedHistoryIsRefusedWithItsCause() throws IOException {
        new HistoryBuilder(directory, "test").finishHistory();
        Path file = directory.resolve(HistoryWriter.FILE_NAME);
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 9));
        assertThatThrownBy(() -> new History(List.of(file))).hasMessageContaining("is truncated");
        Files.writeString(file, "modelpool-history 2\n");
        assertThatThrownBy(() -> new History(List.of(file))).hasMessageContaining("format version 2");
        Files.writeString(file, "{}");
        assertThatThrownBy(() -> new History(List.of(file))).hasMessageContaining("not a modelpool history");
    }
}
