package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;

import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The scenario {@code month-end} on 100 prefetched machines, with every request, in virtual time. An invoice replica
 * takes 5 s or more to load, and the worker's requests take half as long again meanwhile.
 */
final class SurgeRun {
    final SimulatedPool pool;
    final long surgeNanos;
    final long faultNanos;
    /** The loads during the 15 s after the surge began. */
    final List<PlacementEvent> loads;
    /** The workers that were loading an invoice replica at the fault. */
    final Set<String> loadingWorkerIds;
    /** The workers that had the receipt artifact at the fault. */
    final Set<String> cachingWorkerIds;

    /** The slowest machine takes {@code maxSlowdown} times as long as the fastest. */
    SurgeRun(long seed, double maxSlowdown, double invoiceRate) {
        LedgerPool ledger = new LedgerPool(seed, 0.25, 15);
        pool = ledger.pool;
        pool.maxSlowdown = maxSlowdown;
        pool.loadingSlowdown = 1.5;
        pool.loadNanosPerByte = 1;
        ledger.receipt.setDeadlineNanos(180_000_000);
        ledger.invoice.setDeadlineNanos(2_000_000_000);
        ledger.smallModels.forEach(model -> model.setStandbyReplicas(15).setDeadlineNanos(1_000_000_000));
        pool.addGateways(2);
        ledger.applyModels();
        pool.advanceSeconds(20);
        new SimulatedClient(pool, Map.of(RECEIPT, 750.0));
        new SimulatedClient(pool, pool.drawZipfRates(ledger.listSmallNames(), 375, 1.1));
        SimulatedClient invoices = new SimulatedClient(pool, Map.of(INVOICE, 125.0));
        pool.advanceSeconds(40);

        surgeNanos = pool.scheduler.getNanos();
        invoices.setRates(Map.of(INVOICE, invoiceRate));
        pool.advanceSeconds(3);
        faultNanos = pool.scheduler.getNanos();
        cachingWorkerIds = Set.copyOf(pool.getCachingWorkers("receipt.0"));
        loadingWorkerIds = pool.workersById.values().stream()
                .filter(worker -> worker.core.listReplicas().stream()
                        .anyMatch(replica ->
                                replica.getModel().equals(INVOICE) && replica.getState() == ReplicaState.LOADING))
                .map(worker -> worker.id)
                .collect(Collectors.toSet());
        List<SimulatedWorker> holders = pool.listHolders(RECEIPT);
        holders.removeIf(worker -> worker.getSharedSlots() > 1);
        holders.subList(0, 5).forEach(SimulatedWorker::kill);
        holders.subList(5, 10).forEach(worker -> worker.pause(45_000_000_000L));
        pool.advanceSeconds(12);
        loads = pool.listEvents().stream()
                .filter(event -> event.kind() == PlacementEvent.Kind.LOAD && event.nanos() >= surgeNanos)
                .toList();
    }

    /** Prints the loads of each model by cause, with their milliseconds since the surge began. */
    public static void main(String[] arguments) {
        for (int seed = 1; seed <= 3; seed++) {
            SurgeRun run = new SurgeRun(seed, Double.parseDouble(arguments[0]), Double.parseDouble(arguments[1]));
            System.out.println("seed " + seed);
            run.loads.stream()
                    .collect(Collectors.groupingBy(
                            event -> event.model().replaceAll("-.*", "") + " " + event.cause(),
                            TreeMap::new,
                            Collectors.groupingBy(
                                    event -> (event.nanos() - run.surgeNanos) / 1_000_000,
                                    TreeMap::new,
                                    Collectors.counting())))
                    .forEach((label, counts) -> System.out.println("  " + label + ": " + counts));
            List<String> workerIds = run.loads.stream()
                    .filter(event ->
                            event.model().equals(RECEIPT) && event.cause().equals("reserve"))
                    .map(PlacementEvent::worker)
                    .toList();
            System.out.printf(
                    "  of %d replacements, %d had the artifact and %d were beside an invoice load%n",
                    workerIds.size(),
                    workerIds.stream().filter(run.cachingWorkerIds::contains).count(),
                    workerIds.stream().filter(run.loadingWorkerIds::contains).count());
        }
    }
}
