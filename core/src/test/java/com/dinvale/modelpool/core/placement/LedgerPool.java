package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The models and workers of the benchmark scenarios at {@code scale}, with the values of {@code month-end}. */
final class LedgerPool {
    static final String RECEIPT = "receipt";
    static final String INVOICE = "invoice";

    final SimulatedPool pool;
    final ModelPolicy.Builder receipt;
    final ModelPolicy.Builder invoice;
    final List<ModelPolicy.Builder> smallModels;
    String machineId = "";
    boolean prefetch = true;
    private final double scale;

    LedgerPool(long seed, double scale, int smallCount) {
        this.scale = scale;
        pool = new SimulatedPool(seed);
        receipt = pool.createModel(RECEIPT, Priority.CRITICAL, 512, 30, 160 * scale, scaleCount(160))
                .setQuotaRate(3600 * scale);
        invoice = pool.createModel(INVOICE, Priority.BULK, 2048, 100, 70 * scale, scaleCount(40))
                .setQuotaRate(5500 * scale);
        smallModels = IntStream.range(0, smallCount)
                .mapToObj(index -> pool.createModel("small-" + index, Priority.STANDARD, 256, 20, 0.5, 2)
                        .setQuotaRate(1600 * scale))
                .toList();
    }

    int scaleCount(int count) {
        return (int) Math.ceil(count * scale - 1e-9);
    }

    List<String> listSmallNames() {
        return smallModels.stream().map(ModelPolicy.Builder::getName).toList();
    }

    /** Starts the workers, applies the models, and lets the pinned replicas load. */
    void applyModels() {
        pool.addWorkers(
                scaleCount(400),
                SimulatedPool.createSpec(2, 3072, 3).toBuilder()
                        .setMachineId(machineId)
                        .setMachineCpuCount(machineId.isEmpty() ? 2 : 22)
                        .build());
        pool.advanceSeconds(1);
        pool.updatePolicy(policy -> {
            Stream.concat(Stream.of(receipt, invoice), smallModels.stream())
                    .forEach(model -> policy.addModels(model.setPrefetchDisabled(!prefetch)));
        });
        pool.advanceSeconds(5);
    }

    /** Calls {@link #applyModels}, and warms up for 20 s. Rates are those of scale 1. */
    SimulatedPool start(double invoiceRate, double zipfExponent) {
        applyModels();
        pool.ratesByModel.put(RECEIPT, 3000 * scale);
        pool.ratesByModel.put(INVOICE, invoiceRate * scale);
        pool.setZipfRates(listSmallNames(), 1500 * scale, zipfExponent);
        pool.advanceSeconds(20);
        return pool;
    }
}
