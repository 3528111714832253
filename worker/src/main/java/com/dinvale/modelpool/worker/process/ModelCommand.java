package com.dinvale.modelpool.worker.process;

import ai.onnxruntime.OrtException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.ModelMain;
import com.dinvale.modelpool.runtime.ModelRuntime;
import com.google.gson.stream.JsonReader;
import java.io.File;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The command line of a model process. */
public final class ModelCommand {
    /** What a shared replica takes of the worker's heap, with space for the garbage of loads. */
    private static final long REPLICA_HEAP_BYTES = 8 << 10;

    private static final long BASE_HEAP_BYTES = 56 << 20;

    /** The replicas for which the worker's heap suffices, and the heap and the mappings of a shared process. */
    public static final int MAX_SHARED_REPLICAS =
            Math.clamp((Runtime.getRuntime().maxMemory() - BASE_HEAP_BYTES) / REPLICA_HEAP_BYTES, 1, 50_000);

    /** See journal/model-process-footprint.md and journal/start-permits.md for what each option gains. */
    private static final List<String> JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.nio.channels.spi.SelectorProvider=sun.nio.ch.EPollSelectorProvider",
            "-Djdk.reflect.useNativeAccessorOnly=true",
            // Saves a thread.
            "--finalization=disabled",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=1",
            "-XX:-UsePerfData",
            "-XX:ReservedCodeCacheSize=16m",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            "-XX:GuaranteedSafepointInterval=0",
            "-XX:AsyncDeflationInterval=0",
            "-XX:ServiceThreadCleanupInterval=0",
            "-XX:+DisableAttachMechanism",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:+ErrorFileToStderr",
            // The report of a crash takes 300 ms, in which gateways hedge its request to further replicas.
            "-XX:+SuppressFatalErrorMessage",
            "-XX:-AOTReplayTraining",
            // As in conf/common.options.
            "-XX:-AOTAdapterCaching",
            "-XX:CICompilerCount=2",
            "-XX:Tier4BackEdgeThreshold=100000000",
            // Class generation runs only while method handles are linked. Compiling it would leave 5 MiB in the C heap
            // (journal/bugs/surge-ramps-slowly.md).
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=exclude,jdk.internal.classfile.*::*",
            "-Xrs",
            "--finalization=disabled",
            "-Xlog:disable",
            "-Xms4m",
            "-Xmn1m",
            "-XX:MaxDirectMemorySize=1g");

    /** glibc would raise this up to 32 MiB, and keep twice that free in each arena, where it cannot be released. */
    private static final long MMAP_THRESHOLD_BYTES = 1 << 20;

    /**
     * A synthetic model has few requests, so its code stays at C1's profiling tier, which is a quarter faster without these
     * profiles (journal/request-cost.md).
     */
    private static final List<String> SYNTHETIC_OPTIONS = List.of(
            "-XX:Tier4InvocationThreshold=100000",
            "-XX:Tier4MinInvocationThreshold=100000",
            "-XX:Tier4CompileThreshold=1000000",
            "-XX:-C1ProfileCalls",
            "-XX:-C1ProfileVirtualCalls",
            "-XX:-C1ProfileInlinedCalls",
            "-XX:-C1ProfileBranches",
            "-XX:-C1ProfileCheckcasts",
            // Only C2 has the intrinsic, which hashes ten times faster. Compiling it costs as much as hashing
            // 2 MiB without it, so it waits for that much.
            "-XX:CompileCommand=CompileThresholdScaling,sun.security.provider.SHA2::implCompress,0.3");

    /** These keep C2 out of the start, and let it compile a method once that has cost as much as its compilation. */
    private static final List<String> C2_OPTIONS = List.of(
            "-XX:Tier4InvocationThreshold=20000",
            "-XX:Tier4MinInvocationThreshold=20000",
            "-XX:Tier4CompileThreshold=1000000");

    /**
     * A program's supervisor runs most of its code once per request, and would interpret it for 200. Each request leaves
     * about 30 KiB of garbage. See journal/process-runtime.md.
     */
    private static final List<String> SUPERVISOR_OPTIONS =
            List.of("-XX:Tier3InvocationThreshold=2", "-XX:Tier0InvokeNotifyFreqLog=0", "-Xms8m", "-Xmn4m");

    /** Tensors are never on the heap, which therefore fits the runtime's headroom. */
    private static final String MAX_HEAP = "-Xmx32m";

    /**
     * Each replica of a shared process keeps about 2 KiB on the heap. The limit is no higher than needed, because the collector
     * lets garbage fill all of it.
     */
    private static final List<String> SHARED_HEAP_OPTIONS =
            List.of("-Xms8m", "-Xmn4m", "-Xmx" + (32 + MAX_SHARED_REPLICAS / 200) + "m");

    private final Path workingDirectory;
    private final int slotCount;
    private final List<String> extraOptions;
    private final @Nullable Path cacheDirectory;

    /** A training run also warms up like a spare, so that the cache has those classes. */
    private boolean training;

    /** {@code cacheDirectory} may hold the ahead-of-time caches that {@link ModelTraining} creates. */
    public ModelCommand(
            Path workingDirectory, int slotCount, List<String> extraOptions, @Nullable Path cacheDirectory) {
        this.workingDirectory = workingDirectory;
        this.slotCount = slotCount;
        this.extraOptions = List.copyOf(extraOptions);
        this.cacheDirectory = cacheDirectory;
    }

    /** Returns the command of a training run, which writes an ahead-of-time cache to {@code file} when it exits. */
    ModelCommand withCacheOutput(Path file) {
        ModelCommand command =
                new ModelCommand(workingDirectory, slotCount, List.of("-XX:AOTCacheOutput=" + file), null);
        command.training = true;
        return command;
    }

    Path getWorkingDirectory() {
        return workingDirectory;
    }

    int getSlotCount() {
        return slotCount;
    }

    static Path getCacheFile(Path cacheDirectory) {
        return cacheDirectory.resolve("model.aot");
    }

    /** The process inherits nothing of the worker's arguments or environment, except {@code PATH} for a program. */
    ProcessBuilder createBuilder(ProcessKind kind, long launchId, boolean spare) {
        ModelRuntime runtime = ModelRuntime.parseName(kind.runtime());
        List<String> command = new ArrayList<>(listWrappers(runtime));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(kind.shared() ? SHARED_HEAP_OPTIONS : List.of(MAX_HEAP));
        command.addAll(runtime == ModelRuntime.SYNTHETIC ? SYNTHETIC_OPTIONS : C2_OPTIONS);
        command.addAll(kind.hasProgram() ? SUPERVISOR_OPTIONS : List.of());
        if (cacheDirectory != null && Files.exists(getCacheFile(cacheDirectory))) {
            command.add("-XX:AOTCache=" + getCacheFile(cacheDirectory));
        }
        command.addAll(extraOptions);
        command.addAll(List.of(
                "-cp",
                createClassPath(runtime),
                ModelMain.class.getName(),
                runtime.name().toLowerCase(Locale.ROOT),
                Long.toString(launchId),
                Integer.toString(slotCount),
                Long.toString(ProcessHandle.current().pid())));
        if (spare || training) {
            command.add(kind.shared() ? ModelMain.SHARED_SPARE : "spare");
        }
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(workingDirectory.toFile()).redirectInput(new File("/dev/null"));
        builder.environment().clear();
        builder.environment().put("LC_ALL", "C.UTF-8");
        // ONNX Runtime allocates in every operator, so its slots would wait for the lock of one arena.
        builder.environment().put("MALLOC_ARENA_MAX", runtime == ModelRuntime.ONNX ? Integer.toString(slotCount) : "1");
        builder.environment().put("ORT_DISABLE_TELEMETRY", "1");
        if (runtime == ModelRuntime.ONNX) {
            builder.environment().put("MALLOC_MMAP_THRESHOLD_", Long.toString(MMAP_THRESHOLD_BYTES));
            builder.environment().put("MALLOC_TRIM_THRESHOLD_", Long.toString(2 * MMAP_THRESHOLD_BYTES));
        }
        if (runtime.hasProgram()) {
            builder.environment().put("PATH", System.getenv().getOrDefault("PATH", "/usr/bin:/bin"));
        }
        return builder;
    }

    /**
     * The kernel kills the process when the worker dies, even if the process is stopped; one that has a program to kill is
     * continued instead. A signal to the process group is meant for the worker, which drains first. An orphaned
     * group with a stopped program gets SIGHUP. Both wrappers replace
     * themselves with the next.
     */
    private static List<String> listWrappers(ModelRuntime runtime) {
        String deathSignal = runtime.hasProgram() ? "CONT" : "KILL";
        return List.of("setpriv", "--pdeathsig", deathSignal, "/usr/bin/env", "--ignore-signal=TERM,INT,HUP");
    }

    /** Lists only the jars that the runtime needs, because a JVM opens and checks each at its start. */
    private static String createClassPath(ModelRuntime runtime) {
        Stream<Class<?>> classes = Stream.of(ModelMain.class, Tensor.class, JsonReader.class);
        return (runtime == ModelRuntime.ONNX ? Stream.concat(classes, Stream.of(OrtException.class)) : classes)
                .map(ModelCommand::findLocation)
                .collect(Collectors.joining(File.pathSeparator));
    }

    private static String findLocation(Class<?> type) {
        try {
            return Path.of(type.getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI())
                    .toString();
        } catch (URISyntaxException e) {
            throw new OperationFailedException("cannot locate the jar of " + type.getName(), e);
        }
    }
}
