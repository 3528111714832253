package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The gateways' addresses and readiness, which a thread for each of them probes. Thread-safe. */
public final class Gateways implements AutoCloseable {
    private static final long PROBE_INTERVAL_MILLIS = 200;
    private static final long PROBE_TIMEOUT_MILLIS = 1000;

    private final List<Endpoint> endpoints;
    private final @Nullable Path authorityFile;
    private final AdminClient prober;
    private final AtomicIntegerArray unready;
    private final AtomicIntegerArray silenceCounts;
    private final List<Thread> threads;

    public record Endpoint(Address http, Address grpc) {}

    public Gateways(List<Endpoint> endpoints, @Nullable Path authorityFile) {
        this.endpoints = endpoints;
        this.authorityFile = authorityFile;
        prober = new AdminClient(List.of(), "", authorityFile);
        unready = new AtomicIntegerArray(endpoints.size());
        silenceCounts = new AtomicIntegerArray(endpoints.size());
        threads = IntStream.range(0, endpoints.size())
                .mapToObj(index -> Thread.ofVirtual().start(() -> probeGateway(index)))
                .toList();
    }

    private void probeGateway(int index) {
        try {
            while (true) {
                int status = prober.probeReadiness(endpoints.get(index).http())
                        .completeOnTimeout(0, PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
                unready.set(index, status == 200 ? 0 : 1);
                if (status == 0) {
                    silenceCounts.incrementAndGet(index);
                }
                Thread.sleep(PROBE_INTERVAL_MILLIS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    List<Endpoint> getEndpoints() {
        return endpoints;
    }

    @Nullable
    Path findAuthorityFile() {
        return authorityFile;
    }

    boolean isReady(int index) {
        return unready.get(index) == 0;
    }

    /** Skips the gateway until its next successful probe. */
    void markUnready(int index) {
        unready.set(index, 1);
    }

    /** Counts unanswered probes. Connections opened before one may be stuck in TCP's retransmission backoff. */
    int getSilenceCount(int index) {
        return silenceCounts.get(index);
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        prober.close();
    }
}
