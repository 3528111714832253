package com.dinvale.modelpool.bench.check;

import static com.dinvale.modelpool.bench.check.HistoryBuilder.INVOICES;
import static com.dinvale.modelpool.bench.check.HistoryBuilder.RECEIPTS;
import static com.dinvale.modelpool.bench.check.HistoryBuilder.convertTime;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.ClockCompared;
import com.dinvale.modelpool.bench.history.HistoryEvent.DigestSeen;
import com.dinvale.modelpool.bench.history.HistoryEvent.ModelPolicy;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolRead;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.ChurnPlan;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each rule is tested on both sides of its limit. The receipts' deadline is 1 s, and the invoices' burst is 15. */
class CheckerTest {
    private static final List<ReplicaStatus> PINNED =
            List.of(new ReplicaStatus("receipt-triage", "old", "ready", "pinned"));
    private static final List<List<ReplicaStatus>> SATISFIED_RESERVE = Collections.nCopies(4, PINNED);

    private HistoryBuilder history;

    @BeforeEach
    void createHistory(@TempDir Path directory) {
        history = new HistoryBuilder(directory, "test");
    }

    private void assertViolated(String promises) {
        assertThat(String.join(
                        " ",
                        Checker.checkPromises(history.finishHistory()).stream()
                                .filter(verdict -> verdict.status() == Verdict.Status.VIOLATED)
                                .map(Verdict::promise)
                                .toList()))
                .isEqualTo(promises);
    }

    private void killControllers() {
        for (int index = 0; index < 3; index++) {
            history.addFault(Action.KILL, NodeRole.CONTROLLER, index, 10, 20);
        }
    }

    @Test
    void goodHistoryHoldsEveryPromise() {
        history.addRequests(RECEIPTS, 1500, 0, 30, 0.03, ReplyCode.RESULT);
        history.addRequests(INVOICES, 1800, 0, 30, 0.1, ReplyCode.RESULT);
        history.addRequests(INVOICES, 9000, 0, 30, 0.001, ReplyCode.QUOTA_EXCEEDED);
        history.addStatus(1, 1, SATISFIED_RESERVE);
        history.addStatus(9, 1, SATISFIED_RESERVE);
        killControllers();
        assertThat(Checker.checkPromises(history.finishHistory()))
                .hasSize(7)
                .allMatch(verdict -> verdict.status() == Verdict.Status.HELD);
    }

    @ParameterizedTest
    @CsvSource({
        "50, 2, true, HELD",
        "50, 3, true, VIOLATED",
        "51, 100, true, NOT_EXERCISED",
        "50, 3, false, NOT_EXERCISED"
    })
    void tenantWithinHalfOfTheLargestShareIsRarelyRefused(
            int smallRate, int refusalCount, boolean floodRefused, Verdict.Status expected) {
        for (int second = 0; second < 30; second++) {
            for (int index = 0; index < 200 + smallRate; index++) {
                boolean small = index >= 200;
                boolean refused = small ? (index - 200) * 30 + second < refusalCount : index >= 100 && floodRefused;
                Attempt attempt = history.createRequest(
                        INVOICES, second + index / 300.0, 0.001, refused ? ReplyCode.QUOTA_EXCEEDED : ReplyCode.RESULT);
                attempt.tenant = small ? 2 : 1;
                history.addAttempt(attempt);
            }
        }
        History finished = history.finishHistory();
        TenantCheck check = new TenantCheck(finished, new FaultTimeline(finished));
        finished.forEachAttempt(check::observeAttempt);

        assertThat(check.finishCheck().status()).isEqualTo(expected);
    }

    @Test
    void emptyHistoryExercisesNothing() {
        assertThat(Checker.checkPromises(history.finishHistory()))
                .hasSize(7)
                .allMatch(verdict -> verdict.status() == Verdict.Status.NOT_EXERCISED);
    }

