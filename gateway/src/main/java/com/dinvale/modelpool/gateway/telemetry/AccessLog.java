package com.dinvale.modelpool.gateway.telemetry;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs a sample of the calls, and every one that is late or has no result. Each model has a rate limit for each of the
 * two kinds, so a flood of refusals hides no other model's lines. Thread-safe.
 */
public final class AccessLog implements Consumer<CallRecord> {
    static final int MAX_LINES_PER_SECOND = 20;
    /** Further models without a reserve share one limit, which bounds the lines and the memory in a large pool. */
    private static final int MAX_OWN_LIMITS = 256;

    private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);

    /** Counts the lines of the current second. */
    private static final class RateLimit {
        private long second;
        private int lineCount;
        private long omittedCount;

        /** Returns how many lines were omitted since the last one, or -1 if this one is omitted too. */
        synchronized long tryAcquire(long nowSecond) {
            lineCount = nowSecond == second ? lineCount : 0;
            second = nowSecond;
            if (lineCount == MAX_LINES_PER_SECOND) {
                omittedCount++;
                return -1;
            }
            lineCount++;
            long count = omittedCount;
            omittedCount = 0;
            return count;
        }
    }

    private final double sampleRatio;
    private final LongSupplier clock;
    private final Consumer<Map<String, Object>> writer;
    private final Map<String, RateLimit> notableLimits = new ConcurrentHashMap<>();
    private final Map<String, RateLimit> sampleLimits = new ConcurrentHashMap<>();

    /** {@code sampleRatio} is the share of timely results that is logged. */
    public AccessLog(double sampleRatio) {
        this(sampleRatio, System::nanoTime, fields -> {
            var line = LOG.atInfo();
            for (Map.Entry<String, Object> field : fields.entrySet()) {
                line = line.addKeyValue(field.getKey(), field.getValue());
            }
            line.log("request");
        });
    }

    AccessLog(double sampleRatio, LongSupplier clock, Consumer<Map<String, Object>> writer) {
        this.sampleRatio = sampleRatio;
        this.clock = clock;
        this.writer = writer;
    }

    @Override
    public void accept(CallRecord call) {
        ModelPolicy model = call.model();
        // A result after the whole deadline does not exist: that call has a fallback.
        boolean notable = call.reason() != null || model == null || call.durationNanos() > model.getDeadlineNanos() / 2;
        if (!notable && ThreadLocalRandom.current().nextDouble() >= sampleRatio) {
            return;
        }
        Map<String, RateLimit> limits = notable ? notableLimits : sampleLimits;
        long omittedCount = limits.computeIfAbsent(selectLimitName(limits, model), name -> new RateLimit())
                .tryAcquire(TimeUnit.NANOSECONDS.toSeconds(clock.getAsLong()));
        if (omittedCount >= 0) {
            writer.accept(listFields(call, omittedCount));
        }
    }

    private static String selectLimitName(Map<String, RateLimit> limits, @Nullable ModelPolicy model) {
        if (model == null) {
            return "";
        }
        return limits.size() < MAX_OWN_LIMITS || PolicySnapshot.hasReserve(model) || limits.containsKey(model.getName())
                ? model.getName()
                : "*";
    }

    private static Map<String, Object> listFields(CallRecord call, long omittedCount) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("model", call.modelName());
        fields.put("tenant", call.caller().tenant());
        fields.put("key", call.caller().keyName());
        fields.put("id", call.requestId());
        fields.put("outcome", call.getOutcome());
        fields.put("reason", Objects.toString(call.reason(), ""));
        fields.put("digest", call.digest());
        fields.put("request_bytes", call.requestBytes());
        fields.put("total_us", TimeUnit.NANOSECONDS.toMicros(call.durationNanos()));
        fields.put(RequestTrace.WORKER, call.trace().worker());
        call.trace().forEachNumber(fields::put);
        fields.put("traceparent", Objects.toString(call.traceParent(), ""));
        fields.put("omitted", omittedCount);
        return fields;
    }
}
