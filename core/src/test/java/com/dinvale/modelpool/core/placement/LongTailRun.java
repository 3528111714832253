package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;

import java.util.List;
import java.util.Map;

/** One run of the scenario {@code long-tail}, with every request, in virtual time. */
final class LongTailRun {
    final SimulatedPool pool;
    final SimulatedClient smallClient;
    final SimulatedClient invoiceClient;
    final long startNanos;
    final int loadCount;

    /** The workers share one machine. {@code startRate} is its {@link SimulatedPool#startRate}. */
    LongTailRun(long seed, double scale, double startRate) {
        LedgerPool ledger = new LedgerPool(seed, scale, (int) (2000 * scale));
        pool = ledger.pool;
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
        new SimulatedClient(pool, Map.of(RECEIPT, 3000 * scale));
        invoiceClient = new SimulatedClient(pool, Map.of(INVOICE, 500 * scale));
        smallClient = new SimulatedClient(pool, pool.drawZipfRates(names, 1500 * scale, 1.5));
        pool.advanceSeconds(60);

        startNanos = pool.scheduler.getNanos();
        int warmUpLoadCount = pool.loadCount;
        smallClient.replies.clear();
        invoiceClient.replies.clear();
        pool.advanceSeconds(30);
        invoiceClient.setRates(Map.of(INVOICE, 3000 * scale));
        for (int seconds : new int[] {10, 40}) {
            pool.advanceSeconds(seconds);
            smallClient.setRates(pool.drawZipfRates(names, 1500 * scale, 1.5));
        }
        pool.advanceSeconds(10);
        loadCount = pool.loadCount - warmUpLoadCount;
    }
}