    @ParameterizedTest
    @EnumSource(
            names = {"WRONG_ANSWER", "MALFORMED_REPLY", "DUPLICATE_REPLY", "INVALID", "NO_REPLY", "TRANSPORT_ERROR"})
    void badReplyViolatesP1(ReplyCode code) {
        history.addRequests(INVOICES, 1, 1, 1, 0.1, code);
        assertViolated("P1");
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, 0, 1.05, ''",
        "PAUSE, 0, 0.5, ''",
        "KILL, 1, 1.05, P1",
        "KILL, 0, 1.2, P1",
        "RESTART, 0, 1.05, P1"
    })
    void onlyItsOwnGatewaysFailureExemptsALostRequest(Action action, int gateway, double fromS, String violated) {
        history.addRequests(INVOICES, 1, 1, 1, 0.1, ReplyCode.TRANSPORT_ERROR);
        history.addFault(action, NodeRole.GATEWAY, gateway, fromS, 5);
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({"0, P1", "1, ''", "2, P1"})
    void requestEndsExactlyOnce(int endCount, String violated) {
        Attempt attempt = history.createRequest(INVOICES, 1, 0.1, ReplyCode.RESULT);
        for (int index = 0; index < endCount; index++) {
            history.addAttempt(attempt);
        }
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({
        "RESULT, 10, 1, ''",
        "RESULT, 11, 1, P2",
        "DEADLINE, 11, 0, P2",
        "NO_CAPACITY, 11, 0, ''",
        "RESULT, 11, 2, ''"
    })
    void onePercentOfAdmittedReceiptsMayBeLate(ReplyCode code, int lateCount, int killedWorkers, String violated) {
        history.addRequests(RECEIPTS, 1000 - lateCount, 0, 20, 0.03, ReplyCode.RESULT);
        history.addRequests(RECEIPTS, lateCount, 21, 22, 1.001, code);
        for (int index = 0; index < killedWorkers; index++) {
            history.addFault(Action.KILL, NodeRole.WORKER, index, 20.5, 30);
        }
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({"21, 1, 0.1, ''", "22, 1, 0.1, P3", "1200, 21, 0.1, ''", "1230, 21, 0.1, P3"})
    void admissionsStayWithinRateAndBurst(int count, double untilS, double latencyS, String violated) {
        history.addRequests(INVOICES, count, 1, untilS, latencyS, ReplyCode.RESULT);
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({"1, 6, ''", "8, 13, P3"})
    void lowerQuotaAppliesFiveSecondsAfterItsAcknowledgement(double fromS, double untilS, String violated) {
        history.addChange(1, 2, 2, new ModelPolicy(INVOICES, 20, List.of("invoice")));
        history.addRequests(INVOICES, 250, fromS, untilS, 0.1, ReplyCode.RESULT);
        assertViolated(violated);
    }

    @Test
    void slowRefusalsViolateP3() {
        history.addRequests(INVOICES, 100, 1, 2, 0.101, ReplyCode.QUOTA_EXCEEDED);
        assertViolated("P3");
    }

    @ParameterizedTest
    @CsvSource({"6.9, false, ''", "7.1, false, P4", "7.1, true, ''"})
    void workerHasAChangeWithinFiveSeconds(double sampleS, boolean paused, String violated) {
        history.addChange(1, 2, 2);
        history.addStatus(sampleS, 1, List.of(List.of()));
        if (paused) {
            history.addFault(Action.PAUSE, NodeRole.WORKER, 0, 0, 3);
        }
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({
        "1.5, 1, pool-1, ''",
        "1.5, 2, pool-2, ''",
        "2.5, 1, pool-1, P4",
        "2.5, 3, pool-1, P4",
        "2.5, 3, pool-2, ''",
        "0.5, 2, pool-2, P4"
    })
    void readShowsTheAcknowledgedPool(double readS, long revision, String fingerprint, String violated) {
        history.addChange(1, 2, 2);
        history.addEvent(new PoolRead(convertTime(readS), convertTime(readS + 0.01), revision, fingerprint));
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 5.999, 0, ''",
        "0, 6.001, 0, P5",
        "0, 6.001, 600, ''",
        "0, 9, 0, ''",
        "1, 0.9, 0, P5",
        "1, 0.99, 0, ''"
    })
    void resultNeedsADigestThatWasApprovedDuringTheAttempt(
            int digestIndex, double sentS, long clockErrorMicros, String violated) {
        history.addChange(1, 2, 2, new ModelPolicy(RECEIPTS, 90, List.of("old", "new")));
        history.addChange(5, 6, 3, new ModelPolicy(RECEIPTS, 90, List.of("new")));
        history.addChange(8, 9, 4, new ModelPolicy(RECEIPTS, 90, List.of("old", "new")));
        history.addEvent(new ClockCompared(0, clockErrorMicros));
        Attempt attempt = history.createRequest(RECEIPTS, sentS, 0.03, ReplyCode.RESULT);
        attempt.digestIndex = digestIndex;
        history.addAttempt(attempt);
        assertViolated(violated);
    }

    @Test
    void answerOfAnotherArtifactThanTheNamedOneViolatesP5() {
        history.addEvent(new DigestSeen(RECEIPTS, 2, "old", 1));
        Attempt attempt = history.createRequest(RECEIPTS, 1, 0.03, ReplyCode.RESULT);
        attempt.digestIndex = 2;
        history.addAttempt(attempt);
        assertViolated("P5");
    }

    @Test
    void replicaOfAnUnapprovedDigestViolatesP5() {
        history.addStatus(1, 1, List.of(List.of(new ReplicaStatus("receipt-triage", "new", "ready", "elastic"))));
        assertViolated("P5");
    }

    @ParameterizedTest
    @CsvSource({"false, false, P6", "true, false, ''", "false, true, ''"})
    void pinnedReplicaLeavesOnlyAfterItsReplacementOrAFault(boolean replaced, boolean killed, String violated) {
        history.addStatus(1, 1, List.of(PINNED, PINNED, PINNED, PINNED, List.of()));
        history.addStatus(2, 1, List.of(List.of(), PINNED, PINNED, PINNED, replaced ? PINNED : List.of()));
        if (killed) {
            history.addFault(Action.KILL, NodeRole.WORKER, 0, 1.2, 1.8);
        }
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({"true, false, ready, ''", "false, false, ready, P6", "true, true, ready, P6", "true, false, failed, P6"
    })
    void pinnedReplicaIsPreemptedOnlyByACriticalReserveThatIsShort(
            boolean killed, boolean emptyWorker, String state, String violated) {
        List<ReplicaStatus> full = List.of(new ReplicaStatus("invoice-classifier", "invoice", "ready", "pinned"));
        List<ReplicaStatus> preempted = List.of(new ReplicaStatus("receipt-triage", "old", state, "pinned"));
        int workerCount = emptyWorker ? 6 : 5;
        history.addStatus(
                1,
                1,
                List.of(PINNED, PINNED, PINNED, PINNED, full, List.<ReplicaStatus>of())
                        .subList(0, workerCount));
        history.addStatus(
                2,
                1,
                List.of(
                                killed ? List.<ReplicaStatus>of() : PINNED,
                                PINNED,
                                PINNED,
                                PINNED,
                                preempted,
                                List.<ReplicaStatus>of())
                        .subList(0, workerCount));
        if (killed) {
            history.addFault(Action.KILL, NodeRole.WORKER, 0, 1.2, 1.8);
        }
        assertViolated(violated);
    }

    @Test
    void overfullWorkerViolatesP6() {
        history.addStatus(
                1,
                1,
                List.of(Collections.nCopies(
                        2, new ReplicaStatus("invoice-classifier", "invoice", "loading", "elastic"))));
        assertViolated("P6");
    }

    @ParameterizedTest
    @CsvSource({"500, P6", "1000, ''"})
    void modelWithinItsReserveIsServed(int requestCount, String violated) {
        history.addStatus(0, 1, SATISFIED_RESERVE);
        history.addStatus(9, 1, SATISFIED_RESERVE);
        history.addRequests(RECEIPTS, requestCount, 1, 8, 0.03, ReplyCode.RESULT);
        history.addRequests(RECEIPTS, 20, 1, 8, 0.001, ReplyCode.NO_CAPACITY);
        assertViolated(violated);
    }

    @ParameterizedTest
    @CsvSource({"1, P7", "2, ''"})
    void stalePolicyDuringAnOutageNeedsALostGatewayMajority(int killedGateways, String violated) {
        killControllers();
        for (int index = 1; index <= killedGateways; index++) {
            history.addFault(Action.KILL, NodeRole.GATEWAY, index, 10, 20);
        }
        history.addRequests(RECEIPTS, 1, 15, 15, 0.001, ReplyCode.POLICY_STALE);
        assertViolated(violated);
    }

    @Test
    void secondWithoutResultsWhileTheStoreIsDownViolatesP7() {
        history.addFault(Action.KILL, NodeRole.STORE, 0, 10, 20);
        history.addRequests(INVOICES, 200, 0, 12, 0.1, ReplyCode.RESULT);
        history.addRequests(INVOICES, 20, 12, 13, 0.001, ReplyCode.NO_CAPACITY);
        assertViolated("P7");
    }

    @ParameterizedTest
    @CsvSource({"4, 11, ''", "6, 11, P4", "4, 4.5, P1"})
    void deletionOfAModelIsDurableAndExemptsOnlyLaterRequests(double readS, double requestS, String violated) {
        long micros = HistoryBuilder.convertTime(5);
        history.addEvent(new HistoryEvent.ModelChanged(
                micros,
                micros,
                micros + 1000,
                ChurnPlan.Kind.DELETE,
                new HistoryEvent.ModelPolicy(INVOICES, 60, List.of())));
        history.addEvent(new HistoryEvent.ModelsRead(
                HistoryBuilder.convertTime(readS),
                List.of(new HistoryEvent.ModelPolicy(INVOICES, 60, List.of("invoice")))));
        history.addRequests(INVOICES, 1, requestS, requestS, 0.001, ReplyCode.INVALID);
        assertViolated(violated);
    }
}
