package com.dinvale.modelpool.client.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The gateways that one shard sends calls to. Confined to the shard's event loop. */
final class GatewaySelector {
    /** From best to worst. */
    enum Condition {
        HEALTHY,
        /** Slower than the others, or silent on its other connection. */
        SLOW,
        /** Cut off or recovering, by its own word. */
        DEGRADED,
        REFUSING,
        SILENT;

        boolean isBetterThan(Condition other) {
            return compareTo(other) < 0;
        }
    }

    record Selection(Gateway gateway, GatewayConnection connection, Condition condition) {}

    private final SlownessDetector detector;
    private final List<Gateway> gateways = new ArrayList<>();
    private final String zone;
    private final Rotation allGateways = new Rotation();
    private final Rotation localGateways = new Rotation();
    private final Rotation remoteGateways = new Rotation();

    /** {@code zone} is the caller's; empty for none. */
    GatewaySelector(SlownessDetector detector, String zone) {
        this.zone = zone;
        this.detector = detector;
    }

    List<Gateway> getGateways() {
        return gateways;
    }

    void addGateway(Gateway gateway) {
        gateways.add(gateway);
        detector.addGateway(gateway.getAddress(), System.nanoTime());
    }

    void removeGateway(Gateway gateway) {
        if (gateways.remove(gateway)) {
            detector.removeGateway(gateway.getAddress());
        }
    }

    /** Whether a call to {@code gateway} stays in the caller's zone. For a caller without a zone, every call does. */
    boolean isLocal(Gateway gateway) {
        return zone.isEmpty() || zone.equals(gateway.zone);
    }

    /**
     * Selects in turn among the connected gateways in the best condition, preferably in the caller's zone. A gateway is
     * found slow only by comparison, so a few calls go to the other zones.
     */
    @Nullable
    Selection selectGateway(int bodyBytes, Predicate<Gateway> excluded) {
        if (zone.isEmpty()) {
            return allGateways.selectNext(bodyBytes, excluded);
        }
        Selection preferred = detector.takeReferenceCall()
                ? remoteGateways.selectNext(bodyBytes, gateway -> isLocal(gateway) || excluded.test(gateway))
                : localGateways.selectNext(bodyBytes, gateway -> !isLocal(gateway) || excluded.test(gateway));
        if (preferred != null && preferred.condition() == Condition.HEALTHY) {
            return preferred;
        }
        return allGateways.selectNext(bodyBytes, excluded);
    }

    /** A position in the list of gateways. */
    private final class Rotation {
        private int nextIndex = ThreadLocalRandom.current().nextInt(1 << 20);

        @Nullable
        Selection selectNext(int bodyBytes, Predicate<Gateway> excluded) {
            long nowNanos = System.nanoTime();
            Selection best = null;
            int startIndex = nextIndex;
            for (int count = 1; count <= gateways.size(); count++) {
                int index = (startIndex + count) % gateways.size();
                Gateway gateway = gateways.get(index);
                GatewayConnection connection = gateway.findConnection(bodyBytes);
                if (connection == null || excluded.test(gateway)) {
                    continue;
                }
                Condition condition = getCondition(gateway, connection, nowNanos);
                if (best == null || condition.isBetterThan(best.condition())) {
                    best = new Selection(gateway, connection, condition);
                    nextIndex = index;
                }
                if (condition == Condition.HEALTHY) {
                    break;
                }
            }
            return best;
        }
    }

    private Condition getCondition(Gateway gateway, GatewayConnection connection, long nowNanos) {
        if (connection.isSilent()) {
            return Condition.SILENT;
        }
        if (gateway.isRefusing(nowNanos)) {
            return Condition.REFUSING;
        }
        if (isAvoidedAsDegraded(gateway, nowNanos)) {
            return Condition.DEGRADED;
        }
        return gateway.isSilent() || !detector.acceptsCall(gateway.getAddress(), nowNanos)
                ? Condition.SLOW
                : Condition.HEALTHY;
    }

    /** False if so few ready gateways are not degraded that the calls of the others would overload them. */
    boolean isAvoidedAsDegraded(Gateway gateway, long nowNanos) {
        if (!gateway.isDegraded(nowNanos)) {
            return false;
        }
        int readyCount = 0;
        int intactCount = 0;
        for (Gateway other : gateways) {
            if (other.isReady()) {
                readyCount++;
                intactCount += other.isDegraded(nowNanos) ? 0 : 1;
            }
        }
        return intactCount * Thresholds.DEFAULT.maxLoadFactor() >= readyCount;
    }

    boolean isConnecting() {
        return gateways.stream().anyMatch(Gateway::isConnecting);
    }

    String describeGateways() {
        return gateways.stream()
                .map(gateway -> gateway.getAddress() + ": " + gateway.getLastError())
                .collect(Collectors.joining("; "));
    }
}
