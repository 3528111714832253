package com.dinvale.modelpool.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.history.HistoryEvent.ArtifactPushed;
import com.dinvale.modelpool.bench.history.HistoryEvent.ModelPolicy;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolChanged;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolRead;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Pushes a scenario's artifacts, applies its pool and changes one at a time, and reads the pool back. */
public final class PoolDriver {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final long CHANGE_TIMEOUT_MICROS = 90 * RunClock.SECOND;
    private static final long RETRY_INTERVAL_MILLIS = 100;
    private static final long READ_INTERVAL_MILLIS = 5000;
    private static final long MAX_BATCH_BYTES = 1L << 30;

    private final RunContext context;
    private final Workload workload;
    private final AdminClient admin;
    private final StatusSampler sampler;
    private final List<ModelState> states;

    private static final class ModelState {
        final Model model;
        final List<String> digests = new ArrayList<>();
        double quotaRps;
        int oldestApproved;
        int active;

        ModelState(Model model) {
            this.model = model;
            quotaRps = model.group().quotaRps();
        }

        List<String> listApproved() {
            return List.copyOf(digests.subList(oldestApproved, active + 1));
        }
    }

    public PoolDriver(RunContext context, AdminClient admin, StatusSampler sampler) {
        this.context = context;
        this.admin = admin;
        this.sampler = sampler;
        workload = context.getWorkload();
        states = workload.getModels().stream().map(ModelState::new).toList();
    }

    /** Pushes every artifact, those of later rollouts too, through {@code scratchDirectory}. */
    public void pushArtifacts(ClusterManifest manifest, Path scratchDirectory) {
        List<ArtifactPushed> batch = new ArrayList<>();
        long batchBytes = 0;
        for (Model model : workload.getModels()) {
            for (int generation = 0; generation < workload.countGenerations(model); generation++) {
                batch.add(new ArtifactPushed(model.index(), generation, "", workload.computeMemoryBytes(model)));
                batchBytes += batch.getLast().sizeBytes();
            }
            if (batchBytes >= MAX_BATCH_BYTES || model.index() == states.size() - 1) {
                pushBatch(batch, manifest, scratchDirectory);
                batch.clear();
                batchBytes = 0;
            }
        }
    }

    private void pushBatch(List<ArtifactPushed> batch, ClusterManifest manifest, Path directory) {
        Directories.createDirectory(directory);
        List<Path> files = batch.parallelStream()
                .map(entry -> workload.createArtifact(workload.getModels().get(entry.model()), entry.generation()))
                .map(artifact -> artifact.writeTo(directory.resolve(artifact.key())))
                .toList();
        Iterator<String> digests = LocalCluster.pushFiles(manifest, files).iterator();
        for (ArtifactPushed entry : batch) {
            String digest = digests.next();
            states.get(entry.model()).digests.add(digest);
            context.getHistory()
                    .addEvent(new ArtifactPushed(entry.model(), entry.generation(), digest, entry.sizeBytes()));
        }
        Directories.deleteDirectory(directory);
    }

    public void applyInitialPool() throws InterruptedException {
        applyPool("initial pool", workload.getModels());
    }

    /** Applies the scenario's changes at their times. */
    public void runChanges() throws InterruptedException {
        for (ScenarioEvent event : workload.getScenario().events()) {
            if (event instanceof ScenarioEvent.Change change) {
                context.getClock().sleepUntil(context.getClock().convertScenarioTime(change.atS()));
                List<Model> models = workload.selectModels(change.model());
                for (Model model : models) {
                    ModelState state = states.get(model.index());
                    switch (change.action()) {
                        case SET_QUOTA -> state.quotaRps = change.quotaRps();
                        case ROLL_OUT -> state.active++;
                        case REVOKE_PREVIOUS -> state.oldestApproved = state.active;
                        default -> throw new IllegalArgumentException(change.action() + " is not a change");
                    }
                }
                applyPool(change.action().getLabel() + " " + change.model(), models);
            }
        }
    }

