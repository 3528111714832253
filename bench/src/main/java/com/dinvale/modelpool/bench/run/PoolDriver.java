package com.dinvale.modelpool.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.ArtifactPushed;
import com.dinvale.modelpool.bench.history.HistoryEvent.ModelPolicy;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolChanged;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolRead;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.ChurnPlan;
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
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Pushes a scenario's artifacts, applies its pool and changes, and reads the pool back. */
public final class PoolDriver {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final long CHANGE_TIMEOUT_MICROS = 90 * RunClock.SECOND;
    private static final long RETRY_INTERVAL_MILLIS = 100;
    private static final long READ_INTERVAL_MILLIS = 5000;
    private static final long MAX_BATCH_BYTES = 1L << 30;
    private static final int MAX_MODELS_PER_REQUEST = 10_000;

    private final RunContext context;
    private final Workload workload;
    private final AdminClient admin;
    private final StatusSampler sampler;
    private final List<ModelState> states;
    private final Set<String> churnedNames;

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
        churnedNames = workload.getChurn().getChanges().stream()
                .map(change -> change.model().name())
                .collect(Collectors.toSet());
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

    /** Throws what the controllers would say about the workload's pool file. */
    static void checkPool(Workload workload) {
        List<ModelState> models =
                workload.getModels().stream().map(ModelState::new).toList();
        models.forEach(state ->
                state.digests.add("sha256:" + "0".repeat(Digests.createSha256().getDigestLength() * 2)));
        try {
            PoolFile.parseJson(createPool(workload, models.stream()).toString().getBytes(UTF_8));
        } catch (InvalidInputException e) {
            throw new InvalidInputException("the scenario's models make no valid pool: " + e.getMessage(), e);
        }
    }

    public void applyInitialPool() throws InterruptedException {
        applyPool(
                "initial pool",
                workload.getModels().stream()
                        .filter(model -> workload.getChurn().findKind(model) != ChurnPlan.Kind.CREATE)
                        .toList(),
                false);
    }

