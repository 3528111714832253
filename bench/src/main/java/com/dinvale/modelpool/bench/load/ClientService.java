package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.AttemptBlock;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.Scenario.Retry;
import com.dinvale.modelpool.bench.scenario.Scenario.Traffic;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import com.dinvale.modelpool.launcher.ClusterSpec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One thread's share of a client service: open-loop arrivals, gateway choice, failover, retries and recording. */
final class ClientService {
    /** How long after the model's deadline an attempt without a reply counts as dropped. */
    static final long NO_REPLY_GRACE_MICROS = 5 * RunClock.SECOND;

    private static final long MAX_TICK_MICROS = 5000;
    /** Arrivals in one tick, so that replies are still read when the generator is behind. */
    private static final int MAX_ARRIVALS_PER_TICK = 256;

    /** Hashing this much takes about as long as a switch to the verifier thread and back. */
    private static final int MAX_INLINE_HASH_BYTES = 32 << 10;

    private final LoadGenerator.Context context;
    private final Gateways gateways;
    private final Traffic traffic;
    private final EventLoop loop;
    private final RunClock clock;
    private final int stream;
    private final String idPrefix;
    private final ArrivalProcess arrivals;
    private final Popularity popularity;
    private final Payloads payloads;
    private final LiveCounters counters;
    private final SplittableRandom gatewayRandom;
    private final double[] gatewayWeights;

    @SuppressWarnings("ThreadPriorityCheck")
    private final ExecutorService verifier = Executors.newSingleThreadExecutor(Thread.ofPlatform()
            .name("verifier")
            .priority(Thread.MIN_PRIORITY)
            .daemon()
            .factory());

    private final @Nullable Retry retry;
    private final long deadlineMicros;
    private final long clientTimeoutMicros;
    /** By the index of the client's zone. */
    private final List<Sender> senders;

    private final ClientZones zones;
    private final @Nullable SessionQueue sessions;
    private final @Nullable Zipf tenantRanks;
    /** Every attempt has the same timeout, so they expire in the order in which they were sent. */
    private final ArrayDeque<Call> sentCalls = new ArrayDeque<>();

    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private AttemptBlock block;
    private long nextArrivalMicros = RunClock.NEVER;
    private long requestCount;
    private long openRequestCount;

    /** {@code share} is this thread's part of the service's rate, and {@code globalStream} is unique across hosts. */
    ClientService(
            LoadGenerator.Context context,
            int trafficIndex,
            double share,
            int stream,
            int globalStream,
            EventLoop loop,
            LiveCounters counters) {
        this.context = context;
        this.stream = stream;
        this.loop = loop;
        this.counters = counters;
        clock = context.clock();
        LoadTarget target = context.target();
        gateways = target.gateways();
        traffic = context.workload().getScenario().traffic().get(trafficIndex);
        long seed = new SplittableRandom(context.workload().getScenario().seed()).nextLong();
        List<Model> models = context.workload().selectModels(traffic.model());
        idPrefix = globalStream + "-";
        zones = target.zones();
        Scenario.Sessions shape = traffic.sessions();
        sessions = shape == null
                ? null
                : new SessionQueue(shape, models, context.workload().getChurn(), clock, seed ^ globalStream);
        Scenario.Tenants tenants = traffic.tenants();
        tenantRanks = tenants == null ? null : new Zipf(tenants.count(), tenants.zipf());
        arrivals = new ArrivalProcess(
                traffic,
                shape == null ? share : share / shape.meanRequests(),
                clock,
                seed + globalStream,
                clock.readMicros());
        popularity = new Popularity(traffic, models, seed + ((long) trafficIndex << 32));
        payloads = new Payloads(traffic, seed, globalStream);
        gatewayRandom = new SplittableRandom(seed - 1 - globalStream);
        gatewayWeights = new double[gateways.getEndpoints().size()];
        Arrays.setAll(
                gatewayWeights,
                index -> traffic.gatewayWeights()
                        .get(index % traffic.gatewayWeights().size()));
        retry = traffic.retry();
        deadlineMicros = models.getFirst().group().computeDeadlineMicros();
        clientTimeoutMicros = retry == null ? 0 : Math.round(retry.timeoutMs() * 1000);
        block = new AttemptBlock(stream);
        double peakConcurrency =
                traffic.computePeakRate() * share * models.getFirst().group().computeMs() / 1000 + traffic.burstSize();
        String clientKey =
                target.clientKeys().isEmpty() ? null : target.clientKeys().get(trafficIndex);
        senders = IntStream.range(0, zones.getCount())
                .<Sender>mapToObj(zone -> switch (context.protocol()) {
                    case JAVA_CLIENT ->
                        new JavaClientSender(
                                gateways, zones.getCount() == 1 ? "" : ClusterSpec.formatZone(zone), clientKey, loop);
                    case GRPC, REST ->
                        NettySender.createForGateways(context.protocol(), gateways, clientKey, loop, peakConcurrency);
                    case PROXY ->
                        NettySender.createForProxy(
                                target.proxies()
                                        .get(
                                                context.workload()
                                                                        .getScenario()
                                                                        .pool()
                                                                        .zones()
                                                                > 0
                                                        ? zone
                                                        : trafficIndex),
                                clientKey,
                                loop);
                })
                .toList();
    }

