package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Prints the planner's packing and reaction times at 400 workers, in virtual time, for three seeds. */
final class ReactionBenchmark {
    private static final long PAUSE_NANOS = 45_000_000_000L;

    private ReactionBenchmark() {}

    public static void main(String[] unused) {
        printFigure("surge: loads after 200 ms", ledger -> {
            SimulatedPool pool = startSurge(ledger, 0.2);
            return pool.describeModel(INVOICE).replicas().loading();
        });
        printFigure(
                "surge: invoice slots after 8 s, of 640",
                ledger -> startSurge(ledger, 8).countReachableSlots(INVOICE));
        printFigure("no room: invoice replicas, of 240", ledger -> {
            ledger.invoice.mergeFrom(ledger.pool
                    .createModel(INVOICE, Priority.BULK, 2816, 250, 0, 0)
                    .clearApproved()
                    .build());
            return startSurge(ledger, 10).listReady(INVOICE).size();
        });
        printFigure("reserve restored after a kill, s", ledger -> timeRecovery(ledger, SimulatedWorker::kill));
        printFigure(
                "reserve restored after a pause, s",
                ledger -> timeRecovery(ledger, worker -> worker.pause(PAUSE_NANOS)));
        printFigure("the same with standby replicas, s", ledger -> {
            ledger.receipt.clearStandbyReplicas();
            return timeRecovery(ledger, worker -> worker.pause(PAUSE_NANOS));
        });
        printFigure("rollout while 40 workers pause, s", ledger -> {
            ledger.invoice.setReserveReplicas(300);
            SimulatedPool pool = ledger.start(4000, 1.1);
            pool.startRollout(RECEIPT, "receipt.1");
            pool.advanceSeconds(1);
            pool.listHolders(RECEIPT).subList(0, 40).forEach(worker -> worker.pause(PAUSE_NANOS));
            return 1 + pool.advanceUntil(() -> pool.countReady(RECEIPT, "receipt.0") == 0);
        });
        printFigure("steady: most loads and evictions in 5 s", ledger -> {
            SimulatedPool pool = startSurge(ledger, 20);
            int maxCount = 0;
            for (int window = 0; window < 12; window++) {
                int count = pool.loadCount + pool.evictionCount;
                pool.advanceSeconds(5);
                maxCount = Math.max(maxCount, pool.loadCount + pool.evictionCount - count);
            }
            return maxCount;
        });
    }

    private static SimulatedPool startSurge(LedgerPool ledger, double seconds) {
        for (ModelPolicy.Builder model : ledger.smallModels) {
            model.setStandbyReplicas(15);
        }
        SimulatedPool pool = ledger.start(200, 1.1);
        pool.waitUntilSettled();
        pool.ratesByModel.put(INVOICE, 6000.0);
        pool.advanceSeconds(seconds);
        return pool;
    }

    private static double timeRecovery(LedgerPool ledger, Consumer<SimulatedWorker> fault) {
        SimulatedPool pool = startSurge(ledger, 3);
        pool.listHolders(RECEIPT).stream()
                .filter(worker -> worker.getSharedSlots() == 1)
                .limit(40)
                .toList()
                .forEach(fault);
        return pool.advanceUntil(() -> pool.isReserveSatisfied(RECEIPT));
    }

    private static void printFigure(String label, ToDoubleFunction<LedgerPool> measurement) {
        System.out.printf(
                "%-42s%s%n",
                label,
                LongStream.rangeClosed(1, 3)
                        .mapToObj(seed -> String.format(
                                Locale.ROOT, "%8.2f", measurement.applyAsDouble(new LedgerPool(seed, 1, 60))))
                        .collect(Collectors.joining()));
    }
}
