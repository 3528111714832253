package com.dinvale.modelpool.bench.host;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.bench.history.HistoryEvent.ClockCompared;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.run.RunContext;
import com.dinvale.modelpool.launcher.Polling;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;

/** Keeps one host's clock on the first host's, which sets the common start time. */
final class HostClock {
    /** Second 0 on every host's clock, which keeps all times positive. */
    static final long START_MICROS = 86_400 * RunClock.SECOND;

    private static final int CLOCK_INTERVAL_SECONDS = 10;
    /** Until shortly before the warm-up, the hosts follow the first host's clock at this interval. */
    private static final int FOLLOW_INTERVAL_SECONDS = 2;

    private final RunContext context;
    private final RunClock clock;
    private final long startAtUnixS;
    private final int warmUpS;
    private final double staggerS;
    private final InetSocketAddress firstHost;

    /** Sets the run's clock from this host's wall clock. */
    HostClock(RunContext context, HostList hosts, int hostIndex, long startAtUnixS, int warmUpS) {
        this.context = context;
        this.startAtUnixS = startAtUnixS;
        this.warmUpS = warmUpS;
        staggerS = warmUpS / 3.0 * hostIndex / hosts.getHosts().size();
        clock = context.getClock();
        clock.adjustBy(START_MICROS + (System.currentTimeMillis() - 1000 * startAtUnixS) * 1000 - clock.readMicros());
        clock.setStartMicros(START_MICROS);
        firstHost = new InetSocketAddress(hosts.getHosts().getFirst(), hosts.getClockPort());
        if (firstHost.isUnresolved()) {
            throw new InvalidInputException("the first host, " + firstHost.getHostString() + ", does not resolve");
        }
    }

    /** Returns this host's delay in seconds, which spreads the hosts' requests over a third of the warm-up. */
    double getStaggerS() {
        return staggerS;
    }

    Duration computeTimeUntilStart() {
        return Duration.ofMillis(Math.max(0, START_MICROS - clock.readMicros()) / 1000);
    }

    BigDecimal computeStartUnixS() {
        return BigDecimal.valueOf(clock.computeStartUnixMs(), 3);
    }

    /** On the first host: answers the other hosts' probes. */
    void serveProbes(String listenHost) {
        context.startTask(() -> ClockComparison.answerProbes(
                new InetSocketAddress(listenHost, firstHost.getPort()), startAtUnixS, clock));
    }

    /** On the first host: advances to just before the warm-up. The others follow, and with them the whole schedule. */
    void bringStartForward() {
        clock.adjustBy(
                Math.max(0, clock.convertScenarioTime(-warmUpS - 5.0 * FOLLOW_INTERVAL_SECONDS) - clock.readMicros()));
        context.printProgress("the warm-up ends at Unix time " + computeStartUnixS());
    }

    /** On the other hosts: follows the first until shortly before the warm-up, and then only records the error. */
    void followFirstHost() {
        Polling.waitUntil(
                computeTimeUntilStart(),
                () -> "the first host to answer clock probes on UDP " + firstHost,
                () -> adjustClock().isPresent());
        context.startTask(() -> {
            Optional<ClockComparison> latest = Optional.empty();
            while (clock.readMicros() < clock.convertScenarioTime(-warmUpS - 2.0 * FOLLOW_INTERVAL_SECONDS)) {
                Thread.sleep(Duration.ofSeconds(FOLLOW_INTERVAL_SECONDS));
                Optional<ClockComparison> previous = latest;
                latest = adjustClock().or(() -> previous);
            }
            latest.ifPresent(comparison -> recordError(comparison.errorMicros()));
            for (double second = staggerS; ; second += CLOCK_INTERVAL_SECONDS) {
                clock.sleepUntil(clock.convertScenarioTime(second));
                ClockComparison.measureOffset(firstHost, startAtUnixS, clock)
                        .ifPresent(comparison ->
                                recordError(Math.abs(comparison.offsetMicros()) + comparison.errorMicros()));
            }
        });
    }

    private void recordError(long errorMicros) {
        context.getHistory().addEvent(new ClockCompared(clock.readMicros(), errorMicros));
    }

    private Optional<ClockComparison> adjustClock() {
        Optional<ClockComparison> comparison = ClockComparison.measureOffset(firstHost, startAtUnixS, clock);
        comparison.ifPresent(measured -> clock.adjustBy(measured.offsetMicros()));
        return comparison;
    }
}
