package com.dinvale.modelpool.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.check.HistoryBuilder;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.StatusSampled;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void surgeFiguresFollowTheScenariosBound() {
        HistoryBuilder history = new HistoryBuilder(directory, "test");
        history.addRequests(HistoryBuilder.RECEIPTS, 100, 0, 1.9, 0.031, ReplyCode.RESULT);
        history.addRequests(HistoryBuilder.RECEIPTS, 100, 2, 16.9, 0.05, ReplyCode.RESULT);
        history.addRequests(HistoryBuilder.RECEIPTS, 100, 17, 18, 0.15, ReplyCode.RESULT);
        // From second 2, 120 invoices/s meet a quota of 60/s, and a reserve of 20/s.
        int[] resultCounts = {20, 15, 53, 54};
        for (int index = 0; index < resultCounts.length; index++) {
            history.addRequests(
                    HistoryBuilder.INVOICES, resultCounts[index], 2 + index, 2.8 + index, 0.1, ReplyCode.RESULT);
            history.addRequests(
                    HistoryBuilder.INVOICES,
                    120 - resultCounts[index],
                    2 + index,
                    2.8 + index,
                    0.001,
                    ReplyCode.NO_CAPACITY);
        }
        assertThat(Reports.createReport(history.finishHistory()).surges())
                .singleElement()
                .usingRecursiveComparison()
                .withEqualsForType((actual, expected) -> Math.abs(actual - expected) < 0.05, Double.class)
                .isEqualTo(new Report.Surge("invoice-classifier", 2, 60, 2.5, 40 + 45 + 7 + 6, 0.75, 31, 50));
    }

    @ParameterizedTest
    @CsvSource({"1990, 0, false", "2010, 0, true", "1590, 2, false", "1610, 2, true"})
    void resultsBeyondTheLiveSlotTimeFailTheRun(int resultCount, int pausedCount, boolean expectedError) {
        HistoryBuilder history = new HistoryBuilder(directory, "test");
        for (int index = 0; index < pausedCount; index++) {
            history.addFault(Action.PAUSE, NodeRole.WORKER, index, 5, 25);
        }
        // Ten workers with two slots have 2,000 times 100 ms in 10 s.
        history.addRequests(HistoryBuilder.INVOICES, resultCount, 10, 19.8, 0.1, ReplyCode.RESULT);
        assertThat(Reports.createReport(history.finishHistory()).errors())
                .hasSize(expectedError ? 1 : 0)
                .allMatch(error -> error.contains("more compute time") && error.contains("from 10 s"));
    }

    @Test
    void prefetchIsTimedUpToTheEndOfTheWarmUp() {
        HistoryBuilder history = new HistoryBuilder(directory, "test");
        long[][] samples = {{-20, 0, 0}, {-15, 900, 100}, {-10, 400, 600}, {-8, 0, 1000}, {-1, 0, 1000}, {5, 70, 2000}};
        for (long[] sample : samples) {
            long micros = HistoryBuilder.convertTime((double) sample[0]);
            history.addEvent(new StatusSampled(
                    micros, micros, 1, "controller-0", true, sample[1], sample[2], List.of(), List.of()));
        }
        assertThat(Reports.createReport(history.finishHistory()).startUp().prefetch())
                .isEqualTo(new Report.Prefetch(7, 1000, 0));
    }

    /** The commits 44d2798, fb3a3fd and d58caf23 have written the histories and their summaries. */
    @ParameterizedTest
    @CsvSource({"0.2.1", "0.3.0", "0.4.0"})
    void historyOfAnEarlierReleaseGivesTheFiguresThatItReported(String release) throws Exception {
        Path file = Path.of(
                getClass().getResource("/history-" + release + "/history.bin").toURI());
        Report report = Reports.createReport(new History(List.of(file)));
        assertThat(report.passed()).isTrue();
        assertThat(report.run().scenario().traffic().getFirst().payloadBytes()).isEqualTo(2048);
        assertThat(TextSummary.formatReport(report).lines())
                .containsAll(Files.readAllLines(file.resolveSibling("summary.txt")));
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

    @Test
    void tenantBeyondItsFairShareDoesNotCount() {
        TenantStatistics tenants = new TenantStatistics(1);
        // A bound of 5,000 leaves 2,990 to tenant 1.
        IntStream.range(0, 9000).forEach(_ -> tenants.addRequest(0, 1, false));
        IntStream.range(0, 2000).forEach(index -> tenants.addRequest(0, 2, index >= 20));
        IntStream.range(3, 13).forEach(tenant -> tenants.addRequest(0, tenant, true));
        assertThat(tenants.computeWorstFairRatio(_ -> 5000)).isEqualTo(0.99);
        assertThat(tenants.computeWorstFairRatio(_ -> 20_000)).isZero();
        assertThat(tenants.computeWorstFairRatio(_ -> 1000)).isEqualTo(1);
    }

    @Test
    void failuresOfARareModelShowBesideABusyOne() {
        HistoryBuilder builder = new HistoryBuilder(directory, "test");
        builder.addRequests(2, 1000, -1, 20, 0.02, ReplyCode.RESULT);
        builder.addRequests(3, 1, 1, 1, 1.5, ReplyCode.RESULT);
        builder.addRequests(3, 3, 2, 3, 0.001, ReplyCode.MODEL_LOADING);
        History history = builder.finishHistory();
        ModelStatistics models = new ModelStatistics(history);
        history.forEachAttempt(models::addAttempt);
        assertThat(models.computePassingShare("small", new Scenario.ModelGoal(0.99, 100, 1)))
                .isEqualTo(1);
        assertThat(models.computeWorstDecileRatio("small", new Scenario.ModelGoal(0.99, 100, 1)))
                .isEqualTo(0.25);
        assertThat(models.computePassingShare("small", new Scenario.ModelGoal(0.99, 1, 1)))
                .isEqualTo(0.5);
        assertThat(models.computeColdP99Ms("small")).isCloseTo(1500, within(2.0));
    }

    @Test
    void saturatedCpusAreReportedAsALimit() {
        HistoryBuilder history = new HistoryBuilder(directory, "test");
        IntStream.rangeClosed(4, 6)
                .forEach(second -> history.addEvent(new HistoryEvent.CpuSampled(
                        HistoryBuilder.convertTime(second),
                        Map.of(),
                        Map.of("busy:worker", 990L, "busy:gateway", 500L))));
        assertThat(Reports.createReport(history.finishHistory()).limits())
                .containsExactly("the host: the CPUs of role worker were saturated in 3 of 30 seconds, first at 3 s");
    }
}
