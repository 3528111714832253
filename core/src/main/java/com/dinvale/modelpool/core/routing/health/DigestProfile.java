package com.dinvale.modelpool.core.routing.health;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.core.routing.state.DurationEstimator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The service and CPU times of all replicas of one digest, which are each other's peers. */
public final class DigestProfile {
    /** One stalled peer may be a second slow worker. */
    private static final int MIN_STALLED_PEERS = 2;

    public final DurationEstimator serviceTime = new DurationEstimator();
    private final DurationEstimator cpuTime = new DurationEstimator();
    private double lateRate;

    /** The last few workers that reported a stalled execution since {@link #timelyNanos}, and when they did. */
    private final SequencedMap<String, Long> stallNanosByWorker = new LinkedHashMap<>();

    private long timelyNanos;

    public void recordExecution(long serviceNanos, long cpuNanos) {
        serviceTime.addSample(serviceNanos);
        cpuTime.addSample(cpuNanos);
    }

    /** Returns the service time in which the peers give a request {@code cpuNanos}; a model may use several threads. */
    public long convertToServiceNanos(long cpuNanos) {
        long meanCpuNanos = cpuTime.getMeanNanos();
        return meanCpuNanos == 0
                ? cpuNanos
                : (long) ((double) cpuNanos * (double) serviceTime.getMeanNanos() / (double) meanCpuNanos);
    }

    /** Returns the service time beyond which an execution is late. */
    public long getLateNanos() {
        return (long) (THRESHOLDS.lateFactor() * (double) serviceTime.getMeanNanos()) + THRESHOLDS.timerSlackNanos();
    }

    /** Returns the latency class of an execution that has received {@code cpuNanos} in {@code elapsedNanos}. */
    public LatencyClass classifyLatency(long elapsedNanos, long cpuNanos) {
        if (elapsedNanos <= getLateNanos()) {
            return LatencyClass.TIMELY;
        }
        return (double) elapsedNanos > THRESHOLDS.lateFactor() * (double) convertToServiceNanos(cpuNanos)
                ? LatencyClass.STALLED
                : LatencyClass.LATE;
    }

    /** Records the latency class of an execution on {@code workerId} that has ended or is late. */
    public void recordReport(String workerId, LatencyClass latencyClass, long nowNanos) {
        if (latencyClass == LatencyClass.TIMELY) {
            timelyNanos = nowNanos;
            stallNanosByWorker.clear();
        } else if (latencyClass == LatencyClass.STALLED) {
            stallNanosByWorker.putLast(workerId, nowNanos);
            if (stallNanosByWorker.size() > MIN_STALLED_PEERS + 1) {
                stallNanosByWorker.pollFirstEntry();
            }
        }
    }

    /**
     * Whether the workers other than {@code workerId} lack CPU time now: several have just said so, and none has had a timely
     * result. Replicas that share processors slow down within one service time, which the means cannot follow.
     */
    public boolean arePeersStalled(String workerId, long nowNanos) {
        return stallNanosByWorker.size() >= MIN_STALLED_PEERS
                && nowNanos - timelyNanos > serviceTime.getMeanNanos() / 2
                && stallNanosByWorker.entrySet().stream()
                                .filter(stall -> !stall.getKey().equals(workerId)
                                        && nowNanos - stall.getValue() < 2 * getLateNanos())
                                .count()
                        >= MIN_STALLED_PEERS;
    }

    /**
     * Counts an execution, and returns the logarithm of how much likelier its lateness is on a slow replica than on the
     * peers. Where request sizes vary, many executions are late, so each proves little; one alone never suffices.
     */
    double recordLateness(boolean late) {
        double peerRate = Math.clamp(lateRate, 0.01, 0.5);
        lateRate += ((late ? 1 : 0) - lateRate) / THRESHOLDS.lateRateWindow();
        return Math.log(late ? THRESHOLDS.slowLateRate() / peerRate : (1 - THRESHOLDS.slowLateRate()) / (1 - peerRate));
    }
}
