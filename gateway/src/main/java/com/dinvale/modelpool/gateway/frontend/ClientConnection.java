package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.ReadScheduler.ReadKind;
import com.dinvale.modelpool.gateway.frontend.TrafficClassifier.TrafficClass;
import com.dinvale.modelpool.transport.ArrivalTimes;
import com.dinvale.modelpool.transport.http.Http2ServerConnection;
import com.dinvale.modelpool.transport.http.ServerConnection;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DuplexChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of a client's connection that does not depend on its protocol. The connection moves between event loops as
 * its traffic changes. It and its calls are confined to the current loop; other threads reach them through {@link
 * #execute}.
 */
final class ClientConnection implements Executor {
    static final long CRITICAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each admitted critical call exempts this many calls, refusals and cancellations of its connection from throttling. */
    private static final int EXEMPT_CALLS_PER_CRITICAL = 16;

    /** Covers a backlog of critical calls, whose admissions are known only later. */
    private static final int MAX_EXEMPT_CALLS = Http2ServerConnection.MAX_STREAMS;

    final FrontendState state;
    final Channel channel;
    final ArrivalTimes arrivalTimes;
    final BacklogShedder shedder = new BacklogShedder();
    final AtomicInteger openCallCount = new AtomicInteger();
    final BufferBudget.ConnectionUsage usage = new BufferBudget.ConnectionUsage();
    /** Belongs to the {@link ReadScheduler}. */
    int turnReadCount;

    /** The open {@link MetadataCall}s. */
    int metadataCallCount;

    /** Whether the last call that had a reply was refused, so that the next one's inputs had better not be decoded in advance. */
    boolean overloaded;

    private final ServerConnection protocol;
    private final boolean multiplexed;
    private final TrafficClassifier classifier;
    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean mailboxScheduled = new AtomicBoolean();
    private final Runnable mailboxTask = this::runMailbox;
    private final long openedNanos;
    private volatile ConnectionLoop loop;
    private volatile boolean moving;

    /** The class of {@link #loop}; null for a handshake loop. */
    private @Nullable TrafficClass loopClass;

    /** The age at which the client is asked to reconnect. */
    private long maxAgeNanos;

    private long callCount;
    private long criticalUntilNanos;
    private int exemptCallCount;
    private int maxReadBytes = ArrivalTimes.MAX_READ_BYTES;

    /** The start of the last read that has changed {@link #maxReadBytes}. */
    private long timedReadNanos;

    private boolean recentlyCritical;
    private boolean retired;
    private boolean refusalRead;
    private boolean uploadRead;
    private boolean throttled;
    private boolean blocked;

    /** Decodes pipelined requests at the connection's next turn. */
    private @Nullable Runnable deferredRead;

    ClientConnection(AcceptedConnection accepted, ServerConnection protocol, boolean multiplexed) {
        state = accepted.state();
        channel = accepted.channel();
        arrivalTimes = ArrivalTimes.start(channel);
        loop = accepted.loop();
        loopClass = accepted.loopClass();
        this.protocol = protocol;
        classifier = new TrafficClassifier(multiplexed);
        this.multiplexed = multiplexed;
        openedNanos = getNanos();
        criticalUntilNanos = openedNanos;
        maxAgeNanos =
                state.maxConnectionAgeNanos == 0 ? Long.MAX_VALUE : drawNanos(state.maxConnectionAgeNanos, 0.75, 1);
        arrivalTimes.setIterationLimit(this::getReadLimitBytes);
        state.connections.add(this);
        loop.connections.add(this);
        channel.closeFuture().addListener(closed -> {
            state.connections.remove(this);
            execute(() -> {
                loop.connections.remove(this);
                loop.readScheduler.removeConnection(this);
                // A channel that closes while it is not registered fires no channelInactive.
                protocol.closeRequests();
            });
        });
        execute(state.draining ? this::retire : this::moveIfNeeded);
    }

    ConnectionLoop getLoop() {
        return loop;
    }

    long getNanos() {
        return loop.loop.getNanos();
    }

    /** Runs {@code task} on the connection's loop, after earlier tasks. May be called from any thread. */
    @Override
    public void execute(Runnable task) {
        mailbox.add(task);
        scheduleMailbox();
    }

    /** Like {@link #execute}, but runs {@code task} at once if this is the connection's thread and no task waits. */
    void runInOrder(Runnable task) {
        if (!moving && loop.isCurrentThread() && mailbox.isEmpty()) {
            runTask(task);
        } else {
            execute(task);
        }
    }

    /** Runs {@code task} on the present thread. Its failure closes this connection, and affects no other. */
    void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void scheduleMailbox() {
        if (mailboxScheduled.compareAndSet(false, true)) {
            loop.loop.execute(mailboxTask);
        }
    }

    private void runMailbox() {
        mailboxScheduled.set(false);
        // The end of a move schedules the mailbox again.
        while (!moving && !mailbox.isEmpty()) {
            if (!loop.isCurrentThread()) {
                scheduleMailbox();
                return;
            }
            runTask(mailbox.remove());
        }
    }

    /** Evaluates {@code query} on the routing loop, and passes its value to {@code consumer} on this connection's. */
    <T> void queryBackend(Supplier<T> query, Consumer<T> consumer) {
        state.routingLoop.loop.execute(() -> {
            T value = query.get();
            execute(() -> consumer.accept(value));
        });
    }

    /** Like {@link #execute}, but behind the events that the connection's loop and the routing loop have for each other. */
    void runAfterBackendEvents(Runnable task) {
        ConnectionLoop origin = loop;
        if (origin.routing) {
            execute(task);
        } else {
            origin.toRoutingLoop.execute(() -> origin.fromRoutingLoop.execute(() -> execute(task)));
        }
    }

    /** Like {@link #execute}, for a {@code task} that starts requests, and so waits while the connection is throttled. */
    void scheduleRead(Runnable task) {
        execute(() -> {
            if (throttled) {
                deferredRead = task;
            } else {
                task.run();
            }
        });
    }

    /** Returns the name of {@code clientKey} in the policy; empty without a valid key. */
    String findKeyName(@Nullable String clientKey) {
        return loop.clientKeys.findKeyName(state.backend.getPolicy(), clientKey);
    }

    boolean isRecentlyCritical() {
        return recentlyCritical;
    }

    void sweep(long nowNanos) {
        if (retired || state.draining || nowNanos - openedNanos > maxAgeNanos) {
            retire();
        }
        if (throttled) {
            protocol.restartIdleTimeout();
        }
        protocol.checkTimeouts(nowNanos, state.getIdleTimeoutNanos(multiplexed), state.tuning.transferTimeoutNanos());
        recentlyCritical &= nowNanos - criticalUntilNanos < 0;
        moveTo(classifier.getTrafficClass());
    }

    /** A young connection stays, because its balancer may have known the new gateway already. */
    void retireSoon() {
        long ageNanos = getNanos() - openedNanos;
        long delayNanos = state.tuning.balancerDelayNanos();
        if (state.maxConnectionAgeNanos > 0 && ageNanos > delayNanos) {
            maxAgeNanos = Math.min(maxAgeNanos, ageNanos + drawNanos(delayNanos, 1, 3.7));
        }
    }

    /** The jitter spreads the reconnections of many clients. */
    private static long drawNanos(long nanos, double minFactor, double maxFactor) {
        return (long) (ThreadLocalRandom.current().nextDouble(minFactor, maxFactor) * (double) nanos);
    }

    void retire() {
        retired = true;
        protocol.retireConnection(state.draining);
    }

    void closeForShutdown() {
        protocol.closeForShutdown();
    }

    /** Whether the recent large calls were nearly all for critical models. */
    boolean hasCriticalUploads() {
        return classifier.getTrafficClass() == TrafficClass.CRITICAL;
    }

    /** Whether the recent calls were large on average, and none was critical. */
    boolean hasBulkUploads() {
        return !recentlyCritical && classifier.hasMostlyBulkUploads();
    }

    /** Called once per call, as soon as it is known to be large or small. */
    void recordCall(boolean critical, long bodyBytes) {
        callCount++;
        useExemption();
        classifier.recordCall(critical, bodyBytes);
    }

    /**
     * Changes to the loop of the connection's traffic, unless a write is pending. The routing loop takes a connection at
     * its second call or the next sweep, so that one with a single small call never costs it a move.
     */
    void moveIfNeeded() {
        TrafficClass target = classifier.getTrafficClass();
        if (target != TrafficClass.LIGHT || callCount > 1) {
            moveTo(target);
        } else if (loopClass == null) {
            moveTo(TrafficClass.BULK);
        }
    }

    private void moveTo(TrafficClass trafficClass) {
        TrafficClass spreadClass = recentlyCritical ? TrafficClass.LIGHT_CRITICAL : TrafficClass.LIGHT_BULK;
        TrafficClass targetClass =
                trafficClass == TrafficClass.LIGHT && state.callLoops.isSpread(hashCode()) ? spreadClass : trafficClass;
        if (targetClass == loopClass || moving || isInputClosed() || !canMove()) {
            return;
        }
        ConnectionLoop target = state.selectLoop(targetClass);
        if (target.equals(loop)) {
            loopClass = targetClass;
            return;
        }
        moving = true;
        loop.connections.remove(this);
        updateAutoRead();
        channel.deregister().addListener(deregistered -> {
            // Netty deregisters in a later task, before which the channel may have read, written or closed.
            if (canMove()) {
                loopClass = targetClass;
                loop = target;
            }
            if (channel.isOpen()) {
                ConnectionLoop next = loop;
                next.loop.execute(
                        () -> next.loop.getEventLoop().register(channel).addListener(registered -> finishMove()));
            } else {
                finishMove();
            }
        });
    }

    private boolean canMove() {
        return !protocol.isClosing() && !throttled && !protocol.hasPendingWrites();
    }

    private void finishMove() {
        moving = false;
        if (channel.isOpen()) {
            loop.connections.add(this);
            updateAutoRead();
        }
        runMailbox();
    }

    /** If {@code refused}, the current read holds a request that was refused or cancelled, or data that is discarded. */
    void recordRefusalRead(boolean refused) {
        if (refused) {
            refusalRead = true;
            useExemption();
        }
    }

    private void useExemption() {
        exemptCallCount = Math.max(0, exemptCallCount - 1);
    }

    /** The current read holds a request that has waited in the socket, so the loop is short of time. */
    void recordLateRead() {
        refusalRead = true;
    }

    /** If {@code large}, the current read holds part of a large body. */
    void recordUploadRead(boolean large) {
        uploadRead |= large;
    }

    /** A request for a critical model was admitted, which exempts some calls of the connection from throttling. */
    void recordCriticalCall(long nowNanos) {
        exemptCallCount = Math.min(exemptCallCount + EXEMPT_CALLS_PER_CRITICAL, MAX_EXEMPT_CALLS);
        boolean wasCritical = nowNanos - criticalUntilNanos < 0;
        recentlyCritical = true;
        criticalUntilNanos = nowNanos + CRITICAL_MEMORY_NANOS;
        if (throttled && !wasCritical) {
            // The read of its first critical call has put it behind every flooding connection.
            loop.readScheduler.removeConnection(this);
            setThrottled(false);
        }
    }

    void finishRead() {
        arrivalTimes.setCatchingUp(recentlyCritical);
        if (uploadRead && channel.isOpen()) {
            // A sender with BBR would take a delayed ACK for a slow link, and pace a later body over 100 ms.
            channel.config().setOption(EpollChannelOption.TCP_QUICKACK, true);
        }
        moveIfNeeded();
        if (refusalRead || uploadRead || loop.readScheduler.isBackedUp()) {
            scheduleNextRead(getNanos());
        } else {
            maxReadBytes = ReadScheduler.adjustReadBytes(maxReadBytes, /* readNanos= */ 0);
        }
    }

    private void scheduleNextRead(long nowNanos) {
        boolean upload = uploadRead && !refusalRead;
        ReadKind kind = nowNanos - criticalUntilNanos < 0 ? ReadKind.MIXED : upload ? ReadKind.UPLOAD : ReadKind.FLOOD;
        refusalRead = false;
        uploadRead = false;
        long startNanos = arrivalTimes.getReadStartNanos();
        // A pipelined request is decoded without a read.
        if (startNanos != timedReadNanos) {
            timedReadNanos = startNanos;
            maxReadBytes = ReadScheduler.adjustReadBytes(maxReadBytes, upload ? 0 : nowNanos - startNanos);
        }
        if (!throttled && !moving && !isExempt(nowNanos)) {
            loop.readScheduler.recordRead(this, kind, nowNanos);
        }
    }

    private boolean isExempt(long nowNanos) {
        return exemptCallCount > 0 && nowNanos - criticalUntilNanos < 0;
    }

    private int getReadLimitBytes() {
        long startNanos = arrivalTimes.getReadStartNanos();
        if (loop.readScheduler.isOverrun(startNanos) && !isExempt(startNanos)) {
            return ArrivalTimes.MIN_READ_BYTES;
        }
        // One result of a critical call must not open the whole socket to a flood.
        return exemptCallCount > MAX_EXEMPT_CALLS / 2 ? ArrivalTimes.MAX_READ_BYTES : maxReadBytes;
    }

    /** Stops or resumes reading on behalf of the {@link ReadScheduler}. */
    void setThrottled(boolean throttled) {
        this.throttled = throttled;
        updateAutoRead();
        if (!throttled) {
            protocol.restartIdleTimeout();
            if (deferredRead != null) {
                scheduleRead(deferredRead);
                deferredRead = null;
            }
            moveIfNeeded();
        }
    }

    /** Stops or resumes reading on behalf of the protocol. */
    void setBlocked(boolean blocked) {
        this.blocked = blocked;
        updateAutoRead();
    }

    private void updateAutoRead() {
        // Netty closes a channel that is asked to read after the end of its input.
        if (!isInputClosed()) {
            channel.config().setAutoRead(!throttled && !blocked && !moving);
        }
    }

    private boolean isInputClosed() {
        return ((DuplexChannel) channel).isInputShutdown();
    }
}
