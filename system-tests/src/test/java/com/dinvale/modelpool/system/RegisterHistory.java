package com.dinvale.modelpool.system;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks a history of a register for linearizability. Every write has a value of its own, and replies name revisions,
 * so the order of the operations is known and needs no search.
 */
final class RegisterHistory {
    static final long NONE = -1;

    enum Outcome {
        READ,
        WRITTEN,
        /** HTTP 412. */
        REFUSED,
        /** A write with HTTP 503 or no reply, which may take effect at any later time. */
        UNKNOWN
    }

    /** {@code revision} is that of the reply, and {@code expectedRevision} that of {@code If-Match}; or {@link #NONE}. */
    record Operation(
            Outcome outcome, long startNanos, long endNanos, long value, long revision, long expectedRevision) {}

    private RegisterHistory() {}

    static List<String> findViolations(List<Operation> operations) {
        List<String> violations = new ArrayList<>();
        Map<Long, Operation> writesByValue = new HashMap<>();
        operations.stream()
                .filter(operation -> operation.outcome() != Outcome.READ)
                .forEach(write -> writesByValue.put(write.value(), write));
        List<Operation> ordered = operations.stream()
                .filter(operation -> operation.revision() != NONE)
                .toList();
        Map<Long, Long> valuesByRevision = new HashMap<>();
        Map<Long, Long> revisionsByValue = new HashMap<>();
        for (Operation operation : ordered) {
            Operation write = writesByValue.get(operation.value());
            if (valuesByRevision.computeIfAbsent(operation.revision(), _ -> operation.value()) != operation.value()
                    || revisionsByValue.computeIfAbsent(operation.value(), _ -> operation.revision())
                            != operation.revision()) {
                violations.add("values and revisions do not correspond: " + operation);
            } else if (write == null
                    || write.outcome() == Outcome.REFUSED
                    || write.startNanos() > operation.endNanos()) {
                violations.add("no write explains " + operation);
            } else if (write.expectedRevision() != NONE && operation.revision() != write.expectedRevision() + 1) {
                violations.add("If-Match was ignored: " + write);
            } else {
                // The write of a revision must follow whatever had finished, with that revision or a later one, before
                // it began.
                ordered.stream()
                        .filter(earlier -> (earlier.endNanos() < operation.startNanos()
                                        && earlier.revision() > operation.revision())
                                || (earlier.endNanos() < write.startNanos()
                                        && earlier.revision() >= operation.revision()))
                        .findAny()
                        .ifPresent(earlier -> violations.add(operation + " is older than " + earlier));
            }
        }
        for (Operation refusal : operations) {
            if (refusal.outcome() == Outcome.REFUSED
                    && writesByValue.values().stream()
                            .noneMatch(write -> write.outcome() != Outcome.REFUSED
                                    && write.startNanos() < refusal.endNanos()
                                    && revisionsByValue.getOrDefault(write.value(), Long.MAX_VALUE)
                                            > refusal.expectedRevision())) {
                violations.add("no newer write explains " + refusal);
            }
        }
        return violations;
    }
}
