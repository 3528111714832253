package com.dinvale.modelpool.client.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.Reason;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One event loop with its own connections to every gateway, and its calls in progress. Confined to that loop. */
final class EventLoopShard {
    private static final long CHECK_PERIOD_NANOS = Thresholds.DEFAULT.checkPeriodNanos();
    private static final long POLL_PERIOD_NANOS = Thresholds.DEFAULT.pollPeriodNanos();
    /** A model in use is described again after the time in which the pool applies a change. */
    private static final long PROFILE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int MAX_NAME_LENGTH = 128;
    private static final int MAX_MODEL_STATES = 10_000;
    private static final Set<Reason> KEY_REASONS = Set.of(Reason.UNAUTHENTICATED, Reason.FORBIDDEN);

    private final EventLoop loop;
    private final RouterSettings settings;
    private final Map<String, ModelProfile> profiles;
    private final PauseAwareClock clock;
    private final SlownessDetector detector = new SlownessDetector();
    private final GatewaySelector selector;
    private final GatewayDiscovery discovery;
    private final RoutedCall.Context callContext;
    private final LinkedHashMap<String, ModelState> modelStates = new LinkedHashMap<>(16, 0.75f, true);
    private final CheckSchedule calls = new CheckSchedule();
    private final CompletableFuture<Void> firstConnection = new CompletableFuture<>();
    private final Runnable checkTask = this::checkProgress;
    private boolean checkScheduled;
    private boolean closed;

    /** {@code profiles} is thread-safe, and shared with the other shards. May be called from any thread. */
    EventLoopShard(
            EventLoop loop, RouterSettings settings, Map<String, ModelProfile> profiles, RouterCounters counters) {
        this.loop = loop;
        this.settings = settings;
        this.profiles = profiles;
        selector = new GatewaySelector(detector, settings.zone());
        clock = new PauseAwareClock(settings.detectorClock(), CHECK_PERIOD_NANOS);
        discovery = new GatewayDiscovery(
                new Gateway.Context(loop, clock, settings.connector(), () -> loop.execute(this::onConnectionChanged)),
                selector);
        callContext = new RoutedCall.Context(
                loop,
                clock,
                settings,
                selector,
                detector,
                settings.discovery() ? discovery::pollGateway : gateway -> {},
                counters,
                calls);
    }

    void start() {
        settings.addresses().forEach(discovery::addConfigured);
        if (settings.discovery()) {
            loop.scheduleWithFixedDelay(
                    () -> {
                        discovery.pollGateways(/* onlyNew= */ false);
                        scheduleCheck();
                    },
                    POLL_PERIOD_NANOS,
                    POLL_PERIOD_NANOS,
                    TimeUnit.NANOSECONDS);
        }
    }

    /** May be called from any thread. */
    EventLoop getLoop() {
        return loop;
    }

    /** Completes when the first gateway has answered, or all have failed. May be called from any thread. */
    CompletableFuture<Void> getFirstConnection() {
        return firstConnection;
    }

    GatewayCounts countGateways() {
        List<Gateway> ready =
                selector.getGateways().stream().filter(Gateway::isReady).toList();
        long avoidedCount = ready.stream()
                .filter(gateway -> gateway.isSilent() || detector.isAvoided(gateway.getAddress()))
                .count();
        return new GatewayCounts(
                selector.getGateways().size(), ready.size(), (int) avoidedCount, detector.getAvoidanceCount());
    }

    String describeGateways() {
        return selector.describeGateways();
    }

    private void onConnectionChanged() {
        if (closed) {
            return;
        }
        if (!selector.isConnecting() || selector.getGateways().stream().anyMatch(Gateway::isReady)) {
            firstConnection.complete(null);
        }
        if (settings.discovery()) {
            discovery.pollGateways(/* onlyNew= */ true);
        }
        checkCalls();
        scheduleCheck();
    }

    private ModelState getModelState(String modelName) {
        if (modelStates.size() > MAX_MODEL_STATES) {
            modelStates.pollFirstEntry();
        }
        return modelStates.computeIfAbsent(
                modelName, name -> new ModelState(profiles.getOrDefault(name, ModelProfile.UNKNOWN)));
    }

    RoutedCall startCall(GatewayRequest request, ReplyListener listener, boolean bodyComplete) {
        ModelState model = getModelState(request.modelName());
        // Another shard may have a newer profile.
        model.profile = profiles.getOrDefault(request.modelName(), ModelProfile.UNKNOWN);
        RoutedCall call = new RoutedCall(callContext, request, model, listener, bodyComplete);
        if (closed) {
            call.endWithoutResult("the caller is closed");
            return call;
        }
        calls.addCall(call);
        scheduleCheck();
        if (request.isInference()) {
            refreshProfile(request.modelName(), request.fields());
        }
        call.start();
        return call;
    }

    /** Asks for the model's profile if that is due, with the key in a call's {@code fields}, since the shard has none. */
    void refreshProfile(String name, List<AsciiString> fields) {
        ModelState model = getModelState(name);
        long nowNanos = System.nanoTime();
        // A gateway closes a connection whose header block is too long.
        if (nowNanos - model.nextProfileNanos < 0 || name.length() > MAX_NAME_LENGTH) {
            return;
        }
        model.nextProfileNanos = nowNanos + POLL_PERIOD_NANOS;
        int keyIndex = fields.indexOf(HttpHeaderNames.AUTHORIZATION);
        GatewayRequest request = new GatewayRequest(
                "",
                HttpMethod.GET.asciiName(),
                AsciiString.of("/v2/models/" + URLEncoder.encode(name, UTF_8) + "/ready"),
                keyIndex % 2 == 0 ? fields.subList(keyIndex, keyIndex + 2) : List.of(),
                Unpooled.EMPTY_BUFFER,
                nowNanos,
                POLL_PERIOD_NANOS);
        ReplyListener listener = new ReplyListener() {
            @Override
            public void onResponse(GatewayResponse response) {
                response.body().release();
                ModelProfile profile = ModelProfile.findProfile(response.headers());
                Failure failure = WireHeaders.findFailure(response.headers());
                if (profile != null) {
                    profiles.put(name, profile);
                    model.profile = profile;
                    model.fallback = profile.fallback();
                    model.nextProfileNanos = nowNanos + PROFILE_LIFETIME_NANOS;
                } else if (failure != null && failure.reason() == Reason.UNKNOWN_MODEL) {
                    profiles.remove(name);
                } else if (failure != null && KEY_REASONS.contains(failure.reason())) {
                    // One caller's wrong key must not keep the profile from the others.
                    model.nextProfileNanos = nowNanos;
                }
            }

            // A later call asks again.
            @Override
            public void onFailure(Failure failure) {}
        };
        startCall(request, listener, /* bodyComplete= */ true);
    }

    private void scheduleCheck() {
        if (!checkScheduled && !closed) {
            checkScheduled = true;
            loop.schedule(checkTask, CHECK_PERIOD_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void checkProgress() {
        checkScheduled = false;
        boolean waiting = discovery.checkSilence();
        checkCalls();
        if (waiting || !calls.isEmpty()) {
            scheduleCheck();
        }
    }

    private void checkCalls() {
        long nowNanos = System.nanoTime();
        long clockNanos = clock.getNanos();
        for (RoutedCall call : calls.listDueCalls(nowNanos)) {
            call.checkProgress(nowNanos, clockNanos);
        }
    }

    void close() {
        closed = true;
        calls.listCalls().forEach(call -> call.endWithoutResult("the caller is closed"));
        discovery.close();
    }
}