    /** Starts the load. The future completes once the scenario has ended and every request with it. */
    CompletableFuture<Void> start() {
        CompletableFuture.allOf(senders.stream().map(Sender::getConnected).toArray(CompletableFuture[]::new))
                .thenRunAsync(
                        () -> {
                            // The warm-up's arrivals up to now are dropped. Measured ones never are.
                            long fromMicros =
                                    Math.min(clock.readMicros() + RunClock.SECOND / 2, clock.getStartMicros());
                            long droppedMicros;
                            do {
                                droppedMicros = arrivals.advanceUntil(fromMicros);
                            } while (droppedMicros != RunClock.NEVER);
                            runTick();
                        },
                        loop);
        return finished;
    }

    /** Call it once the event loop has stopped, which closes the connections on it. */
    void close() {
        verifier.shutdownNow();
        senders.forEach(Sender::close);
    }

    private void runTick() {
        try {
            long endMicros =
                    clock.convertScenarioTime(context.workload().getScenario().durationS());
            long now = clock.readMicros();
            for (int count = 0; count < MAX_ARRIVALS_PER_TICK; count++) {
                if (nextArrivalMicros == RunClock.NEVER) {
                    nextArrivalMicros = arrivals.advanceUntil(Math.min(endMicros, now + 2 * MAX_TICK_MICROS));
                }
                if (nextArrivalMicros > now) {
                    break;
                }
                for (int index = 0; index < traffic.burstSize(); index++) {
                    startArrival(nextArrivalMicros);
                }
                nextArrivalMicros = count + 1 < MAX_ARRIVALS_PER_TICK
                        ? RunClock.NEVER
                        : arrivals.advanceUntil(Math.min(endMicros, now + 2 * MAX_TICK_MICROS));
            }
            long nextMicros = Math.min(nextArrivalMicros, continueSessions(now, endMicros));
            expireCalls(now);
            if (now >= endMicros && nextMicros == RunClock.NEVER && openRequestCount == 0) {
                context.history().addBlock(block);
                block = new AttemptBlock(stream);
                context.history().addEvent(new HistoryEvent.StreamEnded(stream, requestCount));

                finished.complete(null);
            } else {
                loop.schedule(
                        this::runTick,
                        Math.min(MAX_TICK_MICROS, nextMicros - clock.readMicros()),
                        TimeUnit.MICROSECONDS);
            }
        } catch (RuntimeException e) {
            finished.completeExceptionally(e);
        }
    }

    private void startArrival(long scheduledMicros) {
        if (sessions != null) {
            sessions.startSession(scheduledMicros, drawTenant());
        } else {
            startRequest(
                    scheduledMicros,
                    popularity.selectModel((scheduledMicros - clock.getStartMicros()) / 1e6, arrivals.drawUniform()),
                    drawTenant());
        }
    }