    /** Applies the scenario's changes at their times. */
    public void runChanges() throws InterruptedException {
        List<Future<?>> writers = startWriters();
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
                applyPool(change.action().getLabel() + " " + change.model(), models, !writers.isEmpty());
            }
        }
        RunPhases.waitForTasks(writers);
    }

    private List<Future<?>> startWriters() {
        List<Future<?>> writers = new ArrayList<>();
        workload.getChurn().getChanges().stream()
                .collect(Collectors.groupingBy(ChurnPlan.Change::event))
                .forEach((event, changes) -> {
                    Queue<ChurnPlan.Change> queue = new ConcurrentLinkedQueue<>(changes);
                    for (int index = 0; index < event.writers(); index++) {
                        writers.add(context.startTask(() -> {
                            for (ChurnPlan.Change change = queue.poll(); change != null; change = queue.poll()) {
                                changeModel(change);
                            }
                        }));
                    }
                });
        return writers;
    }

    private void changeModel(ChurnPlan.Change change) throws InterruptedException {
        RunClock clock = context.getClock();
        long scheduledMicros = clock.convertScenarioTime(change.atS());
        clock.sleepUntil(scheduledMicros);
        ModelState state = states.get(change.model().index());
        state.active = state.digests.size() - 1;
        boolean deletes = change.kind() == ChurnPlan.Kind.DELETE;
        long sentMicros = clock.readMicros();
        long acknowledgedMicros = RunClock.NEVER;
        try {
            sendUntilAcknowledged(
                    change.kind() + " of " + change.model().name(),
                    deletes ? "DELETE" : "PUT",
                    "/v1/pool/models/" + change.model().name(),
                    deletes ? null : createEntry(workload, state).toString());
            acknowledgedMicros = clock.readMicros();
        } finally {
            context.getHistory()
                    .addEvent(new HistoryEvent.ModelChanged(
                            scheduledMicros,
                            sentMicros,
                            acknowledgedMicros,
                            change.kind(),
                            new ModelPolicy(
                                    change.model().index(),
                                    state.quotaRps,
                                    deletes ? List.of() : state.listApproved())));
        }
    }

    /** With {@code merge}, only {@code changedModels} are sent, so that the writers of single models are not overwritten. */
    private void applyPool(String description, List<Model> changedModels, boolean merge) throws InterruptedException {
        ObjectNode pool = createPool(
                workload,
                states.stream().filter(state -> workload.getChurn().findKind(state.model) != ChurnPlan.Kind.CREATE));
        boolean merges = merge || states.size() > MAX_MODELS_PER_REQUEST;
        List<ObjectNode> bodies = merges
                ? changedModels.stream()
                        .map(model -> states.get(model.index()))
                        .gather(Gatherers.windowFixed(MAX_MODELS_PER_REQUEST))
                        .map(batch -> createPool(workload, batch.stream()))
                        .toList()
                : List.of(pool);
        RunClock clock = context.getClock();
        long sentMicros = clock.readMicros();
        long acknowledgedMicros = RunClock.NEVER;
        long revision = 0;
        sampler.requestFastSampling();
        try {
            for (ObjectNode body : bodies) {
                revision = sendUntilAcknowledged(
                        description, "PUT", merges ? "/v1/pool?merge" : "/v1/pool", body.toString());
            }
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

    private long sendUntilAcknowledged(String description, String method, String path, @Nullable String body)
            throws InterruptedException {
        long timeoutMicros = context.getClock().readMicros() + CHANGE_TIMEOUT_MICROS;
        for (boolean repeated = false; ; repeated = true) {
            AdminReply reply;
            try {
                reply = admin.sendRequest(method, path, body, Map.of(), REQUEST_TIMEOUT);
            } catch (OperationFailedException e) {
                reply = new AdminReply(503, String.valueOf(e.getMessage()));
            }
            // An attempt with an unknown outcome may have deleted the model.
            if (reply.status() == 200 || (repeated && reply.status() == 404 && method.equals("DELETE"))) {
                return reply.parseJson().path("revision").asLong(0);
            }
            if (reply.status() < 500 || context.getClock().readMicros() > timeoutMicros) {
                throw new OperationFailedException(
                        description + " was not acknowledged: HTTP " + reply.status() + " " + reply.body());
            }
            Thread.sleep(RETRY_INTERVAL_MILLIS);
        }
    }

    private static ObjectNode createPool(Workload workload, Stream<ModelState> included) {
        ObjectNode pool = Json.MAPPER.createObjectNode();
        pool.putArray("models")
                .addAll(included.map(state -> createEntry(workload, state)).toList());
        return pool;
    }

    private static ObjectNode createEntry(Workload workload, ModelState state) {
        ModelGroup group = state.model.group();
        ObjectNode model = Json.MAPPER
                .createObjectNode()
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
        if (group.isolation() != null) {
            model.put("isolation", group.isolation());
        }
        if (group.prefetch() != null) {
            model.put("prefetch", group.prefetch());
        }
        return model;
    }

    /** Leaves out the models that change singly, for which {@link HistoryEvent.ModelsRead} is the evidence. */
    private String computeFingerprint(JsonNode pool) {
        String text = pool.path("models")
                .valueStream()
                .filter(model -> !churnedNames.contains(model.path("name").asString("")))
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
        StatusSampler.fetchJson(admin, "/v1/pool").ifPresent(pool -> {
            context.getHistory()
                    .addEvent(new PoolRead(
                            requestedMicros,
                            context.getClock().readMicros(),
                            pool.path("revision").asLong(0),
                            computeFingerprint(pool)));
            if (!churnedNames.isEmpty()) {
                Map<String, JsonNode> entries = pool.path("models")
                        .valueStream()
                        .collect(Collectors.toMap(model -> model.path("name").asString(), model -> model));
                context.getHistory()
                        .addEvent(new HistoryEvent.ModelsRead(
                                requestedMicros,
                                churnedNames.stream()
                                        .map(name -> {
                                            JsonNode entry = entries.getOrDefault(name, Json.MAPPER.missingNode());
                                            return new ModelPolicy(
                                                    workload.findModelIndex(name),
                                                    entry.at("/quota/rate").asDouble(0),
                                                    entry.path("approved_digests")
                                                            .valueStream()
                                                            .map(JsonNode::asString)
                                                            .toList());
                                        })
                                        .toList()));
            }
        });
    }
}
