package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Runs the scenario {@code long-tail}, with every request, in virtual time. The workers share one machine. */
final class LongTailBenchmark {
    private final SimulatedClient smallClient;
    private final SimulatedClient invoiceClient;
    private final int loadCount;

    private LongTailBenchmark(long seed, double startRate) {
        LedgerPool ledger = new LedgerPool(seed, 1, 2000);
        SimulatedPool pool = ledger.pool;
        pool.loadNanos = 2_050_000_000;
        pool.startRate = startRate;
        ledger.machineId = "shared";
        ledger.receipt.setDeadlineNanos(180_000_000);
        ledger.invoice.setDeadlineNanos(2_000_000_000);
        ledger.smallModels.forEach(model -> model.setReserveReplicas(0)
                .setReserveSlots(0)
                .setMemoryBytes(128 << 20)
                .setDeadlineNanos(6_000_000_000L));
        pool.addGateways(4);
        ledger.applyModels();
        List<String> names = ledger.listSmallNames();
        new SimulatedClient(pool, Map.of(RECEIPT, 3000.0));
        invoiceClient = new SimulatedClient(pool, Map.of(INVOICE, 500.0));
        smallClient = new SimulatedClient(pool, pool.drawZipfRates(names, 1500, 1.5));
        pool.advanceSeconds(60);

        int warmUpLoadCount = pool.loadCount;
        smallClient.replies.clear();
        invoiceClient.replies.clear();
        pool.advanceSeconds(30);
        invoiceClient.setRates(Map.of(INVOICE, 3000.0));
        for (int seconds : new int[] {10, 40}) {
            pool.advanceSeconds(seconds);
            smallClient.setRates(pool.drawZipfRates(names, 1500, 1.5));
        }
        pool.advanceSeconds(10);
        loadCount = pool.loadCount - warmUpLoadCount;
    }

    /** The argument is the {@link SimulatedPool#startRate}. */
    public static void main(String[] arguments) {
        for (int seed = 1; seed <= 3; seed++) {
            LongTailBenchmark run = new LongTailBenchmark(seed, Double.parseDouble(arguments[0]));
            System.out.printf(
                    Locale.ROOT,
                    "seed %d: success of the small models %.4f, of invoices %.4f; %d loads%n",
                    seed,
                    run.smallClient.computeSuccessRatio(),
                    run.invoiceClient.computeSuccessRatio(),
                    run.loadCount);
        }
    }
}