    private void applyPool(String description, List<Model> changedModels) throws InterruptedException {
        ObjectNode pool = createPool();
        String body = pool.toString();
        RunClock clock = context.getClock();
        long sentMicros = clock.readMicros();
        long acknowledgedMicros = RunClock.NEVER;
        long revision = 0;
        sampler.requestFastSampling();
        try {
            revision = putUntilAcknowledged(description, body, sentMicros + CHANGE_TIMEOUT_MICROS);
            acknowledgedMicros = clock.readMicros();
            context.printProgress(description + ": acknowledged as revision " + revision + " in "
                    + (acknowledgedMicros - sentMicros) / 1000 + " ms");
        } finally {
            context.getHistory()
                    .addEvent(new PoolChanged(
                            sentMicros,
                            acknowledgedMicros,
                            description,
                            revision,
                            computeFingerprint(pool),
                            changedModels.stream()
                                    .map(model -> states.get(model.index()))
                                    .map(state ->
                                            new ModelPolicy(state.model.index(), state.quotaRps, state.listApproved()))
                                    .toList()));
        }
    }

    private long putUntilAcknowledged(String description, String body, long timeoutMicros) throws InterruptedException {
        while (true) {
            AdminReply reply;
            try {
                reply = admin.sendRequest("PUT", "/v1/pool", body, Map.of(), REQUEST_TIMEOUT);
            } catch (OperationFailedException e) {
                reply = new AdminReply(503, String.valueOf(e.getMessage()));
            }
            if (reply.status() == 200) {
                return reply.parseJson().path("revision").asLong(0);
            }
            if (reply.status() < 500 || context.getClock().readMicros() > timeoutMicros) {
                throw new OperationFailedException(
                        description + " was not acknowledged: HTTP " + reply.status() + " " + reply.body());
            }
            Thread.sleep(RETRY_INTERVAL_MILLIS);
        }
    }

    private ObjectNode createPool() {
        ObjectNode pool = Json.MAPPER.createObjectNode();
        ArrayNode models = pool.putArray("models");
        for (ModelState state : states) {
            ModelGroup group = state.model.group();
            ObjectNode model = models.addObject()
                    .put("name", state.model.name())
                    .put("priority", group.priority())
                    .put("runtime", "synthetic")
                    .put("active_digest", state.digests.get(state.active))
                    .put("memory", workload.computeMemoryBytes(state.model))
                    .put("deadline", Math.round(group.deadlineMs()) + "ms");
            state.listApproved().forEach(model.putArray("approved_digests")::add);
            model.putObject("quota").put("rate", state.quotaRps);
            if (group.hasCriticalPriority()) {
                model.put("fallback", "manual-review");
            }
            if (group.reserveSlots() > 0 || group.minReplicas() > 0) {
                model.putObject("reserve").put("slots", group.reserveSlots()).put("replicas", group.minReplicas());
            }
            if (group.standbyReplicas() != null) {
                model.put("standby_replicas", group.standbyReplicas());
            }
            if (group.prefetch() != null) {
                model.put("prefetch", group.prefetch());
            }
        }
        return pool;
    }

    private static String computeFingerprint(JsonNode pool) {
        String text = pool.path("models")
                .valueStream()
                .map(model -> String.format(
                        Locale.ROOT,
                        "%s %.4f %d %s",
                        model.path("name").asString(""),
                        model.path("quota").path("rate").asDouble(0),
                        model.path("reserve").path("replicas").asInt(0),
                        model.path("approved_digests")
                                .valueStream()
                                .map(JsonNode::asString)
                                .sorted()
                                .toList()))
                .sorted()
                .collect(Collectors.joining("\n"));
        return HexFormat.of().formatHex(Digests.createSha256().digest(text.getBytes(UTF_8)), 0, 8);
    }

    public void runReads() throws InterruptedException {
        while (true) {
            readPool();
            Thread.sleep(READ_INTERVAL_MILLIS);
        }
    }

    /** Records the pool, unless no controller can answer. */
    public void readPool() {
        long requestedMicros = context.getClock().readMicros();
        StatusSampler.fetchJson(admin, "/v1/pool")
                .ifPresent(pool -> context.getHistory()
                        .addEvent(new PoolRead(
                                requestedMicros,
                                context.getClock().readMicros(),
                                pool.path("revision").asLong(0),
                                computeFingerprint(pool))));
    }
}