    /** Tenant 1 is the heavy one, and the others follow by rank. */
    private int drawTenant() {
        Scenario.Tenants tenants = traffic.tenants();
        if (tenants == null || tenantRanks == null) {
            return 0;
        }
        return arrivals.drawUniform() < tenants.heavyShare() ? 1 : 2 + tenantRanks.selectRank(arrivals.drawUniform());
    }

    /** Sends the sessions' requests that are due, and returns the time of the next one. */
    private long continueSessions(long now, long endMicros) {
        if (sessions == null) {
            return RunClock.NEVER;
        }
        for (int count = 0; count < MAX_ARRIVALS_PER_TICK && sessions.getNextMicros(endMicros) <= now; count++) {
            SessionQueue.Request request = sessions.takeRequest();
            startRequest(request.scheduledMicros(), request.model(), request.tenant());
        }
        return sessions.getNextMicros(endMicros);
    }

    private void startRequest(long scheduledMicros, Model model, int tenant) {
        Call call = new Call(this);
        call.requestIndex = requestCount++;
        call.requestId = idPrefix + call.requestIndex;
        call.model = model.index();
        call.tenant = tenant;
        call.zone = zones.drawZone(gatewayRandom);
        call.modelName = model.name();
        call.scheduledMicros = scheduledMicros;
        openRequestCount++;
        sendCall(call, Attempt.UNKNOWN_GATEWAY);
        counters.recordOffer(call.sentMicros - scheduledMicros);
    }

    private void sendCall(Call call, int avoidedGateway) {
        Sender sender = senders.get(call.zone);
        call.gateway = sender.selectsGateways() ? Attempt.UNKNOWN_GATEWAY : selectGateway(call.zone, avoidedGateway);
        call.sentMicros = clock.readMicros();
        sentCalls.add(call);
        sender.sendCall(call);
    }

    /** Draws by weight among the ready gateways other than {@code avoided}, preferably in {@code zone}; failing that, among all. */
    private int selectGateway(int zone, int avoided) {
        int selected = -1;
        double totalWeight = 0;
        for (int index = 0; index < gatewayWeights.length; index++) {
            if (index != avoided && gateways.isReady(index)) {
                double weight = Math.max(gatewayWeights[index], 1e-12) * (index % zones.getCount() == zone ? 1 : 1e-9);
                totalWeight += weight;
                selected = gatewayRandom.nextDouble() * totalWeight < weight ? index : selected;
            }
        }
        if (selected >= 0) {
            return selected;
        }
        return avoided >= 0 ? (avoided + 1) % gatewayWeights.length : gatewayRandom.nextInt(gatewayWeights.length);
    }

    private void expireCalls(long now) {
        long timeoutMicros = Math.min(
                deadlineMicros + NO_REPLY_GRACE_MICROS, clientTimeoutMicros > 0 ? clientTimeoutMicros : Long.MAX_VALUE);
        for (Call call = sentCalls.peek();
                call != null && (call.done || now - call.sentMicros >= timeoutMicros);
                call = sentCalls.peek()) {
            sentCalls.remove();
            if (!call.done) {
                Runnable canceller = call.canceller;
                completeCall(
                        call, timeoutMicros == clientTimeoutMicros ? ReplyCode.CLIENT_TIMEOUT : ReplyCode.NO_REPLY);
                if (canceller != null) {
                    canceller.run();
                }
            }
        }
    }

    ByteBuf createPayload(Call call) {
        return payloads.createPayload(call.requestIndex);
    }

    /** Returns the timeout that the caller sends with each attempt; 0 for none. */
    long getClientTimeoutMicros() {
        return clientTimeoutMicros;
    }

    long getDeadlineMicros() {
        return deadlineMicros;
    }

