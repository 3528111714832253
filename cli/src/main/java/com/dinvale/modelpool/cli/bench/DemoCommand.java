package com.dinvale.modelpool.cli.bench;

import com.dinvale.modelpool.bench.run.LocalRun;
import com.dinvale.modelpool.bench.run.Machine;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioFile;
import com.dinvale.modelpool.launcher.Installation;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs month-end at a size that this machine can carry. */
@Command(name = "demo", description = "Run the month-end scenario on a local cluster sized to this machine.")
public final class DemoCommand implements Callable<Integer> {
    /** The smallest pool in which a tenth of the workers is one worker. */
    private static final int MIN_WORKERS = 10;

    private static final int MAX_WORKERS = 40;
    private static final long BYTES_PER_WORKER = 400L << 20;

    @Mixin
    ScenarioOptions options = new ScenarioOptions();

    @Override
    public Integer call() {
        Scenario scenario = ScenarioFile.readScenario("month-end");
        Scenario.Pool pool = scenario.pool();
        int burnWorkers = Machine.countBurnSlots(pool.gateways()) / pool.workerSlots();
        long workers = Math.min(
                burnWorkers >= MIN_WORKERS ? burnWorkers : 2L * Machine.countCores(),
                Machine.readAvailableMemory() / BYTES_PER_WORKER);
        // A multiple of ten keeps the reserves integers.
        double scale = (double) Math.clamp(workers - workers % MIN_WORKERS, MIN_WORKERS, MAX_WORKERS) / pool.workers();
        if (options.sizeScale == null) {
            options.sizeScale = "1/256";
        }
        System.out.println(
                "Month-end: invoices surge 12x at 15 s, and a tenth of the workers fail at 18 s. Receipts must stay in time.");
        return new LocalRun(
                                scenario,
                                options.createSettings(scale),
                                new LocalRun.Options(Installation.getCurrent(), false, null, null),
                                options.chooseOutput("demo"),
                                System.out)
                        .runScenario()
                        .passed()
                ? 0
                : 1;
    }
}
