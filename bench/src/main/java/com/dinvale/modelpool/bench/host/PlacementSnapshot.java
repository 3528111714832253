package com.dinvale.modelpool.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.check.StatusView;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.HistoryEvent.StatusSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.run.StatusSampler;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.Polling;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/**
 * One status sample, cut down to the models that faults prefer, which the first host serves to the others. They then all
 * see the same placement, and do not stall the leader with a request each: journal/real-machines.md.
 */
final class PlacementSnapshot {
    private static final String PATH = "/placement";
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);

    private PlacementSnapshot() {}

    static StatusView selectHolders(StatusView status, Workload workload) {
        Set<String> models = HostFaults.listFaults(workload.getScenario()).stream()
                .flatMap(fault -> Optional.ofNullable(fault.holding()).stream())
                .flatMap(name -> workload.selectModels(name).stream())
                .map(Workload.Model::name)
                .collect(Collectors.toSet());
        Map<String, WorkerStatus> holders = new HashMap<>();
        for (WorkerStatus worker : status.workers().values()) {
            List<ReplicaStatus> replicas = worker.replicas().stream()
                    .filter(replica -> models.contains(replica.model()))
                    .toList();
            if (!replicas.isEmpty()) {
                holders.put(worker.id(), new WorkerStatus(worker.id(), worker.live(), worker.revision(), replicas));
            }
        }
        return new StatusView(
                new StatusSampled(
                        0,
                        0,
                        status.sample().revision(),
                        status.sample().leader(),
                        status.sample().settled(),
                        0,
                        0,
                        List.of(),
                        List.of()),
                holders);
    }

    /** The snapshot is served without TLS, so the admin token itself is never sent. */
    private static String deriveToken(String adminToken) {
        return HexFormat.of().formatHex(Digests.createSha256().digest((PATH + adminToken).getBytes(UTF_8)));
    }

    /** Serves {@code snapshot} to callers that have {@code token}, until the thread is interrupted. */
    static void serveSnapshot(InetSocketAddress address, String token, StatusView snapshot)
            throws InterruptedException {
        byte[] body = Json.MAPPER.writeValueAsBytes(snapshot);
        HttpServer server;
        try {
            server = HttpServer.create(address, 1024, PATH, exchange -> {
                try (exchange) {
                    if (MessageDigest.isEqual(
                            ("Bearer " + deriveToken(token)).getBytes(UTF_8),
                            String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"))
                                    .getBytes(UTF_8))) {
                        exchange.sendResponseHeaders(200, body.length);
                        exchange.getResponseBody().write(body);
                    } else {
                        exchange.sendResponseHeaders(401, -1);
                    }
                }
            });
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot listen on " + address + ": " + ErrorMessages.describeError(e), e);
        }
        server.start();
        try {
            Thread.sleep(Long.MAX_VALUE);
        } finally {
            server.stop(0);
        }
    }

    static StatusView fetchSnapshot(Address firstHost, String token) {
        AtomicReference<Optional<StatusView>> snapshot = new AtomicReference<>(Optional.empty());
        try (AdminClient client = new AdminClient(List.of(firstHost), deriveToken(token), null)) {
            Polling.waitUntil(FETCH_TIMEOUT, () -> "the placement from the first host at " + firstHost, () -> {
                snapshot.set(StatusSampler.fetchJson(client, PATH)
                        .map(json -> Json.MAPPER.treeToValue(json, StatusView.class)));
                return Objects.requireNonNull(snapshot.get()).isPresent();
            });
        }
        return Objects.requireNonNull(snapshot.get()).orElseThrow();
    }
}
