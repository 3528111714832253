package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.transport.NodeLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the queries of {@link MetadataCall}s on the routing loop, in at most a fifth of its time, so that no number of them
 * delays inference. Connections take turns, and the queries of one connection keep their order. Thread-safe.
 */
final class QueryQueue {
    private static final Logger LOG = LoggerFactory.getLogger(QueryQueue.class);

    /** No further query starts in a loop iteration after this time. */
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** The pause after a slice, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 4;

    /** The duration of a slice includes pauses of the process, which are no work of its queries. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Computes one answer. */
    interface Source<T> {
        /** Called on the routing loop. {@code receiver} gets one value, now or later. Returns the action that cancels the wait for it. */
        Runnable startQuery(Consumer<T> receiver);

        static <T> Source<T> fromSupplier(Supplier<T> supplier) {
            return receiver -> {
                receiver.accept(supplier.get());
                return Router.NO_WAIT;
            };
        }
    }

    private final NodeLoop loop;

    /** The connection whose turn is next comes first. */
    private final SequencedMap<Executor, SequencedSet<Query<?>>> waitingQueries = new LinkedHashMap<>();

    private boolean sliceScheduled;

    /** Confined to {@link #loop}. */
    private long pauseEndNanos;

    final class Query<T> {
        private final Executor client;
        private final Source<T> source;
        private final BiConsumer<Query<T>, T> consumer;
        private final Consumer<Throwable> errorHandler;

        /** Confined to {@link #loop}. */
        private Runnable cancelWait = Router.NO_WAIT;

        private Query(
                Executor client, Source<T> source, BiConsumer<Query<T>, T> consumer, Consumer<Throwable> errorHandler) {
            this.client = client;
            this.source = source;
            this.consumer = consumer;
            this.errorHandler = errorHandler;
        }

        private void start() {
            try {
                cancelWait = source.startQuery(value -> client.execute(() -> consumer.accept(this, value)));
            } catch (RuntimeException | Error e) {
                LOG.error("cannot answer a metadata call", e);
                client.execute(() -> errorHandler.accept(e));
            }
        }

        /** Releases what the query holds. An answer that is already in transit still arrives. */
        void cancel() {
            if (!removeQuery(this) && !loop.getEventLoop().isShuttingDown()) {
                loop.execute(() -> cancelWait.run());
            }
        }
    }

    QueryQueue(NodeLoop routingLoop) {
        loop = routingLoop;
        pauseEndNanos = loop.getNanos();
    }

    /** Either {@code consumer} or {@code errorHandler} runs later, through {@code client}, which stands for one connection. */
    synchronized <T> Query<T> submitQuery(
            Executor client, Source<T> source, BiConsumer<Query<T>, T> consumer, Consumer<Throwable> errorHandler) {
        Query<T> query = new Query<>(client, source, consumer, errorHandler);
        waitingQueries.computeIfAbsent(client, _ -> new LinkedHashSet<>()).add(query);
        if (!sliceScheduled) {
            sliceScheduled = true;
            loop.execute(this::runSlice);
        }
        return query;
    }

    /** Returns false if {@code query} has started. */
    private synchronized boolean removeQuery(Query<?> query) {
        SequencedSet<Query<?>> queries = waitingQueries.get(query.client);
        boolean removed = queries != null && queries.remove(query);
        if (queries != null && queries.isEmpty()) {
            waitingQueries.remove(query.client);
        }
        return removed;
    }

    /** Returns null if no query waits; the next one then schedules a slice. */
    private synchronized @Nullable Query<?> takeQuery() {
        Map.Entry<Executor, SequencedSet<Query<?>>> turn = waitingQueries.pollFirstEntry();
        if (turn == null) {
            sliceScheduled = false;
            return null;
        }
        Query<?> query = turn.getValue().removeFirst();
        if (!turn.getValue().isEmpty()) {
            waitingQueries.put(turn.getKey(), turn.getValue());
        }
        return query;
    }

    private void runSlice() {
        long startNanos = loop.getNanos();
        if (pauseEndNanos - startNanos > 0) {
            loop.schedule(pauseEndNanos - startNanos, this::runSlice);
            return;
        }
        for (Query<?> query = takeQuery(); query != null; query = takeQuery()) {
            query.start();
            long nowNanos = loop.getNanos();
            long pauseNanos = Math.min(PAUSE_FACTOR * (nowNanos - startNanos), MAX_PAUSE_NANOS);
            pauseEndNanos = nowNanos + pauseNanos;
            if (nowNanos - startNanos > SLICE_NANOS) {
                loop.schedule(pauseNanos, this::runSlice);
                return;
            }
        }
    }
}
