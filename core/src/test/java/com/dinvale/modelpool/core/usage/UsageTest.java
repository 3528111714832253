package com.dinvale.modelpool.core.usage;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.UsageAck;
import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.usage.UsageLedger.Window;
import com.dinvale.modelpool.core.usage.UsageTable.Counts;
import com.dinvale.modelpool.core.usage.UsageTable.Part;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsageTest {
    private static final long MILLISECOND = 1_000_000;
    private static final Counts RESULT = new Counts(1, 1, 0, 30);

    private final VirtualScheduler time = new VirtualScheduler();
    private final SplittableRandom random = new SplittableRandom(1);
    private final UsageReporter reporter = new UsageReporter(time, this::takeRows, this::deliverReport);
    private UsageTable unreported = new UsageTable(1000);
    private UsageLedger ledger = new UsageLedger("cluster", UsageCheckpoint.getDefaultInstance(), 0);
    private int sessionNumber;
    private double lossRatio;

    private ByteString takeRows() {
        ByteString rows = unreported.encodeRows();
        unreported = new UsageTable(1000);
        return rows;
    }

    private void deliverReport(UsageReport report) {
        sendInSession(() -> {
            long sequence = ledger.applyReport(7, report, time.getNanos() / MILLISECOND);
            sendInSession(() ->
                    reporter.onAck(UsageAck.newBuilder().setSequence(sequence).build()));
        });
    }

    private void sendInSession(Runnable delivery) {
        int session = sessionNumber;
        boolean lost = random.nextDouble() < lossRatio;
        time.schedule(30 * MILLISECOND, () -> {
            if (session == sessionNumber && !lost) {
                delivery.run();
            }
        });
    }

    private static Map<String, Long> countRequests(List<UsageQuery.Row> rows) {
        return rows.stream()
                .collect(Collectors.toMap(
                        row -> String.join(" ", row.names()),
                        row -> row.counts().requestCount()));
    }

    private static Map<String, Long> countRequests(
            UsageTable table, Map<String, String> filters, String... dimensions) {
        return countRequests(new UsageQuery(List.of(dimensions), filters).collectRows(List.of(table)));
    }

    private Map<String, Long> countByTenant(Window window) {
        return countRequests(
                ledger.runQuery(new UsageQuery(List.of("tenant"), Map.of()), window, time.getNanos() / MILLISECOND)
                        .rows());
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.1})
    void totalsAreExactThroughLeaderChangesFromOldCheckpoints(double messageLossRatio) {
        lossRatio = messageLossRatio;
        reporter.onLeaderConnected();
        UsageCheckpoint checkpoint = ledger.createCheckpoint();
        Map<String, Long> expected = new HashMap<>();
        for (int step = 1; step <= 20_000; step++) {
            String tenant = "tenant-" + random.nextInt(20);
            unreported.addRow(Part.WHOLE, tenant, "model", "key", RESULT);
            expected.merge(tenant, 1L, Long::sum);
            time.advanceBy(10 * MILLISECOND);
            checkpoint = step % 1000 == 0 ? ledger.createCheckpoint() : checkpoint;
            if (step % 2713 == 0) {
                ledger = new UsageLedger("cluster", checkpoint, 0);
                sessionNumber++;
                reporter.onLeaderConnected();
            }
        }
        AtomicBoolean flushed = new AtomicBoolean();
        reporter.flushCounts(() -> flushed.set(true));
        for (int step = 0; step < 60_000 && !flushed.get(); step++) {
            time.advanceBy(MILLISECOND);
        }

        assertThat(flushed).isTrue();
        assertThat(countByTenant(Window.TOTAL)).isEqualTo(expected);
    }

    @Test
    void windowsForgetOldCountsAndTotalsDoNot() {
        reporter.onLeaderConnected();
        for (String tenant : List.of("old", "recent", "new")) {
            time.advanceBy((tenant.equals("recent") ? 4300 : 75) * 1000L * MILLISECOND);
            unreported.addRow(Part.WHOLE, tenant, "model", "key", RESULT);
        }
        time.advanceBy(1000 * MILLISECOND);

        assertThat(countByTenant(Window.MINUTE)).containsOnlyKeys("new");
        assertThat(countByTenant(Window.HOUR)).containsOnlyKeys("new", "recent");
        assertThat(countByTenant(Window.TOTAL)).containsOnlyKeys("new", "recent", "old");
    }

    @Test
    void checkpointOfAnotherClusterIsIgnored() {
        unreported.addRow(Part.WHOLE, "tenant", "model", "key", RESULT);
        ledger.applyReport(
                7, UsageReport.newBuilder().setSequence(1).setRows(takeRows()).build(), 0);
        assertThat(countByTenant(Window.TOTAL)).containsOnlyKeys("tenant");
        ledger = new UsageLedger("other", ledger.createCheckpoint(), 0);

        assertThat(countByTenant(Window.TOTAL)).isEmpty();
    }

    @Test
    void fullTableKeepsExactSumsByTenantAndByModelAndItsLargestRows() {
        UsageTable table = new UsageTable(1000);
        Map<String, Long> expectedByTenant = new HashMap<>();
        Map<String, Long> expectedByModel = new HashMap<>();
        for (int index = 0; index < 100_000; index++) {
            String tenant = index % 10 == 0 ? "heavy" : "tenant-" + random.nextInt(1500);
            String model = index % 10 == 0 ? "model-0" : "model-" + random.nextInt(500);
            table.addRow(Part.WHOLE, tenant, model, "key", RESULT);
            expectedByTenant.merge(tenant, 1L, Long::sum);
            expectedByModel.merge(model, 1L, Long::sum);
        }
        UsageTable decoded = new UsageTable(1000);
        UsageTable.decodeRows(table.encodeRows(), name -> name, decoded::addRow);

        assertThat(decoded.getSize()).isLessThanOrEqualTo(1000 + 1501 + 500);
        assertThat(countRequests(decoded, Map.of(), "tenant")).isEqualTo(expectedByTenant);
        assertThat(countRequests(decoded, Map.of(), "model")).isEqualTo(expectedByModel);
        assertThat(countRequests(decoded, Map.of(), "key")).containsExactly(Map.entry("key", 100_000L));
        assertThat(countRequests(decoded, Map.of("model", "model-0"), "tenant")).containsEntry("heavy", 10_000L);
    }

    @Test
    void newNameForEachRequestNeitherFillsMemoryNorHidesOtherTenants() {
        UsageTable table = new UsageTable(1000);
        for (int index = 0; index < 100_000; index++) {
            table.addRow(Part.WHOLE, index % 100 == 0 ? "steady" : "new-" + index, "model", "key", RESULT);
            assertThat(table.getSize()).isLessThanOrEqualTo(3001);
        }

        Map<String, Long> counts = countRequests(table, Map.of(), "tenant");
        assertThat(counts).containsEntry("steady", 1000L);
        assertThat(counts.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(100_000);
    }
}
