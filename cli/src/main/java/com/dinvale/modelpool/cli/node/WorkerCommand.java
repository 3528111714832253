package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.pool.WorkerLabels;
import com.dinvale.modelpool.cli.artifact.TransferOptions;
import com.dinvale.modelpool.cli.options.Converters;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import com.dinvale.modelpool.worker.WorkerNode;
import com.dinvale.modelpool.worker.WorkerSettings;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import com.dinvale.modelpool.worker.process.CpuTopology;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code modelpool worker}. */
@Command(name = "worker", description = "Run a worker, which holds replicas and executes requests.")
public final class WorkerCommand extends NodeCommand {
    private static final int MAX_SLOTS = 1024;

    @Mixin
    LinkOptions links = new LinkOptions(8201);

    @Option(
            names = "--slots",
            paramLabel = "N",
            description = "Requests that run at once (default: the cores that affinity and the cgroup allow).")
    @Nullable
    Integer slotCount;

    // Serves models in any language, and is off because approving such a model runs its code on the worker. Turn it on
    // if everyone who may approve digests is trusted with that: journal/process-runtime.md.
    @Option(
            names = "--allow-process-runtime",
            description = "Run the programs of models with 'runtime: process'. They get this worker's user and files.")
    boolean allowsProcessRuntime;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Memory for models (default: three quarters of the machine's or the cgroup's).")
    @Nullable
    Long memoryBytes;

    @Option(
            names = "--max-models",
            paramLabel = "N",
            description = "Limit on the replicas that have a process of their own (default: ${DEFAULT-VALUE}).")
    int maxModels = 8;

    @Option(
            names = "--label",
            split = ",",
            paramLabel = "KEY=VALUE",
            description = "A label that a model's worker_selector can require. May be repeated.")
    List<String> labels = List.of();

    @Option(
            names = "--cpu-isolation",
            paramLabel = "MODE",
            description = "How non-critical work ranks below critical models: auto (default), nice, idle or none.")
    CpuIsolation.Mode isolation = CpuIsolation.Mode.AUTO;

    @Option(
            names = "--drain-timeout",
            paramLabel = "DURATION",
            description = "After SIGTERM, the longest wait for replacements of the replicas (default: 30s).")
    Duration drainTimeout = Duration.ofSeconds(30);

    @Option(
            names = "--load-timeout",
            paramLabel = "DURATION",
            description = "The longest time from a fetched artifact to a ready replica (default: 300s).")
    Duration loadTimeout = Duration.ofMinutes(5);

    @Option(
            names = "--model-java-options",
            split = " +",
            paramLabel = "OPTION",
            description = "Further JVM options for model processes, separated by spaces.")
    List<String> modelJavaOptions = List.of();

    @Mixin
    TransferOptions transfer = new TransferOptions();

    public WorkerCommand() {
        super(NodeRole.WORKER);
    }

    @Override
    RunningNode startNode(NodeSettings settings) {
        int slots = slotCount != null ? slotCount : CpuTopology.readTopology().getDefaultSlotCount();
        long memory = memoryBytes != null
                ? memoryBytes
                : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                .getTotalMemorySize()
                        / 4
                        * 3;
        checkRange("--slots", slots, MAX_SLOTS);
        checkRange("--memory", memory, Long.MAX_VALUE);
        checkRange("--max-models", maxModels, Integer.MAX_VALUE);
        RunningNode node = WorkerNode.start(
                settings,
                new WorkerSettings(
                        links.port,
                        links.controllers,
                        transfer.createSettings(memory),
                        zone,
                        parseLabels(),
                        slots,
                        memory,
                        maxModels,
                        isolation,
                        drainTimeout,
                        loadTimeout,
                        modelJavaOptions,
                        allowsProcessRuntime));
        releaseStartPermit();
        return node;
    }

    private Map<String, String> parseLabels() {
        Map<String, String> parsed = new HashMap<>();
        for (String label : labels) {
            int index = label.indexOf('=');
            if (index < 0) {
                throw new InvalidInputException("--label is '" + label + "'; expected KEY=VALUE");
            }
            if (parsed.put(label.substring(0, index), label.substring(index + 1)) != null) {
                throw new InvalidInputException("--label has the duplicate key '" + label.substring(0, index) + "'");
            }
        }
        return WorkerLabels.validateLabels("--label", parsed);
    }

    /** Lets the next worker of this machine start. The launch script has acquired the permit (start-permit.sh). */
    private static void releaseStartPermit() {
        Integer descriptor = Integer.getInteger("modelpool.startPermitDescriptor");
        if (descriptor != null) {
            Linux.closeDescriptor(descriptor);
        }
    }

    private static void checkRange(String option, long value, long maximum) {
        if (value < 1 || value > maximum) {
            throw new InvalidInputException(option + " is " + value + "; expected 1 to " + maximum);
        }
    }
}
