package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;

import com.dinvale.modelpool.core.lease.LeaseTiming;
import java.util.ArrayList;
import java.util.List;

/**
 * Gateways lose power one at a time, and others with new ids and empty disks take their places, as under an autoscaler.
 * No operator acts, so every change must be acknowledged and every quota must become available in full again by itself.
 */
final class ReplacementRun {
    private static final String MODEL = "model";
    /** From a loss until its gateway's vote has passed on: one lease, and the reports that prove its end. */
    private static final long HANDOVER_NANOS = LeaseTiming.LEASE_NANOS + SECOND;
    /** From the start of a gateway until it has its vote and its share, unless it waits for a lease to end. */
    private static final long START_NANOS = 2 * SECOND;

    private final World world;
    private final Operator operator;
    private final List<Long> acknowledgedRevisions = new ArrayList<>();
    private int changeCount;

    ReplacementRun(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
    }

    void runPhases() {
        world.maxDrift = world.drawChance(0.5) ? LeaseTiming.MAX_CLOCK_DRIFT : 0;
        startPool(world.random.nextInt(2, 6));
        for (int index = 0; index < 6; index++) {
            replaceGateway(
                    world.selectRandom(world.gateways),
                    world.random.nextLong(world.drawChance(0.3) ? SECOND : 12 * SECOND));
        }
    }

    void startPool(int gatewayCount) {
        world.startGateways(gatewayCount, MILLISECOND);
        operator.applyPool(List.of(operator.createModel(MODEL, 30, 10).build()));
        world.time.scheduleRepeating(
                20 * MILLISECOND, () -> world.selectRandom(world.gateways).sendRequest(MODEL));
        world.time.advanceBy(SECOND);
    }

    /** Starts the successor {@code delayNanos} after the loss, and returns as soon as the next loss must be survived. */
    void replaceGateway(GatewayNode lost, long delayNanos) {
        lost.killProcess();
        world.gateways.remove(lost);
        changeCount++;
        operator.revokeDigests(MODEL, acknowledgedRevisions::add);
        world.time.advanceBy(delayNanos);
        GatewayNode successor = world.addGateway();
        successor.startProcess();
        world.time.advanceBy(START_NANOS);
        if (!successor.hasLease()) {
            throw new ViolationException("P7", successor.id + " does not serve after its start");
        }
        world.time.advanceBy(Math.max(0, HANDOVER_NANOS - START_NANOS - delayNanos));
        if (acknowledgedRevisions.size() < changeCount) {
            throw new ViolationException("P5", "a revocation still waits for " + lost.id + " after its replacement");
        }
        for (GatewayNode gateway : world.gateways) {
            double share = gateway.getQuotas().getOwnShare();
            if (share * world.gateways.size() < 0.999) {
                throw new ViolationException("P3", gateway.id + " has the share " + share + " after a replacement");
            }
        }
    }
}
