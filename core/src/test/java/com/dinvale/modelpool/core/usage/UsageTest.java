package com.dinvale.modelpool.core.usage;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.UsageAck;
import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.api.proto.UsageReport;
import com.dinvale.modelpool.api.proto.UsageSource;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.usage.UsageLedger.Window;
import com.dinvale.modelpool.core.usage.UsageTable.Counts;
import com.dinvale.modelpool.core.usage.UsageTable.Part;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private final Map<List<Long>, UsageReport> disk = new HashMap<>();
    private UsageReporter reporter = startReporter(7);
    private UsageTable unreported = new UsageTable(1000);
    private UsageLedger ledger = new UsageLedger("cluster", 1, UsageCheckpoint.getDefaultInstance(), 0);
    private UsageCheckpoint checkpoint = ledger.createCheckpoint();
    private int sessionNumber;
    private double lossRatio;

    private UsageReporter startReporter(long incarnation) {
        return new UsageReporter(time, incarnation, new ArrayList<>(disk.values()), new UsageReporter.Host() {
            @Override
            public ByteString takeRows() {
                return UsageTest.this.takeRows();
            }

            @Override
            public void sendReport(UsageReport report) {
                deliverReport(report);
            }

            @Override
            public void storeReport(UsageReport report) {
                disk.put(List.of(report.getIncarnation(), report.getSequence()), report);
            }

            @Override
            public void deleteReport(UsageReport report) {
                disk.remove(List.of(report.getIncarnation(), report.getSequence()));
            }
        });
    }

    private void restartGateway(long incarnation) {
        reporter.close();
        unreported = new UsageTable(1000);
        sessionNumber++;
        reporter = startReporter(incarnation);
        reporter.onLeaderConnected();
    }

    private void restartLeader() {
        ledger = new UsageLedger("cluster", checkpoint.getTerm() + 1, checkpoint, 0);
        sessionNumber++;
        reporter.onLeaderConnected();
    }

    private void flushReporter() {
        AtomicBoolean flushed = new AtomicBoolean();
        reporter.flushCounts(() -> flushed.set(true));
        for (int step = 0; step < 60_000 && !flushed.get(); step++) {
            time.advanceBy(MILLISECOND);
        }
        assertThat(flushed).isTrue();
    }

    private void serveRequests(int count) {
        for (int index = 0; index < count; index++) {
            unreported.addRow(Part.WHOLE, "tenant", "model", "key", RESULT);
            time.advanceBy(UsageReporter.INTERVAL_NANOS);
        }
    }

    private ByteString takeRows() {
        ByteString rows = unreported.encodeRows();
        unreported = new UsageTable(1000);
        return rows;
    }

    private void deliverReport(UsageReport report) {
        sendInSession(() -> {
            long sequence = ledger.applyReport(report.getIncarnation(), report, time.getNanos() / MILLISECOND);
            checkpoint = report.getCheckpointRequested() ? ledger.createCheckpoint() : checkpoint;
            UsageAck ack = UsageAck.newBuilder()
                    .setIncarnation(report.getIncarnation())
                    .setSequence(sequence)
                    .setDurableSequence(checkpoint.getSourcesList().stream()
                            .filter(source -> source.getIncarnation() == report.getIncarnation())
                            .mapToLong(UsageSource::getSequence)
                            .sum())
                    .build();
            sendInSession(() -> reporter.onAck(ack));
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
        Map<String, Long> expected = new HashMap<>();
        for (int step = 1; step <= 20_000; step++) {
            String tenant = "tenant-" + random.nextInt(20);
            unreported.addRow(Part.WHOLE, tenant, "model", "key", RESULT);
            expected.merge(tenant, 1L, Long::sum);
            time.advanceBy(10 * MILLISECOND);
            checkpoint = step % 1000 == 0 ? ledger.createCheckpoint() : checkpoint;
            if (step % 2713 == 0) {
                restartLeader();
            }
        }
        flushReporter();
        restartLeader();

        assertThat(countByTenant(Window.TOTAL)).isEqualTo(expected);
        assertThat(ledger.countGaps(Set.of())).isZero();
        assertThat(disk).isEmpty();
    }

    @Test
    void reportsThatOnlyTheLeadersMemoryHadOutlastAnHourWithoutALeader() {
        reporter.onLeaderConnected();
        serveRequests(20);
        lossRatio = 1;
        serveRequests(18_000);
        assertThat(disk).hasSizeLessThan(25);
        lossRatio = 0;
        restartLeader();
        time.advanceBy(5000 * MILLISECOND);

        assertThat(countByTenant(Window.TOTAL)).containsExactly(Map.entry("tenant", 18_020L));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.1, 1})
    void crashedGatewaysReportWhatTheirDiskHasOnce(double messageLossRatio) {
        lossRatio = messageLossRatio;
        reporter.onLeaderConnected();
        for (int round = 0; round < 40; round++) {
            serveRequests(10);
            checkpoint = random.nextInt(3) == 0 ? ledger.createCheckpoint() : checkpoint;
            if (random.nextBoolean()) {
                restartLeader();
            }
            restartGateway(100 + round);
        }
        lossRatio = 0;
        flushReporter();
        restartLeader();

        assertThat(countByTenant(Window.TOTAL)).containsExactly(Map.entry("tenant", 400L));
        assertThat(ledger.countGaps(Set.of())).isEqualTo(40);
        assertThat(disk).isEmpty();
    }

    @Test
    void tenantsKeepTheirNamesThroughAnOutageOfTheControllers() {
        lossRatio = 1;
        reporter.onLeaderConnected();
        for (int index = 1; index <= 80_000; index++) {
            unreported.addRow(Part.WHOLE, "tenant-" + index, "model", "key", RESULT);
            time.advanceBy(index % 800 == 0 ? UsageReporter.INTERVAL_NANOS : 0);
        }
        lossRatio = 0;
        restartLeader();
        flushReporter();

        assertThat(countByTenant(Window.TOTAL)).hasSize(80_000).doesNotContainKey(UsageTable.OTHER_TENANTS);
    }

    @Test
    void gatewayAsksForACheckpointBeforeItsReportsReachTheirLimit() {
        reporter.onLeaderConnected();
        serveRequests(10_000);
        time.advanceBy(1000 * MILLISECOND);

        assertThat(countByTenant(Window.TOTAL)).containsExactly(Map.entry("tenant", 10_000L));
        assertThat(disk).hasSizeLessThan(2100);
    }

    @Test
    void skippedReportsAndDisconnectedGatewaysCountAsGaps() {
        UsageReport.Builder report = UsageReport.newBuilder().setUnfinished(true);
        ledger.applyReport(7, report.setSequence(1).build(), 0);
        assertThat(ledger.countGaps(Set.of(7L))).isZero();
        assertThat(ledger.countGaps(Set.of())).isOne();

        ledger.applyReport(7, report.setSequence(3).setUnfinished(false).build(), 0);
        assertThat(ledger.countGaps(Set.of(7L))).isOne();
        assertThat(ledger.countGaps(Set.of())).isOne();
    }

    @Test
    void checkpointWithOnlySlotTimeIsNewer() {
        unreported.addRow(Part.WHOLE, "tenant", "model", "key", new Counts(0, 0, 0, 500));
        ledger.applyReport(
                7, UsageReport.newBuilder().setSequence(1).setRows(takeRows()).build(), 0);

        assertThat(UsageCheckpoints.supersedes(ledger.createCheckpoint(), checkpoint))
                .isTrue();
        assertThat(UsageCheckpoints.supersedes(checkpoint, ledger.createCheckpoint()))
                .isFalse();
    }

    @Test
    void leaderContinuesTheLatestTermAndDoesNotCountAnEmptyDisk() {
        List<String> members = List.of("a", "b", "c");
        UsageCheckpoint empty = UsageCheckpoint.getDefaultInstance();
        UsageCheckpoint abandoned =
                checkpoint.toBuilder().setReportCount(9).setRequestCount(90).build();
        UsageCheckpoint durable = checkpoint.toBuilder()
                .setTerm(2)
                .setReportCount(5)
                .setRequestCount(50)
                .build();

        assertThat(UsageCheckpoints.selectNewest("cluster", members, Map.of("a", abandoned, "b", durable)))
                .contains(durable);
        assertThat(UsageCheckpoints.selectNewest("cluster", members, Map.of("a", abandoned, "b", empty)))
                .isEmpty();
        assertThat(UsageCheckpoints.selectNewest("cluster", members, Map.of("a", empty, "b", empty, "c", durable)))
                .contains(durable);
    }

    @Test
    void checkpointWithoutATermIsOrderedByItsRequests() {
        UsageCheckpoint released =
                checkpoint.toBuilder().clearTerm().setRequestCount(50).build();
        UsageCheckpoint continued = new UsageLedger("cluster", 3, released, 0).createCheckpoint();

        assertThat(UsageCheckpoints.supersedes(released, checkpoint)).isTrue();
        assertThat(UsageCheckpoints.supersedes(continued, released)).isTrue();
        assertThat(continued.getRequestCount()).isEqualTo(50);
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
        ledger = new UsageLedger("other", 1, ledger.createCheckpoint(), 0);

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
