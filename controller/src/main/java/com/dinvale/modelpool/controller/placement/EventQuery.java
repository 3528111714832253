package com.dinvale.modelpool.controller.placement;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.controller.admin.AdminRequest;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Answers {@code GET /v1/events}. */
final class EventQuery {
    private static final int DEFAULT_LIMIT = 1000;
    private static final int MAX_LIMIT = 10_000;
    private static final Pattern CURSOR = Pattern.compile("0|(\\d{1,18})-(\\d{1,18})");
    private static final List<String> KINDS =
            Stream.of(PlacementEvent.Kind.values()).map(EventLog::formatKeyword).toList();

    private EventQuery() {}

    /** Returns the first events after the cursor {@code after}, or without one the newest. */
    static ObjectNode queryEvents(EventLog log, long term, Instant origin, AdminRequest request) {
        long limit = Math.min(request.getLong("limit", DEFAULT_LIMIT), MAX_LIMIT);
        Predicate<PlacementEvent> filter = createFilter(request.parameters());
        String after = request.findParameter("after");
        List<PlacementEvent> events = new ArrayList<>();
        long sequence = log.getLastSequence();
        boolean truncated = false;
        if (after == null) {
            for (long next = sequence; next >= log.getFirstSequence() && events.size() < limit; next--) {
                Stream.of(log.getEvent(next)).filter(filter).forEach(events::add);
            }
            events = events.reversed();
        } else {
            Matcher cursor = CURSOR.matcher(after);
            if (!cursor.matches()) {
                throw new InvalidInputException(
                        "query parameter 'after' is '" + after + "'; expected 0 or the cursor of an earlier reply");
            }
            boolean sameTerm = cursor.group(1) != null && Long.parseLong(cursor.group(1)) == term;
            long requested = sameTerm ? Long.parseLong(cursor.group(2)) : 0;
            sequence = Math.clamp(requested, log.getFirstSequence() - 1, log.getLastSequence());
            truncated = sequence > requested || (cursor.group(1) != null && !sameTerm);
            while (sequence < log.getLastSequence() && events.size() < limit) {
                Stream.of(log.getEvent(++sequence)).filter(filter).forEach(events::add);
            }
        }
        ObjectNode reply = PlacementJson.createObject()
                .put("cursor", PlacementJson.formatCursor(term, sequence))
                .put("truncated", truncated);
        ArrayNode list = reply.putArray("events");
        events.forEach(event -> list.add(PlacementJson.createEvent(event, term, origin)));
        return reply;
    }

    private static Predicate<PlacementEvent> createFilter(Map<String, String> parameters) {
        String model = parameters.get("model");
        String worker = parameters.get("worker");
        String kindText = parameters.getOrDefault("kind", "").toLowerCase(Locale.ROOT);
        if (!kindText.isEmpty() && !KINDS.contains(kindText)) {
            throw new InvalidInputException("query parameter 'kind' is '" + kindText + "'; expected one of " + KINDS);
        }
        PlacementEvent.Kind kind =
                kindText.isEmpty() ? null : PlacementEvent.Kind.valueOf(kindText.toUpperCase(Locale.ROOT));
        return event -> (model == null || model.equals(event.model()))
                && (worker == null || worker.equals(event.worker()))
                && (kind == null || kind == event.kind());
    }
}