    /** Ends the attempt now. A large input is hashed on another thread, so that it delays no other request. */
    void completeWithAnswer(Call call, String digest, String answer) {
        if (!markDone(call)) {
            return;
        }
        ByteBuf payload = createPayload(call);
        Supplier<Integer> verification = () -> context.answerKey().verifyAnswer(call.model, payload, digest, answer);
        if (payload.readableBytes() <= MAX_INLINE_HASH_BYTES) {
            recordAnswer(call, verification.get());
        } else {
            CompletableFuture.supplyAsync(verification, verifier)
                    .thenAcceptAsync(digestIndex -> recordAnswer(call, digestIndex), loop)
                    .exceptionally(failure -> {
                        finished.completeExceptionally(failure);
                        return null;
                    });
        }
    }

    private void recordAnswer(Call call, int digestIndex) {
        call.digestIndex = Math.max(0, digestIndex);
        recordOutcome(call, digestIndex < 0 ? ReplyCode.WRONG_ANSWER : ReplyCode.RESULT);
    }

    void completeCall(Call call, ReplyCode code) {
        if (markDone(call)) {
            recordOutcome(call, code);
        }
    }

    /** Returns false if the attempt had already ended. */
    private boolean markDone(Call call) {
        if (call.done) {
            return false;
        }
        call.done = true;
        call.canceller = null;
        call.endMicros = clock.readMicros();
        return true;
    }

    /** Records the attempt, and starts the next one if the request fails over or is retried. */
    private void recordOutcome(Call call, ReplyCode code) {
        call.code = code;
        boolean gatewayUnavailable = call.gateway != Attempt.UNKNOWN_GATEWAY
                && (code == ReplyCode.TRANSPORT_ERROR || code == ReplyCode.POLICY_STALE || code == ReplyCode.DRAINING);
        if (gatewayUnavailable) {
            gateways.markUnready(call.gateway);
        }
        boolean failsOver = gatewayUnavailable && !call.failedOver;
        Retry policy = retry;
        boolean retries =
                !failsOver && policy != null && code != ReplyCode.RESULT && call.retryCount + 1 < policy.maxAttempts();
        call.last = !failsOver && !retries;
        recordAttempt(call);
        if (call.last) {
            openRequestCount--;
            long latencyMicros = call.endMicros - call.scheduledMicros;
            counters.recordEnd(
                    code == ReplyCode.RESULT && latencyMicros <= deadlineMicros,
                    code.hasOutcome(Outcome.OVERLOAD),
                    latencyMicros);
            return;
        }
        Call next = copyRequest(call);
        next.attemptIndex++;
        next.failedOver = failsOver;
        if (failsOver || policy == null) {
            sendCall(next, call.gateway);
            return;
        }
        next.retryCount++;
        if (!policy.sameId()) {
            next.requestId = idPrefix + next.requestIndex + "-" + next.retryCount;
        }
        if (policy.backoffMs() == 0) {
            sendCall(next, Attempt.UNKNOWN_GATEWAY);
        } else {
            loop.schedule(
                    () -> sendCall(next, Attempt.UNKNOWN_GATEWAY),
                    Math.round(policy.backoffMs() * 1000),
                    TimeUnit.MICROSECONDS);
        }
    }

    /** Records a reply that came after the terminal reply of {@code call}, or of an earlier call on its connection. */
    void recordDuplicate(Call call) {
        Call duplicate = copyRequest(call);
        duplicate.code = ReplyCode.DUPLICATE_REPLY;
        duplicate.gateway = call.gateway;
        duplicate.sentMicros = call.sentMicros;
        duplicate.endMicros = clock.readMicros();
        recordAttempt(duplicate);
    }

    private Call copyRequest(Call call) {
        Call copy = new Call(this);
        copy.requestIndex = call.requestIndex;
        copy.requestId = call.requestId;
        copy.model = call.model;
        copy.tenant = call.tenant;
        copy.zone = call.zone;
        copy.modelName = call.modelName;
        copy.scheduledMicros = call.scheduledMicros;
        copy.attemptIndex = call.attemptIndex;
        copy.retryCount = call.retryCount;
        return copy;
    }

    private void recordAttempt(Call call) {
        if (block.addAttempt(call)) {
            context.history().addBlock(block);
            block = new AttemptBlock(stream);
        }
    }
}
